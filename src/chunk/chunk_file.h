#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/limits.h"
#include "chunk/chunk_key.h"
#include "protocol/chunk.pb.h"
#include "runtime/disk.h"
#include "tetherfs/result.h"

// The files in the directory of one chunk group. docs/formats.md describes them. Every function
// blocks. Calls that change the files of one chunk must not run concurrently.
namespace tetherfs::chunk {

inline constexpr std::size_t kChunkHeaderBytes = 4 * kKibibyte;
// The unit of verification.
inline constexpr std::size_t kChunkBlockBytes = 32 * kKibibyte;

enum class Defect : std::uint8_t { kNone, kAbsent, kDamaged };

// Whether a long read goes through the page cache.
enum class CacheMode : std::uint8_t { kUse, kBypass };

struct ChunkFileRead {
  proto::ReadChunkReply reply;  // Shorter than requested, or empty, if there is a defect.
  Defect defect = Defect::kNone;
};

struct PartialChunk {
  proto::ChunkId id;
  std::string data;  // Has the length of the chunk, with zeros in the missing blocks.
  std::vector<std::size_t> missing_block_indexes;
};

struct ChunkFileList {
  std::vector<ChunkKey> chunks;  // In ascending order.
  std::vector<ChunkKey> temporary_files;
  std::vector<ChunkKey> damage_markers;
};

[[nodiscard]] std::string get_group_directory_name(GroupId group);
[[nodiscard]] std::string get_chunk_file_name(ChunkKey key);

// Durably creates or replaces the chunk's file, which has its name only once it is complete. Gives
// Error::kCorrupt if the data fails its checksum, Error::kNoSpace if the disk is full, and
// Error::kUnavailable for another failure to write. Any other failure of a sync throws.
//
// PlantedBug::kChunkAcknowledgedBeforeSync is implemented here.
Result<void> write_chunk_file(runtime::Disk& disk, const proto::StoreChunkRequest& chunk);

// Durably creates a damage marker, and a file whose missing blocks fail their checksums. Has no
// effect if the chunk has a file. Fails as write_chunk_file does.
Result<void> write_partial_chunk_file(runtime::Disk& disk, const PartialChunk& chunk);

// Verifies the blocks that the range touches. Gives Error::kInvalidArgument if it exceeds the
// chunk.
Result<ChunkFileRead> read_chunk_file(runtime::Disk& disk, const proto::ReadChunkRequest& range,
                                      CacheMode cache_mode = CacheMode::kUse);

// Returns nothing if the file cannot be read or has any defect.
[[nodiscard]] std::optional<std::string> read_whole_chunk_file(runtime::Disk& disk,
                                                               const proto::ChunkId& id);

// Records for later starts that the chunk's file is damaged, until it is replaced or removed.
// Fails if the disk cannot create a file.
Result<void> write_damage_marker(runtime::Disk& disk, ChunkKey key);

[[nodiscard]] bool has_chunk_file(runtime::Disk& disk, ChunkKey key);
[[nodiscard]] ChunkFileList list_chunk_files(runtime::Disk& disk);

// Neither removal is durable, and both ignore an absent file.
void remove_chunk_file(runtime::Disk& disk, ChunkKey key);
void remove_temporary_file(runtime::Disk& disk, ChunkKey key);

}  // namespace tetherfs::chunk
