#pragma once

#include <variant>
#include <vector>

#include "control/cluster_monitor.h"
#include "control/options.h"
#include "protocol/membership.pb.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/caller.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"

namespace tetherfs::control {

class ControlGroup;

// What the control group uses of its shard. The referenced objects must outlive the group.
struct ShardContext {
  runtime::EventLoop& loop;
  rpc::ConnectionPool& pool;
  rpc::Caller& caller;
  ControlOptions options;
};

// The loop of the control group's leader, for one term. Each round polls all servers, computes the
// next map, applies the membership requests that arrived before the poll, and proposes the
// difference. Applying that entry is the commit point; it has no effect if the map has changed
// meanwhile. Every decision is in the map, so the next leader simply starts another round.
class Controller {
 public:
  // Both references must outlive the controller.
  Controller(const ShardContext& shard, ControlGroup& group);

  // The result is set after the next round, or by fail_requests.
  runtime::Future<Result<proto::MembershipReply>> change_membership(
      proto::MembershipRequest request);
  // Answers every pending request with Error::kInterrupted.
  void fail_requests();
  // Returns how full the file system was at the last poll, from 0 to 100.
  [[nodiscard]] double get_fill_percent() const { return fill_percent_; }

 private:
  struct PendingRequest {
    proto::MembershipRequest request;
    runtime::Promise<Result<proto::MembershipReply>> promise;
    proto::MembershipReply reply;
  };

  Task<void> run_rounds();
  // Returns whether the cluster is changing.
  Task<Result<bool>> run_round();
  Task<void> wait_for_next_round(bool is_changing);

  const ShardContext& shard_;
  ControlGroup& group_;
  ClusterMonitor monitor_;
  std::vector<PendingRequest> queued_requests_;
  std::vector<PendingRequest> round_requests_;
  double fill_percent_ = 0;
  runtime::Promise<std::monostate> round_trigger_;
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::control
