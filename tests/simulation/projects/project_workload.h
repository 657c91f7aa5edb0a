#pragma once

#include <map>
#include <optional>

#include "simulation/deadlock_workload.h"
#include "simulation/projects/quota_workload.h"
#include "simulation/projects/trash_workload.h"

namespace tetherfs::simulation {

// Creates and removes projects in the tree that the library workload is changing. The history
// check then shows that retagging and the trash change no result.
class ProjectWorkload {
 public:
  // `testbed` must outlive the workload.
  explicit ProjectWorkload(Testbed& testbed)
      : testbed_(testbed), admin_(testbed.simulation, testbed.configuration.cluster_map) {}

  // Call before the first fault.
  void prepare_trees();
  void start_change();

  // Requires a cluster without faults or calls. Compares each object's project and the reported
  // usage with a model that knows only paths and attributes, and throws SeedFailure if they differ.
  // Then removes all projects and quotas.
  void check_settled_tree();

 private:
  using UsageCounters = std::map<protocol::UsageScope, protocol::Usage>;

  void read_subtree(ObjectId directory, std::map<ObjectId, Attributes>& objects);
  // Returns the expected usage.
  UsageCounters check_projects(const proto::ProjectTable& table);
  void check_usage(const UsageCounters& expected);
  [[nodiscard]] Client& get_client() {
    return testbed_.clients.front().get_unrecorded_session().client;
  }

  Testbed& testbed_;
  Simulation& simulation_ = testbed_.simulation;
  ProjectAdmin admin_;
  std::optional<QuotaWorkload> quota_workload_;
  std::optional<TrashWorkload> trash_workload_;
  std::optional<DeadlockWorkload> deadlock_workload_;
  std::uint64_t first_project_id_ = 1;  // Of those that start_change creates.
  std::uint64_t creation_count_ = 0;
};

}  // namespace tetherfs::simulation
