#pragma once

#include <memory>
#include <optional>

#include "rpc/routing/router.h"
#include "simulation/runtime/process.h"
#include "verify/fsck.h"

namespace tetherfs::simulation {

// A machine that runs fsck.
class FsckNode {
 public:
  FsckNode(Simulation& simulation, const proto::ClusterMap& cluster_map);
  ~FsckNode() { process_.crash(); }

  // Starts a check unless one is running.
  void start_check();
  [[nodiscard]] bool is_idle() const { return checks_.get_task_count() == 0; }

  // Returns the report of the last finished check. Throws SeedFailure if it lists a defect.
  const verify::FsckReport& check_last_report() const;

 private:
  Task<void> run_check();

  Process process_;
  rpc::ConnectionPool pool_;
  rpc::Router router_;
  verify::FsckReport last_report_;
  runtime::TaskScope checks_;
};

}  // namespace tetherfs::simulation
