#include "metadata/leases/batch_renewal_issuer.h"

#include <algorithm>
#include <chrono>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "replication/leadership/lease_timing.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kCountingPeriod = std::chrono::seconds(2);
// A renewal visits every session, so all servers that ask within this time share one.
constexpr runtime::Duration kRenewalInterval = std::chrono::milliseconds(25);
// An active client is reported at least once per lease. After this time without a report, a client
// that may have died is not renewed.
constexpr runtime::Duration kActivityTimeout = replication::kMaxLeaseDuration;

}  // namespace

void BatchRenewalIssuer::advance_period(runtime::MonotonicTime now) {
  if (now < period_start_time_ + kCountingPeriod) return;
  previous_session_count_ = now < period_start_time_ + 2 * kCountingPeriod ? session_count_ : 0;
  session_count_ = 0;
  period_start_time_ = now;
}

void BatchRenewalIssuer::record_cache_use(LeaseSession& session, runtime::MonotonicTime now) {
  advance_period(now);
  if (session.cache_use_time < period_start_time_) ++session_count_;
  session.cache_use_time = now;
}

bool BatchRenewalIssuer::is_partition_hot(runtime::MonotonicTime now) {
  advance_period(now);
  return std::max(session_count_, previous_session_count_) >= shard_.options.hot_session_count;
}

void BatchRenewalIssuer::issue_batch_renewal(proto::BatchLeaseRenewal& batch_renewal) {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  if (now >= next_renewal_time_) renew_active_sessions(now);
  batch_renewal = batch_renewal_;
  batch_renewal.set_lease_microseconds(encode_lease_duration(batch_renewal_deadline_, now));
}

// A covered client has dropped every item that was recalled so far. A later recall waits for the
// deadline that is set here.
void BatchRenewalIssuer::renew_active_sessions(runtime::MonotonicTime now) {
  next_renewal_time_ = now + kRenewalInterval;
  batch_renewal_deadline_ = replica_.get_leadership_proof_time() + replication::kMaxLeaseDuration;
  replica_.request_leadership_proof();  // For the next batch renewal.
  batch_renewal_.set_term(sessions_.get_term());
  auto& runs = *batch_renewal_.mutable_session_runs();
  runs.Clear();
  std::uint64_t run_end = 0;
  for (const auto& entry : sessions_.get_sessions()) {
    LeaseSession& session = *entry.second;
    if (session.is_closed || now >= session.cache_use_time + kActivityTimeout) continue;
    if (!session.recalls.empty() && !is_planted(PlantedBug::kBatchRenewalPassesRecall)) {
      hit_probe<"lease.batch_renewal_withheld_for_recall">();
      continue;
    }
    session.deadline = std::max(session.deadline, batch_renewal_deadline_);
    if (runs.empty() || session.number != run_end) {
      runs.Add(session.number - run_end);
      runs.Add(0);
    }
    ++*runs.rbegin();
    run_end = session.number + 1;
  }
}

}  // namespace tetherfs::metadata
