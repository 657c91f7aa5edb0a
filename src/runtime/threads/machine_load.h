#pragma once

#include <atomic>
#include <cstdint>
#include <istream>

#include "runtime/boot_clock.h"

namespace tetherfs::runtime {

// Of the processors on which this process may run.
struct MachineLoad {
  std::uint32_t busy_percent = 0;  // Includes the time that a hypervisor has taken.
  std::uint32_t processor_count = 0;
};

class MachineLoadMonitor {
 public:
  // Reads /proc/stat, at most four times a second. Call on one thread.
  void refresh_load();
  // `statistics` has the format of that file.
  void record_statistics(std::istream& statistics);
  // Returns the load between the last two readings. Thread-safe.
  [[nodiscard]] MachineLoad get_load() const { return load_; }

 private:
  BootClock::time_point next_refresh_time_;
  std::int64_t busy_ticks_ = 0;
  std::int64_t total_ticks_ = 0;
  alignas(std::uint64_t) std::atomic<MachineLoad> load_;
};

}  // namespace tetherfs::runtime
