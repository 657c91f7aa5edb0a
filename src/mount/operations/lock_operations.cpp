#include <fcntl.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include "mount/kernel_types.h"
#include "mount/operations/operations.h"
#include "mount/threads/current_call.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

constexpr std::uint64_t kLastUserByte = kLastLockByte - 1;  // WalIndexGuard locks the last one.

// libfuse gives an absolute start, and a length of 0 for a range without an end.
LockRange to_lock_range(const struct flock& lock) {
  LockRange range{.first_byte = static_cast<std::uint64_t>(lock.l_start),
                  .pid = static_cast<std::uint32_t>(lock.l_pid)};
  if (lock.l_type == F_RDLCK) range.mode = LockMode::kShared;
  if (lock.l_type == F_WRLCK) range.mode = LockMode::kExclusive;
  if (lock.l_len != 0) range.last_byte = range.first_byte + lock.l_len - 1;
  range.first_byte = std::min(range.first_byte, kLastUserByte);
  if (range.mode != LockMode::kUnlocked) range.last_byte = std::min(range.last_byte, kLastUserByte);
  return range;
}

struct flock to_flock(const LockRange& range) {
  struct flock lock{};
  lock.l_type = F_UNLCK;
  if (range.mode == LockMode::kShared) lock.l_type = F_RDLCK;
  if (range.mode == LockMode::kExclusive) lock.l_type = F_WRLCK;
  lock.l_start = static_cast<off_t>(range.first_byte);
  if (range.last_byte < kLastUserByte)
    lock.l_len = static_cast<off_t>(range.last_byte - range.first_byte + 1);
  lock.l_pid = static_cast<pid_t>(range.pid);
  return lock;
}

Task<Reply> test_lock(Upcall upcall, ObjectId file, std::uint64_t owner, LockRange range) {
  const auto conflict = co_await upcall.get_state().locks.test_fcntl_lock(file, owner, range);
  if (!conflict) co_return conflict.error();
  co_return to_flock(conflict->value_or(LockRange()));
}

// Linux detects no deadlock of OFD locks, which several processes may share. The upcall does not
// tell them from a process's locks.
Task<bool> is_process_lock_wait(const Upcall& upcall) {
  const SystemCall call = co_await wait_for_system_call(upcall);
  co_return call.number == SYS_fcntl&& static_cast<int>(call.arguments[1]) == F_SETLKW;
}

Task<Result<void>> set_fcntl_lock(Upcall upcall, ObjectId id, fuse_file_info file, LockRange range,
                                  OnLockConflict on_conflict) {
  MountState& state = upcall.get_state();
  const auto is_corrupt = [&] {
    return range.mode != LockMode::kUnlocked && state.wal_indexes.has_corrupt_index(id);
  };
  if (is_corrupt()) co_return Error::kOutcomeUnknown;
  if (WalIndexGuard::is_user_lock(range)) {
    const auto admitted =
        co_await state.wal_indexes.admit_lock(upcall.get_context(), id, file.fh, on_conflict);
    if (!admitted) co_return admitted;
  }
  // LMDB first tries an exclusive lock. If that fails, it takes a shared one and trusts the lock
  // file, which is outdated if the conflict was with another mount.
  const bool may_be_lmdb = WalIndexGuard::is_lmdb_user_lock(range);
  const bool is_shared = range.mode == LockMode::kShared;
  const fuse_ino_t node = upcall.get_header().node;
  if (may_be_lmdb && is_shared && state.wal_indexes.is_refused(file.fh)) {
    co_return Error::kWouldBlock;
  }
  const bool is_lmdb_attempt = may_be_lmdb && !is_shared && on_conflict == OnLockConflict::kFail;
  if (is_lmdb_attempt) {
    // Also if the kernel's size is 0, because another mount may have initialized the file.
    const auto admitted =
        co_await state.wal_indexes.admit_lmdb_user(upcall.get_context(), id, file.fh, range.mode);
    if (!admitted) co_return admitted;
  }
  if (on_conflict != OnLockConflict::kFail && range.mode != LockMode::kUnlocked &&
      state.locks.may_hold_fcntl_lock(file.lock_owner)) {
    if (co_await is_process_lock_wait(upcall)) on_conflict = OnLockConflict::kWait;
  }
  const auto status =
      co_await state.locks.set_fcntl_lock(id, file.fh, file.lock_owner, range, on_conflict);
  if (!status) co_return status;
  state.wal_indexes.record_grant(id, range);
  Result<void> admitted;
  if (is_corrupt()) {
    admitted = Error::kOutcomeUnknown;
  } else if (may_be_lmdb && is_shared && state.files.get_recorded_size(node) != 0) {
    // The grant has refreshed the size, and stored the magic number of a new lock file.
    admitted =
        co_await state.wal_indexes.admit_lmdb_user(upcall.get_context(), id, file.fh, range.mode);
  } else if (is_lmdb_attempt) {
    admitted = co_await state.wal_indexes.admit_lmdb_initializer(upcall.get_context(), id, file.fh);
  }
  if (!admitted) {
    range.mode = LockMode::kUnlocked;
    std::ignore = co_await state.locks.set_fcntl_lock(id, file.fh, file.lock_owner, range,
                                                      OnLockConflict::kFail);
  }
  co_return admitted;
}

Task<Reply> await_change(Task<Result<void>> change) { co_return make_empty_reply(co_await change); }

// Any signal ends a wait for a lock. The client reverts a grant that crosses with the signal.
void serve_change(const Upcall& upcall, Task<Result<void>> change, LockMode mode,
                  OnLockConflict on_conflict) {
  const bool may_wait = on_conflict != OnLockConflict::kFail && mode != LockMode::kUnlocked;
  upcall.spawn(await_change(std::move(change)),
               may_wait ? CancelOn::kAnySignal : CancelOn::kFatalSignal);
}

}  // namespace

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file,
                        struct flock* lock) {
    Upcall::serve(request, test_lock, get_object(request, node), file->lock_owner,
                  to_lock_range(*lock));
  };
  operations.setlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file,
                        struct flock* lock, int waits) {
    const Upcall upcall(request);
    const LockRange range = to_lock_range(*lock);
    const OnLockConflict on_conflict =
        waits != 0 ? OnLockConflict::kWaitWithoutDetection : OnLockConflict::kFail;
    const ObjectId id = get_object(request, node);
    serve_change(upcall, set_fcntl_lock(upcall, id, *file, range, on_conflict), range.mode,
                 on_conflict);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file, int operation) {
    const Upcall upcall(request);
    LockMode mode = LockMode::kUnlocked;
    if ((operation & LOCK_SH) != 0) mode = LockMode::kShared;
    if ((operation & LOCK_EX) != 0) mode = LockMode::kExclusive;
    const OnLockConflict on_conflict =
        (operation & LOCK_NB) == 0 ? OnLockConflict::kWait : OnLockConflict::kFail;
    const ObjectId id = get_object(request, node);
    const LockRange range{.mode = mode, .pid = static_cast<std::uint32_t>(upcall.get_thread())};
    serve_change(upcall, upcall.get_state().locks.set_flock_lock(id, file->fh, range, on_conflict),
                 mode, on_conflict);
  };
}

}  // namespace tetherfs::mount
