#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/config.h"
#include "protocol/cluster.pb.h"
#include "tetherfs/result.h"

namespace tetherfs::cli {

struct ServerHealth {
  proto::ServerInfo info;
  std::optional<Error> error;  // Empty if every shard answered.
  // The replicas of all shards, and the sums of their counters.
  proto::ShardStatus status;
  std::uint32_t leader_count = 0;
  std::uint64_t missing_chunk_count = 0;
};

struct GroupHealth {
  proto::GroupPlacement placement;
  // The status of the serving leader with the highest term.
  std::optional<proto::ReplicaStatus> leader;
  // How many replicas the leader reports as caught up, of those whose servers answered.
  int caught_up_count = 0;
  // Those of them that also hold every chunk.
  std::vector<std::uint32_t> in_sync_servers;

  [[nodiscard]] bool is_available() const { return 2 * caught_up_count > placement.servers_size(); }
  [[nodiscard]] bool is_fully_replicated() const {
    return std::ssize(in_sync_servers) == placement.servers_size();
  }
};

struct ClusterHealth {
  std::uint64_t map_version = 0;
  std::vector<ServerHealth> servers;
  // In ascending order. Empty if no server answered.
  std::vector<GroupHealth> groups;

  [[nodiscard]] bool is_available() const;
  [[nodiscard]] bool is_fully_replicated() const;
};

// Asks every shard of every server once, concurrently. A server that accepts connections but does
// not answer delays the result by about a second.
[[nodiscard]] ClusterHealth collect_cluster_health(const client::ClientConfig& config);

// Returns one sentence per server or set of groups that prevents full replication.
[[nodiscard]] std::vector<std::string> describe_problems(const ClusterHealth& health);

}  // namespace tetherfs::cli
