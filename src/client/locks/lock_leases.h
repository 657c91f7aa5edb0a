#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "base/ids.h"
#include "client/notifier.h"
#include "tetherfs/result.h"

namespace tetherfs::client {

// Takes the place of a lock lease that is known to have expired. No partition issues this number.
inline constexpr std::uint64_t kExpiredLease = std::numeric_limits<std::uint64_t>::max();

// The lock lease on which the reads and writes of each locked file are conditional.
class LockLeases {
 public:
  struct Unpinner {
    void operator()(std::size_t* pin_count) const { --*pin_count; }
  };
  // While one exists, the client renews its lock lease in a partition, even if it has no lock
  // there. It must not outlive the LockLeases.
  using Pin = std::unique_ptr<std::size_t, Unpinner>;

  explicit LockLeases(runtime::EventLoop& loop) : loop_(loop) {}

  // Later writes and truncations of `file` fail with Error::kLockLost unless `lease` is still the
  // client's lock lease. Buffered writes keep the lease that they had. 0 removes the condition.
  void set_lease(ObjectId file, std::uint64_t lease);

  [[nodiscard]] std::uint64_t get_lease(ObjectId file) const {
    const auto entry = leases_.find(file);
    return entry != leases_.end() ? entry->second : 0;
  }

  // Returns the condition of a write that starts now. It is 0 once all owners have requested an
  // unlock.
  [[nodiscard]] std::uint64_t get_write_lease(ObjectId file) const {
    return unlocking_files_.contains(file) ? 0 : get_lease(file);
  }

  // While `is_unlocking`, every owner has requested an unlock, and `file` needs no confirmation.
  void set_unlocking(ObjectId file, bool is_unlocking) {
    if (!is_unlocking) {
      unlocking_files_.erase(file);
    } else if (unlocking_files_.insert(file).second) {
      changed_.notify_all();
    }
  }

  // The leader of `partition` keeps `lease` at least until `expiry_time`.
  void record_renewal(GroupId partition, std::uint64_t lease, runtime::MonotonicTime expiry_time,
                      Timestamp wall_expiry_time);
  // Returns whether `file` has no locks, or locks that cannot have expired yet.
  [[nodiscard]] bool is_lease_confirmed(ObjectId file) const;
  // Returns whether `file` has locks that cannot have expired yet.
  [[nodiscard]] bool is_lease_renewed(ObjectId file) const {
    return is_renewed(get_partition(file), get_lease(file));
  }
  // Also counts the files that are being unlocked.
  [[nodiscard]] bool has_unconfirmed_lease() const;
  // Returns the earliest future time at which a lock expires unless it is renewed.
  [[nodiscard]] runtime::MonotonicTime get_next_expiry_time() const;
  // Returns false if no lease is set or renewed before `deadline`.
  Task<bool> wait_for_change(runtime::MonotonicTime deadline) { return changed_.wait(deadline); }
  // Waits for a renewal unless is_lease_confirmed. Fails with Error::kLockLost after an expiry.
  Task<Result<void>> confirm_lease(ObjectId file, runtime::MonotonicTime deadline);

  // Returns the result of `read` if the locks on `file` have outlasted it.
  template <typename T>
  Task<Result<T>> run_fenced(ObjectId file, runtime::MonotonicTime deadline, Task<Result<T>> read) {
    Result<T> result = co_await read;
    if (!result || is_lease_confirmed(file)) co_return result;
    if (const auto status = co_await confirm_lease(file, deadline); !status)
      co_return status.error();
    co_return result;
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
  struct Renewal {
    std::uint64_t lease = 0;
    runtime::MonotonicTime expiry_time = runtime::MonotonicTime::min();
    Timestamp wall_expiry_time;  // The monotonic clock may miss a pause.
  };

  [[nodiscard]] bool is_renewed(GroupId partition, std::uint64_t lease) const;

  runtime::EventLoop& loop_;
  Notifier changed_{loop_};
  absl::flat_hash_map<GroupId, Renewal> renewals_;
  absl::flat_hash_map<ObjectId, std::uint64_t> leases_;
  // By partition and lease. None is 0.
  absl::flat_hash_map<std::pair<GroupId, std::uint64_t>, std::size_t> file_counts_;
  absl::flat_hash_set<ObjectId> unlocking_files_;
  absl::node_hash_map<GroupId, std::size_t> pin_counts_;
};

}  // namespace tetherfs::client
