#pragma once

#include <cstdint>

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// A partition leader's part of the snapshots of the tree: its hold and cut, the merge of deleted
// epochs, and queries. control/snapshots/snapshot_cut.h describes the protocol.
class SnapshotService {
 public:
  explicit SnapshotService(LeaderTerm& term) : term_(term), hold_timer_(term.shard.loop) {}

  // Call at the start of the term, and after each command.
  void watch_deleted_epochs() {
    if (term_.state.epochs.get_count() != term_.state.epochs.get_snapshot_count() && !is_merging_)
      term_.spawn(merge_deleted_epochs());
  }
  void stop() { hold_timer_.cancel(); }

  Task<Result<void>> handle_epoch_request(const proto::EpochRequest& request,
                                          proto::EpochReply& reply);
  // For a request with Query.tree_snapshot.
  Task<Result<void>> handle_query(const proto::Request& request, proto::QueryReply& reply);
  // For a request with list_changed_objects or read_snapshot_objects.
  Task<Result<void>> handle_comparison(const proto::Request& request, proto::Response& response);

 private:
  Result<void> start_hold(std::uint64_t id);
  void end_hold();
  Task<Result<void>> append_cut(const proto::EpochRequest& request, proto::EpochReply& reply);
  Task<Result<void>> remove_snapshot(std::uint64_t id);
  Task<Result<void>> report_status(proto::EpochReply& reply);
  Task<void> merge_deleted_epochs();

  LeaderTerm& term_;
  std::uint64_t last_held_id_ = 0;
  runtime::MonotonicTime hold_start_time_;
  runtime::Timer hold_timer_;  // Pending during the hold for `last_held_id_`.
  bool is_merging_ = false;
};

// Returns whether `mutation` fails with Error::kNoSpace on a full disk only because the partition
// has snapshots. It would preserve cells, and is not needed to free space.
[[nodiscard]] bool needs_snapshot_space(const proto::Mutation& mutation);

}  // namespace tetherfs::metadata
