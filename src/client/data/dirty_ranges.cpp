#include "client/data/dirty_ranges.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/content_limits.h"

namespace tetherfs::client {

std::size_t DirtyRanges::get_free_bytes() const {
  return ranges_.size() < kMaxExtentsPerWrite ? kMaxChunkBytes - byte_count_ : 0;
}

// Adds at most one range, because every later gap extends the range before it.
void DirtyRanges::write(std::uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const auto next = ranges_.upper_bound(offset);
    auto range = next == ranges_.begin() ? ranges_.end() : std::prev(next);
    if (range == ranges_.end() || range->first + range->second.size() < offset) {
      range = ranges_.emplace_hint(next, offset, std::string());
    }
    const std::string_view part =
        next == ranges_.end() ? data : data.substr(0, next->first - offset);
    std::string& bytes = range->second;
    // Spares a stream the copies of repeated growth. Untouched pages use no memory.
    if (ranges_.size() == 1 && bytes.size() + part.size() >= kMaxChunkBytes / 8)
      bytes.reserve(kMaxChunkBytes);
    byte_count_ -= bytes.size();
    bytes.replace(offset - range->first, part.size(), part);
    byte_count_ += bytes.size();
    offset += part.size();
    data.remove_prefix(part.size());
  }
}

WriteBlock DirtyRanges::take_block() {
  WriteBlock block;
  std::string data;
  for (auto& [offset, bytes] : ranges_) {
    if (block.ranges.empty() || block.ranges.back().offset + block.ranges.back().length < offset) {
      block.ranges.push_back({.offset = offset});
    }
    block.ranges.back().length += static_cast<std::uint32_t>(bytes.size());
    if (data.empty()) {
      data = std::move(bytes);
    } else {
      data += bytes;
    }
  }
  block.data = SharedBytes(std::move(data));
  *this = {};
  return block;
}

}  // namespace tetherfs::client
