#pragma once

#include <optional>
#include <vector>

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "protocol/rpc.pb.h"

namespace tetherfs::server {

// The heartbeats that a relay reports together, arranged by partition, and the leaders' replies.
class SessionReport {
 public:
  struct Partition {
    proto::ConfirmSessionsRequest request;
    std::optional<proto::ConfirmSessionsReply> reply;  // Its term is 0 if no leader has answered.
  };
  // For each partition of a heartbeat: its index in the list of the same kind in
  // Partition::request.
  struct Rows {
    std::vector<int> writers;
    std::vector<int> locks;
    std::vector<int> watches;
    std::vector<int> open_sets;
  };

  // Returns whether each list of partitions is ascending, and each parallel list has its length.
  [[nodiscard]] static bool is_valid(const proto::SessionHeartbeatRequest& heartbeat);
  // Returns whether `reply` has one element for each of `request`.
  [[nodiscard]] static bool is_valid(const proto::ConfirmSessionsRequest& request,
                                     const proto::ConfirmSessionsReply& reply);

  // request.heartbeat() must be valid.
  [[nodiscard]] Rows add_heartbeat(const proto::Request& request);
  [[nodiscard]] absl::btree_map<GroupId, Partition>& get_partitions() { return partitions_; }

  // Returns whether each partition of `heartbeat` has a reply.
  [[nodiscard]] bool is_answered(const proto::SessionHeartbeatRequest& heartbeat) const;
  // `rows` is the result of add_heartbeat(request). A partition without a reply is unconfirmed.
  [[nodiscard]] proto::SessionHeartbeatReply make_reply(const proto::Request& request,
                                                        const Rows& rows) const;

 private:
  // Returns null unless a leader has answered.
  [[nodiscard]] const proto::ConfirmSessionsReply* find_reply(std::uint32_t partition) const;
  void add_watch_statuses(const proto::Request& request, const Rows& rows,
                          proto::SessionHeartbeatReply& reply) const;

  absl::btree_map<GroupId, Partition> partitions_;
};

}  // namespace tetherfs::server
