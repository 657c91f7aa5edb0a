#include "replication/leadership/leadership_policy.h"

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <tuple>
#include <utility>

#include <absl/algorithm/container.h>

#include "base/probe.h"
#include "protocol/group_placement.h"
#include "replication/moves/move_plan.h"

namespace tetherfs::replication {
namespace {

// A transfer blocks proposals for up to one election timeout. Attempts are this many apart.
constexpr std::uint32_t kTimeoutsPerAttempt = 4;
constexpr int kMaxDelayDoublings = 5;
constexpr std::uint32_t kStepCount = 8;
constexpr std::uint64_t kTicksPerDrainStep = 4;
// Exceeds the time for ending the leases and for one transfer.
constexpr runtime::Duration kLeaseResumptionDelay = std::chrono::seconds(1);
// A loop that is slow this soon after an election may be so because of the group's own load, which
// would slow down the next leader too. A preferred leader that has got its group back does not
// wait, because its predecessor has carried that load.
constexpr runtime::Duration kSlowLoopGracePeriod = std::chrono::seconds(5);
// The same period while the load is a likely cause. Each transfer adds to the load, because all
// clients of the group then renew their grants and watches.
constexpr runtime::Duration kOverloadGracePeriod = std::chrono::seconds(60);
// A successor must have applied the entries that were committed at most this long ago.
constexpr runtime::Duration kCommitSampleLifetime = std::chrono::seconds(1);
// A leader that must leave waits this long for that, and then prefers a successor that has.
constexpr std::uint32_t kMaxReplayWaitTicks = 8;
// A group moves for load only after this long with its leader. That doubles with each such move
// which follows the last one within the window.
constexpr runtime::Duration kMinResidenceTime = std::chrono::seconds(5);
constexpr runtime::Duration kRepeatedMoveWindow = std::chrono::minutes(10);
// A move for load is given up after this long, when its reservation ends.
constexpr runtime::Duration kMoveTimeout = std::chrono::seconds(2);

void remove_unless_all(raft::ServerList& servers, const auto& predicate) {
  if (absl::c_all_of(servers, predicate)) return;
  servers.erase(std::remove_if(servers.begin(), servers.end(), predicate), servers.end());
}

}  // namespace

std::optional<ServerId> LeadershipPolicy::find_preferred_leader() const {
  const proto::GroupPlacement& placement = replica_.placement.group;
  const ServerId first{placement.servers(0)};
  if (first == ServerId{placement.move().remove_server()} || !replica_.placement.is_active(first)) {
    return std::nullopt;
  }
  return first;
}

void LeadershipPolicy::begin_term() {
  term_start_time_ = slow_loop_grace_time_ = replica_.shard.loop.get_monotonic_time();
  move_target_.reset();
  const bool is_returned =
      lease_.is_handed_over() && find_preferred_leader() == replica_.shard.server;
  if (replica_.shard.loop_monitor.is_healthy() && !is_returned)
    slow_loop_grace_time_ += kSlowLoopGracePeriod;
  const std::optional<runtime::MonotonicTime> return_time = std::exchange(return_time_, {});
  if (!return_time) return;
  const bool is_flapping = replica_.shard.loop.get_monotonic_time() - *return_time <
                           replica_.shard.options.flapping_window;
  if (is_flapping) hit_probe<"replication.preferred_leader_flapping">();
  failed_return_count_ = is_flapping ? std::min(failed_return_count_ + 1, kMaxDelayDoublings) : 0;
}

void LeadershipPolicy::add_possible_moves(std::vector<LeadershipMove>& moves) const {
  ShardContext& shard = replica_.shard;
  const bool is_resident = shard.loop.get_monotonic_time() >=
                           term_start_time_ + kMinResidenceTime * (1 << repeated_move_count_);
  if (!is_resident || !shard.can_move_for_load(replica_.group) ||
      replica_.placement.group.has_move() || has_member_without_log())
    return;
  for (const ServerId server : list_successors()) {
    if (!is_member_slow(server) && !shard.links.is_catching_up(server, replica_.group))
      moves.push_back(describe_move(server));
  }
}

LeadershipMove LeadershipPolicy::describe_move(ServerId target) const {
  return {.group = replica_.group,
          .request_share = replica_.shard.request_rates.get_request_share(replica_.group),
          .target = target,
          .target_load = replica_.shard.links.get_load(target, replica_.group)};
}

void LeadershipPolicy::start_move(ServerId target) {
  const runtime::MonotonicTime now = replica_.shard.loop.get_monotonic_time();
  const bool is_repeated = now < std::exchange(move_time_, now) + kRepeatedMoveWindow;
  repeated_move_count_ = is_repeated ? std::min(repeated_move_count_ + 1, kMaxDelayDoublings) : 1;
  move_target_ = target;
  ++replica_.shard.counters.load_moves;
  replica_.shard.schedule_output(replica_.group);
}

bool LeadershipPolicy::is_moving() const {
  return move_target_ && replica_.shard.loop.get_monotonic_time() < move_time_ + kMoveTimeout &&
         can_take_over(*move_target_);
}

bool LeadershipPolicy::needs_tick() const {
  return is_moving() || must_leave() || replica_.shard.disk_monitor.is_stalled() ||
         can_return_leadership() || has_ended_leases() || replica_.shard.loop_monitor.is_slow();
}

void LeadershipPolicy::tick(StateMachine& state_machine) {
  if (std::exchange(transfer_term_, replica_.node.get_term()) != replica_.node.get_term()) {
    transfer_count_ = 0;
    reset_in_sync_time();
  }
  if (transfer_count_ > 0 && replica_.shard.loop.get_monotonic_time() < next_transfer_time_) return;

  const DiskMonitor& disk = replica_.shard.disk_monitor;
  // The groups of a drained server leave in steps, which spreads their clients' handshakes. A
  // group whose move waits for the handover has an extra voter, and leaves at once.
  inactive_tick_count_ =
      replica_.placement.is_active(replica_.shard.server) ? 0 : inactive_tick_count_ + 1;
  if (inactive_tick_count_ > 0 && inactive_tick_count_ <= get_step() * kTicksPerDrainStep &&
      !is_being_removed()) {
    return;
  }
  if (must_leave() || (disk.is_stalled() && has_healthy_majority()) || is_loop_too_slow()) {
    if (!must_leave() && disk.is_stalled()) hit_probe<"replication.leader_left_stalled_disk">();
    return leave_leadership(state_machine);
  }
  // No majority is known to be able to store a vote, and reads need a leader.
  if (disk.is_stalled(DiskRole::kLog)) return reset_in_sync_time();
  if (is_moving()) {
    if (poll_applied_index(*move_target_) && lease_.end_leases(state_machine))
      start_transfer(*move_target_);
    return;
  }
  if (!can_return_leadership() || is_member_slow(*find_preferred_leader()) ||
      replica_.shard.links.is_catching_up(*find_preferred_leader(), replica_.group)) {
    reset_in_sync_time();
  } else {
    in_sync_time_ += replica_.shard.options.tick_interval;
    if (in_sync_time_ >= get_return_delay() && poll_applied_index(*find_preferred_leader()) &&
        acquire_return_capacity(*find_preferred_leader()) && lease_.end_leases(state_machine)) {
      return_time_ = replica_.shard.loop.get_monotonic_time();
      start_transfer(*find_preferred_leader());
    }
  }
  resume_leases(state_machine);
}

void LeadershipPolicy::leave_leadership(StateMachine& state_machine) {
  raft::ServerList successors = list_successors();
  if (successors.empty()) return;
  const ShardContext& shard = replica_.shard;
  const bool awaits_replay =
      !poll_applied_index(successors.front()) &&
      shard.loop.get_monotonic_time() <
          commit_sample_->time + kMaxReplayWaitTicks * shard.options.tick_interval;
  if (!lease_.end_leases(state_machine) || awaits_replay) return;
  remove_unless_all(successors, [&](ServerId server) { return is_replaying(server); });
  if (shard.disk_monitor.is_stalled(DiskRole::kLog) ||
      shard.disk_monitor.is_stalled(DiskRole::kSnapshotReader)) {
    probe_follower_logs();
  }
  start_transfer(successors[transfer_count_ % successors.size()]);
}

// A new leader serves only once it has applied its log. A member that is in sync may need seconds
// for that, if its entries wait for the store.
bool LeadershipPolicy::poll_applied_index(ServerId member) {
  const runtime::MonotonicTime now = replica_.shard.loop.get_monotonic_time();
  if (!commit_sample_ || now >= commit_sample_->time + kCommitSampleLifetime)
    commit_sample_ = {replica_.node.get_commit_index(), now};
  if (!is_replaying(member)) return true;
  // The members report their applied indexes in the heartbeat responses of that round.
  std::ignore = replica_.node.request_read_round();
  return false;
}

// An idle follower's last report may precede its last batch.
bool LeadershipPolicy::is_replaying(ServerId member) const {
  return replica_.node.find_progress(member)->applied_index +
             replica_.shard.options.follower_apply_batch <
         commit_sample_->index;
}

bool LeadershipPolicy::has_ended_leases() const {
  return lease_.get_end_time() && lease_.is_enabled();
}

// After a transfer that failed or was given up, only a new term can grant leases again.
void LeadershipPolicy::resume_leases(StateMachine& state_machine) {
  if (!has_ended_leases() || replica_.node.is_transferring_leadership() ||
      replica_.shard.loop.get_monotonic_time() < *lease_.get_end_time() + kLeaseResumptionDelay) {
    return;
  }
  if (lease_.end_leases(state_machine)) replica_.node.renew_term();
}

bool LeadershipPolicy::is_being_removed() const {
  const proto::Membership& membership = replica_.node.get_log().get_membership();
  return has_unfinished_move(replica_.placement.group, membership) &&
         must_hand_over(replica_.placement.group, membership, replica_.shard.server);
}

bool LeadershipPolicy::must_leave() const {
  return !replica_.placement.is_active(replica_.shard.server) || is_being_removed();
}

// A member ignores a transfer until its own log makes it a voter, which the transfer waits for.
bool LeadershipPolicy::can_take_over(ServerId member) const {
  return member != replica_.shard.server && replica_.node.is_in_sync(member) &&
         raft::is_voter(replica_.node.get_log().get_membership(), member);
}

bool LeadershipPolicy::is_member_slow(ServerId member) const {
  const ShardContext& shard = replica_.shard;
  return shard.links.is_disk_slow(member, replica_.group) ||
         shard.loop_monitor.is_faster_than(
             shard.links.get_loop_delay_percent(member, replica_.group));
}

bool LeadershipPolicy::is_member_much_faster(ServerId member) const {
  const ShardContext& shard = replica_.shard;
  return !is_member_slow(member) && shard.loop_monitor.is_slower_than(
                                        shard.links.get_loop_delay_percent(member, replica_.group));
}

// One faster voter suffices. Even if commits then need this loop, reads do not, and a follower has
// a fraction of a leader's work.
bool LeadershipPolicy::is_loop_too_slow() const {
  const ShardContext& shard = replica_.shard;
  if (!shard.loop_monitor.is_slow() || shard.loop.get_monotonic_time() < slow_loop_grace_time_)
    return false;
  // That group would saturate its next leader too, and each transfer discards its clients' grants.
  if (shard.loop_monitor.is_saturated() &&
      shard.request_rates.find_busiest_group() == replica_.group)
    return false;
  if (shard.loop.get_monotonic_time() < term_start_time_ + kOverloadGracePeriod) {
    const auto is_slow_too = [&](ServerId member) {
      return member != shard.server && shard.links.is_reachable(member, replica_.group) &&
             !shard.loop_monitor.is_slower_than(
                 shard.links.get_loop_delay_percent(member, replica_.group));
    };
    const bool has_slow_member =
        absl::c_any_of(raft::get_members(replica_.node.get_log().get_membership()), is_slow_too);
    const bool was_passed_on = lease_.is_handed_over() && find_preferred_leader() != shard.server;
    if (has_slow_member || (was_passed_on && shard.loop_monitor.is_saturated())) return false;
  }
  return absl::c_any_of(list_successors(),
                        [&](ServerId server) { return is_member_much_faster(server); });
}

// Without such a majority, another leader would wait for a slow disk too. This server counts if
// its stalled snapshot thread may be what keeps a voter behind.
bool LeadershipPolicy::has_healthy_majority() const {
  const DiskMonitor& disk = replica_.shard.disk_monitor;
  return raft::has_majority(replica_.node.get_log().get_membership(), [&](ServerId voter) {
    if (voter == replica_.shard.server) {
      return disk.is_stalled(DiskRole::kSnapshotReader) && !disk.is_stalled(DiskRole::kLog);
    }
    return can_take_over(voter) && !replica_.shard.links.is_disk_slow(voter, replica_.group);
  });
}

// A new leader would have to send its snapshot again from the start.
bool LeadershipPolicy::has_member_without_log() const {
  return absl::c_any_of(raft::get_members(replica_.node.get_log().get_membership()),
                        [&](ServerId member) { return replica_.node.needs_snapshot(member); });
}

bool LeadershipPolicy::can_return_leadership() const {
  const std::optional<ServerId> preferred = find_preferred_leader();
  return preferred && can_take_over(*preferred) && !has_member_without_log();
}

// Once the leases have ended, the transfer is the cheapest way to get new ones.
bool LeadershipPolicy::acquire_return_capacity(ServerId preferred_leader) {
  if (has_ended_leases()) return true;
  ShardContext& shard = replica_.shard;
  const LeadershipMove move = describe_move(preferred_leader);
  return !overloads_target(shard.load_meter.get_load(), move) &&
         (!needs_reservation(move) ||
          shard.links.acquire_reservation(preferred_leader, replica_.group,
                                          shard.loop.get_monotonic_time()));
}

// A server is the preferred leader of consecutive groups. They return in steps over half the delay,
// so that a server that falls behind under the first ones does not get the others.
runtime::Duration LeadershipPolicy::get_return_delay() const {
  const runtime::Duration delay = replica_.shard.options.preferred_leader_delay;
  return delay * (1 << failed_return_count_) + delay / 2 * get_step() / kStepCount;
}

std::uint32_t LeadershipPolicy::get_step() const {
  return to_underlying(replica_.group) % kStepCount;
}

raft::ServerList LeadershipPolicy::list_successors() const {
  raft::ServerList active_servers;
  raft::ServerList inactive_servers;
  for (const std::uint32_t id : protocol::get_target_servers(replica_.placement.group)) {
    const ServerId server{id};
    if (!can_take_over(server)) continue;
    (replica_.placement.is_active(server) ? active_servers : inactive_servers).push_back(server);
  }
  const bool accepts_inactive = is_being_removed() || replica_.shard.disk_monitor.is_stalled();
  raft::ServerList successors =
      active_servers.empty() && accepts_inactive ? inactive_servers : active_servers;
  remove_unless_all(successors, [&](ServerId server) { return is_member_slow(server); });
  remove_unless_all(successors, [&](ServerId server) { return !is_member_much_faster(server); });
  remove_unless_all(successors, [&](ServerId server) {
    return replica_.shard.links.is_catching_up(server, replica_.group);
  });
  return successors;
}

// A follower reports a slow disk late, and an idle one never does. A transfer waits until the whole
// log is committed, so with this entry it also waits for proof that a majority can still write.
// Retries add no entry, because a commit may take longer than one attempt.
void LeadershipPolicy::probe_follower_logs() {
  if (transfer_count_ == 0) std::ignore = replica_.node.propose_empty_entry();
}

void LeadershipPolicy::start_transfer(ServerId successor) {
  const ReplicationOptions& options = replica_.shard.options;
  reset_in_sync_time();
  ++transfer_count_;
  next_transfer_time_ =
      replica_.shard.loop.get_monotonic_time() +
      kTimeoutsPerAttempt * options.raft.election_timeout_ticks * options.tick_interval;
  if (replica_.node.transfer_leadership(successor)) ++replica_.shard.counters.leadership_transfers;
}

}  // namespace tetherfs::replication
