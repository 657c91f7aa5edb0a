#pragma once

#include <algorithm>
#include <chrono>

#include "black_box/workload.h"

namespace tetherfs::black_box {

// Bounds from above how long a client was unable to reach a partition, from the calls that it
// completed. Orphans and locks are promised only to a client that stays in contact.
class ContactMonitor {
 public:
  // Call when a request that was sent at `start` has been answered.
  void record_answer(WallTime start) {
    max_gap_ = std::max(max_gap_, get_wall_time() - last_contact_);
    last_contact_ = start;
  }

  [[nodiscard]] bool may_have_missed(std::chrono::milliseconds period) const {
    return max_gap_ >= period;
  }

 private:
  WallTime last_contact_ = get_wall_time();
  WallTime::duration max_gap_{};
};

}  // namespace tetherfs::black_box
