#include "mount/cache/attribute_timeouts.h"

#include <gmock/gmock.h>

#include "unit/client/client_fixture.h"

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

using AttributeTimeoutsTest = client::ClientTest;

Task<void> wait_for(runtime::EventLoop& loop, runtime::Duration duration) {
  co_await runtime::sleep_for(loop, duration);
}

// A daemon that is cut off gets no recall, and a timeout may have started late.
TEST_F(AttributeTimeoutsTest, EachNodeIsInvalidatedAtTheEndOfItsLeaseWithoutAnUpcall) {
  runtime::EventLoop& loop = client_process.get_loop();
  std::vector<fuse_ino_t> invalidated_nodes;
  AttributeTimeouts timeouts(loop, [&](fuse_ino_t node) { invalidated_nodes.push_back(node); });
  const runtime::MonotonicTime start_time = loop.get_monotonic_time();
  EXPECT_LT(timeouts.grant_timeout(2, start_time + 400ms).value_or(1h), 400ms);
  EXPECT_LT(timeouts.grant_timeout(3, start_time + 200ms).value_or(1h), 200ms);
  EXPECT_FALSE(timeouts.grant_timeout(4, start_time + 10ms));

  simulation.run_task(wait_for(loop, 210ms));
  EXPECT_THAT(invalidated_nodes, ElementsAre(3));
  simulation.run_task(wait_for(loop, 200ms));
  EXPECT_THAT(invalidated_nodes, ElementsAre(3, 2));
  EXPECT_FALSE(timeouts.contains(2));
}

}  // namespace
}  // namespace tetherfs::mount
