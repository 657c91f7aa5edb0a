#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "base/ids.h"

namespace tetherfs::client {

// Takes the place of a lock lease that is known to have expired. No partition issues this number.
inline constexpr std::uint64_t kExpiredLease = std::numeric_limits<std::uint64_t>::max();

// The lock lease on which the writes to each locked file are conditional.
class LockLeases {
 public:
  struct Unpinner {
    void operator()(std::size_t* pin_count) const { --*pin_count; }
  };
  // While one exists, the client renews its lock lease in a partition, even if it has no lock
  // there. It must not outlive the LockLeases.
  using Pin = std::unique_ptr<std::size_t, Unpinner>;

  // Later writes and truncations of `file` fail with Error::kLockLost unless `lease` is still the
  // client's lock lease. Buffered writes keep the lease that they had. 0 removes the condition.
  void set_lease(ObjectId file, std::uint64_t lease) {
    if (lease == 0) {
      leases_.erase(file);
    } else {
      leases_[file] = lease;
    }
  }

  [[nodiscard]] std::uint64_t get_lease(ObjectId file) const {
    const auto entry = leases_.find(file);
    return entry != leases_.end() ? entry->second : 0;
  }

  // Hold the result during a write, which may outlast its lock. It is null if `file` has no lease.
  [[nodiscard]] Pin pin_lease(ObjectId file) {
    return Pin(leases_.contains(file) ? &++pin_counts_[get_partition(file)] : nullptr);
  }

  // `pin` must not be null.
  [[nodiscard]] static Pin copy_pin(const Pin& pin) { return Pin(&++*pin); }

  [[nodiscard]] bool is_lease_pinned(GroupId partition) const {
    const auto pin_count = pin_counts_.find(partition);
    return pin_count != pin_counts_.end() && pin_count->second > 0;
  }

 private:
  absl::flat_hash_map<ObjectId, std::uint64_t> leases_;
  absl::node_hash_map<GroupId, std::size_t> pin_counts_;
};

}  // namespace tetherfs::client
