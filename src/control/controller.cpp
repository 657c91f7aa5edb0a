#include "control/controller.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/probe.h"
#include "control/control_group.h"
#include "control/map_update.h"
#include "control/membership_change.h"
#include "control/planner.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/map_update.h"
#include "protocol/recovery_epoch.h"

namespace tetherfs::control {
namespace {

constexpr std::size_t kMaxQueuedRequests = 64;
// The servers that a forced recovery dropped may skip versions from kRecoveryMargin below the
// recovered map. That map therefore advances at this lag, about 6 days, even without a change.
constexpr std::uint64_t kMaxRecoveredVersionLag = protocol::kRecoveryMargin / 2;

// Returns the map's recovery_epoch plus the seconds since that recovery, or since the format.
std::uint64_t compute_clock_version(const proto::ClusterMap& map, Timestamp now) {
  const std::uint64_t epoch = map.recovery_epoch();
  if (epoch == 0) {
    const Timestamp format_time = protocol::decode_time(map.parameters().format_time());
    return protocol::get_age_milliseconds(format_time, now) / 1000;
  }
  // This inverts compute_group_epoch. An earlier release used the clock's epoch alone.
  const std::uint64_t offset = protocol::kEpochOffset + map.control_group().recovery_term();
  const std::uint64_t start_epoch =
      epoch < protocol::kEpochOffset ? epoch : epoch - std::min(epoch, offset);
  const std::uint64_t clock_epoch = protocol::get_recovery_epoch(map.parameters(), now);
  return epoch + (clock_epoch - std::min(clock_epoch, start_epoch)) / 1000;
}

// An unreachable host of the control group may have stored versions that the group has lost to a
// rolled-back disk. The next version then follows from the time. It counts seconds, so that servers
// that a forced recovery dropped cannot overtake the recovered map, which counts milliseconds.
std::uint64_t count_versions_to_skip(const proto::ClusterMap& map,
                                     const ClusterObservation& observation, Timestamp now) {
  const auto is_reachable = [&](std::uint32_t id) {
    return observation.get_server(id).is_reachable;
  };
  if (!protocol::is_feature_active(map, protocol::Feature::kIdentifierSkip)) return 0;
  const std::uint64_t version = compute_clock_version(map, now);
  const std::uint64_t lag = version - std::min(version, map.version());
  const bool is_overdue = map.recovery_epoch() != 0 && lag > kMaxRecoveredVersionLag;
  return is_overdue || !std::ranges::all_of(map.control_group().servers(), is_reachable) ? lag : 0;
}

}  // namespace

Controller::Controller(const ShardContext& shard, ControlGroup& group)
    : shard_(shard), group_(group), monitor_(shard.options), round_trigger_(shard.loop) {
  tasks_.spawn(run_rounds());
}

runtime::Future<Result<proto::MembershipReply>> Controller::change_membership(
    proto::MembershipRequest request) {
  const runtime::Promise<Result<proto::MembershipReply>> promise(shard_.loop);
  if (queued_requests_.size() < kMaxQueuedRequests) {
    queued_requests_.push_back({.request = std::move(request), .promise = promise});
    round_trigger_.set_value({});
  } else {
    promise.set_value(Error::kOverloaded);
  }
  return promise.get_future();
}

void Controller::fail_requests() {
  if (!round_requests_.empty()) hit_probe<"control.request_interrupted">();
  for (const auto* requests : {&round_requests_, &queued_requests_}) {
    for (const PendingRequest& pending : *requests) pending.promise.set_value(Error::kInterrupted);
  }
}

Task<void> Controller::run_rounds() {
  for (bool is_changing = true;;) {
    co_await wait_for_next_round(is_changing);
    round_trigger_ = runtime::Promise<std::monostate>(shard_.loop);
    round_requests_ = std::exchange(queued_requests_, {});
    const Result<bool> result = co_await run_round();
    for (PendingRequest& pending : std::exchange(round_requests_, {})) {
      if (result && pending.reply.refusal().empty())
        *pending.reply.mutable_map() = group_.get_map();
      pending.promise.set_value(result ? Result<proto::MembershipReply>(std::move(pending.reply))
                                       : Error::kInterrupted);
    }
    is_changing = result.value_or(true);
  }
}

Task<Result<bool>> Controller::run_round() {
  if (const Result<void> barrier = co_await group_.wait_for_current_map(); !barrier)
    co_return barrier.error();
  const auto map = std::make_shared<const proto::ClusterMap>(group_.get_map());
  const ClusterHealth health = co_await query_cluster_health(
      shard_.loop, shard_.pool, map, shard_.loop.get_monotonic_time() + shard_.options.poll_timeout,
      Counters::kOmit);
  const ClusterObservation& observation =
      monitor_.record_poll(health, shard_.loop.get_monotonic_time());

  proto::ClusterMap base = *map;
  base.set_version(map->version() +
                   count_versions_to_skip(*map, observation, shard_.loop.get_wall_time()));
  proto::ClusterMap next = plan_next_map(base, observation, shard_.options);
  for (PendingRequest& pending : round_requests_) {
    if (std::optional<Refusal> refusal =
            apply_membership_change(next, observation, pending.request)) {
      pending.reply.set_refusal(std::move(refusal->reason));
      pending.reply.set_is_refusal_transient(refusal->is_transient);
    }
  }
  std::optional<proto::MapUpdate> update = make_map_update(base, std::move(next));
  if (!update && map->recovery_epoch() != 0 &&
      base.version() - map->version() > kMaxRecoveredVersionLag) {
    next = base;
    next.set_version(base.version() + 1);
    update = protocol::compute_map_update(base, std::move(next));
  }
  if (!update) {
    co_return protocol::is_feature_version_pending(*map) ||
        std::ranges::any_of(protocol::list_groups(*map), &proto::GroupPlacement::has_move);
  }

  update->set_skipped_version_count(base.version() - map->version());
  proto::ControlCommand command;
  *command.mutable_update_map() = *update;
  if (const Result<void> status = co_await group_.propose_command(std::move(command)); !status)
    co_return status.error();
  log_map_update(*map, *update);
  co_return true;
}

Task<void> Controller::wait_for_next_round(bool is_changing) {
  const ControlOptions& options = shard_.options;
  const runtime::Duration interval =
      is_changing ? options.busy_poll_interval : options.poll_interval;
  runtime::Timer timer(shard_.loop);
  timer.start_after(
      std::max(interval, options.poll_interval_per_server * group_.get_map().servers_size()),
      [this] { round_trigger_.set_value({}); });
  co_await round_trigger_.get_future();
}

}  // namespace tetherfs::control
