// How a channel chooses Request.expiry_milliseconds.
#include "rpc/wire_clock.h"
#include "unit/rpc/simulated_rpc.h"

namespace tetherfs::rpc {
namespace {

using namespace std::chrono_literals;

class MutationLifetimeTest : public SimulatedRpcTest {
 protected:
  void send_mutation(proto::Request& request, Error error, runtime::Duration delay = {}) {
    request.mutable_mutation();
    handler_.set_error(error);
    handler_.delay = delay;
    ASSERT_TRUE(simulation.run_task(pool->call(kFirstEndpoint, request, make_deadline())));
  }

  ScriptedHandler& handler_ = start_server(1);
};

TEST_F(MutationLifetimeTest, RetryOutlastsASlowRefusalDespiteAFasterMutation) {
  proto::Request slow_request;
  proto::Request fast_request;
  send_mutation(slow_request, Error::kOverloaded, 10s);
  send_mutation(fast_request, Error::kNotFound);
  send_mutation(slow_request, Error::kInterrupted);
  EXPECT_GT(pool->get_mutation_expiry_time(), make_deadline(11s));
}

TEST_F(MutationLifetimeTest, PauseOfTheClientBeforeARefusalDoesNotCountAsItsLatency) {
  proto::Request request;
  request.mutable_mutation();
  handler_.set_error(Error::kOverloaded);
  handler_.delay = 20ms;
  start_call(request);
  simulation.run_for(10ms);
  client.pause();
  simulation.run_for(1h);
  client.resume();
  wait_for_calls();
  ASSERT_THAT(results.at(0), answers_with(Error::kOverloaded));
  handler_.set_error(Error::kInterrupted);
  // The server may refuse the first call, whose expiry is based on its clock before the pause.
  for (int call_count = 0; call_count < 2; ++call_count) {
    start_call(request);
    wait_for_calls();
  }
  EXPECT_GT(pool->get_mutation_expiry_time(), make_deadline(1s));
  EXPECT_LT(pool->get_mutation_expiry_time(), make_deadline(13s));
}

TEST_F(MutationLifetimeTest, ServerKeepsTheExpiryOnItsOwnClockForARetry) {
  reset_pool({.file_system_id = kFileSystemId, .endpoint = Endpoint{ServerId{2}, 0}});
  const std::uint64_t expiry = encode_clock(make_deadline(2s));
  proto::Request request;
  request.set_expiry_milliseconds(expiry);
  send_mutation(request, Error::kNotLeader);
  EXPECT_NE(handler_.requests.at(0).expiry_milliseconds(), 0);
  EXPECT_EQ(request.expiry_milliseconds(), expiry);
}

}  // namespace
}  // namespace tetherfs::rpc
