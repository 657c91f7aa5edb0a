#include "cli/backup/backup_runner.h"

#include <stdexcept>
#include <utility>

#include <fmt/core.h>

#include "cli/backup/full_pass.h"
#include "cli/backup/incremental_pass.h"
#include "cli/projects/time_argument.h"
#include "client/snapshots/snapshot_requests.h"
#include "protocol/conversions.h"
#include "protocol/tree_snapshots.h"

namespace tetherfs::cli {

std::string BackupRunner::make_snapshot_prefix() const {
  return fmt::format("backup-{:016x}-", state_.id);
}

const proto::TreeSnapshot* BackupRunner::find_snapshot(const std::string& name) const {
  const proto::TreeSnapshot* snapshot = protocol::find_tree_snapshot(catalog_, name);
  const bool is_ready = snapshot != nullptr && snapshot->state() == proto::TreeSnapshot::READY;
  return is_ready ? snapshot : nullptr;
}

Task<void> BackupRunner::run_backup() {
  co_await delete_unused_snapshots();
  bool is_target_full = false;
  if (state_.phase != BackupPhase::kIdle) is_target_full = co_await resume_interrupted_run();
  co_await clear_staging_directory();

  BackupPhase phase = BackupPhase::kPreparation;
  if (state_.needs_comparison) {
    phase = BackupPhase::kComparison;
  } else if (state_.base_snapshot.empty()) {
    phase = BackupPhase::kFirstCopy;
  } else if (find_snapshot(state_.base_snapshot) == nullptr) {
    print_error(fmt::format("snapshot {} is deleted or damaged", state_.base_snapshot));
    phase = BackupPhase::kComparison;
  }
  if (phase == BackupPhase::kComparison) print_error("comparing every file with its copy");
  const proto::TreeSnapshot snapshot = co_await create_snapshot();
  const client::ObjectVersion top = co_await fetch_source(snapshot);
  state_.pending_snapshot = snapshot.name();
  state_.needs_comparison = false;
  // Only the failures of the last pass remain in the copy.
  job_.get_counters().failed_count = 0;
  co_await enter_phase(phase);
  if (is_target_full) co_await run_full_pass(job_, snapshot, top, FullPassMode::kPrune);
  co_await copy_snapshot(snapshot, /*is_repeated=*/false);
}

Task<bool> BackupRunner::resume_interrupted_run() {
  const proto::TreeSnapshot* snapshot = find_snapshot(state_.pending_snapshot);
  const bool is_incremental =
      state_.phase != BackupPhase::kFirstCopy && state_.phase != BackupPhase::kComparison;
  bool is_target_full = false;
  if (snapshot != nullptr && !state_.needs_comparison &&
      (!is_incremental || find_snapshot(state_.base_snapshot) != nullptr)) {
    print_error(fmt::format("resuming the interrupted copy of snapshot {}", snapshot->name()));
    try {
      co_await copy_snapshot(*snapshot, /*is_repeated=*/true);
      co_return false;
    } catch (const TargetFullError& error) {
      print_error(
          fmt::format("{}; continuing with a new snapshot, which may be smaller", error.what()));
      is_target_full = true;
    }
    co_await job_.run_blocking([&] { clear_write_error(target_path_); });
  }
  state_.needs_comparison = true;
  state_.base_snapshot.clear();
  state_.pending_snapshot.clear();
  co_await enter_phase(BackupPhase::kIdle);
  co_await delete_unused_snapshots();
  co_return is_target_full;
}

Task<void> BackupRunner::copy_snapshot(proto::TreeSnapshot snapshot, bool is_repeated) {
  if (state_.phase == BackupPhase::kFirstCopy || state_.phase == BackupPhase::kComparison) {
    const client::ObjectVersion top = co_await fetch_source(snapshot);
    co_await run_full_pass(
        job_, snapshot, top,
        state_.phase == BackupPhase::kFirstCopy ? FullPassMode::kFirstCopy : FullPassMode::kRepair);
  } else {
    co_await copy_changes(snapshot, is_repeated);
  }
  state_.base_snapshot = std::exchange(state_.pending_snapshot, "");
  state_.snapshot_time = format_time(protocol::decode_time(snapshot.creation_time()));
  co_await enter_phase(BackupPhase::kIdle);
  // After a failure, it may have the only version of a path.
  if (!state_.needs_comparison) {
    co_await job_.run_blocking(
        [&] { job_.get_target().remove_entry(std::string(kPreviousDirectory)); });
  }
  co_await clear_staging_directory();
  co_await delete_unused_snapshots();
}

Task<void> BackupRunner::copy_changes(const proto::TreeSnapshot& snapshot, bool is_repeated) {
  const client::SnapshotTree base_tree{*find_snapshot(state_.base_snapshot), state_.source};
  const client::SnapshotTree tree{snapshot, state_.source};
  const auto objects = require_snapshot_read(co_await client::compare_trees(
      session_.get_objects(), base_tree, tree, job_.get_counters().compared_object_count));
  if (state_.phase == BackupPhase::kPreparation) {
    co_await preserve_replaced_trees(job_, objects);
    co_await enter_phase(BackupPhase::kDetachment);
  }
  if (state_.phase == BackupPhase::kDetachment) {
    co_await detach_old_names(job_, objects);
    co_await enter_phase(BackupPhase::kUpdate);
  }
  co_await apply_changes(job_, snapshot, objects, is_repeated);
}

Task<void> BackupRunner::verify_backup() {
  if (state_.phase != BackupPhase::kIdle || state_.base_snapshot.empty())
    throw std::runtime_error("the last run was interrupted; finish it with tetherfs backup run");
  catalog_ = co_await session_.fetch_catalog(/*includes_usage=*/false);
  const proto::TreeSnapshot* snapshot = find_snapshot(state_.base_snapshot);
  if (snapshot == nullptr) {
    throw std::runtime_error(
        fmt::format("snapshot {} of the last run is deleted; run tetherfs backup run first",
                    state_.base_snapshot));
  }
  const client::ObjectVersion top = co_await fetch_source(*snapshot);
  co_await run_full_pass(job_, *snapshot, top, FullPassMode::kVerify);
}

Task<void> BackupRunner::delete_unused_snapshots() {
  PartitionCaller& caller = session_.get_caller();
  catalog_ = co_await session_.fetch_catalog(/*includes_usage=*/true);
  for (const proto::TreeSnapshot& snapshot : catalog_.snapshots()) {
    if (snapshot.name().starts_with(make_snapshot_prefix()) &&
        snapshot.state() != proto::TreeSnapshot::DELETING &&
        snapshot.name() != state_.base_snapshot && snapshot.name() != state_.pending_snapshot) {
      require_snapshot_reply(co_await client::delete_snapshot(
          caller.get_router(), snapshot, /*is_forced=*/true, caller.make_deadline()));
    }
  }
}

Task<proto::TreeSnapshot> BackupRunner::create_snapshot() {
  PartitionCaller& caller = session_.get_caller();
  const std::string name =
      fmt::format("{}{:08x}", make_snapshot_prefix(),
                  static_cast<std::uint32_t>(caller.get_loop().generate_random()));
  Result<proto::TreeSnapshotReply> reply = co_await client::create_snapshot(
      caller.get_loop(), caller.get_router(), name, caller.make_deadline(), {}, /*is_pinned=*/true);
  if (reply && !reply->refusal().empty() && !reply->is_refusal_transient() &&
      find_snapshot(state_.base_snapshot) != nullptr) {
    throw std::runtime_error(fmt::format(
        "cannot create a snapshot: {}. The snapshot of the last run keeps the files that were "
        "removed since. To free them, run tetherfs snapshot delete --force {}; the next run then "
        "compares every file",
        reply->refusal(), state_.base_snapshot));
  }
  co_return require_snapshot_reply(std::move(reply)).catalog().snapshots(0);
}

Task<client::ObjectVersion> BackupRunner::fetch_source(const proto::TreeSnapshot& snapshot) {
  auto versions = require_snapshot_read(
      co_await session_.get_objects().fetch_objects(snapshot, std::span(&state_.source, 1)));
  std::optional<client::ObjectVersion>& source = versions[0];
  if (!source || !source->is_directory() || source->attributes.link_count == 0) {
    throw std::runtime_error(
        fmt::format("snapshot {} lacks the directory {}", snapshot.name(), state_.source_label));
  }
  co_return std::move(*source);
}

Task<void> BackupRunner::clear_staging_directory() {
  co_await job_.run_blocking([&] {
    const std::string path(kStagingDirectory);
    job_.get_target().remove_entry(path);
    job_.get_target().create_directory(path);
  });
}

Task<void> BackupRunner::enter_phase(BackupPhase phase) {
  state_.phase = phase;
  state_.needs_comparison |= job_.get_counters().failed_count > 0;
  co_await job_.run_blocking([&] { save_backup_state(target_path_, state_); });
}

}  // namespace tetherfs::cli
