#include "metadata/apply.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "metadata/identifier_skip.h"
#include "metadata/projects/retag_steps.h"
#include "metadata/snapshots/epoch_commands.h"
#include "metadata/transaction_applier.h"
#include "metadata/writers/evicted_hosts.h"
#include "metadata/writers/report_indexer.h"
#include "metadata/writers/writer_updates.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

constexpr std::uint32_t kRootMode = 0755;

class Applier {
 public:
  Applier(PartitionState& state, ApplyPoint point) : state_(state), point_(point) {}

  void initialize(const proto::InitializeCommand& command) {
    if (state_.is_initialized() || command.format_version() > kPartitionFormatVersion) return;
    state_.header.update([&](proto::PartitionHeader& header) {
      header.set_format_version(command.format_version());
    });
    if (state_.partition == kRootPartition) create_root();
    if (command.recovery_epoch() != 0) skip_lost_identifiers(command.recovery_epoch());
  }

  // Lost entries may have granted or released locks, so every lease ends.
  void recover(const proto::InitializeCommand& command) {
    if (command.history_id() != 0) {
      state_.header.update(
          [&](proto::PartitionHeader& header) { header.set_history_id(command.history_id()); });
    }
    if (!state_.is_initialized()) return initialize(command);
    skip_lost_identifiers(command.recovery_epoch());
    mark_incomplete_snapshots_damaged(state_);
    revoke_all_writers(state_, point_.index);
    if (!command.defers_lock_erasure()) return state_.file_locks.expire_all();
    state_.header.update([&](proto::PartitionHeader& header) {
      header.set_min_lease(header.lease_offset() + point_.index);
    });
    state_.file_locks.end_leases_below(state_.header->min_lease());
  }

  // Leaves the bytes and the attributes as they were, so no intent conflicts with it.
  bool replace_extents(const proto::ReplaceExtentsCommand& command) {
    auto file = state_.objects.find_including_trashed(ObjectId{command.object()});
    const auto is_unchanged = [&](const auto& old) { return state_.extents.contains(*file, old); };
    const auto is_fenced = [&](const auto& extent) { return state_.chunks.is_fenced(extent); };
    if (!file || !std::ranges::all_of(command.old_extents(), is_unchanged) ||
        std::ranges::any_of(command.new_extents(), is_fenced)) {
      hit_probe<"metadata.compaction_outdated">();
      return false;
    }
    state_.extents.write(*file, command.new_extents(), 0, point_.index);
    return true;
  }

 private:
  void create_root() {
    // Only a faulty leader allocates an id before the initialization.
    if (state_.objects.allocate() != kRootId) {
      spdlog::error("log entry {} cannot create the root: its id is already allocated",
                    point_.index);
      return;
    }
    Object root;
    root.id = kRootId;
    root.type = ObjectType::kDirectory;
    root.mode = kRootMode;
    root.uid = state_.parameters.root_uid();
    root.gid = state_.parameters.root_gid();
    root.link_count = 2;
    mark_created(root, protocol::decode_time(state_.parameters.format_time()));
    state_.objects.put(root);
  }

  void skip_lost_identifiers(std::uint64_t epoch) {
    state_.header.update(
        [&](proto::PartitionHeader& header) { skip_identifiers_to_epoch(header, epoch); });
  }

  PartitionState& state_;
  ApplyPoint point_;
};

}  // namespace

