#pragma once

#include <cstdint>
#include <deque>
#include <random>
#include <vector>

#include "black_box/faults.h"

namespace tetherfs::black_box {

// Injects faults in rounds of one to three that overlap. The seed determines their kinds, delays
// and durations. A target is the current leader of a partition that the seed determines.
class FaultScheduler {
 public:
  explicit FaultScheduler(Testbed& testbed) : testbed_(testbed), random_(testbed.options.seed) {}

  // Returns after a pause without faults. Every process runs then, though the cluster may still be
  // recovering. Throws ViolationError for a crash or a recovery that does not finish.
  void run_round();

 private:
  // Returns kinds that can be in effect together.
  [[nodiscard]] std::vector<const FaultKind*> draw_kinds();
  void refill_queue();
  [[nodiscard]] std::vector<int> draw_server_order();
  [[nodiscard]] std::chrono::milliseconds draw_fault_duration();
  [[nodiscard]] std::chrono::milliseconds draw_duration(int minimum_ms, int maximum_ms);

  Testbed& testbed_;
  std::mt19937_64 random_;
  // Shuffled, so that every enabled kind occurs before any repeats.
  std::deque<const FaultKind*> queue_;
  bool may_lack_data_ = false;  // Whether a server may not have recovered from a data loss.
};

}  // namespace tetherfs::black_box
