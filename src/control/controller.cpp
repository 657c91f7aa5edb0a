#include "control/controller.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/probe.h"
#include "control/control_group.h"
#include "control/file_system_space.h"
#include "control/map_update.h"
#include "control/membership_change.h"
#include "control/placement/planner.h"
#include "protocol/cluster_map.h"
#include "protocol/conversions.h"
#include "protocol/features.h"
#include "protocol/history.h"

namespace tetherfs::control {
namespace {

constexpr std::size_t kMaxQueuedRequests = 64;

// Returns the lowest version that a change of the map may get in its history.
std::uint64_t get_first_version(const proto::ClusterMap& map) {
  const protocol::HistoryId id = protocol::get_history_id(map.history());
  return id == protocol::kFirstHistoryId ? 0 : id + protocol::kMinEpochSkip;
}

// True if `map` has been through a forced recovery of a release without history ids.
bool has_unnamed_recovery(const proto::ClusterMap& map) {
  return map.history().chain().empty() &&
         (map.recovery_epoch() != 0 || protocol::get_last_recovery_term(map) != 0);
}

// An unreachable host of the control group may have stored versions that the group has lost to an
// undetected rollback. The next version then follows from the time, unless that could overtake
// the map of a later recovery without a history id.
std::uint64_t compute_base_version(const proto::ClusterMap& map,
                                   const ClusterObservation& observation, Timestamp now) {
  const auto is_reachable = [&](std::uint32_t id) {
    return observation.get_server(id).is_reachable;
  };
  if (has_unnamed_recovery(map) ||
      std::ranges::all_of(map.control_group().servers(), is_reachable)) {
    return map.version();
  }
  const std::chrono::milliseconds age =
      protocol::get_file_system_age(protocol::decode_time(map.parameters().format_time()), now);
  return std::max(map.version(), get_first_version(map) + age / std::chrono::seconds(1));
}

// The servers that such a recovery has dropped can then never overtake `map`.
void name_earlier_recoveries(proto::ClusterMap& map, runtime::EventLoop& loop) {
  if (!protocol::is_feature_active(map, protocol::Feature::kHistoryIds) ||
      !has_unnamed_recovery(map)) {
    return;
  }
  map.mutable_history()->add_chain(protocol::make_history_id(
      std::max(map.version(), protocol::get_last_recovery_term(map)), loop.generate_random()));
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
  fill_percent_ = compute_fill_percent(health);

  proto::ClusterMap base = *map;
  base.set_version(compute_base_version(*map, observation, shard_.loop.get_wall_time()));
  proto::ClusterMap next = plan_next_map(base, observation, shard_.options);
  for (PendingRequest& pending : round_requests_) {
    if (std::optional<Refusal> refusal =
            apply_membership_change(next, observation, pending.request)) {
      pending.reply.set_refusal(std::move(refusal->reason));
      pending.reply.set_is_refusal_transient(refusal->is_transient);
    }
  }
  name_earlier_recoveries(next, shard_.loop);
  std::optional<proto::MapUpdate> update = make_map_update(base, std::move(next));
  if (!update) {
    co_return protocol::is_feature_version_pending(*map) ||
        std::ranges::any_of(protocol::list_groups(*map), &proto::GroupPlacement::has_move);
  }

  proto::ClusterMap& header = *update->mutable_header();
  header.set_version(std::max(header.version(), get_first_version(header)));
  update->set_skipped_version_count(header.version() - map->version() - 1);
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
