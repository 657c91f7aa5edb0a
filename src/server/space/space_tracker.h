#pragma once

#include <functional>
#include <map>

#include "protocol/rpc.pb.h"
#include "rpc/routing/router.h"
#include "runtime/task_scope.h"

namespace tetherfs::server {

// One shard's knowledge of the servers' disks. It asks a server only when that answer is needed.
class SpaceTracker {
 public:
  // The references must outlive the tracker. `get_own_space` must not block.
  SpaceTracker(runtime::EventLoop& loop, rpc::Router& router, ServerId server,
               std::function<proto::Space()> get_own_space)
      : loop_(loop), router_(router), server_(server), get_own_space_(std::move(get_own_space)) {}

  // True if a reachable replica of `group` has a full disk. Growth would stall that replica.
  [[nodiscard]] bool has_full_replica(GroupId group);

  Task<proto::Response> handle_request(const proto::GetSpaceRequest& request);

 private:
  struct Report {
    proto::Space space;
    runtime::MonotonicTime expiry;
    bool is_watched = false;
  };

  // A server that does not answer keeps its sizes and is not full.
  Task<void> refresh_report(ServerId server);
  // Refreshes the report until the disk is not full, so that no refusal rests on an old one.
  Task<void> watch_server(ServerId server);
  Task<proto::Space> measure_file_system();

  runtime::EventLoop& loop_;
  rpc::Router& router_;
  ServerId server_;
  std::function<proto::Space()> get_own_space_;
  std::map<ServerId, Report> reports_;
  runtime::TaskScope watches_;
};

}  // namespace tetherfs::server
