#include "verify/model/content.h"

#include <algorithm>
#include <utility>

#include "base/hash_fields.h"

namespace tetherfs::verify {

std::string Content::read(std::uint64_t offset, std::uint64_t length) const {
  offset = std::min(offset, size_);
  std::string data(std::min(length, size_ - offset), '\0');
  for (const Segment& segment : segments_) {
    const std::uint64_t begin_offset = std::max(segment.begin_offset, offset);
    const std::uint64_t end_offset = std::min(segment.end_offset, offset + data.size());
    if (begin_offset >= end_offset) continue;
    segment.source->data.copy(&data[begin_offset - offset], end_offset - begin_offset,
                              begin_offset - segment.source->offset);
  }
  return data;
}

std::optional<std::uint64_t> Content::seek(std::uint64_t offset, SeekTarget target) const {
  if (offset >= size_) return std::nullopt;
  auto segment = std::ranges::upper_bound(segments_, offset, {}, &Segment::end_offset);
  if (target == SeekTarget::kData) {
    if (segment == segments_.end()) return std::nullopt;
    return std::max(offset, segment->begin_offset);
  }
  for (; segment != segments_.end() && segment->begin_offset <= offset; ++segment) {
    offset = segment->end_offset;
  }
  return offset;
}

void Content::write(std::uint64_t offset, std::string_view data) {
  if (data.empty()) return;
  size_ = std::max(size_, offset + data.size());
  replace_range({offset, offset + data.size(),
                 std::make_shared<Source>(offset, std::string(data), hash_fields(data, offset))});
}

void Content::punch_hole(std::uint64_t offset, std::uint64_t length) {
  if (offset >= size_ || length == 0) return;
  replace_range({offset, offset + std::min(length, size_ - offset), nullptr});
}

void Content::resize(std::uint64_t size) {
  punch_hole(size, size_);
  size_ = size;
}

void Content::replace_range(const Segment& replacement) {
  std::vector<Segment> segments;
  segments.reserve(segments_.size() + 2);
  for (const auto& [begin_offset, end_offset, source] : segments_) {
    if (begin_offset >= replacement.begin_offset) break;
    segments.push_back({begin_offset, std::min(end_offset, replacement.begin_offset), source});
  }
  if (replacement.source) segments.push_back(replacement);
  for (const auto& [begin_offset, end_offset, source] : segments_) {
    if (end_offset <= replacement.end_offset) continue;
    segments.push_back({std::max(begin_offset, replacement.end_offset), end_offset, source});
  }
  segments_ = std::move(segments);

  hash_ = 0;
  for (const auto& [begin_offset, end_offset, source] : segments_) {
    hash_ ^= hash_fields({}, begin_offset, end_offset, source->hash);
  }
}

}  // namespace tetherfs::verify
