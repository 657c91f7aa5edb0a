#include "mount/kernel_locks.h"

#include <vector>

#include "runtime/when_all.h"

namespace tetherfs::mount {
namespace {

// The holder's close(2) returns before its RELEASE reaches its daemon, so a lock that is refused
// may belong to a descriptor that is already closed. A request that must not wait does so for this
// long.
constexpr std::chrono::milliseconds kReleaseDelay{50};

// Servers check no permission for a lock: the kernel has checked the descriptor's access mode.
Context make_context() { return {.timeout = std::nullopt}; }

}  // namespace

Task<Result<void>> KernelLocks::set_fcntl_lock(ObjectId file, std::uint64_t descriptor,
                                               std::uint64_t owner, LockRange range,
                                               OnLockConflict on_conflict) {
  if (range.mode != LockMode::kUnlocked) latest_descriptors_[{file, owner}] = descriptor;
  if (on_conflict == OnLockConflict::kFail) return try_lock(file, {owner, LockKind::kFcntl}, range);
  return client_.set_lock(make_context(), file, {owner, LockKind::kFcntl}, range, on_conflict);
}

Task<Result<void>> KernelLocks::set_flock_lock(ObjectId file, std::uint64_t descriptor,
                                               LockMode mode, OnLockConflict on_conflict) {
  const LockOwner owner{descriptor, LockKind::kFlock};
  if (on_conflict == OnLockConflict::kFail) co_return co_await try_lock(file, owner, {mode});
  auto status =
      co_await client_.set_lock(make_context(), file, owner, {mode}, OnLockConflict::kFail);
  if (!status.has_error(Error::kWouldBlock)) co_return status;
  // As on Linux, a conversion waits without its old lock, so two of them do not deadlock.
  status = co_await unlock(file, owner);
  if (!status) co_return status;
  co_return co_await client_.set_lock(make_context(), file, owner, {mode}, OnLockConflict::kWait);
}

Task<Result<std::optional<LockRange>>> KernelLocks::test_fcntl_lock(ObjectId file,
                                                                    std::uint64_t owner,
                                                                    LockRange range) {
  return client_.test_lock(make_context(), file, {owner, LockKind::kFcntl}, range);
}

Task<Result<void>> KernelLocks::release_process_locks(ObjectId file, std::uint64_t owner) {
  latest_descriptors_.erase({file, owner});
  return unlock(file, {owner, LockKind::kFcntl});
}

// The unlocks start together, so they precede every request that the kernel sends afterwards.
Task<void> KernelLocks::release_descriptor_locks(ObjectId file, std::uint64_t descriptor) {
  std::vector<Task<Result<void>>> unlocks;
  unlocks.push_back(unlock(file, {descriptor, LockKind::kFlock}));
  auto entry = latest_descriptors_.lower_bound({file, 0});
  while (entry != latest_descriptors_.end() && entry->first.first == file) {
    if (entry->second == descriptor) {
      unlocks.push_back(unlock(file, {entry->first.second, LockKind::kFcntl}));
      entry = latest_descriptors_.erase(entry);
    } else {
      ++entry;
    }
  }
  co_await runtime::when_all(loop_, std::move(unlocks));
}

Task<Result<void>> KernelLocks::try_lock(ObjectId file, LockOwner owner, LockRange range) {
  const auto status =
      co_await client_.set_lock(make_context(), file, owner, range, OnLockConflict::kFail);
  if (!status.has_error(Error::kWouldBlock)) co_return status;
  if (co_await client_.set_lock({.timeout = kReleaseDelay}, file, owner, range,
                                OnLockConflict::kWait)) {
    co_return {};
  }
  // The timeout may have expired without an answer, for example during a failover.
  co_return co_await client_.set_lock(make_context(), file, owner, range, OnLockConflict::kFail);
}

Task<Result<void>> KernelLocks::unlock(ObjectId file, LockOwner owner) {
  return client_.set_lock(make_context(), file, owner, {}, OnLockConflict::kFail);
}

}  // namespace tetherfs::mount
