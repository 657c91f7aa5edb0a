// A connection whose byte limit is used by bulk queries that do not finish.
#include <gmock/gmock.h>

#include "unit/rpc/simulated_rpc.h"

namespace tetherfs::rpc {
namespace {

using namespace std::chrono_literals;
using BlockedBulkQueryTest = SimulatedRpcTest;

TEST_F(BlockedBulkQueryTest, DoesNotDelayOtherRequestsOfTheConnection) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_active_request_bytes = kMebibyte}});
  handler.delay = 1h;
  proto::Request listing;
  listing.mutable_query()->mutable_read_directory()->set_max_entries(1000);
  for (int index = 0; index < 5; ++index) start_call(listing);
  start_call();
  simulation.run_for(100ms);
  EXPECT_EQ(handler.requests.size(), 4);
  EXPECT_THAT(results, testing::IsEmpty());
  simulation.run_for(200ms);
  ASSERT_EQ(handler.requests.size(), 5);
  EXPECT_FALSE(handler.requests.back().has_query());
  EXPECT_THAT(results, testing::ElementsAre(answers_with(Error::kOverloaded)));
}

}  // namespace
}  // namespace tetherfs::rpc
