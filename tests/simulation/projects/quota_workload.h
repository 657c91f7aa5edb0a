#pragma once

#include <vector>

#include "simulation/projects/project_admin.h"
#include "simulation/testbed.h"

namespace tetherfs::simulation {

// Runs clients against a small quota over several partitions. Its calls are not in the history,
// because a refusal depends on usage that is a few seconds old.
class QuotaWorkload {
 public:
  // Creates a tree below `parent`, and its quota. Requires a cluster without faults. The references
  // must outlive the workload.
  QuotaWorkload(Testbed& testbed, ProjectAdmin& admin, ObjectId parent);

  // Starts a few creations, writes and removals on one client.
  void start_calls();

  // Requires a cluster without faults or calls. Throws SeedFailure if a partition alone exceeds the
  // quota, or if a call at the limit gets a wrong result. Then removes the tree.
  void check_enforcement();

 private:
  Task<void> run_calls(Client& client);
  // Also checks the usage of each partition.
  void remove_files();
  void check_refusals(ObjectId directory);
  void check_boundary();
  void check_buffered_write(ObjectId directory);
  void restart_leader(GroupId group);
  [[nodiscard]] Client& get_client() {
    return testbed_.clients.front().get_unrecorded_session().client;
  }

  Testbed& testbed_;
  Simulation& simulation_ = testbed_.simulation;
  Context context_;
  ObjectId parent_;
  ObjectId root_{};
  bool has_project_quota_ = false;
  std::vector<ObjectId> directories_;
};

}  // namespace tetherfs::simulation
