#pragma once

#include <filesystem>
#include <string>

#include "cli/backup/backup_job.h"
#include "cli/backup/backup_state.h"

namespace tetherfs::cli {

// The sequence of `backup run` and `backup verify`. The caller holds the lock of TARGET.
//
// A run creates a pinned snapshot, and records it with each phase before that phase changes
// TARGET/data. Its commit point is the state that names this snapshot as the base, which follows a
// sync of the target. It then deletes the previous base. A snapshot that no state names is deleted
// by the next run.
class BackupRunner {
 public:
  BackupRunner(SnapshotSession& session, std::filesystem::path target_path, BackupState state)
      : session_(session),
        target_path_(std::move(target_path)),
        job_(session, target_path_),
        state_(std::move(state)) {}

  [[nodiscard]] const BackupCounters& get_counters() { return job_.get_counters(); }
  [[nodiscard]] const std::string& get_base_snapshot() const { return state_.base_snapshot; }

  // Finishes an interrupted run, if any. Then makes TARGET/data a copy of a new snapshot.
  Task<void> run_backup();
  Task<void> verify_backup();

 private:
  [[nodiscard]] std::string make_snapshot_prefix() const;
  // Returns null unless the snapshot `name` was ready and intact at the last listing.
  [[nodiscard]] const proto::TreeSnapshot* find_snapshot(const std::string& name) const;
  Task<void> delete_unused_snapshots();
  Task<proto::TreeSnapshot> create_snapshot();
  Task<client::ObjectVersion> fetch_source(const proto::TreeSnapshot& snapshot);

  // Abandons the run if it cannot be finished. Returns whether the cause is a full TARGET.
  Task<bool> resume_interrupted_run();
  Task<void> copy_snapshot(proto::TreeSnapshot snapshot, bool is_repeated);
  Task<void> copy_changes(const proto::TreeSnapshot& snapshot, bool is_repeated);
  Task<void> clear_staging_directory();
  // Syncs the target first.
  Task<void> enter_phase(BackupPhase phase);

  SnapshotSession& session_;
  const std::filesystem::path target_path_;
  BackupJob job_;
  BackupState state_;
  proto::TreeSnapshotCatalog catalog_;
};

}  // namespace tetherfs::cli
