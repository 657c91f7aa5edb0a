#include "client/locks/lock_manager.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/escape.h"
#include "base/logger.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "client/locks/lock_conversions.h"
#include "client/operations/handle_batches.h"
#include "client/run_concurrently.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

constexpr int kUnlockBatchSize = 256;
constexpr std::chrono::milliseconds kResendDelay{100};
constexpr std::size_t kMaxUnlockingOwners = 16;
constexpr std::chrono::seconds kAnnouncementInterval{1};  // A leader keeps each for 5 s.
constexpr std::chrono::seconds kAnnouncementTimeout{5};
constexpr std::chrono::seconds kPathLookupTimeout{1};

bool is_valid(const LockRange& range) {
  return range.mode <= LockMode::kExclusive && range.first_byte <= range.last_byte &&
         range.last_byte <= kLastLockByte;
}

template <typename Request>
void encode_request(const Session& session, ObjectId file, LockOwner owner, const LockRange& range,
                    Request& request) {
  request.set_object(to_underlying(file));
  *request.mutable_owner() = encode_owner(session.get_client_id(), owner);
  *request.mutable_range() = encode_range(range);
}

// Splits the bytes of `range` by the mode that they have in `held_ranges`, which may be kUnlocked.
std::vector<LockRange> split_by_held_mode(const protocol::LockRanges& held_ranges,
                                          const LockRange& range) {
  std::vector<LockRange> parts;
  std::uint64_t next_byte = range.first_byte;
  for (const proto::FileLockRange& held : held_ranges) {
    if (held.last_byte() < range.first_byte || held.first_byte() > range.last_byte) continue;
    if (held.first_byte() > next_byte) {
      parts.push_back({.first_byte = next_byte, .last_byte = held.first_byte() - 1});
    }
    LockRange& part = parts.emplace_back(decode_range(held));
    part.first_byte = std::max(part.first_byte, range.first_byte);
    part.last_byte = std::min(part.last_byte, range.last_byte);
    next_byte = part.last_byte + 1;
  }
  if (next_byte <= range.last_byte)
    parts.push_back({.first_byte = next_byte, .last_byte = range.last_byte});
  return parts;
}

}  // namespace

LockManager::LockManager(Session& session, FileTable& files, LockScope scope)
    : session_(session), files_(files), lock_scope_(scope) {
  session_.get_heartbeats().add_source(std::bind_front(&LockManager::add_state, this));
}

Task<Result<void>> LockManager::set_lock(Call call, ObjectId file, LockOwner owner, LockRange range,
                                         OnLockConflict on_conflict) {
  if (!is_valid(range)) co_return Error::kInvalidArgument;
  while (true) {
    const auto status = co_await submit_change(call, file, owner, range);
    if (!status.has_error(Error::kWouldBlock) || on_conflict == OnLockConflict::kFail)
      co_return status;
    const auto released = co_await wait_for_release(call, file, owner, range, on_conflict);
    if (released.has_error(Error::kUnavailable)) co_return Error::kWouldBlock;
    if (!released) co_return released;
  }
}

Task<Result<void>> LockManager::wait_for_release(const Call& call, ObjectId file, LockOwner owner,
                                                 LockRange range, OnLockConflict on_conflict) {
  proto::Query query;
  proto::TestFileLockRequest& request = *query.mutable_test_file_lock();
  encode_request(session_, file, owner, range, request);
  request.set_waits(true);
  // Only a mount's owner is known to be the same process for every file.
  const bool sends_probes =
      on_conflict == OnLockConflict::kWait && owner.kind == LockKind::kFcntl && files_.is_mount();
  std::optional<CycleProber::Wait> wait;
  if (sends_probes) wait.emplace(cycles_, session_.get_loop().generate_random(), owner.token, file);
  while (true) {
    if (wait) wait->set_probes(request);
    // An owner without a lock on the file is in no cycle, which spares the leader a search.
    const LockedFile* locked = find_file(file);
    request.set_detects_deadlock(on_conflict == OnLockConflict::kWait && locked != nullptr &&
                                 locked->held_ranges.contains(owner) &&
                                 !locked->is_unlocking(owner));
    const auto reply = co_await session_.send_query(call, get_partition(file), query);
    if (!reply) co_return reply.error();
    if (!reply->test_file_lock().has_conflict()) co_return {};
    if (reply->test_file_lock().is_deadlock() || (wait && wait->is_deadlocked()))
      co_return Error::kDeadlock;
    request.set_challenge(reply->test_file_lock().challenge());
  }
}

