#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "simulation/nodes/server_node.h"

namespace tetherfs::simulation {

// All servers of a seed, and the checks that read their replicas directly.
class Cluster {
 public:
  // Starts every server. The references must outlive the cluster.
  Cluster(Simulation& simulation, const Configuration& configuration);

  [[nodiscard]] std::deque<ServerNode>& get_nodes() { return nodes_; }

  // Starts a server that `map` has added.
  void add_node(const proto::ClusterMap& map, ServerId id);
  // Returns the newest map that any server has stored.
  [[nodiscard]] const proto::ClusterMap& get_newest_map() const;

  // Returns the running server that leads `group` in the highest term, or null.
  [[nodiscard]] ServerNode* find_leader(GroupId group);

  // Throws SeedFailure if a running replica's digest differs from any digest that a call has seen
  // for the same group and applied index, or if a scrub has reported such a difference.
  void check_digests();
  // Compares only the running replicas, because a forced recovery gives indexes other entries.
  void check_current_digests();
  // Returns whether, in each group, all running replicas have applied the whole of the same log,
  // and none knows of a chunk that it has yet to fetch or repair.
  [[nodiscard]] bool is_converged();
  // Returns whether `node` runs, has ended its recovery, and lacks no applied entry or chunk.
  [[nodiscard]] bool is_recovered(const ServerNode& node);
  // Returns whether all servers of the newest map are active and none is recovering, no move is
  // pending, and each group runs on exactly its servers, which are its voters and as many as the
  // policy requires.
  [[nodiscard]] bool is_fully_replicated();

  // Returns the newest map, and one line per running replica.
  [[nodiscard]] std::string format_replicas();
  void add_counters(Counters& counters) const;

 private:
  struct RunningReplica {
    ServerNode* node;
    proto::ReplicaStatus status;
  };

  void compare_digests();
  [[nodiscard]] std::map<GroupId, std::vector<RunningReplica>> list_replicas();

  Simulation& simulation_;
  const Configuration& configuration_;
  ElectionChecker elections_;
  std::deque<ServerNode> nodes_;
  std::map<std::pair<GroupId, LogIndex>, std::uint64_t> digests_;
  std::uint64_t digest_comparison_count_ = 0;
};

}  // namespace tetherfs::simulation
