#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "mount/data/fifo_mutex.h"
#include "mount/data/worker_pool.h"
#include "mount/permission_refresher.h"
#include "mount/threads/thread_progress.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

// The daemon's means of acting on the kernel's inode of a file, and of observing its callers.
class InodeControl {
 public:
  InodeControl(runtime::EventLoop& loop, fuse_session& session, WorkerPool& workers,
               SyscallThreadPool& threads, PermissionRefresher& refresher)
      : loop_(loop),
        session_(session),
        workers_(workers),
        threads_(threads),
        refresher_(refresher) {}

  // Makes the kernel discard the attributes in the reply to each GETATTR and LOOKUP that it has
  // sent.
  void discard_replies(fuse_ino_t node);

  // Changes no page, and waits for none. Keeps `guard` until the size is raised.
  runtime::Future<bool> raise_size(fuse_ino_t node, std::uint64_t size, FifoMutex::Guard guard);

  // Makes the kernel send a GETATTR, whose reply must have `size`. Returns 0 once the inode has at
  // most `size`, EAGAIN if the kernel has discarded the reply or that size was not seen in time, or
  // another errno value if neither the mount nor a descriptor of `caller` leads to the inode.
  Task<int> lower_size(fuse_ino_t node, std::uint64_t size, pid_t caller);
  // Call for each GETATTR of a SyscallThread.
  void record_own_get_attributes(fuse_ino_t node, pid_t thread);
  // After lower_size, the kernel may still be dropping the pages beyond `size`.
  [[nodiscard]] bool is_dropping_pages(fuse_ino_t node) const;
  Task<bool> wait_for_dropped_pages(fuse_ino_t node, runtime::MonotonicTime deadline);

  // Makes the kernel write all modified pages back, in large WRITEs, if the inode can be reached.
  void start_write_back(fuse_ino_t node);
  // Also waits for those WRITEs, and for the kernel's lock of the inode.
  // Returns false if the inode cannot be reached.
  Task<bool> store_pages(fuse_ino_t node);

  // Calls `on_finished` once a thread of the daemon has had the kernel's lock of the inode, or has
  // failed to reach the inode.
  void start_lock_barrier(fuse_ino_t node, runtime::Callback on_finished);

  // Waits until each of `threads` has left the kernel code that follows its latest reply: until it
  // sleeps, or has used far more CPU time than that takes.
  Task<void> wait_for_threads(const std::vector<pid_t>& threads);
  // Like wait_for_threads, but counts the CPU time since an earlier call with the same object. Such
  // calls must not overlap.
  Task<void> wait_for_thread_progress(std::vector<std::shared_ptr<ThreadProgress>> threads);
  // Call afterwards. Returns whether one of them may instead have slept on a page, of any file.
  Task<bool> has_page_wait(std::vector<pid_t> threads);
  Task<bool> is_in_page_fault(pid_t thread);
  // Runs `predicate`, which reads /proc, on a worker thread. Returns false after 5 s.
  Task<bool> inspect_threads(std::function<bool()> predicate);

 private:
  struct Refresh;

  Task<void> run_raise(fuse_ino_t node, std::uint64_t size, FifoMutex::Guard guard,
                       runtime::Promise<bool> raised);
  Task<int> refresh_size(SyscallThread& thread, int file, fuse_ino_t node, std::uint64_t size);
  Task<void> run_refresh(SyscallThread& thread, int file, std::uint64_t size);
  Task<bool> call_with_descriptor(fuse_ino_t node, int (*function)(int file));
  Task<void> run_write_back(fuse_ino_t node);
  Task<void> run_lock_barrier(fuse_ino_t node, runtime::Callback on_finished);

  runtime::EventLoop& loop_;
  fuse_session& session_;
  WorkerPool& workers_;
  SyscallThreadPool& threads_;
  PermissionRefresher& refresher_;
  absl::flat_hash_map<pid_t, std::shared_ptr<Refresh>> refreshes_;  // By SyscallThread.
  runtime::Notifier refresh_changed_{loop_};
  absl::flat_hash_set<fuse_ino_t> write_back_nodes_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::mount
