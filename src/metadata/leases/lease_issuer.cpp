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
// Keeps a reply within a frame. The relay's other clients try again.
constexpr int kMaxRecallsPerBatch = 65536;
// Each of a client's calls in progress gets the recalls that it has not acknowledged.
constexpr int kMaxRecallsPerResponse = 64;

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
      batch_renewals_(shard, replica, sessions_),
      cleanup_timer_(shard.loop),
      earlier_leases_(shard.loop, replica, term) {}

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
  if (is_stopped_ || request.connection_id() == 0) return;
  if (is_granting() && lease.accepts_grants()) {
    select_grants(shard_, state_, pending_commits_, changes_, request, response);
  }
  const rpc::ClientAddress address{ServerId{request.forwarding_server()},
                                   rpc::ConnectionId{request.connection_id()}};
  complete_update(lease, address, arrival_time,
                  request.has_update_lease() ? kMaxRecallsPerBatch : kMaxRecallsPerResponse,
                  *response.mutable_lease());
  if (!response.lease().has_session()) response.clear_lease();
}

std::optional<LeaseItem> LeaseIssuer::find_widely_recalled_item(const proto::LeaseRequest& lease,
                                                                const proto::Request& request,
                                                                proto::Response& response) {
  if (wide_recalls_.is_empty() || is_stopped_ || !request.has_query() || !lease.accepts_grants()) {
    return std::nullopt;
  }
  const LeaseItems pending_items =
      select_grants(shard_, state_, pending_commits_, changes_, request, response);
  response.clear_lease();
  for (const LeaseItem item : pending_items) {
    if (!wide_recalls_.has_item(item)) continue;
    hit_probe<"lease.query_waited_for_wide_recall">();
    return item;
  }
  return std::nullopt;
}

void LeaseIssuer::apply_batch(const proto::RelayLeasesRequest& batch) {
  Counters& counters = shard_.counters;
  ++counters.lease_batches;
  for (const proto::LeaseRequest& lease : batch.leases()) {
    ++(lease.renews_lease() ? counters.lease_renewals : counters.recall_acknowledgements);
    apply_request(lease);
  }
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  for (int index = 0; index < batch.active_clients_size(); ++index) {
    LeaseSession* session = sessions_.find_open_session(batch.active_clients(index));
    if (session == nullptr) continue;
    session->address = {ServerId{batch.server()},
                        rpc::ConnectionId{batch.active_connections(index)}};
    session->last_request_time = now;
    batch_renewals_.record_cache_use(*session, now);
  }
}

void LeaseIssuer::answer_batch(const proto::RelayLeasesRequest& batch,
                               proto::RelayLeasesReply& reply) {
  if (is_stopped_) return;
  int recall_count = 0;
  for (int index = 0; index < batch.leases_size() && recall_count < kMaxRecallsPerBatch; ++index) {
    const rpc::ClientAddress address{ServerId{batch.server()},
                                     rpc::ConnectionId{batch.lease_connections(index)}};
    proto::LeaseUpdate& update = *reply.add_updates();
    complete_update(batch.leases(index), address, shard_.loop.get_monotonic_time(),
                    kMaxRecallsPerBatch, update);
    recall_count += update.recalls_size();
  }
  if (batch.requests_batch_renewal() && is_granting()) {
    batch_renewals_.issue_batch_renewal(*reply.mutable_batch_renewal());
  }
}

void LeaseIssuer::complete_update(const proto::LeaseRequest& lease, rpc::ClientAddress address,
                                  runtime::MonotonicTime arrival_time, int max_recall_count,
                                  proto::LeaseUpdate& update) {
  if (!is_granting() || (!lease.renews_lease() && !lease.accepts_grants())) {
    return add_recalls(lease, update);
  }
  // This may close the client's session, so it comes first.
  GrantTable::evict_grants(shard_, update.grants_size());
  LeaseSession* session = sessions_.open_session(lease.client());
  if (session == nullptr) return;

  if (!cleanup_timer_.is_pending()) schedule_cleanup();
  session->address = address;
  session->last_request_time = std::max(session->last_request_time, arrival_time);
  if (lease.uses_cache())
    batch_renewals_.record_cache_use(*session, shard_.loop.get_monotonic_time());
  if (!update.grants().empty()) ++session->sequence;
  for (const proto::Grant& grant : update.grants()) {
    grants_.add_grant(*session, protocol::decode(grant.item()));
  }
  if (std::cmp_greater(session->recalls.size(), max_recall_count)) {
    // Grants and a lease must follow all recalls.
    update.clear_grants();
    sessions_.encode_update(*session, session->acknowledged_sequence, update, max_recall_count);
    return;
  }
  sessions_.encode_update(*session, session->acknowledged_sequence, update);
  if (lease.renews_lease()) renew_lease(*session, arrival_time, update);
}

// Sends the recalls of a lost notification, or closes a session that will not be renewed.
void LeaseIssuer::add_recalls(const proto::LeaseRequest& lease, proto::LeaseUpdate& update) {
  if (lease.session().number() == 0 || lease.closes_session()) return;
  if (const LeaseSession* session = sessions_.find_session(lease);
      session != nullptr && is_granting()) {
    return sessions_.encode_update(*session, session->acknowledged_sequence, update);
  }
  update.set_partition(lease.partition());
  *update.mutable_session() = lease.session();
  update.set_closes_session(true);
}

// The client counts from its send time, so a request that has waited renews the lease by less.
void LeaseIssuer::renew_lease(LeaseSession& session, runtime::MonotonicTime arrival_time,
                              proto::LeaseUpdate& update) {
  const runtime::MonotonicTime deadline =
      std::min(replica_.get_leadership_proof_time(), arrival_time) + replication::kMaxLeaseDuration;
  session.deadline = std::max(session.deadline, deadline);
  update.set_lease_microseconds(encode_lease_duration(deadline, arrival_time));
  update.set_is_hot(batch_renewals_.is_partition_hot(shard_.loop.get_monotonic_time()));
}

void LeaseIssuer::schedule_cleanup() {
  cleanup_timer_.start_after(kCleanupInterval, [this] {
    changes_.erase_old_changes(shard_.loop.get_monotonic_time());
    sessions_.erase_unused_sessions();
    if (sessions_.is_empty()) return grants_.clear();
    schedule_cleanup();
  });
}

bool LeaseIssuer::is_hot() {
  return batch_renewals_.is_partition_hot(shard_.loop.get_monotonic_time());
}

runtime::MonotonicTime LeaseIssuer::end_leases() {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  if (!std::exchange(has_ended_leases_, true) && !sessions_.is_empty()) {
    hit_probe<"lease.sessions_closed_for_transfer">();
    hands_over_leases_ = batch_renewals_.is_partition_hot(now) &&
                         earlier_leases_.get_remaining_time() == runtime::Duration::zero();
    if (hands_over_leases_) start_lease_handover(shard_, state_.partition, sessions_);
  }
  if (!hands_over_leases_) sessions_.close_all_sessions();
  return sessions_.find_latest_deadline();
}

}  // namespace tetherfs::metadata