Task<Result<std::optional<LockRange>>> LockManager::test_lock(Call call, ObjectId file,
                                                              LockOwner owner, LockRange range) {
  if (!is_valid(range)) co_return Error::kInvalidArgument;
  // An unlock or the reversal of a grant may still be running after its caller has left.
  if (find_file(file) != nullptr) {
    const Result<void> status = co_await enqueue_change(call, file, owner, std::nullopt);
    if (!status) co_return status.error();
  }
  co_return co_await find_conflict(call, file, owner, range);
}

void LockManager::expire_all_locks() {
  for (auto& [partition, files] : partitions_) {
    for (auto& [id, file] : files) {
      if (file.lease == 0 || file.lease == kExpiredLease) continue;
      set_lease(file, kExpiredLease);
      file.is_expiry_assumed = true;
    }
  }
}

Task<void> LockManager::announce_unlock(ObjectId file, LockOwner owner) {
  runtime::EventLoop& loop = session_.get_loop();
  proto::Request request;
  proto::RenewLeaseRequest& renewal = *request.mutable_renew_lease();
  renewal.set_client(session_.get_client_id());
  renewal.set_unlocking_object(to_underlying(file));
  *renewal.mutable_unlocking_owner() = encode_owner(session_.get_client_id(), owner);
  for (const LockedFile* locked = find_file(file);
       locked != nullptr && locked->held_ranges.contains(owner); locked = find_file(file)) {
    std::ignore = co_await session_.send_request(get_partition(file), request,
                                                 loop.get_monotonic_time() + kAnnouncementTimeout);
    co_await runtime::sleep_for(loop, kAnnouncementInterval);
  }
}

Task<Result<void>> LockManager::release_all_locks(Call call) {
  std::vector<Task<Result<void>>> partition_releases;
  for (const auto& [partition, files] : partitions_) {
    std::vector<Task<Result<void>>> unlocks;
    for (const auto& [id, file] : files) {
      for (const LockOwner owner : file.get_owners())
        unlocks.push_back(submit_change(call, id, owner, {}));
    }
    partition_releases.push_back(
        run_concurrently(session_.get_loop(), std::move(unlocks), kUnlockBatchSize));
  }
  for (const Result<void>& status :
       co_await runtime::when_all(session_.get_loop(), std::move(partition_releases))) {
    if (!status) co_return status;
  }
  co_return {};
}

std::set<LockOwner> LockManager::LockedFile::get_owners() const {
  std::set<LockOwner> owners;
  for (const auto& [owner, ranges] : held_ranges) owners.insert(owner);
  if (running_change) owners.insert(running_change->owner);
  for (const auto& change : queued_changes) owners.insert(change->owner);
  return owners;
}

bool LockManager::LockedFile::is_unlocking(LockOwner owner) const {
  const auto is_full_unlock = [owner](const std::shared_ptr<Change>& change) {
    return change && change->owner == owner && change->is_full_unlock();
  };
  return is_full_unlock(running_change) || std::ranges::any_of(queued_changes, is_full_unlock);
}

void LockManager::LockedFile::fail_callers(Error error) const {
  running_change->result.set_value(running_change->is_started_downgrade ? Error::kOutcomeUnknown
                                                                        : error);
  for (const auto& change : queued_changes) change->result.set_value(error);
}

std::shared_ptr<LockManager::Change> LockManager::make_change(LockOwner owner,
                                                              std::optional<LockRange> range) {
  runtime::EventLoop& loop = session_.get_loop();
  return std::make_shared<Change>(owner, range.value_or(LockRange()), !range,
                                  runtime::Promise<Result<void>>(loop),
                                  runtime::Promise<bool>(loop));
}

const LockManager::LockedFile* LockManager::find_file(ObjectId file) const {
  const auto files = partitions_.find(get_partition(file));
  if (files == partitions_.end()) return nullptr;
  const auto locked = files->second.find(file);
  return locked != files->second.end() ? &locked->second : nullptr;
}

