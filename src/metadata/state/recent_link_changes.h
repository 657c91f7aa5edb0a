#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "metadata/state/object.h"

namespace tetherfs::metadata {

// The latest changes to the links and attributes of files that one replica has applied, in memory
// only. Every change to a file increases its change time, so change times are compared only for
// equality, as version numbers. A change that has no record here therefore counts as a
// modification.
class RecentLinkChanges {
 public:
  static constexpr std::size_t kMaxChangeCount = 4096;

  // `file` is the state after the change. `removed_link` is null if the change only added a link.
  void record_change(const Object& file, Timestamp previous_change_time, const Link* removed_link);
  // For a change to neither content nor links. `change_time` is the file's after the change.
  // Ignores a file without a recorded removal, whose record could only evict useful ones.
  void record_attribute_change(const Attributes& previous_attributes, Timestamp change_time);
  // Returns a value only if `file` had `link`, and its content has not changed since. The link
  // count and the change time are unspecified.
  [[nodiscard]] std::optional<Attributes> find_attributes_at_removal(const Object& file,
                                                                     const Link& link) const;

 private:
  struct Change {
    ObjectId file;
    Timestamp previous_change_time;
    Timestamp change_time;
    std::uint64_t removed_link_hash;                    // 0 if no link was removed.
    std::unique_ptr<Attributes> previous_attributes{};  // Null for a change to the links.
  };

  void add_change(Change change);

  std::deque<Change> changes_;                                 // The newest is first.
  absl::flat_hash_map<ObjectId, std::size_t> removal_counts_;  // In `changes_`; no count is 0.
};

}  // namespace tetherfs::metadata
