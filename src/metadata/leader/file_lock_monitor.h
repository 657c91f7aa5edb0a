#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "metadata/leader/deadlock_detector.h"
#include "metadata/leader/leader_term.h"
#include "runtime/threads/notifier.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {

// The leader's soft state about advisory locks: when each lease was renewed, and who waits for a
// release. A new leader gives every lease a whole period.
//
// A lease that is not renewed for a period has lapsed. Under Feature::kLockExpiryOnConflict it
// keeps its locks, and can still be renewed, until another client requests or tests a conflicting
// lock.
class FileLockMonitor {
 public:
  explicit FileLockMonitor(LeaderTerm& term) : term_(term) {}

  void start() { term_.spawn(expire_leases_periodically()); }
  // Wakes all waiting requests.
  void stop();

  void renew_lease(std::uint64_t client);
  // For a heartbeat, after renew_lease and a read barrier.
  [[nodiscard]] proto::SessionStatus get_status(std::uint64_t client) const;
  Task<Result<proto::RenewLeaseReply>> handle_renewal(const proto::RenewLeaseRequest& request);

  // See RenewLeaseRequest.unlocking_object.
  [[nodiscard]] bool is_unlock_announced(const proto::TestFileLockRequest& request) const;
  void clear_announcement(const proto::SetFileLockRequest& request);

  // Expires the lapsed leases whose locks conflict with `request`, up to the first conflict with a
  // current lease. Await it before `request` is executed.
  Task<Result<void>> expire_conflicts(const proto::TestFileLockRequest& request);
  Task<Result<void>> expire_conflicts(const proto::SetFileLockRequest& request);

  // Returns when `request` seems to have no conflict, when it has a LockPoll::verdict, or after
  // about a second.
  Task<proto::TestFileLockReply> wait_for_release(const proto::TestFileLockRequest& request);
  // Wakes, in order of arrival, the waiting requests that conflict with no lock and not with each
  // other. Repeats that after a short time, in case a woken client does not take its lock.
  void notify_changed(ObjectId file);

 private:
  using OwnerKey = std::pair<std::uint64_t, bool>;  // FileLockOwner.token and is_flock.
  // The file, the client, and one of its owners or all.
  using Announcement = std::tuple<std::uint64_t, std::uint64_t, std::optional<OwnerKey>>;

  [[nodiscard]] proto::TestFileLockReply find_conflict(
      const proto::TestFileLockRequest& request) const;
  void queue_probes(const proto::TestFileLockRequest& request);
  void schedule_wakeups(ObjectId file, runtime::Duration delay);
  void wake_requests(ObjectId file);
  [[nodiscard]] bool has_lapsed(std::uint64_t client) const;
  [[nodiscard]] bool has_lapsed_conflict(const proto::TestFileLockRequest& request) const;
  Task<void> expire_leases_periodically();
  void check_leases();
  void start_expiry(std::uint64_t client);
  Task<void> expire_lease(std::uint64_t client, LogIndex lease);

  LeaderTerm& term_;
  // By client: the checks since its last renewal. Counting them, unlike reading a clock, does not
  // expire leases while this process is paused and therefore deaf to renewals.
  absl::flat_hash_map<std::uint64_t, int> missed_check_counts_;
  absl::flat_hash_set<std::uint64_t> expiring_clients_;
  runtime::Notifier expiry_applied_{term_.shard.loop};  // Also after a failure.
  std::map<Announcement, runtime::MonotonicTime> announcement_expiry_times_;
  std::multimap<ObjectId, const LockPoll*> waiting_requests_;
  DeadlockDetector deadlocks_{term_.shard.loop, term_.state.file_locks};
  // By client, for its next renewal.
  absl::flat_hash_map<std::uint64_t, std::vector<proto::CycleProbe>> queued_probes_;
  std::map<ObjectId, runtime::Timer> handoff_timers_;
  bool is_stopped_ = false;
};

}  // namespace tetherfs::metadata
