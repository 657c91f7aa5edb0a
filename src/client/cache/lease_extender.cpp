#include "client/cache/lease_extender.h"

#include <algorithm>
#include <utility>

namespace tetherfs::client {

LeaseExtender::LeaseExtender(runtime::EventLoop& loop, const MetadataCache& cache,
                             std::uint64_t client_id,
                             std::function<void(GroupId)> send_empty_request)
    : loop_(loop),
      cache_(cache),
      client_id_(client_id),
      send_empty_request_(std::move(send_empty_request)) {}

void LeaseExtender::add_partition(GroupId partition) {
  if (partitions_.size() == protocol::kMaxLeaseExtensions ||
      std::ranges::count(partitions_, partition, &Partition::id) > 0) {
    return;
  }
  partitions_.push_back({.id = partition});
  schedule_check();
}

runtime::MonotonicTime LeaseExtender::get_due_time(const Partition& partition,
                                                   runtime::Duration margin) const {
  return std::max(partition.next_request_time,
                  cache_.get_session(partition.id).expiry.monotonic - margin);
}

void LeaseExtender::add_extensions(proto::Request& request, runtime::MonotonicTime now) {
  for (Partition& partition : partitions_) {
    if (now < get_due_time(partition, protocol::kLeaseExtensionMargin)) continue;
    partition.next_request_time = now + kMinRenewalInterval;
    if (!cache_.get_session(partition.id).is_in_use(now)) continue;
    proto::LeaseRequest& lease = *request.add_lease_extensions();
    lease.set_client(client_id_);
    cache_.describe_session(partition.id, lease);
  }
}

void LeaseExtender::check_leases() {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  std::erase_if(partitions_, [&](const Partition& partition) {
    const LeaseSession& session = cache_.get_session(partition.id);
    return !session.is_hot || !session.is_in_use(now) || now >= session.expiry.monotonic;
  });
  const auto due_partition = std::ranges::find_if(partitions_, [&](const Partition& partition) {
    return now >= get_due_time(partition, kRenewalMargin);
  });
  if (due_partition != partitions_.end()) send_empty_request_(due_partition->id);
  schedule_check();
}

void LeaseExtender::schedule_check() {
  runtime::MonotonicTime time = runtime::kNoDeadline;
  for (const Partition& partition : partitions_) {
    time = std::min(time, get_due_time(partition, kRenewalMargin));
  }
  if (!partitions_.empty()) timer_.start_at(time, [this] { check_leases(); });
}

}  // namespace tetherfs::client
