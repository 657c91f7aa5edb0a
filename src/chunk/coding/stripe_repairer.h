#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>

#include "chunk/coding/fragment_placement.h"
#include "chunk/coding/fragment_reconciler.h"
#include "chunk/coding/stripe_jobs.h"

namespace tetherfs::chunk {

// Replaces the fragments of a group that are corrupt, missing or on a leaving disk, during one term
// of its leader. The stripes that lack the most fragments come first. While none is due, it moves
// fragments from full disks to empty ones.
//
// It copies or decodes the fragment, makes it durable under a new id, and logs ReplaceFragment.
// That entry is the commit point, and releases the old file. The catalog is the only state, so the
// next leader resumes the work.
class StripeRepairer {
 public:
  // The references must outlive this object.
  StripeRepairer(const GroupContext& group, FragmentReconciler& reconciler);

  // Queues a move if another failure domain has at least two fragments fewer, as after its outage.
  void check_spread(const proto::StripeRecord& stripe);

  // Returns the stripes that lacked too many fragments in the last round.
  [[nodiscard]] std::vector<ChunkKey> list_lost_stripes() const;
  // Sets the fields that describe missing and moving fragments.
  void fill_status(proto::CodingStatus& status) const;

 private:
  // The disks that have fragments to replace, and whether those are missing.
  using DueDisks = std::map<DiskAddress, bool>;

  // One visit to the stripes of the due disks.
  struct Pass {
    int min_missing_count = 0;  // Other stripes are skipped.
    int max_skipped_count = -1;
  };

  [[nodiscard]] DiskCondition get_condition(DiskAddress address) const;
  [[nodiscard]] bool is_missing(const proto::FragmentRecord& fragment) const;
  [[nodiscard]] int count_missing_fragments(const proto::StripeRecord& stripe) const;
  [[nodiscard]] DueDisks list_due_disks() const;
  Task<void> repair_periodically();
  // Both return early if another disk becomes due.
  Task<void> repair_disks(const DueDisks& disks);
  Task<bool> run_pass(const DueDisks& disks, Pass& pass);
  [[nodiscard]] bool has_other_due_disk(const DueDisks& disks) const;
  Task<void> repair_stripe(ChunkKey key);
  Task<void> balance_disks();
  // Returns false if none of `targets` can take the fragment that the stripe has on `source`.
  Task<bool> move_fragment(ChunkKey key, DiskAddress source, std::vector<OnlineDisk> targets);
  Task<void> replace_fragments(proto::StripeRecord stripe, std::vector<int> indexes,
                               std::vector<OnlineDisk> targets);
  // Omits the fragments that can be neither copied nor decoded.
  Task<std::map<int, std::string>> load_fragments(const proto::StripeRecord& stripe,
                                                  std::vector<int> indexes);
  void record_lost_stripe(const proto::StripeRecord& stripe);
  void publish_lost_stripes();

  const GroupContext& group_;
  ShardContext& shard_ = group_.shard;
  FragmentReconciler& reconciler_;
  // With their numbers of missing fragments: of the last round, and of the current one.
  absl::btree_map<ChunkKey, int> lost_stripes_;
  absl::btree_map<ChunkKey, int> next_lost_stripes_;
  std::uint64_t lost_fragment_count_ = 0;
  std::map<ChunkKey, DiskAddress> uneven_stripes_;  // With the disk of the fragment to move.
  std::set<ChunkKey> active_stripes_;
  std::map<DiskAddress, ChunkKey> balance_cursors_;
  bool lacks_targets_ = false;
  std::uint64_t unplaced_count_ = 0;
  // Both since no disk was due.
  std::uint64_t replaced_count_ = 0;
  runtime::MonotonicTime start_time_ = shard_.loop.get_monotonic_time();
  StripeJobs jobs_{shard_.loop, shard_.stripe_repair_budget};
  runtime::TaskScope task_;
};

}  // namespace tetherfs::chunk
