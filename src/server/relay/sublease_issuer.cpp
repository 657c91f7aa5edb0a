#include "server/relay/sublease_issuer.h"

#include <algorithm>
#include <chrono>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "replication/leadership/lease_timing.h"

namespace tetherfs::server {
namespace {

// A relay's sessions outlast the terms of the partition, so only their numbers order them.
constexpr Term kSubleaseTerm = 1;
constexpr runtime::Duration kCleanupInterval = std::chrono::seconds(2);
// Keeps LeaseUpdate.lease_microseconds within its range.
constexpr runtime::Duration kMaxCreditedWait = std::chrono::minutes(1);

}  // namespace

SubleaseIssuer::SubleaseIssuer(RelayContext& context, GroupId partition)
    : context_(context),
      sessions_(context.shard, partition, kSubleaseTerm),
      grants_(context.shard, sessions_),
      cleanup_timer_(context.shard.loop) {}

SubleaseIssuer::~SubleaseIssuer() {
  sessions_.clear();
  grants_.clear();
}

void SubleaseIssuer::add_update(const proto::LeaseRequest& lease, const proto::Request& request,
                                runtime::MonotonicTime arrival_time, const SubleaseTerms& terms,
                                proto::Response& response) {
  proto::LeaseUpdate& update = *response.mutable_lease();
  if (!lease.renews_lease() && !lease.accepts_grants()) {
    sessions_.answer_acknowledgement(lease, /*is_granting=*/true, update);
  } else if (metadata::LeaseSession* session =
                 grants_.issue_update(lease, request, arrival_time, update)) {
    if (lease.uses_cache()) users_.record_use(*session, 1, context_.get_time());
    if (lease.renews_lease()) issue_sublease(*session, arrival_time, terms, update);
  }
  if (!update.has_session()) return response.clear_lease();
  if (!cleanup_timer_.is_pending()) schedule_cleanup();
}

// The leader's margin for drift covers the time that has passed on this clock together with the
// remaining time on the client's. The client counts from its send time, which precedes
// `arrival_time`.
void SubleaseIssuer::issue_sublease(metadata::LeaseSession& session,
                                    runtime::MonotonicTime arrival_time, const SubleaseTerms& terms,
                                    proto::LeaseUpdate& update) {
  const runtime::Duration remaining_time = is_planted(PlantedBug::kSubleaseExceedsLease)
                                               ? replication::kMaxLeaseDuration
                                               : terms.remaining_time;
  if (remaining_time <= runtime::Duration::zero()) return;
  hit_probe<"lease.sublease_issued">();
  ++context_.counters.subleases;
  const runtime::MonotonicTime now = context_.get_time();
  session.deadline =
      std::max(session.deadline, now + replication::add_drift_margin(remaining_time));
  const runtime::Duration duration =
      replication::subtract_drift_margin(std::min(now - arrival_time, kMaxCreditedWait)) +
      remaining_time;
  update.set_lease_microseconds(
      static_cast<std::uint32_t>(duration / std::chrono::microseconds(1)));
  update.set_revalidation_count(terms.revalidation_count);
  update.set_uses_relays(terms.uses_relays);
}

void SubleaseIssuer::schedule_cleanup() {
  cleanup_timer_.start_after(kCleanupInterval, [this] {
    sessions_.erase_unused_sessions();
    if (sessions_.is_empty()) return grants_.clear();
    schedule_cleanup();
  });
}

}  // namespace tetherfs::server
