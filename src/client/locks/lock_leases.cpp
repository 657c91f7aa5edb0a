#include "client/locks/lock_leases.h"

#include <algorithm>

namespace tetherfs::client {

void LockLeases::record_renewal(GroupId partition, std::uint64_t lease,
                                runtime::MonotonicTime expiry_time) {
  Renewal& renewal = renewals_[partition];
  if (lease == 0 || expiry_time < renewal.expiry_time) return;
  renewal = {lease, expiry_time};
  changed_.notify_all();
}

bool LockLeases::is_lease_confirmed(ObjectId file) const {
  const std::uint64_t lease = get_lease(file);
  if (lease == 0 || unlocking_files_.contains(file)) return true;
  const auto renewal = renewals_.find(get_partition(file));
  return renewal != renewals_.end() && renewal->second.lease == lease &&
         loop_.get_monotonic_time() < renewal->second.expiry_time;
}

bool LockLeases::has_unconfirmed_lease() const {
  return std::ranges::any_of(
      leases_, [this](const auto& entry) { return !is_lease_confirmed(entry.first); });
}

Task<Result<void>> LockLeases::confirm_lease(ObjectId file, runtime::MonotonicTime deadline) {
  while (!is_lease_confirmed(file)) {
    if (get_lease(file) == kExpiredLease) co_return Error::kLockLost;
    if (!co_await changed_.wait(deadline)) co_return Error::kUnavailable;
  }
  co_return {};
}

}  // namespace tetherfs::client
