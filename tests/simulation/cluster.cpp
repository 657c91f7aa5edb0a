#include "simulation/cluster.h"

#include <fmt/core.h>

namespace tetherfs::simulation {

Cluster::Cluster(Simulation& simulation, const Configuration& configuration) {
  for (const proto::ServerInfo& info : configuration.cluster_map.servers()) {
    nodes_.emplace_back(simulation, configuration, info).ensure_running();
  }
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

std::string Cluster::format_replicas() {
  std::string text;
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
