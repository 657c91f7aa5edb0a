#include "metadata/partition_monitor.h"

#include <chrono>
#include <utility>

#include "metadata/shard_context.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

// Together below kRequestTimeout, so that the retry of a call that timed out finds the result.
constexpr runtime::Duration kProbeDelay = std::chrono::milliseconds(500);
constexpr runtime::Duration kFirstProbeTimeout = std::chrono::milliseconds(1400);
constexpr runtime::Duration kPollInterval = std::chrono::milliseconds(20);

}  // namespace

Task<Result<proto::Response>> PartitionMonitor::call_partition(proto::Request request,
                                                               runtime::MonotonicTime deadline) {
  const GroupId partition{request.group()};
  runtime::Timer probe_timer(loop_);
  probe_timer.start_after(kProbeDelay, [this, partition] {
    if (probed_partitions_.insert(partition).second) probes_.spawn(probe_partition(partition));
  });
  co_return co_await caller_.call(std::move(request), deadline);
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
  request.mutable_resolve();
  for (runtime::Duration timeout = kFirstProbeTimeout;; timeout = kRequestTimeout) {
    const auto response = co_await caller_.call(request, loop_.get_monotonic_time() + timeout);
    if (!response.has_error(Error::kUnavailable)) break;
    unavailable_partitions_.insert(partition);
  }
  recovery_count_ += unavailable_partitions_.erase(partition);
  probed_partitions_.erase(partition);
}

}  // namespace tetherfs::metadata
