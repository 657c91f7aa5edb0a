#include "runtime/threads/machine_load.h"

#include <sched.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <fstream>
#include <numeric>
#include <sstream>
#include <string>
#include <utility>

namespace tetherfs::runtime {
namespace {

constexpr std::chrono::milliseconds kRefreshInterval{250};

// The first columns of a processor's line in /proc/stat. The later ones repeat parts of these.
enum Column : std::uint8_t {
  kUser,
  kNice,
  kSystem,
  kIdle,
  kIoWait,
  kIrq,
  kSoftIrq,
  kSteal,
  kColumnCount
};

}  // namespace

void MachineLoadMonitor::refresh_load() {
  const BootClock::time_point now = BootClock::now();
  if (now < next_refresh_time_) return;
  next_refresh_time_ = now + kRefreshInterval;
  std::ifstream statistics("/proc/stat");
  record_statistics(statistics);
}

void MachineLoadMonitor::record_statistics(std::istream& statistics) {
  std::array<cpu_set_t, 8> mask{};
  sched_getaffinity(0, sizeof mask, mask.data());
  std::uint32_t processor_count = 0;
  std::int64_t busy_ticks = 0;
  std::int64_t total_ticks = 0;
  for (std::string line; std::getline(statistics, line) && line.starts_with("cpu");) {
    std::istringstream fields(line.substr(3));
    std::size_t processor = 0;
    if (line.starts_with("cpu ") || !(fields >> processor) ||
        !CPU_ISSET_S(processor, sizeof mask, mask.data()))
      continue;
    std::array<std::int64_t, kColumnCount> ticks{};
    for (std::int64_t& count : ticks) fields >> count;
    const std::int64_t sum = std::reduce(ticks.begin(), ticks.end());
    total_ticks += sum;
    // Work at a low priority yields to the server.
    busy_ticks += sum - ticks[kIdle] - ticks[kIoWait] - ticks[kNice];
    ++processor_count;
  }
  const std::int64_t added_busy = busy_ticks - std::exchange(busy_ticks_, busy_ticks);
  const std::int64_t added_total = total_ticks - std::exchange(total_ticks_, total_ticks);
  if (added_total <= 0) return;
  load_ = {
      static_cast<std::uint32_t>(std::clamp<std::int64_t>(100 * added_busy / added_total, 0, 100)),
      processor_count};
}

}  // namespace tetherfs::runtime
