#pragma once

#include <functional>
#include <string>

#include "rpc/routing/router.h"
#include "simulation/runtime/process.h"

namespace tetherfs::simulation {

// A machine that sends membership changes and scrub requests.
class AdminNode {
 public:
  using MapHandler = std::function<void(const proto::ClusterMap&)>;

  AdminNode(Simulation& simulation, const proto::ClusterMap& cluster_map,
            const std::string& address = "admin");
  ~AdminNode() { process_.crash(); }

  // Repeats `change` until it has a reply, and a few times after a transient refusal. Unless it is
  // refused, calls `on_accepted` with a map that includes it.
  void start_change(const proto::MembershipRequest& change, MapHandler on_accepted);
  // As `host evict` and `host readmit`, without a timeout.
  void start_eviction(const std::string& host, std::function<void()> on_return);
  void start_readmission(const std::string& host);
  // Repeats the request until it has a reply.
  void start_scrub(GroupId group) { requests_.spawn(request_scrub(group)); }
  [[nodiscard]] bool is_idle() const { return requests_.get_task_count() == 0; }

 private:
  Task<void> run_change(proto::Request request, MapHandler on_accepted);
  Task<void> apply_host_table(proto::ClusterMap map, std::function<void()> on_return);
  Task<void> apply_to_partition(std::uint32_t partition, std::uint64_t map_version);
  Task<void> request_scrub(GroupId group);

  Process process_;
  rpc::ConnectionPool pool_;
  rpc::Router router_;
  runtime::TaskScope requests_;
};

}  // namespace tetherfs::simulation
