// How a new cluster map spreads. The replicas of the control group pass each map that they apply to
// their own servers. Every server keeps one request pending at one of those, which is answered as
// soon as it has a newer map. An unchanged map costs each server one request per wait period.
#pragma once

#include <list>
#include <variant>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "rpc/router.h"
#include "runtime/event_loop.h"
#include "runtime/future.h"
#include "tetherfs/task.h"

namespace tetherfs::server {

// The requests of one shard that wait for a newer map.
class MapWaiters {
 public:
  // The references must outlive this object. The owner updates `cluster_map` in place.
  MapWaiters(runtime::EventLoop& loop, const proto::ClusterMap& cluster_map)
      : loop_(loop), cluster_map_(cluster_map) {}

  // Sets the map of `response` if it is, or becomes in time, newer than the one `request` knows.
  Task<void> answer_request(const proto::GetClusterMapRequest& request, proto::Response& response);
  // Call after each update of the map.
  void wake_all();

 private:
  runtime::EventLoop& loop_;
  const proto::ClusterMap& cluster_map_;
  std::list<runtime::Promise<std::monostate>> waiters_;
};

// Makes `router`, of server `self`, adopt each new map. Never completes.
Task<void> watch_cluster_map(runtime::EventLoop& loop, rpc::Router& router, ServerId self);

}  // namespace tetherfs::server
