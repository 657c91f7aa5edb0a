#include "runtime/threads/processor_load.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <fstream>
#include <limits>
#include <string>

#include "runtime/boot_clock.h"

namespace tetherfs::runtime {
namespace {

constexpr std::chrono::milliseconds kSampleInterval{10};
constexpr std::int64_t kMinProcessorCount = 4;

std::int64_t count_usable_processors() {
  cpu_set_t processors;
  if (sched_getaffinity(0, sizeof processors, &processors) != 0) return 0;
  const std::int64_t count = CPU_COUNT(&processors);
  std::int64_t quota = 0;
  std::int64_t period = 0;
  std::ifstream limits("/sys/fs/cgroup/cpu.max");
  return limits >> quota >> period && period > 0 ? std::min(count, quota / period) : count;
}

std::int64_t count_runnable_threads() {
  std::string average;
  std::int64_t count = 0;
  std::ifstream load("/proc/loadavg");
  return load >> average >> average >> average >> count ? count
                                                        : std::numeric_limits<std::int64_t>::max();
}

}  // namespace

bool has_idle_processor() {
  static const std::int64_t processor_count = count_usable_processors();
  static std::atomic<BootClock::time_point> sample_expiry;
  static std::atomic<bool> is_idle;
  if (processor_count < kMinProcessorCount) return false;
  if (const BootClock::time_point now = BootClock::now(); now >= sample_expiry.load()) {
    sample_expiry = now + kSampleInterval;
    is_idle = count_runnable_threads() <= processor_count * 3 / 4;
  }
  return is_idle;
}

}  // namespace tetherfs::runtime
