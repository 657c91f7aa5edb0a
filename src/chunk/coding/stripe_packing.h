#pragma once

#include <cstddef>
#include <vector>

#include "chunk/files/chunk_key.h"
#include "protocol/chunk.pb.h"

namespace tetherfs::chunk {

struct ListedChunk {
  ChunkKey key;
  proto::ChunkRecord record;
};

// The chunks of a future stripe.
struct StripePlan {
  std::vector<ListedChunk> chunks;
  std::size_t byte_count = 0;
  bool is_full = false;  // It has no space for a chunk of maximum size.
};

// Divides `chunks` into stripes of `code`, of which only the last may not be full. Chunks of
// maximum size come first, so that each is one fragment and a read of it uses one disk. The chunks
// of a file are adjacent, so that its deletion empties whole stripes.
[[nodiscard]] std::vector<StripePlan> plan_stripes(std::vector<ListedChunk> chunks,
                                                   const proto::ErasureCode& code);

}  // namespace tetherfs::chunk
