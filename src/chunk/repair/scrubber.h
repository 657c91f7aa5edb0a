#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <set>
#include <utility>
#include <vector>

#include "chunk/shard_context.h"
#include "runtime/task_scope.h"

namespace tetherfs::chunk {

// Of files.
struct ScrubCounts {
  std::uint64_t verified_count = 0;
  std::uint64_t defective_count = 0;
  std::uint64_t skipped_count = 0;

  ScrubCounts& operator+=(const ScrubCounts& other) {
    verified_count += other.verified_count;
    defective_count += other.defective_count;
    skipped_count += other.skipped_count;
    return *this;
  }
};

// The replicated chunks of a replica, or the stripes of a group.
struct ScrubTarget {
  std::uint64_t schedule_id = 0;  // As in runtime::get_period_phase.
  std::function<std::uint64_t()> count_items;
  std::function<std::vector<ChunkKey>(ChunkKey first, std::size_t max_count)> list_items;
  // Keeps to the scrub rate of each disk, and starts the repair of a defect.
  std::function<Task<ScrubCounts>(ChunkKey)> scrub_item;
  std::size_t max_concurrent_count = SIZE_MAX;
};

// Schedules the verification of the items of a ScrubTarget, several at a time.
class Scrubber {
 public:
  // `shard` must outlive the scrubber.
  Scrubber(ShardContext& shard, ScrubTarget target) : shard_(shard), target_(std::move(target)) {}

  // Cycles through the items once per ServiceOptions::scrub_period. The position in the cycle
  // follows from the wall clock, so a restart continues it. An item with a skipped file is repeated
  // until none is skipped. Call after each Catalog::load.
  void start_cycle();
  void stop_cycle() { cycle_.cancel_all(); }
  // Verifies every item as fast as the rate limit permits, in place of any unfinished pass.
  void start_pass();
  void discard_pass();

  [[nodiscard]] bool is_pass_running() const { return pass_.get_task_count() > 0; }
  [[nodiscard]] ScrubCounts get_pass_counts() const { return pass_counts_; }

 private:
  // Shared by the workers of a pass.
  struct PassCursor {
    ChunkKey next_key;
    std::uint64_t remaining_count = 0;
  };

  [[nodiscard]] std::size_t get_worker_count() const {
    return std::min(shard_.disks.get_pipeline_depth(), target_.max_concurrent_count);
  }
  Task<void> run_cycle();
  Task<void> scrub_due_item(ChunkKey key);
  Task<void> retry_skipped_items(runtime::MonotonicTime deadline);
  Task<void> run_pass();
  Task<void> scrub_from(PassCursor& cursor);
  // Returns the lowest key that follows the first `item_count` items.
  Task<ChunkKey> skip_items(std::uint64_t item_count);

  ShardContext& shard_;
  ScrubTarget target_;
  ScrubCounts pass_counts_;
  std::set<ChunkKey> skipped_items_;  // The cycle has yet to verify a file of each.
  ChunkKey last_retried_item_;
  runtime::TaskScope cycle_;
  runtime::TaskScope pass_;
};

}  // namespace tetherfs::chunk
