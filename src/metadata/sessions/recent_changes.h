#pragma once

#include <chrono>
#include <cstddef>
#include <deque>

#include "base/ids.h"
#include "runtime/event_loop.h"

namespace tetherfs::metadata {

// The files whose content the latest log entries of a partition may have changed. Every replica
// keeps them, so that a new leader can tell clients which of their watched files have changed.
class RecentChanges {
 public:
  static constexpr std::chrono::seconds kRetention{15};
  static constexpr std::size_t kMaxChangeCount = 65536;

  struct Change {
    LogIndex index = 0;
    ObjectId file{};
    runtime::MonotonicTime time{};
  };

  // Forgets the changes up to `index`, which is the last applied one.
  void reset(LogIndex index) {
    changes_.clear();
    min_cursor_ = index;
  }

  // Neither the index nor the time of `change` may be below that of an earlier one.
  void add_change(Change change) {
    while (!changes_.empty() && (changes_.size() == kMaxChangeCount ||
                                 changes_.front().time + kRetention < change.time)) {
      min_cursor_ = changes_.front().index;
      changes_.pop_front();
    }
    changes_.push_back(change);
  }

  // Every change with a higher index than this is listed.
  [[nodiscard]] LogIndex get_min_cursor() const { return min_cursor_; }
  [[nodiscard]] const std::deque<Change>& get_changes() const { return changes_; }

 private:
  std::deque<Change> changes_;
  LogIndex min_cursor_ = 0;
};

}  // namespace tetherfs::metadata
