#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "simulation/projects/project_admin.h"
#include "simulation/snapshots/mutation_sequence.h"

namespace tetherfs::simulation {

// Creates, reads and deletes snapshots beside the other workloads and their faults. Each snapshot
// must pass fsck, keep its content, and show each MutationSequence at an instant of its creation.
// Those sequences are in a project with a trash, and a key of that project reads them.
class SnapshotWorkload {
 public:
  // `testbed` must outlive the workload.
  explicit SnapshotWorkload(Testbed& testbed);
  ~SnapshotWorkload() { process_.crash(); }

  // Call before the first fault.
  void prepare_trees();
  void start_change();
  // Throws SeedFailure if a check has failed.
  void check_results() const;

  // Requires a cluster without faults. Checks every snapshot, also after the removal of the
  // sequences' trees and after each deletion. Leaves no snapshot.
  void check_settled_snapshots();

 private:
  struct SequenceState {
    std::size_t first_index = 0;
    std::size_t last_index = 0;
    std::optional<TreeListing> listing{};
  };

  struct Snapshot {
    std::optional<proto::TreeSnapshot> record;  // Set once it is ready.
    bool is_deleted = false;                    // From the start of its deletion.
    std::optional<TreeListing> listing;         // Of the whole tree, from the first walk.
    std::vector<SequenceState> sequences;
  };

  [[nodiscard]] std::vector<Snapshot*> list_ready_snapshots();
  Task<void> create_snapshot();
  Task<void> delete_snapshot(Snapshot& snapshot);
  Task<void> check_snapshot(Snapshot& snapshot);
  // Stores the result of the first walk in `expected`, and compares each later one with it.
  Task<void> check_listing(const Snapshot& snapshot, ClientHost& host, ObjectId root,
                           ListingDetail detail, std::optional<TreeListing>& expected);
  // Compares their diff with two walks.
  Task<void> check_changes(const Snapshot& before, const Snapshot& after);
  Task<void> run_fsck(const Snapshot& snapshot);
  void report_violation(const Snapshot& snapshot, const std::string& message);
  void wait_until_idle();

  Testbed& testbed_;
  Simulation& simulation_ = testbed_.simulation;
  const proto::ClusterMap& initial_map_ = testbed_.configuration.cluster_map;
  Process process_{simulation_, "admin-snapshots"};
  rpc::ConnectionPool pool_;
  rpc::Router router_;
  ClientHost reader_{simulation_, "snapshot-reader", initial_map_};
  std::optional<ClientHost> project_reader_;
  std::deque<MutationSequence> sequences_;
  std::deque<Snapshot> snapshots_;
  std::optional<std::string> violation_;
  runtime::TaskScope creations_;
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::simulation
