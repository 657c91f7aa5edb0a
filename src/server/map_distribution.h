// How a new cluster map spreads. The replicas of the control group pass each map that they apply to
// their own servers. Every server keeps one request pending at one of those, which is answered as
// soon as it has a newer map. An unchanged map costs each server one request per wait period.
#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <variant>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "rpc/routing/router.h"
#include "runtime/event_loop.h"
#include "runtime/future.h"
#include "tetherfs/task.h"

namespace tetherfs::server {

// Answers one shard's requests for the map.
class MapPublisher {
 public:
  // The references must outlive this object.
  MapPublisher(runtime::EventLoop& loop, proto::ClusterMap& cluster_map)
      : loop_(loop), cluster_map_(cluster_map) {}

  // If the map is, or becomes in time, newer than the one that `request` knows, sets `response` to
  // the update from that one, or to the whole map if that one is not among the recent ones.
  Task<void> answer_request(const proto::GetClusterMapRequest& request, proto::Response& response);
  // Assigns `next`, which has a higher version, to the map.
  void publish_map(const proto::ClusterMap& next);

 private:
  void fill_response(std::uint64_t known_checksum, proto::Response& response) const;

  runtime::EventLoop& loop_;
  proto::ClusterMap& cluster_map_;
  std::deque<proto::MapUpdate> updates_;  // Consecutive. The last one led to `cluster_map_`.
  std::list<runtime::Promise<std::monostate>> waiters_;
};

// Makes `router`, of server `self`, adopt each new map. Never completes.
Task<void> watch_cluster_map(runtime::EventLoop& loop, rpc::Router& router, ServerId self);

}  // namespace tetherfs::server