Task<Result<void>> LockManager::submit_change(const Call& call, ObjectId file, LockOwner owner,
                                              LockRange range) {
  if (range.mode == LockMode::kUnlocked) {
    const LockedFile* locked = find_file(file);
    if (locked == nullptr || !locked->get_owners().contains(owner)) co_return {};
  }
  co_return co_await enqueue_change(call, file, owner, range);
}

Task<Result<void>> LockManager::enqueue_change(const Call& call, ObjectId file, LockOwner owner,
                                               std::optional<LockRange> range) {
  const GroupId partition = get_partition(file);
  const bool has_partition = partitions_.contains(partition);
  runtime::EventLoop& loop = session_.get_loop();
  const auto change = make_change(owner, range);
  const absl::Cleanup detach_caller = [&change] {
    change->has_caller = false;
    change->is_grant_received.set_value(false);
  };
  LockedFile& locked = partitions_[partition][file];
  locked.id = file;
  std::erase_if(locked.queued_changes, [](const auto& queued) { return queued->is_cancelled(); });
  locked.queued_changes.push_back(change);
  saved_.mark_changed(to_underlying(file));
  update_unlocking(locked);
  if (change->is_full_unlock())
    session_.get_lock_fence().record_unlock_request({file, owner}, call.sequence);
  if (!has_partition) scope_.spawn(renew_while_locked(partition));
  if (!locked.running_change) scope_.spawn(run_changes(locked));

  runtime::Timer timeout(loop);
  if (call.deadline != runtime::kNoDeadline) {
    timeout.start_at(call.deadline, [&change] {
      change->result.set_value(change->is_started_downgrade ? Error::kOutcomeUnknown
                                                            : Error::kUnavailable);
    });
  }
  const Result<void> status = co_await change->result.get_future();
  change->is_grant_received.set_value(status.has_value());
  if (status && !change->unreceived_parts.empty()) {
    change->unreceived_parts.clear();
    // No change relies on a grant before its caller has it, or after its owner's unlock request.
    if (!locked.is_unlocking(owner)) session_.get_lock_fence().record_grant({file, owner});
  }
  saved_.mark_changed(to_underlying(file));
  co_return status;
}

Task<void> LockManager::run_changes(LockedFile& file) {
  while (!file.queued_changes.empty()) {
    file.running_change = std::move(file.queued_changes.front());
    file.queued_changes.pop_front();
    if (!file.running_change->is_cancelled()) co_await run_change(file, *file.running_change);
    saved_.mark_changed(to_underlying(file.id));
  }
  file.running_change.reset();
  const ObjectId id = file.id;
  if (file.held_ranges.empty()) partitions_[get_partition(id)].erase(id);
}

Task<void> LockManager::run_change(LockedFile& file, Change& change) {
  if (change.is_barrier) co_return change.result.set_value({});
  if (change.is_reversal && change.is_full_unlock() && !file.held_ranges.contains(change.owner)) {
    std::ignore = co_await send_range(file.id, change.owner, change.range);
    co_return;
  }
  if (change.is_reversal)
    co_return change.result.set_value(co_await store_range(file, change.owner, change.range));
  const auto held = file.held_ranges.find(change.owner);
  const std::vector<LockRange> previous_parts = split_by_held_mode(
      held != file.held_ranges.end() ? held->second : protocol::LockRanges(), change.range);
  const auto [weakest, strongest] = std::ranges::minmax(previous_parts, {}, &LockRange::mode);
  const LockMode mode = change.range.mode;
  if (strongest.mode == LockMode::kUnlocked && mode == LockMode::kUnlocked) {
    co_return change.result.set_value({});
  }

  for (const LockRange& part : previous_parts) {
    if (part.mode < mode) change.unreceived_parts.push_back(part);
  }
  saved_.mark_changed(to_underlying(file.id));
  change.is_started_downgrade = mode == LockMode::kShared && mode < strongest.mode;
  const Call call;
  if (mode < strongest.mode) {
    std::ignore = co_await files_.synchronize(call, file.id);
    // A lock may guard other files, such as the journal of a database, and any process's writes.
    // After an expiry the fence must refuse the modified pages, whose age it cannot know later.
    const bool guards_other_files = strongest.mode == LockMode::kExclusive &&
                                    lock_scope_ == LockScope::kAllFiles &&
                                    !is_planted(PlantedBug::kUnlockSkipsOtherFiles);
    if (guards_other_files || !files_.get_lock_leases().is_lease_renewed(file.id))
      co_await write_back_caches();
    if (guards_other_files && file.lease != kExpiredLease) co_await files_.drain_buffers();
  }
  const auto status = co_await store_range(file, change.owner, change.range);
  if (!status || mode <= weakest.mode) co_return change.result.set_value(status);

  std::ignore = co_await files_.synchronize(call, file.id);
  co_await files_.refresh_external_cache(file.id);
  if (lock_scope_ == LockScope::kAllFiles) co_await files_.revalidate_caches();
  change.result.set_value({});
  if (co_await change.is_grant_received.get_future()) co_return;
  hit_probe<"client.unclaimed_lock_grant_reverted">();
  // Another process may have written under the lease of this grant.
  std::ignore = co_await files_.drain(call, file.id);
  for (const LockRange& part : change.unreceived_parts)
    std::ignore = co_await store_range(file, change.owner, part);
}

