#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include <absl/container/flat_hash_set.h>

#include "metadata/scan/partition_summarizer.h"
#include "metadata/scan/sum_sketch.h"
#include "metadata/snapshots/snapshot_state.h"
#include "metadata/state/partition_state.h"
#include "protocol/scan.pb.h"

namespace tetherfs::metadata {

// Runs scan_partition on a snapshot, and reduces its pages as a ScanReduction requests. It shares
// nothing with the replica, so any one thread at a time may use it.
class SnapshotScan {
 public:
  // `request` has passed validate_request. The snapshot is that of `state` at `applied_index`.
  SnapshotScan(const proto::ScanRequest& request, const PartitionState& state,
               LogIndex applied_index, std::size_t page_cell_count);

  // Returns the next reply. With a summary, its extents are those that reference a chunk, and only
  // the last reply has counts and sketches. `snapshot` must be the same in each call.
  [[nodiscard]] proto::ScanReply read_reply(storage::RowStore& snapshot);

 private:
  void read_pages(proto::ScanReply& reply);
  void summarize_page(proto::ScanReply& page);
  void add_summary_part(proto::ScanReply& reply);

  GroupId partition_;
  proto::FileSystemParameters parameters_;
  LogIndex applied_index_;
  std::size_t page_cell_count_;
  std::optional<std::string> cursor_;  // Of the next page, if there is one.
  EntryHistory entry_history_{{}};
  std::optional<PartitionState> state_;
  std::uint64_t tree_snapshot_id_;
  std::optional<SnapshotState> tree_snapshot_;  // In `state_`, unless that id is 0.

  absl::flat_hash_set<std::uint64_t> selected_objects_;
  SumSketch record_sketch_;
  SumSketch project_sketch_;
  std::optional<PartitionSummarizer> summarizer_;
  std::optional<proto::ScanSummary> unsent_summary_;
  std::uint64_t summary_part_count_ = 0;
};

}  // namespace tetherfs::metadata
