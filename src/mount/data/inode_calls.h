#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>

#include <absl/container/flat_hash_map.h>

#include "mount/data/worker_pool.h"
#include "mount/permission_refresher.h"
#include "runtime/task_scope.h"
#include "vfs/kernel.h"

namespace tetherfs::mount {

// The system calls that the daemon makes on the regular files of its own mount. Use it on the event
// loop. vfs::Kernel has the contracts of lower_size and lock_inode.
class InodeCalls {
 public:
  // Gets a descriptor, and returns a negative value on an error. See SyscallThread::Function.
  using FileFunction = std::function<int(int file)>;

  // The references must outlive it.
  InodeCalls(runtime::EventLoop& loop, WorkerPool& workers, SyscallThreadPool& threads,
             PermissionRefresher& refresher)
      : loop_(loop), workers_(workers), threads_(threads), refresher_(refresher) {}

  // Opens the inode for reading, and returns the result of `function`, or -1 if it is unreachable.
  // Unless `used_thread` is null, stores the thread of those calls in it.
  Task<int> call_with_descriptor(fuse_ino_t node, FileFunction function,
                                 const SyscallThread** used_thread = nullptr);
  Task<Result<void>> lower_size(fuse_ino_t node, std::uint64_t size, pid_t caller,
                                runtime::Callback on_finished);
  Task<std::unique_ptr<vfs::InodeLock>> lock_inode(fuse_ino_t node, pid_t caller);

  // Returns whether `thread` is in call_with_descriptor for `node`.
  [[nodiscard]] bool is_opening(fuse_ino_t node, pid_t thread) const;
  // Returns whether lower_size waits for the kernel to accept a reply for `node`.
  [[nodiscard]] bool is_refreshing_size(fuse_ino_t node) const;
  // Call for each GETATTR of a SyscallThread.
  void record_own_get_attributes(fuse_ino_t node, pid_t thread);
  // Await for each SETATTR of a SyscallThread, and then reply with an error.
  Task<void> hold_own_set_attributes(fuse_ino_t node, pid_t thread);

 private:
  class Call;
  struct LockRequest {
    runtime::Promise<bool> locked;  // False for an unreachable inode.
    runtime::Promise<bool> released;
  };
  enum class Route : std::uint8_t { kMount, kCaller };

  // Returns an O_PATH descriptor of `thread`, or a negative value.
  Task<int> open_inode(SyscallThread& thread, fuse_ino_t node, Route route, pid_t caller);
  Task<void> run_refreshes(fuse_ino_t node, std::uint64_t size, pid_t caller,
                           runtime::Promise<Result<void>> result, runtime::Callback on_finished);
  // Returns false if `file` is not the inode `node`.
  Task<bool> refresh_size(SyscallThread& thread, int file, fuse_ino_t node, std::uint64_t size,
                          runtime::Promise<Result<void>> result);
  Task<void> watch_size(Call& call, std::filesystem::path path, std::uint64_t size,
                        runtime::Promise<Result<void>> result);
  Task<void> run_lock(fuse_ino_t node, pid_t caller, LockRequest request);

  runtime::EventLoop& loop_;
  WorkerPool& workers_;
  SyscallThreadPool& threads_;
  PermissionRefresher& refresher_;
  absl::flat_hash_map<pid_t, Call*> calls_;  // By SyscallThread.
  std::size_t lock_count_ = 0;
  runtime::Notifier lock_finished_{loop_};
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::mount
