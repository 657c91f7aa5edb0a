// The leader of a hot partition cannot close its sessions before a transfer: every call of every
// client would reach it until the last one had answered. It transfers at once instead, and its
// successor, which already grants, collects those answers before it changes anything.
#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>

#include "metadata/leases/lease_sessions.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::metadata {

// Lists the sessions that have a lease for the next leader, and then tells their clients to close
// them. Requires that no lease of this term is renewed again, and that those of earlier terms have
// ended. If it fails, the next leader waits for the leases to end.
void start_lease_handover(ShardContext& shard, GroupId partition, LeaseSessions& sessions);

// Tells a leader when no client can use a grant of an earlier term.
class EarlierLeases {
 public:
  EarlierLeases(runtime::EventLoop& loop, const replication::Replica& replica, Term term)
      : loop_(loop), replica_(replica), term_(term) {}

  // Returns at most how long a change must still wait.
  [[nodiscard]] runtime::Duration get_remaining_time();
  Task<void> wait_until_ended();
  // Also call it at the end of the term. The replica is not used afterwards.
  void mark_ended();

  // Fails with Error::kUnavailable unless the request is from an earlier term.
  [[nodiscard]] Result<void> accept_handover(const proto::HandOverLeasesRequest& request);
  void observe_request(const proto::LeaseRequest& lease);

 private:
  runtime::EventLoop& loop_;
  const replication::Replica& replica_;
  const Term term_;
  // By client: its newest session of the previous term, which it is not known to have left.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> session_numbers_;
  bool have_ended_ = false;
  runtime::Notifier ended_{loop_};
};

}  // namespace tetherfs::metadata
