#include "replication/log/commit_policy.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;
using runtime::Duration;

constexpr Duration kWindowLength = 100ms;
// One window sees only a few of the clients that each publish a file now and then.
constexpr Duration kClientPeriodLength = 1s;
constexpr std::size_t kMaxPollingClientCount = 2;
constexpr std::int64_t kMinBatchingClientCount = 16;
// Per window. A mount's kernel holds a directory's lock during each of them.
constexpr std::int64_t kMinBusyMutationCount = 30;
// Clients that wait for each response lose throughput to the interval unless there are enough of
// them to keep the server busy through it. A mount does not know whether its caller is such a one.
constexpr Duration kIntervalPerClient = 12us;
constexpr Duration kMinInterval = 500us;
constexpr std::int64_t kMinMutationsPerInterval = 4;
// CPU time is worth latency from the first utilization on, and until it falls below the second.
constexpr double kBusyPercent = 75;
constexpr double kIdlePercent = 55;

}  // namespace

void CommitPolicy::record_mutation(std::uint64_t client) {
  const std::scoped_lock lock(mutex_);
  window_.clients.set(client % window_.clients.size());
  ++window_.mutation_count;
}

void CommitPolicy::update(runtime::MonotonicTime now, double utilization_percent) {
  const std::scoped_lock lock(mutex_);
  window_.max_utilization_percent = std::max(window_.max_utilization_percent, utilization_percent);
  if (now < window_.start_time + kWindowLength) return;
  is_busy_ = window_.max_utilization_percent >= (is_busy_ ? kIdlePercent : kBusyPercent);
  interval_ = std::max(options_.min_interval, choose_interval(now - window_.start_time));
  const std::size_t client_count = count_recent_clients(now);
  const bool has_few_busy_clients = std::cmp_less(client_count, kMinBatchingClientCount) &&
                                    window_.mutation_count >= kMinBusyMutationCount;
  permits_polling_ = client_count <= kMaxPollingClientCount || has_few_busy_clients;
  uses_all_members_ = !is_busy_ && std::cmp_greater_equal(client_count, kMinBatchingClientCount);
  window_ = {.start_time = now};
}

std::size_t CommitPolicy::count_recent_clients(runtime::MonotonicTime now) {
  if (now >= period_end_time_) {
    period_end_time_ = now + kClientPeriodLength;
    previous_period_clients_ = std::exchange(period_clients_, {});
  }
  period_clients_ |= window_.clients;
  return (period_clients_ | previous_period_clients_).count();
}

// Each choice divides the longer ones, so servers with different loads stay in phase.
Duration CommitPolicy::choose_interval(Duration window_length) const {
  const auto client_count = static_cast<std::int64_t>(window_.clients.count());
  if (!is_busy_ || client_count < kMinBatchingClientCount) return {};
  Duration interval = options_.max_interval;
  while (interval > client_count * kIntervalPerClient) interval /= 2;
  const bool fills_batches =
      window_.mutation_count * interval >= kMinMutationsPerInterval * window_length;
  return fills_batches && interval >= kMinInterval ? interval : Duration();
}

}  // namespace tetherfs::replication
