#include "metadata/leader/file_lock_monitor.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "protocol/cluster_map.h"
#include "protocol/cycle_probes.h"
#include "protocol/features.h"
#include "protocol/lock_ranges.h"

namespace tetherfs::metadata {
namespace {

constexpr int kChecksPerLease = 20;
// The excess covers the time from a client's last renewal to its loss of contact.
constexpr int kMaxMissedCheckCount = kChecksPerLease + 2;
// Bound what dead clients leave behind. With the default period, the first is a day.
constexpr int kMaxLapsedCheckCount = 5760 * kChecksPerLease;
constexpr std::size_t kMaxLapsedLeaseCount = 4096;
constexpr runtime::Duration kMaxWait = std::chrono::seconds(1);
constexpr runtime::Duration kHandoffTimeout = std::chrono::milliseconds(20);
constexpr runtime::Duration kAnnouncementLifetime = std::chrono::seconds(5);
constexpr std::size_t kMaxAnnouncementCount = 65536;

// Some of the locks on a file that are held or about to be taken.
class KnownLocks {
 public:
  struct KnownLock {
    proto::FileLockRange range;
    bool is_flock;
    std::optional<std::uint64_t> holding_client;  // Its requests may be from the lock's own owner.
  };

  void add_lock(KnownLock lock) {
    if (locks_.size() < kMaxLockCount) locks_.push_back(std::move(lock));
  }

  [[nodiscard]] bool has_conflict(const proto::TestFileLockRequest& request) const {
    return std::ranges::any_of(locks_, [&](const KnownLock& lock) {
      return lock.is_flock == request.owner().is_flock() &&
             lock.holding_client != request.owner().client() &&
             protocol::is_lock_conflict(lock.range, request.range());
    });
  }

 private:
  static constexpr std::size_t kMaxLockCount = 16;

