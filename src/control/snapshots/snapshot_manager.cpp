#include "control/snapshots/snapshot_manager.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/control_group.h"
#include "control/snapshots/snapshot_catalog.h"
#include "control/snapshots/snapshot_listing.h"
#include "protocol/conversions.h"
#include "protocol/features.h"
#include "protocol/history.h"
#include "protocol/tree_snapshots.h"

namespace tetherfs::control {

namespace {

using proto::TreeSnapshot;
using proto::TreeSnapshotCommand;
using proto::TreeSnapshotReply;

// A request waits this long for an attempt. Its sender then repeats it.
constexpr runtime::Duration kMaxReplyDelay = std::chrono::milliseconds(250);
constexpr runtime::Duration kMaintenanceInterval = std::chrono::milliseconds(100);
// A change of the leader delays the schedules by at most this much.
constexpr runtime::Duration kMaxTickInterval = std::chrono::seconds(30);
constexpr runtime::Duration kMinScheduleRetryDelay = std::chrono::milliseconds(200);
constexpr runtime::Duration kMaxScheduleRetryDelay = std::chrono::seconds(30);

// Returns a refusal unless every partition has a leader and disk space.
TreeSnapshotReply check_partitions(const PartitionEpochs::Replies& statuses) {
  for (std::size_t partition = 0; partition < statuses.size(); ++partition) {
    if (!statuses[partition]) {
      return make_refusal(fmt::format("partition {} is unavailable", partition),
                          /*is_transient=*/true);
    }
    if (statuses[partition]->is_out_of_space())
      return make_refusal(fmt::format("a disk of partition {} is full", partition));
  }
  return {};
}

TreeSnapshotCommand make_finish_command(std::uint64_t id, bool has_succeeded) {
  TreeSnapshotCommand command;
  command.mutable_finish()->set_id(id);
  command.mutable_finish()->set_has_succeeded(has_succeeded);
  return command;
}

TreeSnapshotCommand make_unlisted_removal(std::uint64_t id) {
  TreeSnapshotCommand command;
  command.mutable_remove()->set_id(id);
  command.mutable_remove()->set_name(fmt::format("{}{}", kUnlistedSnapshotPrefix, id));
  command.mutable_remove()->set_is_forced(true);
  return command;
}

}  // namespace

SnapshotManager::SnapshotManager(const ShardContext& shard, ControlGroup& group,
                                 const proto::TreeSnapshotCatalog& catalog)
    : shard_(shard), group_(group), catalog_(catalog), attempt_ended_(shard.loop) {}

void SnapshotManager::watch_catalog() {
  if (!catalog_.snapshots().empty() || !catalog_.schedules().empty()) {
    if (!std::exchange(is_maintaining_, true)) tasks_.spawn(run_maintenance());
  }
}

void SnapshotManager::stop() {
  is_stopped_ = true;
  tasks_.cancel_all();
  attempt_ended_.notify_all();
}

PartitionEpochs SnapshotManager::make_partition_client() const {
  return {shard_.loop, shard_.caller,
          static_cast<std::uint32_t>(group_.get_map().partitions_size())};
}

Task<Result<TreeSnapshotReply>> SnapshotManager::propose(TreeSnapshotCommand command) {
  if (is_stopped_) co_return Error::kNotLeader;
  proto::ControlCommand entry;
  *entry.mutable_tree_snapshot() = std::move(command);
  Result<std::any> applied = co_await group_.propose(std::move(entry));
  if (!applied) co_return applied.error();
  co_return std::any_cast<TreeSnapshotReply>(std::move(*applied));
}

Task<Result<TreeSnapshotReply>> SnapshotManager::handle_request(
    const proto::TreeSnapshotRequest& request) {
  if (request.has_list() && !request.list().includes_usage())
    co_return list_ready_snapshots(catalog_);
  if (!protocol::is_feature_active(group_.get_map(), protocol::Feature::kTreeSnapshots))
    co_return make_refusal("snapshots need feature version 7; upgrade every server");
  if (request.has_list()) co_return co_await list_with_usage();
  if (request.has_create()) co_return co_await create_snapshot(request.create());
  if (request.has_remove()) co_return co_await remove_snapshot(request.remove());
  if (!request.has_set_schedule()) co_return Error::kUnsupported;
  TreeSnapshotCommand command;
  *command.mutable_set_schedule() = request.set_schedule();
  co_return co_await propose(std::move(command));
}

Task<Result<TreeSnapshotReply>> SnapshotManager::create_snapshot(
    const proto::CreateTreeSnapshot& request) {
  if (request.request_id() == 0) co_return Error::kInvalidArgument;
  const runtime::MonotonicTime deadline = shard_.loop.get_monotonic_time() + kMaxReplyDelay;
  while (!is_stopped_) {
    const TreeSnapshot* created = protocol::find_tree_snapshot(catalog_, request.name());
    if (created != nullptr && created->state() == TreeSnapshot::READY &&
        created->request_id() == request.request_id()) {
      TreeSnapshotReply reply;
      *reply.mutable_catalog()->add_snapshots() = *created;
      co_return reply;
    }
    if (is_attempt_running()) {
      if (co_await attempt_ended_.wait(deadline)) continue;
      TreeSnapshotReply reply = make_refusal("a cut is in progress", /*is_transient=*/true);
      reply.set_is_in_progress(true);
      co_return reply;
    }
    if (attempt_ && attempt_->snapshot.request_id() == request.request_id())
      co_return *std::exchange(attempt_, nullptr)->outcome;
    TreeSnapshot snapshot;
    snapshot.set_name(request.name());
    snapshot.set_request_id(request.request_id());
    if (request.is_pinned())
      snapshot.set_pin_time(protocol::encode_time(shard_.loop.get_wall_time()));
    start_attempt(std::move(snapshot));
  }
  co_return Error::kInterrupted;
}

// Maintenance finishes the deletion if some partition is unavailable.
Task<Result<TreeSnapshotReply>> SnapshotManager::remove_snapshot(
    const proto::DeleteTreeSnapshot& request) {
  TreeSnapshotCommand command;
  *command.mutable_remove() = request;
  const Result<TreeSnapshotReply> reply = co_await propose(std::move(command));
  const runtime::MonotonicTime deadline = shard_.loop.get_monotonic_time() + kMaxReplyDelay;
  while (reply && reply->refusal().empty() && !is_stopped_ &&
         protocol::find_tree_snapshot(catalog_, request.id()) != nullptr &&
         shard_.loop.get_monotonic_time() < deadline) {
    co_await runtime::sleep_for(shard_.loop, kMaxReplyDelay / 25);
  }
  co_return reply;
}

Task<Result<TreeSnapshotReply>> SnapshotManager::list_with_usage() {
  const proto::TreeSnapshotCatalog earlier_catalog = catalog_;
  PartitionEpochs partitions = make_partition_client();
  const PartitionEpochs::Replies statuses = co_await partitions.fetch_statuses();
  // The catalog of a deposed leader may lack snapshots that the partitions have.
  if (const auto status = co_await group_.wait_for_current_map(); !status) co_return status.error();
  TreeSnapshotReply reply = list_all_snapshots(earlier_catalog, statuses, catalog_);
  for (proto::TreeSnapshotSchedule& schedule : *reply.mutable_catalog()->mutable_schedules()) {
    if (const auto refusal = schedule_refusals_.find(schedule.name());
        refusal != schedule_refusals_.end()) {
      schedule.set_last_refusal(refusal->second);
    }
  }
  co_return reply;
}

void SnapshotManager::start_attempt(TreeSnapshot snapshot) {
  attempt_ = std::make_shared<Attempt>();
  attempt_->snapshot = std::move(snapshot);
  tasks_.spawn(run_attempt(attempt_));
}

Task<void> SnapshotManager::run_attempt(std::shared_ptr<Attempt> attempt) {
  attempt->outcome = co_await cut_snapshot(attempt->snapshot);
  attempt_ended_.notify_all();
}

Task<Result<TreeSnapshotReply>> SnapshotManager::cut_snapshot(TreeSnapshot& snapshot) {
  Result<TreeSnapshotReply> reply = check_creation(catalog_, group_.get_map(), snapshot.name());
  if (!reply->refusal().empty()) co_return reply;
  // An attempt that cannot succeed must not stall the other partitions. This round also finds their
  // leaders.
  PartitionEpochs partitions = make_partition_client();
  const PartitionEpochs::Replies statuses = co_await partitions.fetch_statuses();
  reply = check_partitions(statuses);
  if (!reply->refusal().empty()) co_return reply;

  std::uint64_t last_id =
      std::max(catalog_.last_id(), protocol::get_history_id(group_.get_map().history()));
  for (const auto& status : statuses) last_id = std::max(last_id, status->last_id());
  snapshot.set_id(last_id + 1);
  snapshot.set_partition_count(statuses.size());
  snapshot.set_creation_time(protocol::encode_time(shard_.loop.get_wall_time()));
  TreeSnapshotCommand command;
  *command.mutable_begin() = snapshot;
  reply = co_await propose(command);
  if (!reply || !reply->refusal().empty()) co_return reply;

  const PartitionEpochs::CutOutcome outcome = co_await partitions.cut_snapshot(snapshot.id());
  command = make_finish_command(snapshot.id(), outcome.failure.empty());
  command.mutable_finish()->set_max_hold_microseconds(outcome.max_hold_microseconds);
  reply = co_await propose(command);
  if (reply && reply->refusal().empty() && !outcome.failure.empty()) {
    hit_probe<"snapshot.attempt_failed">();
    reply = make_refusal(outcome.failure, /*is_transient=*/true);
  }
  if (!reply) co_return reply;
  // A recovery leaves a pending snapshot unlisted, but nobody can have seen this one ready.
  if (!reply->refusal().empty() && protocol::find_tree_snapshot(catalog_, snapshot.id()) == nullptr)
    std::ignore = co_await propose(make_unlisted_removal(snapshot.id()));
  spdlog::info("snapshot {} with id {}: {}", snapshot.name(), snapshot.id(),
               reply->refusal().empty() ? "ready" : reply->refusal());
  co_return reply;
}

Task<void> SnapshotManager::run_maintenance() {
  last_tick_time_ = shard_.loop.get_monotonic_time();
  do {
    co_await runtime::sleep_for(shard_.loop, kMaintenanceInterval);
    co_await finish_deletions();
    co_await log_schedule_tick();
    co_await create_due_snapshots();
  } while (!catalog_.snapshots().empty() || !catalog_.schedules().empty());
  is_maintaining_ = false;
}

Task<void> SnapshotManager::finish_deletions() {
  std::vector<std::uint64_t> ids;
  for (const TreeSnapshot& snapshot : catalog_.snapshots()) ids.push_back(snapshot.id());
  for (const std::uint64_t id : ids) {
    const TreeSnapshot* snapshot = protocol::find_tree_snapshot(catalog_, id);
    if (snapshot == nullptr || snapshot->state() == TreeSnapshot::READY) continue;
    if (snapshot->state() == TreeSnapshot::PENDING) {
      if (is_attempt_running() && attempt_->snapshot.id() == id) continue;
      hit_probe<"snapshot.attempt_abandoned">();
      std::ignore = co_await propose(make_finish_command(id, /*has_succeeded=*/false));
      continue;
    }
    PartitionEpochs partitions = make_partition_client();
    if (!co_await partitions.remove_snapshot(id)) co_return;
    TreeSnapshotCommand command;
    command.set_forget(id);
    std::ignore = co_await propose(std::move(command));
  }
}

Task<void> SnapshotManager::log_schedule_tick() {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  if (catalog_.schedules().empty()) last_tick_time_ = now;
  const auto elapsed = std::chrono::floor<std::chrono::milliseconds>(now - last_tick_time_);
  const auto becomes_due = [&](const proto::TreeSnapshotSchedule& schedule) {
    return schedule.remaining_milliseconds() != 0 &&
           std::cmp_less_equal(schedule.remaining_milliseconds(), elapsed.count());
  };
  // A due schedule restarts its interval, in which earlier time must not count.
  const auto is_starting = [&](const proto::TreeSnapshotSchedule& schedule) {
    return schedule.remaining_milliseconds() == 0 && now >= next_scheduled_attempt_time_;
  };
  if (elapsed < kMaxTickInterval && std::ranges::none_of(catalog_.schedules(), becomes_due) &&
      std::ranges::none_of(catalog_.schedules(), is_starting)) {
    co_return;
  }
  TreeSnapshotCommand command;
  command.set_elapsed_milliseconds(elapsed.count());
  if (co_await propose(std::move(command))) last_tick_time_ += elapsed;
}

Task<void> SnapshotManager::create_due_snapshots() {
  const auto due = std::ranges::find(catalog_.schedules(), 0U,
                                     &proto::TreeSnapshotSchedule::remaining_milliseconds);
  if (due == catalog_.schedules().end() || is_attempt_running() ||
      shard_.loop.get_monotonic_time() < next_scheduled_attempt_time_) {
    co_return;
  }
  TreeSnapshot snapshot;
  snapshot.set_schedule(due->name());
  snapshot.set_name(make_scheduled_name(catalog_, *due));
  start_attempt(snapshot);
  const std::shared_ptr<Attempt> attempt = attempt_;
  while (!attempt->outcome) co_await attempt_ended_.wait(runtime::kNoDeadline);
  const Result<TreeSnapshotReply>& reply = *attempt->outcome;
  if (reply && reply->refusal().empty()) {
    schedule_refusals_.erase(snapshot.schedule());
    schedule_retry_delay_ = {};
    co_return;
  }
  const std::string refusal = reply ? reply->refusal() : std::string(get_message(reply.error()));
  if (std::exchange(schedule_refusals_[snapshot.schedule()], refusal) != refusal)
    spdlog::warn("cannot create the scheduled snapshot {}: {}", snapshot.name(), refusal);
  schedule_retry_delay_ =
      std::clamp(2 * schedule_retry_delay_, kMinScheduleRetryDelay, kMaxScheduleRetryDelay);
  next_scheduled_attempt_time_ = shard_.loop.get_monotonic_time() + schedule_retry_delay_;
}

}  // namespace tetherfs::control
