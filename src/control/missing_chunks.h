#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace tetherfs::control {

// The chunks that one replica lacks, including the lost ones.
struct MissingChunks {
  std::uint64_t count = 0;
  std::optional<std::uint64_t> digest;  // As ReplicaStatus.missing_chunk_digest.

  bool operator==(const MissingChunks&) const = default;
};

// Has the caught-up replicas of a group that have compared their files with their catalog.
using MissingChunksByServer = std::map<std::uint32_t, MissingChunks>;

}  // namespace tetherfs::control
