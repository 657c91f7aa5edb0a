#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "metadata/state/epochs/preserving_store.h"
#include "metadata/state/object_table.h"

namespace tetherfs::metadata {

// Which chunks the partition's files reference, and which it must delete or refuse.
//
// A chunk belongs to one file and enters it in one command. It leaves in one of two ways. When its
// last byte is overwritten or truncated it is queued as garbage, once no snapshot has it. If it
// never entered, its chunk group fences it here and then deletes it.
class ChunkTable {
 public:
  ChunkTable(PreservingStore& store, ObjectTable& objects) : store_(store), objects_(objects) {}

  [[nodiscard]] std::uint64_t get_referenced_bytes(ObjectId owner,
                                                   const proto::ChunkId& chunk) const;
  // Both do nothing for an extent that has no chunk.
  void add_reference(ObjectId owner, const proto::Extent& extent);
  void remove_reference(ObjectId owner, const proto::Extent& extent, std::uint64_t byte_count);

  // Call after a merge has dropped a preserved reference of `owner` to `chunk`.
  void release_preserved_reference(ObjectId owner, const proto::ChunkId& chunk);

  [[nodiscard]] bool is_fenced(const proto::Extent& extent) const;
  [[nodiscard]] proto::FenceChunksReply fence(const proto::FenceChunksRequest& request);

  // Returns up to kMaxChunkBatch garbage chunks of one group, the first from `first_group` on.
  [[nodiscard]] std::vector<proto::OwnedChunk> list_garbage(
      std::uint64_t first_group, absl::FunctionRef<bool(ObjectId owner)> is_skipped) const;
  void forget_garbage(const proto::ForgetGarbageCommand& command);

 private:
  void set_referenced_bytes(ObjectId owner, const proto::ChunkId& chunk, std::uint64_t byte_count);
  // Considers the live file and every epoch.
  [[nodiscard]] bool is_referenced(ObjectId owner, const proto::ChunkId& chunk) const;
  void queue_garbage(ObjectId owner, const proto::ChunkId& chunk);
  [[nodiscard]] bool is_fenced(const proto::ChunkId& chunk) const;

  PreservingStore& store_;
  ObjectTable& objects_;
};

// Returns the chunk of a column that starts with kChunkUsePrefix.
[[nodiscard]] proto::ChunkId parse_use_column(std::string_view column);

}  // namespace tetherfs::metadata
