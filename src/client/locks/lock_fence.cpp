#include "client/locks/lock_fence.h"

#include <algorithm>
#include <ranges>

#include <absl/algorithm/container.h>

#include "base/planted_bug.h"

namespace tetherfs::client {
namespace {

constexpr std::size_t kMaxHoldersPerLock = 64;
constexpr std::size_t kMaxExpiredLockCount = 65536;
constexpr std::size_t kMaxReducedCallerCount = 256;

}  // namespace

void LockFence::record_grant(const HeldLock& lock) {
  held_locks_[lock].unlock_sequence = kMaxSequence;
  reduced_callers_.clear();
}

void LockFence::add_holder(const HeldLock& lock, SharedCaller holder) {
  const auto entry = held_locks_.find(lock);
  if (entry == held_locks_.end()) return;
  std::vector<SharedCaller>& holders = entry->second.holders;
  for (SharedCaller& recorded : holders) {
    if (recorded->ancestry.front() != holder->ancestry.front()) continue;
    if (!holder->files.empty()) recorded = std::move(holder);
    return;
  }
  // A dropped holder that still runs has the file open.
  if (holders.size() == kMaxHoldersPerLock) holders.erase(holders.end() - (kMaxHoldersPerLock / 2));
  holders.push_back(std::move(holder));
  reduced_callers_.clear();
}

void LockFence::record_unlock_request(const HeldLock& lock, std::uint64_t sequence) {
  const auto entry = held_locks_.find(lock);
  if (entry == held_locks_.end()) return;
  entry->second.unlock_sequence = std::min(entry->second.unlock_sequence, sequence);
}

void LockFence::record_release(const HeldLock& lock, bool has_expired) {
  const auto entry = held_locks_.extract(lock);
  reduced_callers_.clear();
  if (!entry || !has_expired) return;
  expired_locks_.push_back({lock.first, std::move(entry.mapped()), allocate_sequence()});
  if (expired_locks_.size() > kMaxExpiredLockCount) {
    dropped_release_sequence_ = expired_locks_.front().release_sequence;
    expired_locks_.pop_front();
  }
}

SharedCaller LockFence::resolve_opener(std::int32_t thread, std::uint32_t uid) const {
  return resolver_ != nullptr ? resolver_->resolve_opener(thread, uid) : nullptr;
}

Task<SharedCaller> LockFence::resolve_caller(std::int32_t thread, std::uint32_t uid) {
  if (resolver_ == nullptr) co_return std::make_shared<Caller>();
  co_return co_await resolver_->resolve_caller(thread, uid);
}

std::vector<HeldLock> LockFence::list_flock_locks(const Caller& caller) const {
  std::vector<HeldLock> locks;
  for (const auto& [lock, record] : held_locks_) {
    if (lock.second.kind == LockKind::kFlock && caller.files.contains(lock.first))
      locks.push_back(lock);
  }
  return locks;
}

bool LockFence::is_recorded_holder(std::int64_t process, const HeldLock& lock) const {
  const auto entry = held_locks_.find(lock);
  return entry != held_locks_.end() &&
         std::ranges::any_of(entry->second.holders, [process](const SharedCaller& holder) {
           return holder->ancestry.front() == process && !holder->is_inferred;
         });
}

bool LockFence::depends_on_lock(const WriteOrigin& origin, const HeldLock& lock) const {
  const auto entry = held_locks_.find(lock);
  return origin.caller && entry != held_locks_.end() &&
         entry->second.covers_origin(lock.first, origin);
}

Task<WriteOrigin> LockFence::resolve_origin(std::int32_t thread, std::uint32_t uid,
                                            std::uint64_t sequence) {
  WriteOrigin origin{.sequence = sequence};
  const auto precedes_release = [&] {
    return !expired_locks_.empty() && sequence < expired_locks_.back().release_sequence;
  };
  if (resolver_ == nullptr || (!has_locks() && !precedes_release())) co_return origin;
  origin.caller = co_await resolver_->resolve_caller(thread, uid);
  origin.process = origin.caller->ancestry.front();
  if (precedes_release()) co_return origin;
  if (reduced_callers_.size() >= kMaxReducedCallerCount) reduced_callers_.clear();
  const auto [reduced, is_new] = reduced_callers_.try_emplace(origin.caller);
  if (is_new) reduced->second = reduce_caller(*origin.caller);
  origin.caller = reduced->second;
  co_return origin;
}

SharedCaller LockFence::reduce_caller(const Caller& caller) const {
  Caller reduced;
  for (const auto& [lock, record] : held_locks_) {
    const auto ancestor = std::ranges::find_if(record.holders, [&](const SharedCaller& holder) {
      return absl::c_linear_search(caller.ancestry, holder->ancestry.front());
    });
    if (ancestor == record.holders.end()) {
      if (caller.files.contains(lock.first)) reduced.files.insert(lock.first);
    } else if (!absl::c_linear_search(reduced.ancestry, (*ancestor)->ancestry.front())) {
      reduced.ancestry.push_back((*ancestor)->ancestry.front());
    }
  }
  return reduced == Caller() ? nullptr : std::make_shared<Caller>(std::move(reduced));
}

Task<Result<void>> LockFence::confirm_locks(const WriteOrigin& origin,
                                            runtime::MonotonicTime deadline) {
  if (is_planted(PlantedBug::kNoLockFence)) co_return {};
  std::optional<ObjectId> expired_file;
  while (!has_released_expired_lock(origin)) {
    const std::optional<ObjectId> file = find_unconfirmed_file(origin);
    if (!file) co_return {};
    if (file == expired_file) break;
    if (leases_.get_lease(*file) == kExpiredLease) {
      expired_file = file;
      if (resolver_ != nullptr) co_await resolver_->wait_for_closed_descriptors(*file);
    } else if (!co_await leases_.wait_for_change(deadline)) {
      co_return Error::kUnavailable;
    }
  }
  co_return Error::kLockLost;
}

bool LockFence::LockRecord::covers_origin(ObjectId file, const WriteOrigin& origin) const {
  if (origin.sequence > unlock_sequence && !origin.cached_file) return false;
  return origin.caller->files.contains(file) ||
         std::ranges::any_of(holders, [&](const SharedCaller& holder) {
           return absl::c_linear_search(origin.caller->ancestry, holder->ancestry.front()) ||
                  (origin.cached_file && holder->files.contains(*origin.cached_file));
         });
}

bool LockFence::has_released_expired_lock(const WriteOrigin& origin) const {
  if (!origin.caller) return false;
  for (const ExpiredLock& lock : std::views::reverse(expired_locks_)) {
    if (lock.release_sequence < origin.sequence) return false;
    if (lock.record.covers_origin(lock.file, origin)) return true;
  }
  return origin.sequence < dropped_release_sequence_;
}

std::optional<ObjectId> LockFence::find_unconfirmed_file(const WriteOrigin& origin) const {
  std::optional<ObjectId> file;
  if (!origin.caller || !has_unconfirmed_locks()) return file;
  for (const auto& [lock, record] : held_locks_) {
    if (leases_.is_lease_renewed(lock.first) || !record.covers_origin(lock.first, origin)) continue;
    file = lock.first;
    if (leases_.get_lease(lock.first) == kExpiredLease) break;
  }
  return file;
}

}  // namespace tetherfs::client
