#include "metadata/partition_monitor.h"

#include <chrono>
#include <utility>

#include "metadata/shard_context.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kFirstProbeTimeout = std::chrono::milliseconds(200);
constexpr runtime::Duration kPollInterval = std::chrono::milliseconds(20);

}  // namespace

Task<Result<proto::Response>> PartitionMonitor::call_partition(proto::Request request,
                                                               runtime::MonotonicTime deadline) {
  const GroupId partition{request.group()};
  auto response = co_await caller_.call(std::move(request), deadline);
  if (response.has_error(Error::kUnavailable) && probed_partitions_.insert(partition).second) {
    probes_.spawn(probe_partition(partition));
  }
  co_return response;
}

Task<void> PartitionMonitor::wait_for_recovery(runtime::MonotonicTime deadline) {
  const std::uint64_t initial_count = recovery_count_;
  while (!unavailable_partitions_.empty() && recovery_count_ == initial_count &&
         loop_.get_monotonic_time() < deadline) {
    co_await runtime::sleep_for(loop_, kPollInterval);
  }
}

// A read of no object needs a leader with a majority, and waits for no lock.
Task<void> PartitionMonitor::probe_partition(GroupId partition) {
  proto::Request request = make_request(partition);
  request.mutable_read_links();
  for (runtime::Duration timeout = kFirstProbeTimeout;; timeout = kRequestTimeout) {
    const auto response = co_await caller_.call(request, loop_.get_monotonic_time() + timeout);
    if (!response.has_error(Error::kUnavailable)) break;
    unavailable_partitions_.insert(partition);
  }
  recovery_count_ += unavailable_partitions_.erase(partition);
  probed_partitions_.erase(partition);
}

}  // namespace tetherfs::metadata
