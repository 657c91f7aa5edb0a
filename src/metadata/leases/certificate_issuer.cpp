#include "metadata/leases/certificate_issuer.h"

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

void CertificateIssuer::advance_period(runtime::MonotonicTime now) {
  if (now < period_start_time_ + kCountingPeriod) return;
  previous_session_count_ = now < period_start_time_ + 2 * kCountingPeriod ? session_count_ : 0;
  session_count_ = 0;
  period_start_time_ = now;
}

void CertificateIssuer::record_cache_use(LeaseSession& session, runtime::MonotonicTime now) {
  advance_period(now);
  if (session.cache_use_time < period_start_time_) ++session_count_;
  session.cache_use_time = now;
}

bool CertificateIssuer::is_partition_hot(runtime::MonotonicTime now) {
  advance_period(now);
  return std::max(session_count_, previous_session_count_) >= shard_.options.hot_session_count;
}

void CertificateIssuer::issue_certificate(proto::LeaseCertificate& certificate) {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  if (now >= next_renewal_time_) renew_active_sessions(now);
  certificate = certificate_;
  certificate.set_lease_microseconds(encode_lease_duration(certificate_deadline_, now));
}

// A covered client has dropped every item that was recalled so far. A later recall waits for the
// deadline that is set here.
void CertificateIssuer::renew_active_sessions(runtime::MonotonicTime now) {
  next_renewal_time_ = now + kRenewalInterval;
  certificate_deadline_ = replica_.get_leadership_proof_time() + replication::kMaxLeaseDuration;
  replica_.request_leadership_proof();  // For the next certificate.
  certificate_.set_term(sessions_.get_term());
  auto& runs = *certificate_.mutable_session_runs();
  runs.Clear();
  std::uint64_t run_end = 0;
  for (const auto& entry : sessions_.get_sessions()) {
    LeaseSession& session = *entry.second;
    if (session.is_closed || now >= session.cache_use_time + kActivityTimeout) continue;
    if (!session.recalls.empty() && !is_planted(PlantedBug::kCertificatePassesRecall)) {
      hit_probe<"lease.certificate_withheld_for_recall">();
      continue;
    }
    session.deadline = std::max(session.deadline, certificate_deadline_);
    if (runs.empty() || session.number != run_end) {
      runs.Add(session.number - run_end);
      runs.Add(0);
    }
    ++*runs.rbegin();
    run_end = session.number + 1;
  }
}

}  // namespace tetherfs::metadata
