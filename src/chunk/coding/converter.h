#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>

#include "chunk/coding/fragment_placement.h"
#include "chunk/coding/fragment_reconciler.h"
#include "chunk/coding/stripe_jobs.h"
#include "chunk/coding/stripe_packing.h"
#include "chunk/coding/stripe_repairer.h"

namespace tetherfs::chunk {

// Makes the stripes of a group, during one term of its leader: from replicated chunks that are old
// enough, and from the live chunks of stripes that have much garbage, an earlier code or too few
// fragments.
//
// It reads and verifies the chunks, encodes them, makes every fragment durable, and then logs
// AddStripe. That entry is the commit point: the replicas remove their copies when they apply it,
// and a stripe that it empties is dropped. After a failure before it, the chunks are where they
// were.
class Converter {
 public:
  // The references must outlive this object.
  Converter(const GroupContext& group, FragmentReconciler& reconciler,
            const StripeRepairer& repairer);

  // As CodingStatus.lacks_conversion_targets.
  [[nodiscard]] bool lacks_targets() const { return lacks_targets_; }

 private:
  Task<void> convert_periodically();
  [[nodiscard]] FragmentPlacement make_placement(const proto::StripeRecord& stripe,
                                                 WriteKind kind) const;
  [[nodiscard]] bool can_place_stripe(const proto::StripeRecord& stripe, WriteKind kind) const;
  // Returns false if some voter lacks an applied entry after a ServiceOptions::coding_interval.
  Task<bool> wait_for_all_voters() const;
  [[nodiscard]] bool is_space_short() const;
  [[nodiscard]] runtime::Duration get_age(const ListedChunk& chunk) const;
  // True for a chunk that could not be read a short while ago.
  [[nodiscard]] bool is_deferred(ChunkKey key) const { return retry_times_.contains(key); }
  Task<std::vector<StripePlan>> plan_conversion(proto::ErasureCode code);
  Task<std::vector<StripePlan>> plan_repacking(proto::ErasureCode code);
  Task<std::vector<StripePlan>> plan_recoding(proto::ErasureCode code);
  Task<std::vector<StripePlan>> plan_salvage(proto::ErasureCode code);
  [[nodiscard]] std::vector<ListedChunk> list_live_chunks(ChunkKey stripe) const;
  // Appends none if the stripe would remain, because it is retained or a chunk is deferred. Returns
  // whether it appended.
  bool append_live_chunks(ChunkKey stripe, std::vector<ListedChunk>& chunks) const;
  // Returns whether any stripe was committed.
  Task<bool> write_stripes(proto::ErasureCode code, std::vector<StripePlan> plans);
  Task<void> write_stripe(proto::ErasureCode code, StripePlan plan);
  Task<std::vector<Result<std::string>>> read_chunks(const std::vector<ListedChunk>& chunks);
  Task<Result<std::string>> read_chunk(const ListedChunk& chunk);

  const GroupContext& group_;
  ShardContext& shard_ = group_.shard;
  FragmentReconciler& reconciler_;
  const StripeRepairer& repairer_;
  ChunkKey first_replicated_key_;  // No lower chunk is replicated.
  ChunkKey recoding_cursor_;
  absl::btree_map<ChunkKey, runtime::MonotonicTime> retry_times_;
  // The disks with a corrupt or absent fragment of a stripe that has a lost chunk.
  std::set<DiskAddress> data_loss_disks_;
  std::uint64_t committed_count_ = 0;
  bool lacks_targets_ = false;
  StripeJobs jobs_{shard_.loop, shard_.conversion_budget};
  runtime::TaskScope task_;
};

}  // namespace tetherfs::chunk
