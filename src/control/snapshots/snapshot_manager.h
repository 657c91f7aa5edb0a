#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "control/controller.h"
#include "control/snapshots/snapshot_cut.h"
#include "runtime/task_scope.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::control {

// The control leader's work on snapshots of the tree, for one term: their creation, one at a time,
// their deletion from the partitions, and the schedules. Every decision is in the catalog. The
// owner must call stop before it releases the manager, and each request must share its ownership.
class SnapshotManager {
 public:
  // The references must outlive the manager.
  SnapshotManager(const ShardContext& shard, ControlGroup& group,
                  const proto::TreeSnapshotCatalog& catalog);

  // Call at the start of the term, and after each change of the catalog.
  void watch_catalog();
  void stop();

  // Requires a read barrier.
  Task<Result<proto::TreeSnapshotReply>> handle_request(const proto::TreeSnapshotRequest& request);

 private:
  struct Attempt {
    proto::TreeSnapshot snapshot;
    std::optional<Result<proto::TreeSnapshotReply>> outcome;
  };

  [[nodiscard]] bool is_attempt_running() const { return attempt_ && !attempt_->outcome; }
  [[nodiscard]] PartitionEpochs make_partition_client() const;
  Task<Result<proto::TreeSnapshotReply>> propose(proto::TreeSnapshotCommand command);

  Task<Result<proto::TreeSnapshotReply>> create_snapshot(const proto::CreateTreeSnapshot& request);
  Task<Result<proto::TreeSnapshotReply>> remove_snapshot(const proto::DeleteTreeSnapshot& request);
  Task<Result<proto::TreeSnapshotReply>> list_with_usage();

  void start_attempt(proto::TreeSnapshot snapshot);
  Task<void> run_attempt(std::shared_ptr<Attempt> attempt);
  Task<Result<proto::TreeSnapshotReply>> cut_snapshot(proto::TreeSnapshot& snapshot);

  Task<void> run_maintenance();
  Task<void> finish_deletions();
  Task<void> log_schedule_tick();
  Task<void> create_due_snapshots();

  const ShardContext& shard_;
  ControlGroup& group_;
  const proto::TreeSnapshotCatalog& catalog_;
  std::shared_ptr<Attempt> attempt_;  // The last one, until its failure has been reported.
  runtime::Notifier attempt_ended_;
  runtime::MonotonicTime last_tick_time_;
  runtime::MonotonicTime next_scheduled_attempt_time_;
  runtime::Duration schedule_retry_delay_{};
  std::map<std::string, std::string> schedule_refusals_;  // By the name of the schedule.
  bool is_maintaining_ = false;
  bool is_stopped_ = false;
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::control
