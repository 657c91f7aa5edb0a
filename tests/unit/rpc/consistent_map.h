#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "protocol/features.h"

namespace tetherfs::rpc {

// Derives the fields that protocol::is_map_consistent requires from map.servers, in ascending order
// of id, and from the servers of each partition. The other groups are placed like partition 0.
inline void complete_cluster_map(proto::ClusterMap& map) {
  map.set_feature_version(std::max(map.feature_version(), protocol::kMinFeatureVersion));
  map.clear_ring();
  for (const proto::ServerInfo& server : map.servers()) {
    map.add_ring(server.id());
    map.set_last_server_id(server.id());
  }
  for (std::uint32_t index = 0; proto::GroupPlacement & partition : *map.mutable_partitions()) {
    partition.set_group(index++);
    partition.clear_replicas();
    for (const std::uint32_t id : partition.servers()) partition.add_replicas()->set_server(id);
  }
  map.clear_chunk_groups();
  (*map.add_chunk_groups() = map.partitions(0)).set_group(to_underlying(kFirstChunkGroup));
  (*map.mutable_control_group() = map.partitions(0)).set_group(to_underlying(kControlGroup));
}

}  // namespace tetherfs::rpc
