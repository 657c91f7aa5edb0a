#include "metadata/leases/lease_issuer.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "metadata/leases/grant_selection.h"
#include "protocol/features.h"
#include "replication/leadership/lease_timing.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kCleanupInterval = std::chrono::seconds(2);

}  // namespace

LeaseIssuer::LeaseIssuer(ShardContext& shard, replication::Replica& replica,
                         const PartitionState& state, const PendingCommits& pending_commits,
                         Term term)
    : shard_(shard),
      replica_(replica),
      state_(state),
      pending_commits_(pending_commits),
      sessions_(shard, state.partition, term),
      grants_(shard, sessions_),
      hotness_(shard, state.partition),
      cleanup_timer_(shard.loop),
      earlier_leases_(shard.loop, replica) {}

void LeaseIssuer::stop() {
  is_stopped_ = true;
  earlier_leases_.mark_ended();
  sessions_.clear();
  cleanup_timer_.cancel();
  grants_.clear();
}

bool LeaseIssuer::is_granting() const {
  return !has_ended_leases_ && protocol::are_leases_enabled(shard_.cluster_map);
}

void LeaseIssuer::add_update(const proto::LeaseRequest& lease, const proto::Request& request,
                             runtime::MonotonicTime arrival_time, proto::Response& response) {
  // A coordinator's prepare has no connection, and its response does not reach the client.
  if (is_stopped_ || (request.connection_id() == 0 && !lease.is_relay())) return;
  proto::LeaseUpdate& update = *response.mutable_lease();
  if (!is_granting() || (!lease.renews_lease() && !lease.accepts_grants())) {
    sessions_.answer_acknowledgement(lease, is_granting(), update);
  } else {
    if (lease.accepts_grants()) {
      select_grants(shard_, state_, pending_commits_, changes_, request, response);
    }
    if (LeaseSession* session = grants_.issue_update(lease, request, arrival_time, update)) {
      record_cache_use(*session, lease, request, response);
      if (lease.renews_lease()) renew_lease(*session, arrival_time, update);
    }
    if (!cleanup_timer_.is_pending()) schedule_cleanup();
  }
  if (!update.has_session()) response.clear_lease();
}

bool LeaseIssuer::is_shared_file(ObjectId file) const {
  const std::size_t min_count = shard_.options.hot_session_count;
  return grants_.count_holders({file, LeaseItem::kAttributes}, min_count) == min_count;
}

// A relay saves the leader a lookup only if many clients want that file. Clients that hold
// different files open would make every partition hot, and each open would then pass two servers.
void LeaseIssuer::record_cache_use(LeaseSession& session, const proto::LeaseRequest& lease,
                                   const proto::Request& request, const proto::Response& response) {
  const proto::Attributes& found = response.query().lookup().attributes();
  if (lease.is_relay() || found.type() != to_underlying(ObjectType::kFile))
    return hotness_.record_request(session, lease);
  if (is_shared_file(ObjectId{found.id()})) {
    proto::LeaseRequest shared_use;
    shared_use.set_uses_cache(true);
    hotness_.record_request(session, shared_use);
  } else if (!request.has_start_watch()) {
    hotness_.record_request(session, lease);
  }
}

// The client counts from its send time, so a request that has waited renews the lease by less.
void LeaseIssuer::renew_lease(LeaseSession& session, runtime::MonotonicTime arrival_time,
                              proto::LeaseUpdate& update) {
  const runtime::MonotonicTime deadline =
      std::min(replica_.get_leadership_proof_time(), arrival_time) + replication::kMaxLeaseDuration;
  session.deadline = std::max(session.deadline, deadline);
  update.set_lease_microseconds(encode_lease_duration(deadline, arrival_time));
  update.set_uses_relays(hotness_.is_partition_hot());
}

void LeaseIssuer::schedule_cleanup() {
  cleanup_timer_.start_after(kCleanupInterval, [this] {
    changes_.erase_old_changes(shard_.loop.get_monotonic_time());
    sessions_.erase_unused_sessions();
    if (sessions_.is_empty()) return grants_.clear();
    schedule_cleanup();
  });
}

runtime::MonotonicTime LeaseIssuer::end_leases() {
  if (!std::exchange(has_ended_leases_, true) && !sessions_.is_empty()) {
    hit_probe<"lease.sessions_closed_for_transfer">();
    // No relay acknowledges the end of its session, and its clients could read nothing meanwhile.
    hands_over_leases_ = sessions_.has_relay_lease();
  }
  sessions_.close_all_sessions();
  return sessions_.find_latest_deadline();
}

}  // namespace tetherfs::metadata
