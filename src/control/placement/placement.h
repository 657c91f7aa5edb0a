#pragma once

#include <cstdint>
#include <span>

#include "protocol/cluster.pb.h"

namespace tetherfs::control {

inline constexpr std::uint32_t kDefaultReplicaCount = 3;
inline constexpr std::uint32_t kMaxReplicaCount = 5;
inline constexpr std::uint32_t kDefaultLostServerSeconds = 60;
inline constexpr std::uint32_t kMaxLostServerSeconds = 100'000'000;
inline constexpr std::uint32_t kMaxServerCount = 1000;

// Returns a partition count at which each shard of each server is the preferred leader of some
// partitions, for servers with up to `shard_count` shards.
[[nodiscard]] std::uint32_t get_default_partition_count(std::uint32_t server_count,
                                                        std::uint32_t shard_count);

// Returns version 1 of the map of a new file system. The result depends only on the arguments.
// There are as many chunk groups as partitions, and at least one per server.
//
// Each group gets `replica_count` replicas, or one per server if there are fewer servers, in
// distinct failure domains. An empty failure domain is a domain of its own. Leaders and replicas
// are balanced over the servers and over the shards of each server, and each server shares groups
// with a bounded number of peers. Throws SetupError if the arguments allow no such placement.
[[nodiscard]] proto::ClusterMap make_initial_map(std::span<const proto::ServerInfo> servers,
                                                 std::uint32_t replica_count,
                                                 std::uint32_t partition_count,
                                                 const proto::FileSystemParameters& parameters);

}  // namespace tetherfs::control
