#pragma once

#include <cstddef>
#include <memory>

#include "chunk/disks/disk_call.h"
#include "chunk/files/chunk_file.h"
#include "chunk/shard_context.h"

// The operations on the files of one chunk, on all disks of a server. Except for read_copy and
// read_copy_blocks, they must run in the ChunkQueue.
//
// A server normally has one file of a chunk. A crash during a move, or a disk that returns, can
// leave several, which reconciliation finds and consolidate_copies reduces to one.
namespace tetherfs::chunk {

using SharedChunk = std::shared_ptr<const proto::StoreChunkRequest>;

struct LocalChunk {
  ShardContext& shard;
  GroupId group;
  ChunkKey key;
};

// Whether a write first searches every disk for a file that it replaces.
enum class ExistingFile : std::uint8_t { kNone, kPossible };

// Makes the completed renames and removals in the directory of `call` durable.
Task<Result<void>> sync_group_directory(DiskCall call);
// As write_chunk_file, within the space that the disk of `call` has for `kind`.
Task<Result<void>> write_to_disk(DiskCall call, SharedChunk content, WriteKind kind);

// Stores the chunk on the first disk in rank order that takes it. Gives Error::kNoSpace if some
// disk is full and none with space is stalled, and otherwise fails as write_chunk_file does.
Task<Result<void>> write_copy(LocalChunk chunk, SharedChunk content, WriteKind kind,
                              ExistingFile existing_file);
// As merge_into_chunk_file.
Task<Result<bool>> merge_into_copy(LocalChunk chunk, PartialChunk blocks, std::uint64_t checksum,
                                   MergePolicy policy);
// As read_chunk_file. Gives Error::kUnavailable if the file may be on a stalled disk.
Task<Result<ChunkFileRead>> read_copy(LocalChunk chunk, proto::ReadChunkRequest range,
                                      CacheMode cache_mode);
// As read_intact_blocks.
Task<Result<PartialChunk>> read_copy_blocks(LocalChunk chunk);
// Returns the first disk that has the chunk's file, or null.
Task<DataDisk*> find_copy(LocalChunk chunk);
Task<Result<void>> mark_copy_corrupt(LocalChunk chunk);
// Removes the first file, and the corruption markers up to it.
Task<Result<void>> remove_copy(LocalChunk chunk);
Task<Result<void>> remove_temporary_copies(LocalChunk chunk);

// Leaves one file, on a disk that is not being removed. The others go only after that file is
// verified and durable, so a crash loses nothing. Returns how long to wait before the next call, to
// stay within the repair rate. Gives Error::kCorrupt, and keeps every file, if none is intact.
Task<Result<runtime::Duration>> consolidate_copies(LocalChunk chunk);
// Moves the file from `source` to `target`, with the same guarantee and result.
Task<Result<runtime::Duration>> move_copy(LocalChunk chunk, DataDisk& source, DataDisk& target);

}  // namespace tetherfs::chunk
