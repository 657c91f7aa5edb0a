#pragma once

#include <vector>

#include "base/ids.h"
#include "protocol/chunk.pb.h"
#include "protocol/namespace.pb.h"
#include "protocol/scan.pb.h"

namespace tetherfs::metadata {

// The extents whose chunks one request looks up.
struct ChunkLookup {
  GroupId group{};
  std::vector<const proto::ScanReply::StoredExtent*> items{};
  proto::LookupChunksRequest request{};
};

// Covers each extent of `page` that references a chunk. The result points into `page`.
[[nodiscard]] std::vector<ChunkLookup> make_chunk_lookups(const proto::ScanReply& page);

// Returns whether `record` lists the chunk of `item` with that owner and length.
[[nodiscard]] bool is_chunk_listed(const proto::ScanReply::StoredExtent& item,
                                   const proto::ChunkRecord& record);

}  // namespace tetherfs::metadata
