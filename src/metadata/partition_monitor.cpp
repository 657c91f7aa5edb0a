#include "metadata/partition_monitor.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "metadata/shard_context.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kMinRequestTimeout = std::chrono::seconds(2);
// A transaction commits up to three entries in sequence, and may first wait for another's locks.
constexpr int kCommitsPerRequest = 6;
constexpr runtime::Duration kMaxProbeTimeout = std::chrono::hours(1);
// Together below kMinRequestTimeout, so that the retry of a call that timed out finds the result.
constexpr runtime::Duration kProbeDelay = std::chrono::milliseconds(500);
constexpr runtime::Duration kFirstProbeTimeout = std::chrono::milliseconds(1400);
constexpr runtime::Duration kPollInterval = std::chrono::milliseconds(20);

}  // namespace

Task<Result<proto::Response>> PartitionMonitor::call_partition(proto::Request request,
                                                               runtime::MonotonicTime deadline) {
  const GroupId partition{request.group()};
  return watch_partition(partition, caller_.call(std::move(request), deadline));
}

runtime::Duration PartitionMonitor::get_request_timeout() const {
  runtime::Duration max_latency{};
  for (const auto& [partition, latency] : commit_latencies_) {
    max_latency = std::max(max_latency, latency);
  }
  return kMinRequestTimeout + kCommitsPerRequest * max_latency;
}

void PartitionMonitor::schedule_probe(runtime::Timer& timer, GroupId partition) {
  timer.start_after(kProbeDelay, [this, partition] {
    if (commit_latencies_.try_emplace(partition).second) probes_.spawn(probe_partition(partition));
  });
}

Task<void> PartitionMonitor::wait_for_recovery(runtime::MonotonicTime deadline) {
  const std::uint64_t initial_count = recovery_count_;
  while (!unavailable_partitions_.empty() && recovery_count_ == initial_count &&
         loop_.get_monotonic_time() < deadline) {
    co_await runtime::sleep_for(loop_, kPollInterval);
  }
}

// Aborts an attempt of term 0, which cannot exist. That needs a log entry, and waits for no lock.
Task<void> PartitionMonitor::probe_partition(GroupId partition) {
  proto::Request request = make_request(partition);
  runtime::Duration timeout = kFirstProbeTimeout;
  runtime::Duration previous_latency{};
  while (true) {
    // With the id of an earlier probe, it would end with the entry of that one.
    request.mutable_resolve()->mutable_attempt()->set_counter(loop_.generate_random());
    const runtime::MonotonicTime start_time = loop_.get_monotonic_time();
    const auto response = co_await caller_.call(request, start_time + timeout);
    if (response.has_error(Error::kUnavailable)) {
      unavailable_partitions_.insert(partition);
      commit_latencies_[partition] = previous_latency = {};
      timeout = std::min(2 * timeout, kMaxProbeTimeout);
      continue;
    }
    recovery_count_ += unavailable_partitions_.erase(partition);
    const runtime::Duration latency = loop_.get_monotonic_time() - start_time;
    if (latency < kProbeDelay) break;
    // One late answer may only have waited for the end of an outage.
    commit_latencies_[partition] = std::min(latency, std::exchange(previous_latency, latency));
    timeout = std::min(kFirstProbeTimeout + 2 * latency, kMaxProbeTimeout);
  }
  commit_latencies_.erase(partition);
}

}  // namespace tetherfs::metadata
