#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>

#include "mount/node_table.h"

namespace tetherfs::mount {

// Bounds of the kernel's size of each file. See journal/kernel-page-cache.md.
//
// The kernel discards the attributes in a reply if the inode was updated during the request, and
// does not report that. So a reply may widen the bounds, but never narrows them.
class SizeBounds {
 public:
  explicit SizeBounds(const NodeTable& nodes) : nodes_(nodes) {}

  [[nodiscard]] std::uint64_t get_lower_bound(ObjectId file) const;
  // Call for each reply from which the kernel may take `size`.
  void record_reply(ObjectId file, std::uint64_t size);
  // Call once notifications have voided all earlier replies and raised the size to `size`.
  void record_raised_size(ObjectId file, std::uint64_t size);

  [[nodiscard]] std::uint64_t get_upper_bound(ObjectId file) const;
  // Call once a reply or a notification may raise the size to `size`.
  void raise_upper_bound(ObjectId file, std::uint64_t size);
  // Call the first before the kernel is made to fetch a smaller size, and the second with its
  // result if the kernel then had at most `size`.
  [[nodiscard]] std::uint64_t start_lowering(ObjectId file);
  void finish_lowering(ObjectId file, std::uint64_t lowering_id, std::uint64_t size);

  // Call before the reply to a write. The kernel raises the size when the writer next runs.
  void record_write(ObjectId file, std::uint64_t end_offset);
  // Call when all recorded writes have returned: `file` has no descriptor, or is being truncated.
  void confirm_writes(ObjectId file);

 private:
  struct Bounds {
    std::uint64_t min_size = 0;
    std::uint64_t min_size_after_writes = 0;  // At least `min_size`.
    std::uint64_t max_size = 0;
    // The inode lock serializes writes, so only the last one may be yet to raise the size.
    std::uint64_t last_write_end_offset = 0;
    std::uint64_t lowering_id = 0;
    std::uint64_t max_size_since_lowering = 0;
  };

  [[nodiscard]] bool has_aliases(ObjectId file) const { return nodes_.list_nodes(file).size() > 1; }
  void prune_forgotten_files();

  const NodeTable& nodes_;
  absl::flat_hash_map<ObjectId, Bounds> bounds_;
};

}  // namespace tetherfs::mount
