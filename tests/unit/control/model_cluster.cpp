#include "unit/control/model_cluster.h"

#include <algorithm>
#include <utility>

#include <gtest/gtest.h>

#include "control/map_update.h"
#include "control/placement/placement.h"
#include "control/placement/planner.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/group_placement.h"
#include "protocol/map_update.h"

namespace tetherfs::control {

using namespace std::chrono_literals;

ModelCluster::ModelCluster(const std::vector<std::string>& domains, std::uint32_t replica_count) {
  std::vector<proto::ServerInfo> servers(domains.size());
  for (std::uint32_t index = 0; index < servers.size(); ++index) {
    servers[index].set_id(index + 1);
    servers[index].set_address("host-" + std::to_string(index + 1) + ":7700");
    servers[index].set_failure_domain(domains[index]);
  }
  map_ = make_initial_map(servers, replica_count, 8 * servers.size(), {});
  map_.set_feature_version(protocol::kMinFeatureVersion);
}

bool ModelCluster::run_round(runtime::Duration elapsed) {
  return commit_map(plan_next_map(map_, poll_servers(elapsed), options));
}

int ModelCluster::run_until_steady() {
  constexpr int kMaxChangeCount = 500;
  int change_count = 0;
  while (change_count < kMaxChangeCount && (run_round() || run_round(1h))) ++change_count;
  EXPECT_LT(change_count, kMaxChangeCount) << "the planner does not converge";
  return change_count;
}

std::string ModelCluster::change_membership(const proto::MembershipRequest& request) {
  proto::ClusterMap next = map_;
  const std::optional<Refusal> refusal = apply_membership_change(next, poll_servers(0s), request);
  const bool is_changed = commit_map(std::move(next));
  EXPECT_FALSE(refusal && is_changed);
  return refusal ? refusal->reason : "";
}

std::string ModelCluster::remove_server(std::uint32_t server) {
  proto::MembershipRequest request;
  request.set_remove_server(server);
  return change_membership(request);
}

std::string ModelCluster::drain_server(std::uint32_t server) {
  proto::MembershipRequest request;
  request.set_drain_server(server);
  return change_membership(request);
}

std::string ModelCluster::undrain_server(std::uint32_t server) {
  proto::MembershipRequest request;
  request.set_undrain_server(server);
  return change_membership(request);
}

std::uint32_t ModelCluster::add_server(const std::string& domain) {
  proto::MembershipRequest request;
  request.mutable_add_server()->set_address("host-" + std::to_string(map_.last_server_id() + 1) +
                                            ":7700");
  request.mutable_add_server()->set_failure_domain(domain);
  EXPECT_FALSE(apply_membership_change(map_, {}, request));
  return map_.last_server_id();
}

void ModelCluster::start_server(std::uint32_t server) {
  stopped_servers_.erase(server);
  ++start_counts_[server];
}

proto::ServerInfo::State ModelCluster::get_state(std::uint32_t server) const {
  return protocol::find_server(map_, ServerId{server})->state();
}

std::vector<const proto::GroupPlacement*> ModelCluster::list_moving_groups() const {
  std::vector<const proto::GroupPlacement*> groups = protocol::list_groups(map_);
  std::erase_if(groups, [](const proto::GroupPlacement* group) { return !group->has_move(); });
  return groups;
}

int ModelCluster::count_replicas(std::uint32_t server) const {
  return static_cast<int>(
      std::ranges::count_if(protocol::list_groups(map_), [&](const proto::GroupPlacement* group) {
        return protocol::has_replica_on(*group, ServerId{server});
      }));
}

std::size_t ModelCluster::get_max_peer_count() const {
  std::vector<std::set<std::uint32_t>> peers(map_.last_server_id() + 1);
  for (const proto::GroupPlacement* group : protocol::list_groups(map_)) {
    for (const std::uint32_t server : group->servers())
      peers[server].insert(group->servers().begin(), group->servers().end());
  }
  return std::ranges::max_element(peers, {}, &std::set<std::uint32_t>::size)->size() - 1;
}

const ClusterObservation& ModelCluster::poll_servers(runtime::Duration elapsed) {
  ClusterHealth health;
  for (const proto::ServerInfo& info : map_.servers()) {
    ServerHealth& server = health.servers.emplace_back(ServerHealth{.info = info});
    if (stopped_servers_.contains(info.id())) server.error = Error::kUnavailable;
    server.status.set_start_id(start_counts_[info.id()] + 1);
    server.status.set_is_disk_stalled(stalled_servers.contains(info.id()));
    if (available_bytes.contains(info.id())) {
      server.status.mutable_disk_space()->set_total_bytes(UINT64_MAX);
      server.status.mutable_disk_space()->set_available_bytes(available_bytes[info.id()]);
    }
    if (chunk_capacities.contains(info.id())) {
      server.status.mutable_chunk_space()->set_total_bytes(chunk_capacities[info.id()]);
      server.status.mutable_chunk_space()->set_available_bytes(chunk_capacities[info.id()]);
    }
    server.status.set_feature_version(
        feature_versions.try_emplace(info.id(), protocol::kMaxFeatureVersion).first->second);
  }
  for (const proto::GroupPlacement* group : protocol::list_groups(map_))
    health.groups.push_back(poll_group(*group, elapsed));
  now_ += elapsed;
  return monitor_.record_poll(health, now_);
}

GroupHealth ModelCluster::poll_group(const proto::GroupPlacement& group,
                                     runtime::Duration elapsed) {
  const auto is_running = [&](std::uint32_t server) { return !stopped_servers_.contains(server); };
  GroupHealth health{.placement = group};
  if (2 * std::ranges::count_if(group.servers(), is_running) <= group.servers_size()) return health;

  proto::GroupPlacement current = group;
  proto::ReplicaStatus& leader = health.leader.emplace();
  const auto writable_count = std::ranges::count_if(group.servers(), [&](std::uint32_t server) {
    return is_running(server) && !stalled_servers.contains(server);
  });
  if (group.has_move() && !are_moves_stalled && 2 * writable_count > group.servers_size() &&
      is_running(group.move().add_server()) &&
      !stalled_servers.contains(group.move().add_server())) {
    protocol::finish_move(current);
    leader.mutable_membership()->set_move_version(group.move().version());
  }
  *leader.mutable_membership()->mutable_voters() = current.servers();
  *leader.mutable_membership()->mutable_replicas() = current.replicas();
  std::ranges::copy_if(current.servers(), std::back_inserter(health.caught_up_servers), is_running);
  leader.set_leader(health.caught_up_servers.front());
  // A stalled replica is caught up until its group has a new entry.
  if (group.has_move()) {
    std::erase_if(health.caught_up_servers,
                  [&](std::uint32_t server) { return stalled_servers.contains(server); });
  }
  leader.set_stored_bytes(stored_bytes[group.group()]);
  const double request_count =
      request_rates[group.group()] * std::chrono::duration<double>(elapsed).count();
  leader.set_request_count(request_counts_[group.group()] +=
                           static_cast<std::uint64_t>(request_count));
  return health;
}

void ModelCluster::check_invariants(const proto::ClusterMap& next) {
  std::vector<std::string> domains(next.last_server_id() + 1);
  for (const proto::ServerInfo& server : next.servers()) {
    domains[server.id()] =
        server.failure_domain().empty() ? server.address() : server.failure_domain();
  }
  // By whether the group is a chunk group, and server.
  std::map<std::pair<bool, std::uint32_t>, int> new_move_counts;
  for (const proto::GroupPlacement* group : protocol::list_groups(next)) {
    const std::vector<std::uint32_t> targets = protocol::get_target_servers(*group);
    std::set<std::string_view> distinct_domains;
    for (const std::uint32_t server : targets) distinct_domains.insert(domains[server]);
    ASSERT_EQ(distinct_domains.size(), targets.size()) << group->DebugString();
    ASSERT_GE(targets.size(), group->servers_size()) << group->DebugString();
    ASSERT_LE(targets.size(), next.policy().replica_count()) << group->DebugString();
    for (const proto::ReplicaIdentity& replica : group->replicas())
      ASSERT_FALSE(domains[replica.server()].empty()) << "a removed server has a replica";

    const proto::GroupPlacement* old = protocol::find_group(map_, GroupId{group->group()});
    if (old != nullptr && !old->has_move() && old->servers(0) != group->servers(0))
      ++leader_change_count;
    const std::uint32_t target = group->move().add_server();
    if (group->move().version() != map_.version() + 1 || target == 0) continue;
    ++move_count;
    ASSERT_FALSE(stopped_servers_.contains(target));
    ASSERT_EQ(protocol::find_server(next, ServerId{target})->state(), proto::ServerInfo::ACTIVE);
    ASSERT_LE((++new_move_counts[{is_chunk_group(GroupId{group->group()}), target}]),
              options.max_incoming_moves);
  }
}

bool ModelCluster::commit_map(proto::ClusterMap next) {
  check_invariants(next);
  const std::optional<proto::MapUpdate> update = make_map_update(map_, next);
  if (!update) return false;
  EXPECT_TRUE(protocol::apply_map_update(*update, map_));
  next.set_version(map_.version());
  EXPECT_TRUE(map_.SerializeAsString() == next.SerializeAsString());
  EXPECT_FALSE(protocol::apply_map_update(*update, map_)) << "an update applies only once";
  return true;
}

std::vector<std::string> make_domains(int server_count, int domain_count) {
  std::vector<std::string> domains(server_count);
  for (int index = 0; index < server_count; ++index)
    domains[index] = "rack-" + std::to_string(index % domain_count);
  return domains;
}

}  // namespace tetherfs::control