Task<void> LockManager::write_back_caches() {
  const std::uint64_t earlier_count = started_write_back_count_;
  while (finished_write_back_count_ <= earlier_count) {
    if (finished_write_back_count_ < started_write_back_count_) {
      co_await write_back_finished_.wait();
      continue;
    }
    ++started_write_back_count_;
    co_await files_.write_back_caches();
    ++finished_write_back_count_;
    write_back_finished_.notify_all();
  }
}

// An unlock of a lock that has expired, or whose file was freed, succeeds.
Task<Result<void>> LockManager::store_range(LockedFile& file, LockOwner owner, LockRange range) {
  const bool is_unlock = range.mode == LockMode::kUnlocked;
  if (file.lease != kExpiredLease) {
    const auto lease = co_await send_range(file.id, owner, range);
    if (lease.has_error(Error::kWouldBlock)) {
      // The conflicting lock may have replaced this client's.
      const auto held =
          co_await files_.get_lock_leases().confirm_lease(file.id, runtime::kNoDeadline);
      if (!held) co_return held;
    }
    if (!lease && !(is_unlock && lease.error() == Error::kStale)) co_return lease.error();
    const bool is_freed_under_lease = !lease && files_.get_lock_leases().is_lease_renewed(file.id);
    const bool is_same_lease = lease && (file.lease == 0 || file.lease == *lease);
    if (!is_freed_under_lease) set_lease(file, is_same_lease ? *lease : kExpiredLease);
    // A new lease would hide that the file's other locks are gone.
    if (!is_same_lease && !is_unlock) {
      hit_probe<"client.lock_under_new_lease_released">();
      std::ignore = co_await send_range(file.id, owner, {});
    }
  }
  if (file.lease == kExpiredLease && !is_unlock) co_return Error::kLockLost;
  const bool may_remain_in_partition = file.is_expiry_assumed;
  record_range(file, owner, range, file.lease == kExpiredLease);
  // The renewals for a later lock would keep these locks too.
  if (may_remain_in_partition && !file.held_ranges.contains(owner))
    file.queued_changes.emplace_front(make_change(owner, LockRange()))->is_reversal = true;
  co_return {};
}

// Returns the client's lease. The request is idempotent, so an unknown outcome is resolved by
// sending it again. So is a refusal of the client's key, if the partition might otherwise keep a
// lock that no owner has.
Task<Result<std::uint64_t>> LockManager::send_range(ObjectId file, LockOwner owner,
                                                    LockRange range) {
  proto::Mutation mutation;
  encode_request(session_, file, owner, range, *mutation.mutable_set_file_lock());
  const bool is_downgrade =
      range.mode == LockMode::kShared && find_file(file)->running_change->is_started_downgrade;
  const Call call;
  for (bool is_resent = false;; is_resent = true) {
    const runtime::MonotonicTime send_time = session_.get_loop().get_monotonic_time();
    const Timestamp wall_send_time = session_.get_loop().get_wall_time();
    const auto reply = co_await session_.send_mutation(call, get_partition(file), mutation);
    if (reply) {
      const runtime::MonotonicTime expiry_time = send_time + session_.get_lock_lease_period();
      files_.get_lock_leases().record_renewal(get_partition(file), reply->lease(), expiry_time,
                                              wall_send_time + session_.get_lock_lease_period());
      // A late reply, or the stored reply to a retry, may be about a lease that has expired.
      if (range.mode != LockMode::kUnlocked &&
          session_.get_loop().get_monotonic_time() >= expiry_time)
        continue;
      co_return reply->lease();
    }
    // An earlier copy may have admitted other clients before the file was freed.
    if (is_downgrade && is_resent && reply.error() == Error::kStale)
      co_return Error::kOutcomeUnknown;
    const LockedFile& locked = *find_file(file);
    const bool is_reversal =
        locked.running_change->is_reversal || !locked.running_change->has_caller;
    if (reply.error() == Error::kIncompatible &&
        (range.mode == LockMode::kUnlocked || is_resent || is_reversal)) {
      locked.fail_callers(reply.error());
    } else if (reply.error() != Error::kOutcomeUnknown) {
      co_return reply.error();
    }
    hit_probe<"client.lock_request_sent_again">();
    co_await runtime::sleep_for(session_.get_loop(), kResendDelay);
  }
}

