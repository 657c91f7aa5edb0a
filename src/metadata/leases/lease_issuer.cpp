#include "metadata/leases/lease_issuer.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "metadata/leases/grant_selection.h"
#include "protocol/features.h"
#include "replication/lease_timing.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kCleanupInterval = std::chrono::seconds(2);

}  // namespace

LeaseIssuer::LeaseIssuer(ShardContext& shard, replication::Replica& replica,
                         const PartitionState& state, Term term)
    : shard_(shard),
      replica_(replica),
      state_(state),
      sessions_(shard, state.partition, term),
      grants_(shard, sessions_),
      cleanup_timer_(shard.loop) {}

void LeaseIssuer::stop() {
  is_stopped_ = true;
  sessions_.clear();
  cleanup_timer_.cancel();
  grants_.clear();
}

bool LeaseIssuer::is_granting() const {
  return !has_ended_leases_ && protocol::are_leases_enabled(shard_.cluster_map);
}

void LeaseIssuer::add_update(const proto::LeaseRequest& lease, const proto::Request& request,
                             proto::Response& response) {
  // A session without a connection would have each recall waited out, so a forwarded request only
  // continues an open one. A forwarded request that does not renew is a coordinator's prepare.
  const bool is_forwarded = request.connection_id() == 0;
  if (is_stopped_ || (is_forwarded && !lease.renews_lease())) return;
  if (!is_granting() || (!lease.renews_lease() && !lease.accepts_grants()) ||
      (is_forwarded && sessions_.find_open_session(lease) == nullptr)) {
    return add_recalls(lease, response);
  }
  if (lease.accepts_grants()) select_grants(shard_, state_, changes_, request, response);
  proto::LeaseUpdate& update = *response.mutable_lease();
  // This may close the client's session, so it comes first.
  GrantTable::evict_grants(shard_, update.grants_size());
  LeaseSession* session =
      is_forwarded ? sessions_.find_open_session(lease) : sessions_.open_session(lease.client());
  if (session == nullptr) return response.clear_lease();

  if (!is_forwarded) session->connection = rpc::ConnectionId{request.connection_id()};
  session->last_request_time = shard_.loop.get_monotonic_time();
  if (!update.grants().empty()) ++session->sequence;
  for (const proto::Grant& grant : update.grants()) {
    grants_.add_grant(*session, protocol::decode(grant.item()));
  }
  sessions_.encode_update(*session, session->acknowledged_sequence, update);
  if (lease.renews_lease()) renew_lease(*session, update);
  if (!cleanup_timer_.is_pending()) schedule_cleanup();
}

// Sends the recalls of a lost notification, or closes a session that will not be renewed.
void LeaseIssuer::add_recalls(const proto::LeaseRequest& lease, proto::Response& response) {
  if (lease.session().number() == 0 || lease.closes_session()) return;
  proto::LeaseUpdate& update = *response.mutable_lease();
  if (const LeaseSession* session = sessions_.find_session(lease);
      session != nullptr && is_granting()) {
    return sessions_.encode_update(*session, session->acknowledged_sequence, update);
  }
  update.set_partition(lease.partition());
  *update.mutable_session() = lease.session();
  update.set_closes_session(true);
}

void LeaseIssuer::renew_lease(LeaseSession& session, proto::LeaseUpdate& update) {
  const runtime::MonotonicTime deadline =
      replica_.get_leadership_proof_time() + replication::kMaxLeaseDuration;
  // The client counts from its send time, which precedes this reading of the clock.
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  if (deadline <= now) return;
  session.deadline = std::max(session.deadline, deadline);
  update.set_lease_microseconds(static_cast<std::uint32_t>(
      replication::subtract_drift_margin(deadline - now) / std::chrono::microseconds(1)));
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
  }
  return sessions_.close_all_sessions();
}

runtime::Duration LeaseIssuer::get_earlier_lease_delay() {
  if (have_earlier_leases_ended_ || is_stopped_) return {};
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  const runtime::MonotonicTime expiry = std::max(replica_.get_earlier_lease_expiry(), now);
  have_earlier_leases_ended_ = expiry == now;
  return expiry - now;
}

}  // namespace tetherfs::metadata
