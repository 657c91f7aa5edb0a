#include "mount/size_lower_bounds.h"

#include <algorithm>

namespace tetherfs::mount {
namespace {

constexpr std::size_t kMinPrunedEntryCount = 16384;

}  // namespace

std::uint64_t SizeLowerBounds::get_lower_bound(ObjectId file) const {
  const auto bound = bounds_.find(file);
  return bound != bounds_.end() ? bound->second.size : 0;
}

void SizeLowerBounds::record_reply(ObjectId file, std::uint64_t size) {
  prune_forgotten_files();
  Bound& bound = bounds_.try_emplace(file, Bound{size, size}).first->second;
  bound = {std::min(bound.size, size), std::min(bound.size_after_writes, size)};
}

void SizeLowerBounds::record_raised_size(ObjectId file, std::uint64_t size) {
  bounds_[file] = {size, size};
}

void SizeLowerBounds::record_write(ObjectId file, std::uint64_t end_offset) {
  // A write raises the size of only one of a file's inodes.
  if (nodes_.list_nodes(file).size() > 1) return;
  Bound& bound = bounds_[file];
  bound.size_after_writes = std::max(bound.size_after_writes, end_offset);
}

void SizeLowerBounds::confirm_writes(ObjectId file) {
  const auto bound = bounds_.find(file);
  if (bound != bounds_.end()) bound->second.size = bound->second.size_after_writes;
}

void SizeLowerBounds::prune_forgotten_files() {
  if (bounds_.size() < (2 * nodes_.get_node_count()) + kMinPrunedEntryCount) return;
  absl::erase_if(bounds_, [this](const auto& entry) {
    return std::ranges::none_of(nodes_.list_nodes(entry.first),
                                [this](fuse_ino_t node) { return nodes_.contains(node); });
  });
}

}  // namespace tetherfs::mount
