#include "metadata/scan/extent_inspector.h"

#include <algorithm>

#include "base/content_limits.h"
#include "base/hash_fields.h"
#include "protocol/extent.h"

namespace tetherfs::metadata {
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
  auto next_object = page.objects().begin();
  for (const proto::ScanReply::StoredExtent& item : page.extents()) {
    if (item.object() != position.object) {
      position = {.object = item.object(), .applied_index = page.applied_index()};
      const auto object = std::find_if(next_object, page.objects().end(), [&](const auto& record) {
        return record.attributes().id() == item.object();
      });
      if (object != page.objects().end()) {
        position = start_object(page, *object);
        next_object = object;
      }
    }
    const proto::Extent& extent = item.extent();
    const std::uint64_t end_offset = protocol::get_end_offset(extent);
    visitor(item, {.overlaps = extent.offset() < position.end_offset,
                   .exceeds_size = end_offset > position.max_end_offset,
                   .is_malformed = is_malformed(extent),
                   .is_newer = item.version() > position.applied_index});
    position.end_offset = end_offset;
  }
  if (page.objects().empty()) return;
  const proto::ScanReply::Object& last_object = *page.objects().rbegin();
  if (last_object.attributes().id() != position.object) position = start_object(page, last_object);
}

ExtentInspector::Position ExtentInspector::start_object(const proto::ScanReply& page,
                                                        const proto::ScanReply::Object& object) {
  return {.object = object.attributes().id(),
          .max_end_offset = object.has_dead_extents() ? kMaxFileBytes : object.attributes().size(),
          .applied_index = page.applied_index()};
}

std::uint64_t hash_chunk_use(const proto::ScanReply::StoredExtent& item) {
  if (!item.extent().has_slice()) return 0;
  return item.extent().length() * hash_chunk(item.object(), item.extent().slice().chunk().id());
}

std::uint64_t hash_chunk_use(const proto::ScanReply::ChunkUse& item) {
  return -item.referenced_bytes() * hash_chunk(item.object(), item.chunk());
}

}  // namespace tetherfs::metadata
