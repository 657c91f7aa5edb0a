#include "mount/inode_polling.h"

#include <gtest/gtest.h>

#include "unit/client/client_fixture.h"

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;

using InodePollingTest = client::ClientTest;

TEST_F(InodePollingTest, IdleMountPollsRarelyUntilItsNextUpcall) {
  runtime::EventLoop& loop = client_process.get_loop();
  BusyPoller poller(loop);
  const auto count_polls = [&](runtime::Duration duration) {
    int poll_count = 0;
    for (const auto end = loop.get_monotonic_time() + duration; loop.get_monotonic_time() < end;) {
      simulation.run_task(wait_for_next_poll(loop, poller, 1s));
      ++poll_count;
    }
    return poll_count;
  };
  for (int round = 0; round < 2; ++round) {
    poller.record_upcall();
    EXPECT_EQ(count_polls(29s), 29);
    EXPECT_EQ(count_polls(100s), 5);
  }
}

}  // namespace
}  // namespace tetherfs::mount
