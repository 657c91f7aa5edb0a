#include "rpc/load_monitor.h"

#include <algorithm>

#include "rpc/wire_clock.h"

namespace tetherfs::rpc {
namespace {

using runtime::Duration;
using runtime::MonotonicTime;

constexpr Duration kIntervalLength = std::chrono::milliseconds(100);
// With fewer active requests, a high latency means a slow disk or network and not a queue.
constexpr std::size_t kMinQueueLength = 1024;
// A mutation may spend the reciprocal of this of its remaining time in the queue.
constexpr int kRemainingTimePerDelay = 32;
// Waiting for a smaller batch would add latency and save little.
constexpr int kMinRequestsPerBatch = 2;

}  // namespace

void LoadMonitor::record_client_request(const proto::Request& request, MonotonicTime now) {
  advance_interval(now);
  ++interval_.request_count;
  if (request.follows_response()) ++interval_.latency_bound_count;
}

void LoadMonitor::record_mutation(MonotonicTime start_time, MonotonicTime now) {
  advance_interval(now);
  interval_.min_latency = std::min(interval_.min_latency, now - start_time);
}

bool LoadMonitor::should_refuse(const proto::Request& request, std::size_t active_request_count,
                                MonotonicTime now) {
  // Other requests, such as the steps of a transaction, are useful even without a caller.
  const bool needs_caller = request.has_mutation() || request.has_query() ||
                            request.has_resolve_paths() || request.has_read_chunk() ||
                            request.has_write_chunk();
  if (!needs_caller || request.deadline_milliseconds() == 0) return false;
  advance_interval(now);
  const bool must_queue = request.has_mutation() && active_request_count >= kMinQueueLength;
  return get_remaining_time(request, now) <=
         (must_queue ? kRemainingTimePerDelay * queueing_delay_ : Duration());
}

void LoadMonitor::advance_interval(MonotonicTime now) {
  const Duration length = now - interval_.start_time;
  if (length < kIntervalLength) return;
  queueing_delay_ = interval_.min_latency != Duration::max() ? interval_.min_latency : Duration();
  if (batching_interval_ * interval_.request_count >= kMinRequestsPerBatch * length &&
      2 * interval_.latency_bound_count < interval_.request_count) {
    loop_.pace_iterations(batching_interval_, now + 2 * kIntervalLength);
  }
  interval_ = {.start_time = now};
}

}  // namespace tetherfs::rpc
