#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "chunk/files/chunk_key.h"
#include "protocol/chunk.pb.h"
#include "runtime/disk/disk.h"
#include "tetherfs/result.h"

// The files in the directory of one chunk group. docs/formats.md describes them. Every function
// blocks. Calls that change the files of one chunk must not run concurrently.
namespace tetherfs::chunk {

inline constexpr std::size_t kChunkHeaderBytes = 4 * kKibibyte;
// The unit of verification.
inline constexpr std::size_t kChunkBlockBytes = 32 * kKibibyte;

enum class Defect : std::uint8_t { kNone, kAbsent, kCorrupt };

// Whether a long read goes through the page cache.
enum class CacheMode : std::uint8_t { kUse, kBypass };

struct ChunkFileRead {
  proto::ReadChunkReply reply;  // Shorter than requested, or empty, if there is a defect.
  Defect defect = Defect::kNone;
};

struct PartialChunk {
  proto::ChunkId id;
  std::string data;  // Has the length of the chunk, with zeros in the missing blocks.
  std::set<std::size_t> missing_block_indexes;

  [[nodiscard]] std::size_t get_block_count() const {
    return (data.size() + kChunkBlockBytes - 1) / kChunkBlockBytes;
  }
  [[nodiscard]] bool has_block(std::size_t index) const {
    return index < get_block_count() && !missing_block_indexes.contains(index);
  }
  [[nodiscard]] bool has_any_block() const {
    return missing_block_indexes.size() < get_block_count();
  }
  [[nodiscard]] std::string_view get_block(std::size_t index) const {
    return std::string_view(data).substr(index * kChunkBlockBytes, kChunkBlockBytes);
  }
  void set_block(std::size_t index, std::string_view block) {
    data.replace(index * kChunkBlockBytes, block.size(), block);
    missing_block_indexes.erase(index);
  }
};

enum class MergePolicy : std::uint8_t { kRequireComplete, kAllowPartial };

struct ChunkFileList {
  std::vector<ChunkKey> chunks;  // In ascending order.
  std::vector<ChunkKey> temporary_files;
  std::vector<ChunkKey> corruption_markers;
};

[[nodiscard]] std::string get_group_directory_name(GroupId group);
[[nodiscard]] std::string get_chunk_file_name(ChunkKey key);
// Returns a chunk of `length` bytes with every block missing.
[[nodiscard]] PartialChunk make_partial_chunk(const proto::ChunkId& id, std::size_t length);

// Durably creates or replaces the chunk's file, which has its name only once it is complete. Gives
// Error::kCorrupt if the data fails its checksum, Error::kNoSpace if the disk is full, and
// Error::kUnavailable for another failure to write. Any other failure of a sync throws.
//
// PlantedBug::kChunkAcknowledgedBeforeSync is implemented here.
Result<void> write_chunk_file(runtime::Disk& disk, const proto::StoreChunkRequest& chunk);

// Durably adds the blocks of `chunk` to the intact blocks of its file, and returns whether the file
// is then complete. Complete data must match `checksum`. An incomplete file gets a corruption
// marker, and its missing blocks fail their checksums. Gives Error::kCorrupt if the two copies of a
// block differ or `policy` refuses the result, and otherwise fails as write_chunk_file does.
Result<bool> merge_into_chunk_file(runtime::Disk& disk, const PartialChunk& chunk,
                                   std::uint64_t checksum, MergePolicy policy);

// Verifies the blocks that the range touches. Gives Error::kInvalidArgument if it exceeds the
// chunk.
Result<ChunkFileRead> read_chunk_file(runtime::Disk& disk, const proto::ReadChunkRequest& range,
                                      CacheMode cache_mode = CacheMode::kUse);

// Gives Error::kNotFound if the chunk has no file, and Error::kUnavailable if it cannot be opened.
Result<PartialChunk> read_intact_blocks(runtime::Disk& disk, const proto::ChunkId& id);

// Records for later starts that the chunk's file is corrupt, until it is replaced or removed.
// Fails if the disk cannot create a file.
Result<void> write_corruption_marker(runtime::Disk& disk, ChunkKey key);

[[nodiscard]] bool has_chunk_file(runtime::Disk& disk, ChunkKey key);
[[nodiscard]] bool has_corruption_marker(runtime::Disk& disk, ChunkKey key);
[[nodiscard]] ChunkFileList list_chunk_files(runtime::Disk& disk);

// Neither removal is durable, and both ignore an absent file. The first also removes the corruption
// marker, and returns whether the chunk had a file.
bool remove_chunk_file(runtime::Disk& disk, ChunkKey key);
void remove_temporary_file(runtime::Disk& disk, ChunkKey key);

}  // namespace tetherfs::chunk
