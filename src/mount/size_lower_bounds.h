#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>

#include "mount/node_table.h"

namespace tetherfs::mount {

// A lower bound of the kernel's size of each file. See journal/kernel-page-cache.md.
//
// The kernel discards the attributes in a reply if the inode was updated during the request, and
// does not report that. So a reply may lower the bound, but never raises it.
class SizeLowerBounds {
 public:
  explicit SizeLowerBounds(const NodeTable& nodes) : nodes_(nodes) {}

  [[nodiscard]] std::uint64_t get_lower_bound(ObjectId file) const;

  // Call for each reply from which the kernel may take `size`.
  void record_reply(ObjectId file, std::uint64_t size);
  // Call once notifications have voided all earlier replies and raised the size to `size`.
  void record_raised_size(ObjectId file, std::uint64_t size);
  // Call before the reply to a write. The kernel raises the size when the writer next runs.
  void record_write(ObjectId file, std::uint64_t end_offset);
  // Call when `file` has no descriptor, which implies that all recorded writes have returned.
  void confirm_writes(ObjectId file);

 private:
  struct Bound {
    std::uint64_t size = 0;
    std::uint64_t size_after_writes = 0;  // At least `size`.
  };

  void prune_forgotten_files();

  const NodeTable& nodes_;
  absl::flat_hash_map<ObjectId, Bound> bounds_;
};

}  // namespace tetherfs::mount
