#include "client/locks/lock_leases.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace tetherfs::client {

void LockLeases::set_lease(ObjectId file, std::uint64_t lease) {
  if (const auto old = leases_.extract(file)) {
    const std::pair key(get_partition(file), old.mapped());
    if (--file_counts_[key] == 0) file_counts_.erase(key);
  }
  if (lease != 0) {
    leases_[file] = lease;
    ++file_counts_[{get_partition(file), lease}];
  }
  changed_.notify_all();
}

void LockLeases::record_renewal(GroupId partition, std::uint64_t lease,
                                runtime::MonotonicTime expiry_time, Timestamp wall_expiry_time) {
  Renewal& renewal = renewals_[partition];
  if (lease == 0 || expiry_time < renewal.expiry_time) return;
  renewal = {lease, expiry_time, wall_expiry_time};
  changed_.notify_all();
}

bool LockLeases::is_lease_confirmed(ObjectId file) const {
  const std::uint64_t lease = get_lease(file);
  return lease == 0 || unlocking_files_.contains(file) || is_renewed(get_partition(file), lease);
}

bool LockLeases::is_renewed(GroupId partition, std::uint64_t lease) const {
  const auto renewal = renewals_.find(partition);
  return renewal != renewals_.end() && renewal->second.lease == lease &&
         loop_.get_monotonic_time() < renewal->second.expiry_time &&
         loop_.get_wall_time() < renewal->second.wall_expiry_time;
}

bool LockLeases::has_unconfirmed_lease() const {
  return std::ranges::any_of(file_counts_, [this](const auto& entry) {
    return !is_renewed(entry.first.first, entry.first.second);
  });
}

runtime::MonotonicTime LockLeases::get_next_expiry_time() const {
  runtime::MonotonicTime expiry_time = runtime::kNoDeadline;
  for (const auto& [key, file_count] : file_counts_) {
    if (is_renewed(key.first, key.second))
      expiry_time = std::min(expiry_time, renewals_.at(key.first).expiry_time);
  }
  return expiry_time;
}

Task<Result<void>> LockLeases::confirm_lease(ObjectId file, runtime::MonotonicTime deadline) {
  while (!is_lease_confirmed(file) && !is_planted(PlantedBug::kNoLockFence)) {
    if (get_lease(file) == kExpiredLease) co_return Error::kLockLost;
    if (!co_await changed_.wait(deadline)) co_return Error::kUnavailable;
  }
  co_return {};
}

}  // namespace tetherfs::client
