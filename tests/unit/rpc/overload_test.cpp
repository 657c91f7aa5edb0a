#include "unit/rpc/simulated_rpc.h"

namespace tetherfs::rpc {
namespace {

using namespace std::chrono_literals;

class RpcOverloadTest : public SimulatedRpcTest {
 protected:
  RpcOverloadTest() {
    EXPECT_THAT(call_once(), succeeds());
    handler.requests.clear();
  }

  void start_mutations(int call_count, runtime::Duration timeout, std::uint32_t group = 0) {
    for (int index = 0; index < call_count; ++index) scope.spawn(send_mutation(timeout, group));
  }

  Task<void> send_mutation(runtime::Duration timeout, std::uint32_t group) {
    proto::Request request;
    request.set_group(group);
    request.mutable_mutation();
    results.push_back(co_await pool->call(kFirstEndpoint, request, make_deadline(timeout)));
  }

  ScriptedHandler& handler = start_server(1);
  simulation::Process& server = servers.at(1).process;
};

TEST_F(RpcOverloadTest, AbandonedRequestsAreNotExecutedAndFewAreSent) {
  server.pause();
  start_mutations(1000, 50ms);
  simulation.run_for(100ms);
  server.resume();
  simulation.run_for(1s);
  EXPECT_TRUE(handler.requests.empty());
  EXPECT_GT(std::ranges::count_if(results, testing::Matches(fails_with(Error::kUnavailable))), 900);
  EXPECT_THAT(call_once(), succeeds());
}

TEST_F(RpcOverloadTest, WindowReopensAfterAllItsRequestsWereLostAndAbandoned) {
  simulation.get_network().set_options({.loss_probability = 1});
  start_mutations(1000, 10ms);
  wait_for_calls();
  simulation.get_network().set_options({});
  EXPECT_THAT(call_once(), succeeds());
}

TEST_F(RpcOverloadTest, NewCallOvertakesThoseThatHaveWaitedLong) {
  server.pause();
  start_mutations(1000, 400ms);
  simulation.run_for(100ms);
  start_mutations(1, 400ms, /*group=*/1);
  server.resume();
  wait_for_calls();
  EXPECT_LT(
      std::ranges::find(handler.requests, 1, &proto::Request::group) - handler.requests.begin(),
      100);
  EXPECT_THAT(results, testing::Each(succeeds()));
}

TEST_F(RpcOverloadTest, OnlyALongQueueRefusesAMutationWithLittleTime) {
  handler.delay = 300ms;
  for (const int calls_per_step : {1, 100}) {
    for (int step = 0; step < 100; ++step) {
      start_mutations(calls_per_step, 1min);
      simulation.run_for(10ms);
    }
    start_mutations(1, 1s);
    wait_for_calls();
    EXPECT_EQ(std::ranges::count_if(results, testing::Matches(answers_with(Error::kOverloaded))),
              calls_per_step == 1 ? 0 : 1);
  }
}

TEST_F(RpcOverloadTest, ClockReadingOfAStalledClientCostsOneRefusal) {
  handler.delay = 10ms;
  start_mutations(1, 1min);
  simulation.run_for(5ms);
  client.pause();
  simulation.run_for(10s);
  client.resume();
  for (int round = 0; round < 2; ++round) {
    wait_for_calls();
    start_mutations(1, 1s);
  }
  wait_for_calls();
  EXPECT_THAT(results,
              testing::ElementsAre(succeeds(), answers_with(Error::kOverloaded), succeeds()));
}

}  // namespace
}  // namespace tetherfs::rpc
