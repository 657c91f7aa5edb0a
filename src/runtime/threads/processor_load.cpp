#include "runtime/threads/processor_load.h"

#include <sched.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <fstream>
#include <limits>
#include <optional>
#include <string>

#include "runtime/boot_clock.h"
#include "runtime/control_groups.h"

namespace tetherfs::runtime {
namespace {

constexpr std::chrono::milliseconds kSampleInterval{10};
constexpr std::int64_t kMinProcessorCount = 4;

// Returns nothing if `group` has no quota.
std::optional<std::int64_t> read_processor_quota(const std::filesystem::path& group) {
  std::int64_t quota = 0;
  std::int64_t period = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  if (quota <= 0 || period <= 0) return std::nullopt;
  return (quota + period - 1) / period;
}

std::int64_t count_runnable_threads() {
  std::string average;
  std::int64_t count = 0;
  std::ifstream load("/proc/loadavg");
  return load >> average >> average >> average >> count ? count
                                                        : std::numeric_limits<std::int64_t>::max();
}

}  // namespace

std::uint32_t count_usable_processors(const std::filesystem::path& root) {
  // The mask must cover all possible processors, of which Linux supports 8,192.
  std::array<cpu_set_t, 8> mask{};
  sched_getaffinity(0, sizeof mask, mask.data());
  std::int64_t count = std::max(CPU_COUNT_S(sizeof mask, mask.data()), 1);
  for (const std::filesystem::path& group : list_control_groups(root, "cpu")) {
    count = std::min(count, read_processor_quota(group).value_or(count));
  }
  return count;
}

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
