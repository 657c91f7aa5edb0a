#pragma once

#include <any>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "control/controller.h"
#include "control/projects/usage_aggregator.h"
#include "control/snapshots/snapshot_manager.h"
#include "protocol/rpc.pb.h"
#include "replication/replica.h"

namespace tetherfs::control {

// One replica of the control group, which holds the authoritative ClusterMap, the ProjectTable and
// the TreeSnapshotCatalog.
class ControlGroup final : public replication::StateMachine {
 public:
  using MapHandler = std::function<void(const proto::ClusterMap&)>;

  // `seed_map` is the server's own copy. It becomes the group's map if the group has none, in which
  // case no version but the first can exist. The references must outlive this object.
  // `on_map_changed` runs with each map that the replica loads or applies.
  ControlGroup(const ShardContext& shard, replication::Replica& replica,
               const proto::ClusterMap& seed_map, MapHandler on_map_changed)
      : shard_(shard),
        replica_(replica),
        seed_map_(seed_map),
        on_map_changed_(std::move(on_map_changed)) {}

  ~ControlGroup() override {
    if (snapshots_) snapshots_->stop();
  }

  // Answers a request for the control group behind a read barrier, or returns Error::kNotLeader.
  Task<proto::Response> handle_request(const proto::Request& request);

  // Returns the applied map, or the seed map while there is none.
  [[nodiscard]] const proto::ClusterMap& get_map() const { return map_ ? *map_ : seed_map_; }
  // Succeeds once get_map includes every change that was committed before the Task started.
  Task<Result<void>> wait_for_current_map();
  // Returns the result of applying `command`. For an outdated MapUpdate that is
  // Error::kInterrupted.
  Task<Result<void>> propose_command(proto::ControlCommand command);
  // The same for a command whose result is a reply.
  Task<Result<std::any>> propose(proto::ControlCommand command);

  void load() override;
  [[nodiscard]] storage::CellValidator get_cell_validator() const override;
  std::any apply(LogIndex index, std::string_view command) override;
  void on_leadership_gained(Term term) override;
  void on_leadership_lost() override;
  [[nodiscard]] std::vector<std::string> make_recovery_commands(
      const proto::ForceRecoveryRequest& request) const override;

 private:
  Task<proto::Response> change_membership(const proto::MembershipRequest& request);
  // Requires a read barrier.
  Task<Result<void>> handle_project_request(const proto::Request& request,
                                            proto::Response& response);
  Task<proto::Response> handle_snapshot_request(const proto::TreeSnapshotRequest& request);
  // For a recovered map, which may be newer than the ProjectTable.
  void recover_projects();
  // Returns whether the map has changed.
  bool copy_eviction_percent_to_map();
  void store_projects();
  void store_snapshot_catalog();
  void store_map();

  const ShardContext& shard_;
  replication::Replica& replica_;
  const proto::ClusterMap& seed_map_;
  MapHandler on_map_changed_;
  std::optional<proto::ClusterMap> map_;
  proto::ProjectTable projects_;
  proto::TreeSnapshotCatalog snapshot_catalog_;
  // These exist while this replica leads.
  std::optional<UsageAggregator> usage_;
  std::optional<Controller> controller_;
  std::shared_ptr<SnapshotManager> snapshots_;
};

}  // namespace tetherfs::control
