#include "server/sessions/run_timer.h"

#include <gtest/gtest.h>

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

TEST(RunTimerTest, IsDueOncePerTickAfterThreeSecondsWithoutAPause) {
  runtime::MonotonicTime now;
  RunTimer timer(now);
  const auto count_due_polls = [&](runtime::Duration duration) {
    int due_count = 0;
    for (const auto end_time = now + duration; now < end_time; now += 50ms)
      due_count += timer.poll_timer(now) ? 1 : 0;
    return due_count;
  };
  EXPECT_EQ(count_due_polls(3s), 0);
  EXPECT_EQ(count_due_polls(1s), 4);
  now += 5s;
  EXPECT_EQ(count_due_polls(3s), 0);
  EXPECT_EQ(count_due_polls(1s), 4);
}

}  // namespace
}  // namespace tetherfs::server
