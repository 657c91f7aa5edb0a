#pragma once

#include <any>
#include <functional>
#include <optional>
#include <string_view>
#include <utility>

#include "protocol/rpc.pb.h"
#include "replication/replica.h"

namespace tetherfs::control {

// One replica of the control group, which holds the authoritative ClusterMap.
class ControlGroup final : public replication::StateMachine {
 public:
  using MapHandler = std::function<void(const proto::ClusterMap&)>;

  // `seed_map` is the server's own copy. It becomes the group's map if the group has none, in which
  // case no version but the first can exist. Both references must outlive this object.
  // `on_map_changed` runs with each map that the replica loads or applies.
  ControlGroup(replication::Replica& replica, const proto::ClusterMap& seed_map,
               MapHandler on_map_changed)
      : replica_(replica), seed_map_(seed_map), on_map_changed_(std::move(on_map_changed)) {}

  // Answers a get_cluster_map request behind a read barrier, or returns Error::kNotLeader.
  Task<proto::Response> handle_request(const proto::Request& request);

  void load() override;
  std::any apply(LogIndex index, std::string_view command) override;
  void on_leadership_gained(Term /*term*/) override {}
  void on_leadership_lost() override {}

 private:
  Task<Result<void>> wait_for_current_map();

  replication::Replica& replica_;
  const proto::ClusterMap& seed_map_;
  MapHandler on_map_changed_;
  std::optional<proto::ClusterMap> map_;
};

}  // namespace tetherfs::control
