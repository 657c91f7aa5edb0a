#include "simulation/cluster.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "protocol/cluster_map.h"
#include "raft/membership.h"

namespace tetherfs::simulation {

Cluster::Cluster(Simulation& simulation, const Configuration& configuration)
    : simulation_(simulation), configuration_(configuration) {
  for (const proto::ServerInfo& info : configuration.cluster_map.servers()) {
    add_node(configuration.cluster_map, ServerId{info.id()});
  }
}

void Cluster::add_node(const proto::ClusterMap& map, ServerId id) {
  nodes_.emplace_back(simulation_, configuration_, id, map, elections_).ensure_running();
}

const proto::ClusterMap& Cluster::get_newest_map() const {
  const auto get_version = [](const ServerNode& node) { return node.get_backup_map().version(); };
  return std::ranges::max_element(nodes_, {}, get_version)->get_backup_map();
}

ServerNode* Cluster::find_leader(GroupId group) {
  ServerNode* leader = nullptr;
  Term leader_term = 0;
  auto replicas = list_replicas();
  for (const auto& [node, status] : replicas[group]) {
    if (ServerId{status.leader()} != node->get_id() || status.term() < leader_term) continue;
    leader = node;
    leader_term = status.term();
  }
  return leader;
}

void Cluster::check_digests() {
  for (const proto::GroupPlacement* group : protocol::list_groups(get_newest_map())) {
    if (!group->has_divergence()) continue;
    throw SeedFailure(Outcome::kViolation,
                      "a scrub reported a diverged replica: " + group->ShortDebugString());
  }
  compare_digests();
}

void Cluster::check_current_digests() {
  digests_.clear();
  compare_digests();
}

void Cluster::compare_digests() {
  for (const auto& [group, replicas] : list_replicas()) {
    for (const auto& [node, status] : replicas) {
      const std::uint64_t digest = node->get_server().compute_store_digest(group);
      const auto [first, is_new] = digests_.try_emplace({group, status.applied_index()}, digest);
      if (!is_new) ++digest_comparison_count_;
      if (first->second == digest) continue;
      throw SeedFailure(Outcome::kViolation,
                        fmt::format("group {} has a different digest on {} at applied index {}",
                                    status.group(), node->get_address(), status.applied_index()));
    }
  }
}

bool Cluster::is_converged() {
  for (const auto& [group, replicas] : list_replicas()) {
    const LogIndex index = replicas.front().status.applied_index();
    for (const auto& [node, status] : replicas) {
      if (status.applied_index() != index || status.last_index() != index) return false;
      if (status.missing_chunk_count() > 0 || status.is_reconciling_chunks()) return false;
    }
  }
  return true;
}

bool Cluster::is_recovered(const ServerNode& node) {
  if (node.get_data_disks().has_undetected_failure()) return false;
  if (!node.is_running() || node.get_server().get_shard_status(0).is_recovering()) return false;
  auto replicas = list_replicas();
  for (const proto::ReplicaStatus& status : node.get_server().get_replica_statuses()) {
    if (status.missing_chunk_count() > 0 || status.is_reconciling_chunks()) return false;
    if (status.applied_index() < status.last_index()) return false;
    for (const RunningReplica& other : replicas[GroupId{status.group()}]) {
      if (status.applied_index() < other.status.applied_index()) return false;
    }
  }
  return true;
}

bool Cluster::is_fully_replicated() {
  const proto::ClusterMap& map = get_newest_map();
  for (const proto::ServerInfo& server : map.servers()) {
    const ServerNode& node = nodes_.at(server.id() - 1);
    if (server.state() != proto::ServerInfo::ACTIVE || !node.is_running() ||
        node.get_server().get_shard_status(0).is_recovering())
      return false;
  }
  auto replicas = list_replicas();
  return std::ranges::all_of(protocol::list_groups(map), [&](const proto::GroupPlacement* group) {
    const std::vector<RunningReplica>& running = replicas[GroupId{group->group()}];
    const auto has_all_voters = [&](const RunningReplica& replica) {
      return protocol::has_replica_on(*group, replica.node->get_id()) &&
             std::ranges::all_of(group->servers(), [&](std::uint32_t server) {
               return raft::is_voter(replica.status.membership(), ServerId{server});
             });
    };
    return !group->has_move() && running.size() == map.policy().replica_count() &&
           std::cmp_equal(running.size(), group->servers_size()) &&
           std::ranges::all_of(running, has_all_voters);
  });
}

std::string Cluster::format_replicas() {
  std::string text = get_newest_map().ShortDebugString() + "\n";
  for (const auto& [group, replicas] : list_replicas()) {
    for (const auto& [node, status] : replicas) {
      text += fmt::format("{}: {}\n", node->get_address(), status.ShortDebugString());
    }
  }
  return text;
}

void Cluster::add_counters(Counters& counters) const {
  for (const ServerNode& node : nodes_) node.add_counters(counters);
  counters["check.digest_comparisons"] += digest_comparison_count_;
  counters["check.elections"] += elections_.get_election_count();
}

std::map<GroupId, std::vector<Cluster::RunningReplica>> Cluster::list_replicas() {
  std::map<GroupId, std::vector<RunningReplica>> replicas;
  for (ServerNode& node : nodes_) {
    if (!node.is_running()) continue;
    for (const proto::ReplicaStatus& status : node.get_server().get_replica_statuses()) {
      replicas[GroupId{status.group()}].push_back({&node, status});
    }
  }
  return replicas;
}

}  // namespace tetherfs::simulation
