#pragma once

#include <cstdint>

#include "chunk/catalog.h"
#include "chunk/files/local_files.h"
#include "chunk/shard_context.h"
#include "protocol/cluster.pb.h"
#include "runtime/task_scope.h"

namespace tetherfs::chunk {

// Verifies the chunk files of one replica, on all disks at once. LocalFiles limits the rate of each
// disk, and repairs the defects.
class ChunkScrubber {
 public:
  // The references must outlive the scrubber.
  ChunkScrubber(ShardContext& shard, GroupId group, const Catalog& catalog, LocalFiles& files)
      : shard_(shard), group_(group), catalog_(catalog), files_(files) {}

  // Cycles through the catalog once per ServiceOptions::scrub_period. The position in the cycle
  // follows from the wall clock, so a restart continues it. Call after each Catalog::load.
  void start_cycle();
  // Verifies every chunk as fast as the rate limit permits, in place of any unfinished pass.
  void start_pass();

  // Sets the fields that describe the latest pass.
  void fill_status(proto::ScrubStatus& status) const;

 private:
  // Shared by the workers of a pass.
  struct PassCursor {
    ChunkKey next_key;
    std::uint64_t remaining_count = 0;
  };

  Task<void> run_cycle();
  Task<void> run_pass();
  Task<void> scrub_from(PassCursor& cursor);
  // Returns the lowest key that follows the first `chunk_count` chunks.
  Task<ChunkKey> skip_chunks(std::uint64_t chunk_count);
  // Returns true if the file is damaged or absent.
  Task<bool> scrub_chunk(ChunkKey key);

  ShardContext& shard_;
  GroupId group_;
  const Catalog& catalog_;
  LocalFiles& files_;
  std::uint64_t verified_count_ = 0;
  std::uint64_t defective_count_ = 0;
  runtime::TaskScope cycle_;
  runtime::TaskScope pass_;
};

}  // namespace tetherfs::chunk
