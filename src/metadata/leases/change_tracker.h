#pragma once

#include <cstddef>
#include <cstdint>

#include <absl/container/flat_hash_map.h>

#include "metadata/operations/changed_items.h"
#include "runtime/event_loop.h"

namespace tetherfs::metadata {

// The items that a leader must not grant because they are about to change, and those that it should
// not grant because they keep changing.
class ChangeTracker {
 public:
  void begin_change(LeaseItem item) { ++pending_counts_[item]; }
  void end_change(LeaseItem item);
  // For a change whose items are not known. It makes every item pending.
  void begin_untracked_change() { ++untracked_count_; }
  void end_untracked_change() { --untracked_count_; }
  [[nodiscard]] bool is_pending(LeaseItem item) const {
    return untracked_count_ > 0 || pending_counts_.contains(item);
  }

  // An item becomes busy at the second change within a second that waits for a recall. It stays so
  // until it has been unchanged for a second.
  void record_change(LeaseItem item, bool waits_for_recall, runtime::MonotonicTime now);
  [[nodiscard]] bool is_busy(LeaseItem item, runtime::MonotonicTime now) const;
  void erase_old_changes(runtime::MonotonicTime now);

 private:
  struct RecentChange {
    runtime::MonotonicTime expiry;
    bool is_busy = false;
  };

  absl::flat_hash_map<LeaseItem, std::uint32_t> pending_counts_;
  std::size_t untracked_count_ = 0;
  absl::flat_hash_map<LeaseItem, RecentChange> recent_changes_;
};

}  // namespace tetherfs::metadata