Task<Result<std::optional<LockRange>>> LockManager::find_conflict(const Call& call, ObjectId file,
                                                                  LockOwner owner,
                                                                  LockRange range) {
  proto::Query query;
  encode_request(session_, file, owner, range, *query.mutable_test_file_lock());
  auto reply = co_await session_.send_query(call, get_partition(file), query);
  query.mutable_test_file_lock()->set_waits(true);
  while (call.deadline == runtime::kNoDeadline && reply &&
         reply->test_file_lock().is_unlock_announced()) {
    reply = co_await session_.send_query(call, get_partition(file), query);
  }
  if (!reply) co_return reply.error();
  if (!reply->test_file_lock().has_conflict()) co_return std::optional<LockRange>();
  LockRange conflict = decode_range(reply->test_file_lock().conflict());
  if (reply->test_file_lock().conflict_client() != session_.get_client_id()) conflict.pid = 0;
  co_return conflict;
}

void LockManager::record_range(LockedFile& file, LockOwner owner, const LockRange& range,
                               bool has_expired) {
  protocol::LockRanges& ranges = file.held_ranges[owner];
  ranges = protocol::set_lock_range(ranges, encode_range(range));
  saved_.mark_changed(to_underlying(file.id));
  if (has_expired) saved_.mark_changed(kFenceKey);
  if (ranges.empty()) {
    file.held_ranges.erase(owner);
    session_.get_lock_fence().record_release({file.id, owner}, has_expired);
  }
  if (file.held_ranges.empty()) set_lease(file, 0);
  update_unlocking(file);
}

void LockManager::update_unlocking(const LockedFile& file) {
  // The limit keeps this linear in the number of changes.
  const bool is_unlocking =
      !file.held_ranges.empty() && file.held_ranges.size() <= kMaxUnlockingOwners &&
      std::ranges::all_of(file.held_ranges,
                          [&file](const auto& held) { return file.is_unlocking(held.first); });
  files_.get_lock_leases().set_unlocking(file.id, is_unlocking);
}

void LockManager::set_lease(LockedFile& file, std::uint64_t lease) {
  if (lease == kExpiredLease && file.lease != kExpiredLease) {
    std::set<std::uint32_t> pids;
    for (const auto& [owner, ranges] : file.held_ranges) pids.insert(ranges.begin()->pid());
    if (!pids.empty()) scope_.spawn(log_expiry(file.id, std::move(pids)));
  }
  file.lease = lease;
  if (lease != kExpiredLease) file.is_expiry_assumed = false;
  saved_.mark_changed(to_underlying(file.id));
  files_.get_lock_leases().set_lease(file.id, lease);
}

Task<void> LockManager::log_expiry(ObjectId file, std::set<std::uint32_t> pids) {
  const Call call{.deadline = session_.get_loop().get_monotonic_time() + kPathLookupTimeout};
  const Result<std::string> path =
      (co_await resolve_paths(session_, call, {Handle{session_.get_file_system(), file}})).front();
  get_logger().warn(
      "the lock of process {} on {} (object {}) has expired, so every change by this mount or "
      "client fails until that file is unlocked or closed",
      fmt::join(pids, ", "), path ? escape_name(*path) : "an unknown path", to_underlying(file));
}

}  // namespace tetherfs::client
