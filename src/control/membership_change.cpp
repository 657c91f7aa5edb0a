#include "control/membership_change.h"

#include <algorithm>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/ids.h"
#include "base/namespace_limits.h"
#include "control/coding_policy.h"
#include "control/disk_states.h"
#include "control/placement/placement.h"
#include "control/placement/topology.h"
#include "control/redundancy.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/group_placement.h"
#include "protocol/history.h"
#include "protocol/host_table.h"
#include "runtime/net/tcp_address.h"

namespace tetherfs::control {
namespace {

using proto::ServerInfo;
using Outcome = std::optional<Refusal>;

constexpr std::size_t kMaxNameLength = 300;

Outcome check_address(const ServerInfo& request) {
  const std::optional<runtime::TcpAddress> address = runtime::parse_tcp_address(request.address());
  if (!address || address->port == 0 ||
      std::max(request.address().size(), request.failure_domain().size()) > kMaxNameLength) {
    return Refusal{fmt::format("expected HOST:PORT and a failure domain of at most {} bytes each",
                               kMaxNameLength)};
  }
  return std::nullopt;
}

Outcome check_server_count(const proto::ClusterMap& map) {
  if (map.servers_size() >= static_cast<int>(kMaxServerCount)) {
    return Refusal{fmt::format("the cluster has the maximum of {} servers", kMaxServerCount)};
  }
  return std::nullopt;
}

Outcome add_server(proto::ClusterMap& map, const ServerInfo& request) {
  if (Outcome refusal = check_address(request)) return refusal;
  const auto existing = std::ranges::find(map.servers(), request.address(), &ServerInfo::address);
  if (existing != map.servers().end()) {
    if (existing->failure_domain() == request.failure_domain() &&
        existing->state() != ServerInfo::REMOVING)
      return std::nullopt;
    return Refusal{fmt::format("server {} has the address {}", existing->id(), request.address())};
  }
  if (Outcome refusal = check_server_count(map)) return refusal;
  map.set_last_server_id(map.last_server_id() + 1);
  ServerInfo& server = *map.add_servers();
  server.set_id(map.last_server_id());
  server.set_address(request.address());
  server.set_failure_domain(request.failure_domain());
  server.set_state(ServerInfo::JOINING);
  return std::nullopt;
}

// Returns those of `voters` that the group cannot count on once `server` stops, including `server`.
// A drained server may stop at any time. A replica that is no voter yet catches up before it is
// one.
std::set<std::uint32_t> find_missing_voters(const Topology& topology,
                                            const GroupObservation& observed, ServerSpan voters,
                                            std::uint32_t server) {
  std::set<std::uint32_t> missing;
  for (const std::uint32_t voter : voters) {
    const bool is_behind = absl::c_linear_search(observed.voters, voter) &&
                           !absl::c_linear_search(observed.caught_up_servers, voter);
    if (voter == server || is_behind || topology.is_drained(voter)) missing.insert(voter);
  }
  return missing;
}

// Returns why `group` cannot serve without `server` while it has `voters`.
Outcome check_majority(const Topology& topology, std::uint32_t group,
                       const GroupObservation& observed, ServerSpan voters, std::uint32_t server) {
  if (!observed.has_leader())
    return Refusal{fmt::format("{} has no leader with a majority", describe_group(group)), true};
  if (!absl::c_linear_search(voters, server)) return std::nullopt;
  if (voters.size() == 1)
    return Refusal{fmt::format("it holds the only copy of {}", describe_group(group))};

  std::set<std::uint32_t> missing = find_missing_voters(topology, observed, voters, server);
  if (2 * missing.size() < voters.size()) return std::nullopt;
  missing.erase(server);
  if (missing.empty())
    return Refusal{
        fmt::format("{} has only 2 replicas and would lose its majority", describe_group(group))};
  return Refusal{
      fmt::format("{} would lose its majority, because server {} is down, drained or catching up",
                  describe_group(group), fmt::join(missing, " and server ")),
      true};
}

// A move continues during a drain. Checks the voters after its addition, after its removal, and
// after its cancellation.
Outcome check_move(const Topology& topology, const proto::GroupPlacement& group,
                   const GroupObservation& observed, std::uint32_t server) {
  if (!group.has_move()) return std::nullopt;
  const std::vector<std::uint32_t> target = protocol::get_target_servers(group);
  std::vector<std::uint32_t> combined = observed.voters;
  for (const std::uint32_t voter : target) {
    if (!absl::c_linear_search(combined, voter)) combined.push_back(voter);
  }
  for (const ServerSpan voters :
       {ServerSpan(combined), ServerSpan(target), ServerSpan(group.servers())}) {
    if (Outcome refusal = check_majority(topology, group.group(), observed, voters, server))
      return Refusal{"with a move in progress, " + refusal->reason, true};
  }
  return std::nullopt;
}

// A chunk must be durable on a majority of the voters, for which a log does not suffice.
Outcome check_chunk_majority(const Topology& topology, const ClusterObservation& observation,
                             std::uint32_t group, std::uint32_t server) {
  const GroupObservation& observed = observation.get_group(group);
  if (!is_chunk_group(GroupId{group}) || !absl::c_linear_search(observed.voters, server) ||
      !can_store_chunks(observation.get_server(server))) {
    return std::nullopt;
  }
  std::set<std::uint32_t> missing =
      find_missing_voters(topology, observed, observed.voters, server);
  for (const std::uint32_t voter : observed.voters) {
    if (can_store_chunks(observation.get_server(voter))) continue;
    missing.insert(voter);
    if (2 * missing.size() < observed.voters.size()) continue;
    return Refusal{fmt::format("{} could store no chunk, because server {} has no working disk",
                               describe_group(group), voter),
                   true};
  }
  return std::nullopt;
}

Outcome drain_server(proto::ClusterMap& map, const ClusterObservation& observation,
                     ServerInfo& server) {
  const Topology topology(map, observation);
  for (const proto::GroupPlacement* group : protocol::list_groups(map)) {
    if (!protocol::has_replica_on(*group, ServerId{server.id()})) continue;
    const GroupObservation& observed = observation.get_group(group->group());
    if (Outcome refusal =
            check_majority(topology, group->group(), observed, observed.voters, server.id()))
      return refusal;
    if (Outcome refusal = check_move(topology, *group, observed, server.id())) return refusal;
    if (Outcome refusal = check_chunk_majority(topology, observation, group->group(), server.id()))
      return refusal;
  }
  if (Outcome refusal = check_stripe_availability(map, observation, server.id())) return refusal;
  // A server in any other state has no leaders to lose.
  if (is_permanent(server)) server.set_state(ServerInfo::DRAINED);
  server.set_drained_start_id(observation.get_server(server.id()).start_id);
  return std::nullopt;
}

Outcome undrain_server(ServerInfo& server) {
  // This also withdraws a removal that has not finished.
  if (server.state() == ServerInfo::DRAINED || server.state() == ServerInfo::REMOVING) {
    server.set_state(ServerInfo::ACTIVE);
  }
  server.clear_drained_start_id();
  return std::nullopt;
}

// `map` has `server` as REMOVING.
Outcome check_removal(const proto::ClusterMap& map, const ClusterObservation& observation,
                      std::uint32_t server) {
  const Topology topology(map, observation);
  const std::uint32_t domain_count = count_failure_domains(map);
  for (const proto::GroupPlacement* group : protocol::list_groups(map)) {
    if (!absl::c_linear_search(group->servers(), server)) continue;
    const ServerList others = exclude_server(group->servers(), server);
    const bool has_spare_server = topology.has_spare_server(others);
    // The spare server may be the one that must replace another member that is being removed.
    const bool lacks_domains =
        !has_spare_server || std::cmp_less(domain_count, group->servers_size());
    if (lacks_domains && domain_count < map.policy().replica_count()) {
      return Refusal{
          fmt::format("{} replicas need {} servers in distinct failure domains, but {} would "
                      "remain; add a server first",
                      map.policy().replica_count(), map.policy().replica_count(), domain_count)};
    }

    // A replica is copied before it is removed, so a complete group of any size loses nothing.
    const GroupObservation& observed = observation.get_group(group->group());
    if (others.empty() && !observed.has_leader()) {
      return Refusal{fmt::format("it holds the only copy of {} and does not serve it",
                                 describe_group(group->group())),
                     true};
    }
    if (!observed.has_leader() || observed.caught_up_servers.size() < observed.voters.size()) {
      if (Outcome refusal =
              check_majority(topology, group->group(), observed, observed.voters, server))
        return refusal;
    }
    if (!has_spare_server) {
      return Refusal{fmt::format("no active server that answers is in a failure domain that can "
                                 "take its replica of {}",
                                 describe_group(group->group())),
                     true};
    }
  }
  return std::nullopt;
}

Outcome remove_server(proto::ClusterMap& map, const ClusterObservation& observation,
                      ServerInfo& server) {
  const ServerInfo::State old_state = server.state();
  if (old_state == ServerInfo::REMOVING) return std::nullopt;
  if (old_state == ServerInfo::JOINING) {
    auto& servers = *map.mutable_servers();
    servers.erase(std::ranges::find(servers, server.id(), &ServerInfo::id));
    return std::nullopt;
  }
  server.set_state(ServerInfo::REMOVING);
  Outcome refusal = check_code_capacity(map, observation);
  if (!refusal) refusal = check_removal(map, observation, server.id());
  if (refusal) server.set_state(old_state);
  return refusal;
}

Outcome refuse_absent_server(const proto::ClusterMap& map, std::uint32_t id) {
  return Refusal{protocol::is_server_removed(map, ServerId{id})
                     ? fmt::format("server {} was removed", id)
                     : fmt::format("there is no server {}", id)};
}

Outcome readmit_server(proto::ClusterMap& map, const ServerInfo& request) {
  if (protocol::find_server(map, ServerId{request.id()}) != nullptr) return std::nullopt;
  if (!protocol::is_server_removed(map, ServerId{request.id()})) {
    return refuse_absent_server(map, request.id());
  }
  if (Outcome refusal = check_address(request)) return refusal;
  if (Outcome refusal = check_server_count(map)) return refusal;
  ServerInfo& server = *map.add_servers();
  server.set_id(request.id());
  server.set_address(request.address());
  server.set_state(ServerInfo::REMOVING);
  insert_into_ring(map, server);
  std::ranges::sort(*map.mutable_servers(), {}, &ServerInfo::id);
  return std::nullopt;
}

// The planner adds replicas to groups below the count, and removes none from groups above it.
Outcome raise_replica_count(proto::PlacementPolicy& policy, std::uint32_t replica_count) {
  if (replica_count < policy.replica_count() || replica_count > kMaxReplicaCount) {
    return Refusal{fmt::format("replica_count is {}; expected {} to {}, because it can only rise",
                               replica_count, policy.replica_count(), kMaxReplicaCount)};
  }
  policy.set_replica_count(replica_count);
  return std::nullopt;
}

Outcome set_host_evicted(proto::ClusterMap& map, const std::string& name, bool is_evicted) {
  if (name.empty() || name.size() > kMaxNameBytes) {
    return Refusal{
        fmt::format("the host name has {} bytes; expected 1 to {}", name.size(), kMaxNameBytes)};
  }
  const std::uint64_t epoch = protocol::get_host_epoch(map.host_table(), name);
  if (protocol::is_evicted_epoch(epoch) == is_evicted) return std::nullopt;
  if (!protocol::is_feature_active(map, protocol::Feature::kHostEviction))
    return Refusal{"eviction needs feature version 7; see tetherfs status"};
  if (epoch == 0 && map.host_table().hosts_size() >= protocol::kMaxHostTableSize) {
    return Refusal{
        fmt::format("the maximum of {} host names have been evicted", protocol::kMaxHostTableSize)};
  }
  protocol::advance_host_epoch(*map.mutable_host_table(), name, map.version());
  return std::nullopt;
}

Outcome start_history(proto::ClusterMap& map, const proto::History& history) {
  if (protocol::descends_from(map.history(), protocol::get_history_id(history)))
    return std::nullopt;
  const auto& chain = history.chain();
  if (!protocol::is_history_valid(history) ||
      !std::ranges::equal(std::span(chain.data(), chain.size() - 1), map.history().chain())) {
    return Refusal{"the history is no child of the current one; another recovery may be running"};
  }
  *map.mutable_history() = history;
  map.set_awaits_tree_repair(protocol::is_feature_active(map, protocol::Feature::kOrphanRelinking));
  return std::nullopt;
}

}  // namespace

std::optional<Refusal> apply_membership_change(proto::ClusterMap& map,
                                               const ClusterObservation& observation,
                                               const proto::MembershipRequest& request) {
  // At most one of these is set.
  const std::uint32_t id =
      request.remove_server() | request.drain_server() | request.undrain_server();
  ServerInfo* server = protocol::find_server(map, ServerId{id});
  switch (request.change_case()) {
    case proto::MembershipRequest::kAddServer:
      return add_server(map, request.add_server());
    case proto::MembershipRequest::kReadmitServer:
      return readmit_server(map, request.readmit_server());
    case proto::MembershipRequest::kRemoveServer:
      if (protocol::is_server_removed(map, ServerId{id})) return std::nullopt;
      return server == nullptr ? refuse_absent_server(map, id)
                               : remove_server(map, observation, *server);
    case proto::MembershipRequest::kDrainServer:
      return server == nullptr ? refuse_absent_server(map, id)
                               : drain_server(map, observation, *server);
    case proto::MembershipRequest::kUndrainServer:
      return server == nullptr ? refuse_absent_server(map, id) : undrain_server(*server);
    case proto::MembershipRequest::kLostServerSeconds:
      if (request.lost_server_seconds() == 0 ||
          request.lost_server_seconds() > kMaxLostServerSeconds) {
        return Refusal{fmt::format("lost_server_seconds is {}; expected 1 to {}",
                                   request.lost_server_seconds(), kMaxLostServerSeconds)};
      }
      map.mutable_policy()->set_lost_server_seconds(request.lost_server_seconds());
      return std::nullopt;
    case proto::MembershipRequest::kEvictHost:
      return set_host_evicted(map, request.evict_host(), /*is_evicted=*/true);
    case proto::MembershipRequest::kReadmitHost:
      return set_host_evicted(map, request.readmit_host(), /*is_evicted=*/false);
    case proto::MembershipRequest::kStartHistory:
      return start_history(map, request.start_history());
    case proto::MembershipRequest::kFinishTreeRepair:
      if (request.finish_tree_repair() == protocol::get_history_id(map.history()))
        map.clear_awaits_tree_repair();
      return std::nullopt;
    case proto::MembershipRequest::kFailDisk:
      return fail_disk(map, observation, request.fail_disk());
    case proto::MembershipRequest::kRemoveDisk:
      return remove_disk(map, observation, request.remove_disk());
    case proto::MembershipRequest::kCoding:
      return change_coding_policy(map, request.coding());
    case proto::MembershipRequest::kReplicaCount:
      return raise_replica_count(*map.mutable_policy(), request.replica_count());
    case proto::MembershipRequest::kAreAclsEnabled:
      map.set_are_acls_enabled(request.are_acls_enabled());
      return std::nullopt;
    case proto::MembershipRequest::kAreLeasesDisabled:
      map.set_are_leases_disabled(request.are_leases_disabled());
      return std::nullopt;
    case proto::MembershipRequest::kMinLastServerId:
      // Server ids index tables.
      if (request.min_last_server_id() > map.last_server_id() + kMaxServerCount) {
        return Refusal{fmt::format("min_last_server_id is {}; expected at most {}",
                                   request.min_last_server_id(),
                                   map.last_server_id() + kMaxServerCount)};
      }
      map.set_last_server_id(std::max(map.last_server_id(), request.min_last_server_id()));
      return std::nullopt;
    default:
      return Refusal{"the control group's leader does not support this change"};
  }
}

std::string describe_group(std::uint32_t group) {
  if (GroupId{group} == kControlGroup) return "the control group";
  return fmt::format("{} {}", is_partition(GroupId{group}) ? "partition" : "chunk group", group);
}

}  // namespace tetherfs::control
