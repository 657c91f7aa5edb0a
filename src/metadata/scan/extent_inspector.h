#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "base/content_limits.h"
#include "base/ids.h"
#include "protocol/scan.pb.h"

namespace tetherfs::metadata {

struct ExtentFindings {
  bool overlaps = false;      // Starts before the end of its predecessor.
  bool exceeds_size = false;  // Ends beyond the size of an object without dead extents.
  bool is_malformed = false;  // Is empty, has no source, or exceeds its chunk.
  // Was written after the scan had read its object, so it need not agree with earlier pages.
  // Compaction does that without changing the object's attributes.
  bool is_newer = false;

  [[nodiscard]] bool has_defect() const { return overlaps || exceeds_size || is_malformed; }
  ExtentFindings& operator|=(const ExtentFindings& other);
};

// Follows the extents of one scan, which returns those of an object together and in order, after
// the object and possibly on later pages. Holds one object per partition.
class ExtentInspector {
 public:
  using Visitor = absl::FunctionRef<void(const proto::ScanReply::StoredExtent&, ExtentFindings)>;

  void inspect_page(GroupId partition, const proto::ScanReply& page, Visitor visitor);

 private:
  struct Position {
    std::uint64_t object = 0;
    std::uint64_t max_end_offset = kMaxFileBytes;
    LogIndex applied_index = 0;  // Of the page that held the object.
    std::uint64_t end_offset = 0;
  };

  [[nodiscard]] static Position start_object(const proto::ScanReply& page,
                                             const proto::ScanReply::Object& object);

  absl::flat_hash_map<GroupId, Position> positions_;
};

// The sum of these terms over the records of an object is zero if each of its chunk use records
// counts the bytes that its extents take from that chunk.
[[nodiscard]] std::uint64_t hash_chunk_use(const proto::ScanReply::StoredExtent& item);
[[nodiscard]] std::uint64_t hash_chunk_use(const proto::ScanReply::ChunkUse& item);

}  // namespace tetherfs::metadata
