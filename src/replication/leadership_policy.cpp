#include "replication/leadership_policy.h"

#include <cstdint>
#include <utility>

#include <absl/algorithm/container.h>

#include "protocol/group_placement.h"
#include "replication/move_plan.h"

namespace tetherfs::replication {
namespace {

// A transfer blocks proposals for up to one election timeout. Attempts are this many apart.
constexpr std::uint32_t kTimeoutsPerAttempt = 4;

}  // namespace

std::optional<ServerId> LeadershipPolicy::find_preferred_leader() const {
  const proto::GroupPlacement& placement = replica_.placement.group;
  const ServerId first{placement.servers(0)};
  if (first == ServerId{placement.move().remove_server()} || !replica_.placement.is_active(first)) {
    return std::nullopt;
  }
  return first;
}

bool LeadershipPolicy::needs_tick() const { return must_leave() || can_return_leadership(); }

void LeadershipPolicy::tick() {
  if (std::exchange(transfer_term_, replica_.node.get_term()) != replica_.node.get_term()) {
    transfer_count_ = 0;
    reset_in_sync_time();
  }
  if (transfer_count_ > 0 && replica_.shard.loop.get_monotonic_time() < next_transfer_time_) return;

  if (must_leave()) {
    const raft::ServerList successors = list_successors();
    if (!successors.empty()) start_transfer(successors[transfer_count_ % successors.size()]);
  } else if (!can_return_leadership()) {
    reset_in_sync_time();
  } else {
    in_sync_time_ += replica_.shard.options.tick_interval;
    if (in_sync_time_ >= replica_.shard.options.preferred_leader_delay) {
      start_transfer(*find_preferred_leader());
    }
  }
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

// A new leader would have to send a snapshot again from its start.
bool LeadershipPolicy::can_return_leadership() const {
  const std::optional<ServerId> preferred = find_preferred_leader();
  return preferred && can_take_over(*preferred) &&
         absl::c_none_of(raft::get_members(replica_.node.get_log().get_membership()),
                         [&](ServerId member) { return replica_.node.needs_snapshot(member); });
}

raft::ServerList LeadershipPolicy::list_successors() const {
  raft::ServerList active_servers;
  raft::ServerList inactive_servers;
  for (const std::uint32_t id : protocol::get_target_servers(replica_.placement.group)) {
    const ServerId server{id};
    if (!can_take_over(server)) continue;
    (replica_.placement.is_active(server) ? active_servers : inactive_servers).push_back(server);
  }
  return active_servers.empty() && is_being_removed() ? inactive_servers : active_servers;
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
