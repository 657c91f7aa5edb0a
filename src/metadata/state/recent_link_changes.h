#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "metadata/state/object.h"

namespace tetherfs::metadata {

// The latest changes to the links of files that one replica has applied, in memory only. Every
// change to a file increases its change time, so change times are compared only for equality, as
// version numbers. A change that has no record here therefore counts as a modification.
class RecentLinkChanges {
 public:
  static constexpr std::size_t kMaxChangeCount = 4096;

  // `file` is the state after the change. `removed_link` is null if the change only added a link.
  void record_change(const Object& file, Timestamp previous_change_time, const Link* removed_link);
  // Returns true only if `file` had `link`, and nothing but its links has changed since.
  [[nodiscard]] bool is_unmodified_since_removal(const Object& file, const Link& link) const;

 private:
  struct Change {
    ObjectId file;
    Timestamp previous_change_time;
    Timestamp change_time;
    std::uint64_t removed_link_hash;  // 0 if no link was removed.
  };

  std::deque<Change> changes_;  // The newest is first.
};

}  // namespace tetherfs::metadata
