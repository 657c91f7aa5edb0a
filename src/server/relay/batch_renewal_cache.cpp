#include "server/relay/batch_renewal_cache.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <numeric>
#include <utility>

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kFetchInterval = std::chrono::milliseconds(50);
// The partitions with the most reported clients come first.
constexpr std::size_t kMaxFetchesPerInterval = 8;
constexpr std::size_t kMaxReportedClientsPerInterval = 16384;

}  // namespace

runtime::Duration BatchRenewalCache::extend_lease(const proto::LeaseRequest& lease,
                                                  rpc::ConnectionId connection,
                                                  runtime::LeaseTime now) {
  const GroupId partition{lease.partition()};
  const std::scoped_lock lock(mutex_);
  if (reported_client_count_ < kMaxReportedClientsPerInterval) {
    ++reported_client_count_;
    proto::RelayLeasesRequest& report = reports_[partition];
    report.add_active_clients(lease.client());
    report.add_active_connections(to_underlying(connection));
  }
  const auto position = entries_.find(partition);
  if (position == entries_.end()) return {};
  const Entry& entry = position->second;
  const auto run_end = std::ranges::upper_bound(entry.run_bounds, lease.session().number());
  const bool is_covered =
      entry.term == lease.session().term() && (run_end - entry.run_bounds.begin()) % 2 == 1;
  if (!is_covered || !now.is_before(entry.expiry)) return {};
  return std::min(entry.expiry.monotonic - now.monotonic, entry.expiry.wall - now.wall);
}

std::vector<proto::Request> BatchRenewalCache::take_due_fetches(runtime::MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  if (now < next_fetch_time_) return {};
  next_fetch_time_ = now + kFetchInterval;
  std::erase_if(entries_, [now](const auto& entry) {
    return now >= std::max(entry.second.expiry.monotonic, entry.second.fetch_deadline);
  });

  std::vector<proto::Request> fetches;
  reported_client_count_ = 0;
  for (auto& [partition, report] : std::exchange(reports_, {})) {
    const auto entry = entries_.find(partition);
    if (entry != entries_.end() && now < entry->second.fetch_deadline) continue;
    report.set_requests_batch_renewal(true);
    fetches.emplace_back().set_group(to_underlying(partition));
    *fetches.back().mutable_relay_leases() = std::move(report);
  }
  std::ranges::sort(fetches, std::greater(), [](const proto::Request& fetch) {
    return fetch.relay_leases().active_clients_size();
  });
  fetches.resize(std::min(fetches.size(), kMaxFetchesPerInterval));
  for (const proto::Request& fetch : fetches) {
    entries_[GroupId{fetch.group()}].fetch_deadline = now + kFetchTimeout;
  }
  return fetches;
}

void BatchRenewalCache::store_batch_renewal(GroupId partition,
                                            const proto::BatchLeaseRenewal& batch_renewal,
                                            runtime::LeaseTime send_time) {
  Entry entry{.term = batch_renewal.term(),
              .expiry = send_time + std::chrono::microseconds(batch_renewal.lease_microseconds())};
  std::partial_sum(batch_renewal.session_runs().begin(), batch_renewal.session_runs().end(),
                   std::back_inserter(entry.run_bounds));
  const std::scoped_lock lock(mutex_);
  entries_[partition] = std::move(entry);
}

}  // namespace tetherfs::server
