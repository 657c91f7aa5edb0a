#pragma once

#include <cstdint>
#include <optional>

#include "protocol/raft.pb.h"
#include "runtime/event_loop.h"
#include "runtime/threads/machine_load.h"

namespace tetherfs::replication {

// Returns the *utilization* in percent: the larger of the busy shares of a loop and of its machine,
// after `added_percent` of the loop's time have been added to both. It may exceed 100.
[[nodiscard]] double get_utilization(const proto::LoopLoad& load, double added_percent = 0);

// Measures the proto::LoopLoad of one shard, averaged over about a second.
class LoadMeter {
 public:
  // Both durations are totals of the loop's thread.
  struct Sample {
    runtime::MonotonicTime time;
    runtime::Duration busy_time{};
    runtime::Duration cpu_time{};
    runtime::MachineLoad machine;
  };

  void record_sample(const Sample& sample);
  // All fields are 0 until the second sample.
  [[nodiscard]] const proto::LoopLoad& get_load() const { return load_; }

 private:
  std::optional<Sample> last_sample_;
  double busy_fraction_ = 0;
  double cpu_fraction_ = 0;
  double machine_percent_ = 0;
  proto::LoopLoad load_;
};

}  // namespace tetherfs::replication