  std::vector<KnownLock> locks_;
};

}  // namespace

void FileLockMonitor::stop() {
  is_stopped_ = true;
  expiry_applied_.notify_all();
  handoff_timers_.clear();
  for (const auto& [file, waiting] : waiting_requests_) waiting->wakeup.set_value(true);
}

void FileLockMonitor::renew_lease(std::uint64_t client) { missed_check_counts_.erase(client); }

proto::SessionStatus FileLockMonitor::get_status(std::uint64_t client) const {
  // A lease whose expiry is proposed but not applied must not be confirmed.
  if (expiring_clients_.contains(client)) return proto::UNCONFIRMED;
  return queued_probes_.contains(client) ? proto::NEEDS_POLL : proto::CONFIRMED;
}

Task<Result<proto::RenewLeaseReply>> FileLockMonitor::handle_renewal(
    const proto::RenewLeaseRequest& request) {
  // A lease whose expiry is proposed but not applied must not be confirmed.
  const bool is_expiring = expiring_clients_.contains(request.client());
  renew_lease(request.client());
  if (request.unlocking_object() != 0 &&
      announcement_expiry_times_.size() < kMaxAnnouncementCount) {
    const proto::FileLockOwner& owner = request.unlocking_owner();
    const Announcement announcement{request.unlocking_object(), request.client(),
                                    request.has_unlocking_owner()
                                        ? std::optional(OwnerKey{owner.token(), owner.is_flock()})
                                        : std::nullopt};
    announcement_expiry_times_[announcement] =
        term_.shard.loop.get_monotonic_time() + kAnnouncementLifetime;
  }
  const auto status = co_await term_.wait_for_read_barrier();
  if (!status) co_return status.error();
  if (is_expiring) {
    hit_probe<"metadata.renewal_during_lease_expiry">();
    co_return Error::kUnavailable;
  }
  proto::RenewLeaseReply reply;
  reply.set_lease(term_.state.file_locks.get_lease(request.client()));
  // The client ignores the reply to an announcement.
  if (request.unlocking_object() != 0) co_return reply;
  if (const auto probes = queued_probes_.extract(request.client()))
    reply.mutable_probes()->Add(probes.mapped().begin(), probes.mapped().end());
  co_return reply;
}

bool FileLockMonitor::is_unlock_announced(const proto::TestFileLockRequest& request) const {
  if (announcement_expiry_times_.empty()) return false;
  const proto::TestFileLockReply held = find_conflict(request);
  const auto is_announced = [&](std::optional<OwnerKey> owner) {
    const auto entry =
        announcement_expiry_times_.find({request.object(), held.conflict_client(), owner});
    return entry != announcement_expiry_times_.end() &&
           term_.shard.loop.get_monotonic_time() < entry->second;
  };
  return held.has_conflict() &&
         (is_announced(OwnerKey{held.conflict_token(), request.owner().is_flock()}) ||
          is_announced(std::nullopt));
}

void FileLockMonitor::clear_announcement(const proto::SetFileLockRequest& request) {
  // An unlock stays announced while it is being committed.
  if (request.range().mode() == proto::FileLockRange::UNLOCKED) return;
  const proto::FileLockOwner& owner = request.owner();
  announcement_expiry_times_.erase({request.object(), owner.client(), std::nullopt});
  announcement_expiry_times_.erase(
      {request.object(), owner.client(), OwnerKey{owner.token(), owner.is_flock()}});
}

proto::TestFileLockReply FileLockMonitor::find_conflict(
    const proto::TestFileLockRequest& request) const {
  return term_.state.file_locks.find_conflict(ObjectId{request.object()}, request.owner(),
                                              request.range());
}

bool FileLockMonitor::has_lapsed(std::uint64_t client) const {
  const auto count = missed_check_counts_.find(client);
  return count != missed_check_counts_.end() && count->second > kMaxMissedCheckCount;
}

bool FileLockMonitor::has_lapsed_conflict(const proto::TestFileLockRequest& request) const {
  const proto::TestFileLockReply held = find_conflict(request);
  return held.has_conflict() && held.conflict_client() != request.owner().client() &&
         has_lapsed(held.conflict_client());
}

Task<Result<void>> FileLockMonitor::expire_conflicts(const proto::SetFileLockRequest& request) {
  proto::TestFileLockRequest test;
  test.set_object(request.object());
  *test.mutable_owner() = request.owner();
  *test.mutable_range() = request.range();
  co_return co_await expire_conflicts(test);
}

Task<Result<void>> FileLockMonitor::expire_conflicts(const proto::TestFileLockRequest& request) {
  while (has_lapsed_conflict(request)) {
    const std::uint64_t client = find_conflict(request).conflict_client();
    const LogIndex lease = term_.state.file_locks.get_lease(client);
    hit_probe<"metadata.lease_expired_by_conflict">();
    start_expiry(client);
    const auto is_held = [&] { return term_.state.file_locks.get_lease(client) == lease; };
    while (is_held() && expiring_clients_.contains(client) && !is_stopped_)
      co_await expiry_applied_.wait();
    if (is_held()) co_return Error::kUnavailable;
  }
  co_return {};
}

Task<proto::TestFileLockReply> FileLockMonitor::wait_for_release(
    const proto::TestFileLockRequest& request) {
  if (!find_conflict(request).has_conflict() || has_lapsed_conflict(request))
    co_return proto::TestFileLockReply();
  if (!request.probes().empty()) queue_probes(request);
  LockPoll poll{request, runtime::Promise<bool>(term_.shard.loop)};
  const auto position = waiting_requests_.emplace(ObjectId{request.object()}, &poll);
  deadlocks_.add_poll(poll);
  const absl::Cleanup stop_waiting = [&] {
    waiting_requests_.erase(position);
    deadlocks_.remove_poll(poll);
  };
  runtime::Timer timeout(term_.shard.loop);
  timeout.start_after(kMaxWait, [&] { poll.wakeup.set_value(false); });
  co_await poll.wakeup.get_future();
  co_return poll.verdict;
}

// A full queue replaces a random probe, so that no order of polls can starve a cycle.
void FileLockMonitor::queue_probes(const proto::TestFileLockRequest& request) {
  if (std::cmp_greater(request.probes_size(), protocol::kMaxProbeCount)) return;
  std::size_t holder_count = 0;
  const auto visit_holder = [&](std::uint64_t client, std::uint64_t token) {
    std::vector<proto::CycleProbe>& queue = queued_probes_[client];
    for (const proto::CycleProbe& probe : request.probes()) {
      if (probe.waits_size() > protocol::kMaxProbeWaitCount) continue;
      proto::CycleProbe& queued = queue.size() < protocol::kMaxProbeCount
                                      ? queue.emplace_back()
                                      : queue[term_.shard.loop.generate_random() % queue.size()];
      queued = probe;
      queued.DiscardUnknownFields();
      queued.set_holder_token(token);
    }
    return ++holder_count == protocol::kMaxProbeCount;
  };
  std::ignore = term_.state.file_locks.find_conflict(ObjectId{request.object()}, request.owner(),
                                                     request.range(), visit_holder);
}

// All commands of one apply batch share one pass over the waiting requests.
void FileLockMonitor::notify_changed(ObjectId file) {
  if (waiting_requests_.contains(file)) schedule_wakeups(file, {});
}

void FileLockMonitor::schedule_wakeups(ObjectId file, runtime::Duration delay) {
  runtime::Timer& timer = handoff_timers_.try_emplace(file, term_.shard.loop).first->second;
  timer.start_after(delay, [this, file] { wake_requests(file); });
}

void FileLockMonitor::wake_requests(ObjectId file) {
  handoff_timers_.erase(file);
  KnownLocks known_locks;
  bool has_woken_request = false;
  const auto [begin, end] = waiting_requests_.equal_range(file);
  for (auto position = begin; position != end; ++position) {
    const proto::TestFileLockRequest& request = position->second->request;
    if (known_locks.has_conflict(request)) continue;
    const bool is_flock = request.owner().is_flock();
    if (const auto held = find_conflict(request); held.has_conflict()) {
      known_locks.add_lock({held.conflict(), is_flock, held.conflict_client()});
      continue;
    }
    known_locks.add_lock({request.range(), is_flock, std::nullopt});
    position->second->wakeup.set_value(true);
    has_woken_request = true;
  }
  if (has_woken_request) schedule_wakeups(file, kHandoffTimeout);
}

Task<void> FileLockMonitor::expire_leases_periodically() {
  const runtime::Duration lease_period = protocol::get_lock_lease_period(term_.state.parameters);
  while (true) {
    co_await runtime::sleep_for(term_.shard.loop, lease_period / kChecksPerLease);
    const runtime::MonotonicTime now = term_.shard.loop.get_monotonic_time();
    std::erase_if(announcement_expiry_times_,
                  [now](const auto& entry) { return entry.second <= now; });
    absl::erase_if(queued_probes_, [this](const auto& entry) {
      return term_.state.file_locks.get_lease(entry.first) == 0;
    });
    check_leases();
  }
}

void FileLockMonitor::check_leases() {
  const FileLockTable& locks = term_.state.file_locks;
  const bool keeps_lapsed_leases = !is_planted(PlantedBug::kLockExpiresWithoutConflict);
  std::vector<std::uint64_t> ended_clients;
  std::vector<std::pair<int, std::uint64_t>> lapsed_clients;  // With their missed checks.
  bool has_new_lapse = false;
  for (const auto& [client, lease] : locks.get_leases()) {
    if (lease == 0) {
      ended_clients.push_back(client);
      continue;
    }
    const int count = ++missed_check_counts_[client];
    if (count <= kMaxMissedCheckCount) continue;
    const bool is_new_lapse = count == kMaxMissedCheckCount + 1;
    if (!keeps_lapsed_leases || count > kMaxLapsedCheckCount ||
        ((is_new_lapse || count % kChecksPerLease == 0) && !locks.may_have_locks(client))) {
      ended_clients.push_back(client);
    } else {
      lapsed_clients.emplace_back(count, client);
      has_new_lapse |= is_new_lapse;
    }
  }
  if (lapsed_clients.size() > kMaxLapsedLeaseCount) {
    std::ranges::sort(lapsed_clients);
    for (std::size_t index = kMaxLapsedLeaseCount; index < lapsed_clients.size(); ++index)
      ended_clients.push_back(lapsed_clients[index].second);
  }
  for (const std::uint64_t client : ended_clients) start_expiry(client);
  if (!has_new_lapse) return;
  for (const auto& [file, waiting] : waiting_requests_) {
    if (has_lapsed_conflict(waiting->request)) waiting->wakeup.set_value(true);
  }
}

void FileLockMonitor::start_expiry(std::uint64_t client) {
  if (expiring_clients_.insert(client).second)
    term_.spawn(expire_lease(client, term_.state.file_locks.get_lease(client)));
}

Task<void> FileLockMonitor::expire_lease(std::uint64_t client, LogIndex lease) {
  proto::PartitionCommand command;
  command.mutable_expire_lease()->set_client(client);
  command.mutable_expire_lease()->set_lease(lease);
  command.mutable_expire_lease()->set_max_lock_count(term_.shard.options.max_locks_per_expiry);
  if (lease != 0 && co_await term_.propose(command)) {
    hit_probe<"metadata.lease_expired">();
    ++term_.shard.counters.leases_expired;
    missed_check_counts_.erase(client);
    expiry_applied_.notify_all();
  }
  command.mutable_expire_lease()->clear_lease();
  while (term_.state.file_locks.has_expired_locks(client)) {
    // After a failure, the next periodic check continues.
    if (!co_await term_.propose(command)) break;
  }
  expiring_clients_.erase(client);
  expiry_applied_.notify_all();
}

}  // namespace tetherfs::metadata
