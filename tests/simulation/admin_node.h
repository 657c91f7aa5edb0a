#pragma once

#include <functional>

#include "rpc/router.h"
#include "simulation/runtime/process.h"

namespace tetherfs::simulation {

// A machine that sends membership changes to the control group.
class AdminNode {
 public:
  using MapHandler = std::function<void(const proto::ClusterMap&)>;

  AdminNode(Simulation& simulation, const proto::ClusterMap& cluster_map);
  ~AdminNode() { process_.crash(); }

  // Repeats `change` until it has a reply, and a few times after a transient refusal. Unless it is
  // refused, calls `on_accepted` with a map that includes it.
  void start_change(const proto::MembershipRequest& change, MapHandler on_accepted);
  [[nodiscard]] bool is_idle() const { return changes_.get_task_count() == 0; }

 private:
  Task<void> run_change(proto::Request request, MapHandler on_accepted);

  Process process_;
  rpc::ConnectionPool pool_;
  rpc::Router router_;
  runtime::TaskScope changes_;
};

}  // namespace tetherfs::simulation
