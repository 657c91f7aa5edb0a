#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "simulation/snapshots/client_host.h"
#include "simulation/snapshots/snapshot_walk.h"
#include "simulation/testbed.h"

namespace tetherfs::simulation {

// Changes one tree of several partitions, one mutation at a time, and records each of its states. A
// snapshot must show one of the states that existed during its creation.
class MutationSequence {
 public:
  // Creates the directory `name` in `parent`. Call before the first fault.
  MutationSequence(Testbed& testbed, ObjectId parent, std::string name);

  [[nodiscard]] ObjectId get_root() const { return root_; }
  // The indexes of the states after the last acknowledged and the last started mutation.
  [[nodiscard]] std::size_t get_acknowledged_index() const { return states_.size() - 1; }
  [[nodiscard]] std::size_t get_started_index() const {
    return get_acknowledged_index() + (is_idle() && !has_unknown_outcome_ ? 0 : 1);
  }
  [[nodiscard]] bool is_idle() const { return tasks_.get_task_count() == 0; }

  // Sets the number of mutations that are yet to start.
  void queue_mutations(int count);

  // Requires is_idle. Throws SeedFailure unless `listing` is a state in [first_index, last_index].
  void check_state(const TreeListing& listing, std::size_t first_index,
                   std::size_t last_index) const;

  // Requires is_idle, and a cluster without faults.
  void remove_tree();

 private:
  using EntryKey = std::pair<ObjectId, std::string>;

  struct Object {
    ObjectType type = ObjectType::kFile;
    std::uint32_t mode = 0;
    std::string content{};
  };

  Task<void> run_mutations();
  // Each changes the model if it succeeds.
  Task<Result<void>> run_mutation();
  Task<Result<void>> create_object(EntryKey entry);
  Task<Result<void>> change_file(ObjectId id);
  Task<Result<void>> rename_entry(EntryKey source, EntryKey target);
  Task<Result<void>> remove_entry(EntryKey entry);

  [[nodiscard]] EntryKey choose_entry();
  [[nodiscard]] TreeListing list_model() const;
  void remove_subtree(ObjectId directory, const std::string& name);

  Testbed& testbed_;
  Random& random_ = testbed_.random;
  ClientHost host_;
  Client& client_ = host_.get_client();
  const Context context_{.timeout = std::nullopt};
  EntryKey root_entry_;
  ObjectId root_{};
  std::map<EntryKey, ObjectId> entries_;
  std::map<ObjectId, Object> objects_;  // Includes those that have lost their names.
  std::vector<TreeListing> states_{{}};
  int queued_count_ = 0;
  bool has_unknown_outcome_ = false;  // The sequence has then ended.
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::simulation
