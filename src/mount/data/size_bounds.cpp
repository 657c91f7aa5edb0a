#include "mount/data/size_bounds.h"

#include <algorithm>

namespace tetherfs::mount {
namespace {

constexpr std::size_t kMinPrunedEntryCount = 16384;

}  // namespace

std::uint64_t SizeBounds::get_lower_bound(ObjectId file) const {
  const auto bounds = bounds_.find(file);
  return bounds != bounds_.end() ? bounds->second.min_size : 0;
}

void SizeBounds::record_reply(ObjectId file, std::uint64_t size) {
  prune_forgotten_files();
  Bounds& bounds = bounds_.try_emplace(file, Bounds{size, size}).first->second;
  bounds.min_size = std::min(bounds.min_size, size);
  bounds.min_size_after_writes = std::min(bounds.min_size_after_writes, size);
}

void SizeBounds::record_raised_size(ObjectId file, std::uint64_t size) {
  Bounds& bounds = bounds_[file];
  bounds.min_size = bounds.min_size_after_writes = size;
}

std::uint64_t SizeBounds::get_upper_bound(ObjectId file) const {
  const auto bounds = bounds_.find(file);
  return bounds != bounds_.end() ? bounds->second.max_size : 0;
}

void SizeBounds::raise_upper_bound(ObjectId file, std::uint64_t size) {
  Bounds& bounds = bounds_[file];
  bounds.max_size = std::max(bounds.max_size, size);
  bounds.max_size_since_lowering = std::max(bounds.max_size_since_lowering, size);
}

std::uint64_t SizeBounds::start_lowering(ObjectId file) {
  Bounds& bounds = bounds_[file];
  bounds.max_size_since_lowering = bounds.last_write_end_offset;
  return ++bounds.lowering_id;
}

void SizeBounds::finish_lowering(ObjectId file, std::uint64_t lowering_id, std::uint64_t size) {
  Bounds& bounds = bounds_[file];
  if (bounds.lowering_id != lowering_id || has_aliases(file)) return;
  bounds.max_size = std::max(bounds.max_size_since_lowering, size);
}

void SizeBounds::record_write(ObjectId file, std::uint64_t end_offset) {
  raise_upper_bound(file, end_offset);
  Bounds& bounds = bounds_[file];
  bounds.last_write_end_offset = end_offset;
  // A write raises the size of only one of a file's inodes.
  if (has_aliases(file)) return;
  bounds.min_size_after_writes = std::max(bounds.min_size_after_writes, end_offset);
}

void SizeBounds::confirm_writes(ObjectId file) {
  const auto bounds = bounds_.find(file);
  if (bounds == bounds_.end()) return;
  bounds->second.min_size = bounds->second.min_size_after_writes;
  bounds->second.last_write_end_offset = 0;
}

void SizeBounds::prune_forgotten_files() {
  if (bounds_.size() < (2 * nodes_.get_node_count()) + kMinPrunedEntryCount) return;
  absl::erase_if(bounds_, [this](const auto& entry) {
    return std::ranges::none_of(nodes_.list_nodes(entry.first),
                                [this](fuse_ino_t node) { return nodes_.contains(node); });
  });
}

}  // namespace tetherfs::mount
