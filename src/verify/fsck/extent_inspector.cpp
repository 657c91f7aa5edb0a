#include "verify/fsck/extent_inspector.h"

#include <algorithm>

#include "protocol/extent.h"
#include "verify/hash_fields.h"

namespace tetherfs::verify {
namespace {

bool is_malformed(const proto::Extent& extent) {
  if (extent.length() == 0) return true;
  if (!extent.has_slice()) return !extent.has_data();
  return std::uint64_t{extent.slice().offset()} + extent.length() > extent.slice().chunk().length();
}

// Odd, so that no multiple of it is zero.
std::uint64_t hash_chunk(std::uint64_t object, const proto::ChunkId& chunk) {
  return hash_fields({}, object, chunk.group(), chunk.term(), chunk.counter()) | 1;
}

}  // namespace

ExtentFindings& ExtentFindings::operator|=(const ExtentFindings& other) {
  overlaps |= other.overlaps;
  exceeds_size |= other.exceeds_size;
  is_malformed |= other.is_malformed;
  is_newer |= other.is_newer;
  return *this;
}

void ExtentInspector::inspect_page(GroupId partition, const proto::ScanReply& page,
                                   Visitor visitor) {
  Position& position = positions_[partition];
  for (const proto::ScanReply::StoredExtent& item : page.extents()) {
    if (item.object() != position.object) position = start_object(page, item.object());
    const proto::Extent& extent = item.extent();
    const std::uint64_t end_offset = protocol::get_end_offset(extent);
    visitor(item, {.overlaps = extent.offset() < position.end_offset,
                   .exceeds_size = end_offset > position.max_end_offset,
                   .is_malformed = is_malformed(extent),
                   .is_newer = item.version() > position.applied_index});
    position.end_offset = end_offset;
  }
  if (page.objects().empty()) return;
  const std::uint64_t last_object = page.objects().rbegin()->attributes().id();
  if (last_object != position.object) position = start_object(page, last_object);
}

ExtentInspector::Position ExtentInspector::start_object(const proto::ScanReply& page,
                                                        std::uint64_t object) {
  Position position{.object = object, .applied_index = page.applied_index()};
  const auto record = std::ranges::find(page.objects(), object,
                                        [](const auto& item) { return item.attributes().id(); });
  if (record != page.objects().end() && !record->has_dead_extents()) {
    position.max_end_offset = record->attributes().size();
  }
  return position;
}

std::uint64_t hash_chunk_use(const proto::ScanReply::StoredExtent& item) {
  if (!item.extent().has_slice()) return 0;
  return item.extent().length() * hash_chunk(item.object(), item.extent().slice().chunk().id());
}

std::uint64_t hash_chunk_use(const proto::ScanReply::ChunkUse& item) {
  return -item.referenced_bytes() * hash_chunk(item.object(), item.chunk());
}

}  // namespace tetherfs::verify
