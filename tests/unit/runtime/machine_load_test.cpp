#include "runtime/threads/machine_load.h"

#include <sched.h>

#include <sstream>

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace tetherfs::runtime {
namespace {

TEST(MachineLoadTest, StolenTimeIsBusyAndOnlyUsableProcessorsCount) {
  MachineLoadMonitor monitor;
  const int processor = sched_getcpu();
  for (const char* ticks : {"900 0 0 0 0 0 0 0 0 0", "920 10 10 20 10 5 5 20 7 0"}) {
    std::istringstream statistics(
        fmt::format("cpu  {0} 0 0 0 0 0 0 0 0 0\ncpu{0} {1}\ncpu8000 1 0 0 0 0 0 0 0 0 0\nintr 1\n",
                    processor, ticks));
    monitor.record_statistics(statistics);
  }
  EXPECT_EQ(monitor.get_load().busy_percent, 60);
  EXPECT_EQ(monitor.get_load().processor_count, 1);
}

}  // namespace
}  // namespace tetherfs::runtime
