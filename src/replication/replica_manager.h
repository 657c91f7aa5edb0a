#pragma once

#include <map>
#include <memory>
#include <optional>

#include <absl/functional/any_invocable.h>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "replication/replica_host.h"
#include "runtime/task_scope.h"
#include "tetherfs/task.h"

namespace tetherfs::replication {

// What the owner of a shard's state machines contributes to the deletion of a replica.
class ReplicaOwner {
 public:
  virtual ~ReplicaOwner() = default;

  // Stops dispatching requests to the state machine of `group`, and completes once none uses it.
  virtual Task<void> release_state_machine(GroupId group) = 0;
  // Starts to remove what `group` keeps outside its log and store, and resumes that after a
  // restart. The group has no state machine.
  virtual void release_files(GroupId group) = 0;
};

// Creates and deletes the replicas of one shard as the cluster map changes.
//
// The hard state in the log names the replica that a group's data on this server belongs to. It is
// written before any other data of an added replica, and removed after all of it:
//
// 1. The server stores the map that no longer lists the replica. That is the commit point.
// 2. The replica stops, and its requests in progress end.
// 3. Its entries and then its store are erased durably, so that it can be opened at any point. Its
//    files pass to its successor, or else to the ReplicaOwner.
// 4. One log record removes its hard state, or replaces it by that of its successor.
//
// After a crash, the stored map and the hard state disagree until step 4, so steps 3 and 4 repeat.
//
// An old disk *retains* the replicas that the map no longer lists. If all their successors have
// lost their disks, a forced recovery resumes from one of them. A successor on the same server
// inherits the data instead, and recovers from there.
//
// A recovering replica whose committed entries a leader contradicts has the log of a discarded
// history. It takes steps 2 to 4 with itself as the successor, and recovers as on an empty disk.
class ReplicaManager {
 public:
  // Opens the replicas that `cluster_map`, the server's stored one, places on the shard of `host`.
  // The references must outlive the manager. The owner may update `cluster_map` in place. Throws
  // SetupError for unusable state.
  ReplicaManager(ReplicaHost& host, ReplicaOwner& owner, const proto::ClusterMap& cluster_map);

  // Call after each update of the map, which must be durable and newer than the previous one.
  void follow_cluster_map();

  [[nodiscard]] ServerId get_server() const { return host_.get_context().server; }
  // True if this shard has a replica of `group` that the map does not list.
  [[nodiscard]] bool has_unlisted_replica(GroupId group) const;

  // For a disk that is old. Call once the map is as new as any that the server has ever followed,
  // so that a replica that is added later is new. Deletes the retained replicas and the files of
  // groups that have no replica here, and completes when every replica has durably recovered.
  Task<void> finish_recovery();

 private:
  struct GroupState {
    std::optional<ReplicaId> stored_id;  // Of the replica that may have data on disk.
    bool is_changing = false;
    bool is_erased = false;  // For ReplicaPlacement, until the replica is open.
  };

  void follow_placement(GroupId group);
  [[nodiscard]] bool can_inherit_data(GroupId group) const;
  [[nodiscard]] bool is_in_map(GroupId group) const;
  [[nodiscard]] std::optional<ReplicaId> find_placed_id(GroupId group) const;
  [[nodiscard]] ReplicaPlacement make_placement(GroupId group) const;
  [[nodiscard]] bool has_recovering_replica();
  Task<void> erase_diverged_replicas();
  Task<void> write_log_batch(const storage::LogBatch& batch);
  Task<void> reset_log(GroupId group, std::optional<ReplicaId> id);
  Task<void> replace_replica(GroupId group, std::optional<ReplicaId> successor);

  ReplicaHost& host_;
  ReplicaOwner& owner_;
  const proto::ClusterMap& cluster_map_;
  bool retains_replicas_ = host_.get_context().is_disk_old;
  std::map<GroupId, GroupState> groups_;
  runtime::TaskScope changes_;
  runtime::TaskScope divergence_checks_;  // Until the recovery has finished.
};

}  // namespace tetherfs::replication
