// A connection whose byte limit is used by bulk queries that do not finish.
#include <gmock/gmock.h>

#include "base/units.h"
#include "unit/rpc/simulated_rpc.h"

namespace tetherfs::rpc {
namespace {

using namespace std::chrono_literals;
using BlockedBulkQueryTest = SimulatedRpcTest;

proto::Request make_listing(std::uint64_t directory) {
  proto::Request request;
  request.mutable_query()->mutable_read_directory()->set_directory(directory);
  request.mutable_query()->mutable_read_directory()->set_max_entries(1000);
  return request;
}

TEST_F(BlockedBulkQueryTest, DoesNotDelayOtherRequestsOfTheConnection) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_active_request_bytes = kMebibyte}});
  handler.delay = 1h;
  for (int index = 0; index < 5; ++index) start_call(make_listing(1));
  start_call();
  simulation.run_for(100ms);
  EXPECT_EQ(handler.requests.size(), 4);
  EXPECT_THAT(results, testing::IsEmpty());
  simulation.run_for(200ms);
  ASSERT_EQ(handler.requests.size(), 5);
  EXPECT_FALSE(handler.requests.back().has_query());
  EXPECT_THAT(results, testing::ElementsAre(answers_with(Error::kOverloaded)));
}

TEST_F(BlockedBulkQueryTest, DoesNotDelayListingsOfAnotherDirectory) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_active_request_bytes = kMebibyte}});
  handler.delay = 1h;
  for (int index = 0; index < 4; ++index) start_call(make_listing(1));
  simulation.run_for(300ms);
  handler.delay = 1ms;
  for (int index = 0; index < 10; ++index) {
    start_call(make_listing(2));
    simulation.run_for(20ms);
    ASSERT_EQ(handler.requests.size(), 5 + index);
    ASSERT_EQ(results.size(), 1 + index);
  }
}

TEST_F(BlockedBulkQueryTest, ListingsOfDistinctDirectoriesUseAtMostTwiceTheByteLimit) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_active_request_bytes = kMebibyte}});
  handler.delay = 1h;
  for (int directory = 1; directory <= 9; ++directory) start_call(make_listing(directory));
  simulation.run_for(1s);
  EXPECT_EQ(handler.requests.size(), 8);
  EXPECT_THAT(results, testing::ElementsAre(answers_with(Error::kOverloaded)));
}

// Ends by expecting the wrong result of a known issue in docs/known-issues.md.
using KnownIssueBlockedBulkQueryTest = BlockedBulkQueryTest;

TEST_F(KnownIssueBlockedBulkQueryTest, ListingsOfManyDirectoriesExcludeAnAvailableOne) {
  constexpr int kListingCount = 256;
  ScriptedHandler& handler = start_server(1);
  handler.delay = 1h;
  for (int index = 0; index < kListingCount; ++index) start_call(make_listing(2 + (index / 4)));
  simulation.run_for(1s);
  ASSERT_EQ(handler.requests.size(), kListingCount);
  handler.delay = 1ms;
  start_call(make_listing(1));
  simulation.run_for(500ms);
  EXPECT_THAT(results, testing::ElementsAre(answers_with(Error::kOverloaded)));
}

}  // namespace
}  // namespace tetherfs::rpc