AppliedCommand apply_command(PartitionState& state, LogIndex index,
                             const proto::PartitionCommand& command) {
  AppliedCommand applied;
  const ApplyPoint point{index, protocol::decode_time(command.time())};
  Applier applier(state, point);
  TransactionApplier transactions(state, point, applied);
  if (command.feature_version() > state.header->feature_version()) {
    state.header.update([&](proto::PartitionHeader& header) {
      schedule_report_indexing(header, command.feature_version());
      header.set_feature_version(command.feature_version());
    });
    // A new partition has at most the root, and needs no CountObjectsCommand.
    if (state.header.has_feature(protocol::Feature::kProjects)) {
      state.objects.count_objects(/*max_cell_count=*/2);
    }
  }
  if (command.time() != 0) state.header.set_clock_time(command.time());
  if (command.has_identifier_skip()) {
    state.header.update([&](proto::PartitionHeader& header) {
      apply_identifier_skip(state.store, header, state.parameters,
                            protocol::decode_time(command.time()), command.identifier_skip());
    });
  }
  if (command.has_resolution_batch())
    transactions.apply_resolution_batch(command.resolution_batch());
  switch (command.kind_case()) {
    case proto::PartitionCommand::kMutate:
      apply_fence_releases(state, command.mutate().mutation());
      if (command.mutate().has_staging_priority()) {
        applied.outcome = transactions.stage_mutation(command.mutate());
        break;
      }
      applied.outcome = transactions.apply_mutation(command.mutate());
      if (const proto::Mutation& mutation = command.mutate().mutation();
          mutation.has_set_file_lock()) {
        applied.unlocked_files.push_back(ObjectId{mutation.set_file_lock().object()});
      }
      break;
    case proto::PartitionCommand::kPrepare:
      applied.outcome = transactions.prepare_step(command.prepare());
      break;
    case proto::PartitionCommand::kResolve:
      transactions.resolve_attempt(command.resolve());
      break;
    case proto::PartitionCommand::kFenceAttempt:
      applied.outcome = transactions.fence_attempt(decode(command.fence_attempt().attempt()));
      break;
    case proto::PartitionCommand::kInitialize:
      applier.initialize(command.initialize());
      break;
    case proto::PartitionCommand::kRecover:
      applier.recover(command.recover());
      break;
    case proto::PartitionCommand::kForgetCommits:
      for (const auto& attempt : command.forget_commits().attempts()) state.commits.erase(attempt);
      break;
    case proto::PartitionCommand::kCollectOrphans:
      state.orphans.collect(command.collect_orphans(), state.intents, index);
      if (command.collect_orphans().has_cohort()) {
        state.header.update([&](proto::PartitionHeader& header) {
          *header.mutable_orphan_cohort() = command.collect_orphans().cohort();
        });
      }
      break;
    case proto::PartitionCommand::kExpireSessions:
      state.sessions.expire(command.expire_sessions());
      break;
    case proto::PartitionCommand::kTrimObjects:
      state.trims.trim_next(index);
      break;
    case proto::PartitionCommand::kForgetGarbage:
      state.chunks.forget_garbage(command.forget_garbage());
      break;
    case proto::PartitionCommand::kFenceChunks:
      applied.outcome = state.chunks.fence(command.fence_chunks());
      break;
    case proto::PartitionCommand::kReplaceExtents:
      applied.outcome = applier.replace_extents(command.replace_extents());
      break;
    case proto::PartitionCommand::kClearWindowMarks:
      for (const auto& mark : command.clear_window_marks().marks()) {
        state.window_marks.clear({ObjectId{mark.object()}, mark.window(), mark.index()});
      }
      break;
    case proto::PartitionCommand::kExpireLease:
      applied.unlocked_files = state.file_locks.expire(command.expire_lease());
      break;
    case proto::PartitionCommand::kRevokeWriters:
      applied.outcome = apply_revocation(state, command.revoke_writers());
      break;
    case proto::PartitionCommand::kSetHostTable:
      apply_host_table(state, command.set_host_table(), index);
      break;
    case proto::PartitionCommand::kIndexReports:
      apply_index_reports(state, command.index_reports());
      break;
    case proto::PartitionCommand::kSetQuotas:
      state.usage.set_quotas(command.set_quotas());
      break;
    case proto::PartitionCommand::kCountObjects:
      state.objects.count_objects(command.count_objects().max_cell_count());
      break;
    case proto::PartitionCommand::kAdvanceRetags:
      state.retags.advance_items(command.advance_retags());
      break;
    case proto::PartitionCommand::kSetTrashPolicies:
      state.trash.set_policies(command.set_trash_policies());
      break;
    case proto::PartitionCommand::kExpireTrash:
      state.trash.expire_entries(command.expire_trash(), index);
      break;
    case proto::PartitionCommand::kVerifyRemovals:
      if (state.trash.verify_removals(command.verify_removals(), index)) count_retag(state);
      break;
    case proto::PartitionCommand::kCountTrashTick:
      state.header.update([](proto::PartitionHeader& header) {
        header.set_trash_tick_count(header.trash_tick_count() + 1);
      });
      break;
    case proto::PartitionCommand::kEpoch:
      applied.outcome = apply_epoch_command(state, command.epoch(), index);
      break;
    case proto::PartitionCommand::KIND_NOT_SET:
      // No leader proposes a command that some server lacks, so every replica ignores this one.
      break;
  }
  state.epochs.store_changed_records();
  applied.ended_registrations = state.writers.take_ended_registrations();
  applied.new_orphans = state.orphans.take_new_orphans();
  return applied;
}

}  // namespace tetherfs::metadata
