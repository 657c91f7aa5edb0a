#pragma once

#include <memory>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "mount/permission_refresher.h"

namespace tetherfs::mount {

// Writes the modified pages of the descriptor `file` back, and waits until each WRITE is answered.
// Returns 0 on success. Call it on a SyscallThread.
int write_back_and_wait(int file);

// Makes that call for many inodes on one thread, which keeps them open for a short time. An unlock
// must write back every mapped file, and an inode that is open and unmodified costs no upcall.
//
// The descriptors are on a clone of the mount, so that they do not make umount(2) fail.
class WriteBackBatcher {
 public:
  // The references must outlive it.
  WriteBackBatcher(runtime::EventLoop& loop, SyscallThreadPool& threads,
                   const PermissionRefresher& refresher)
      : loop_(loop), threads_(threads), refresher_(refresher) {}

  // See vfs::Kernel::try_write_back. Returns false without CAP_SYS_ADMIN.
  Task<bool> try_write_back(fuse_ino_t node);

 private:
  struct Batch;
  struct Descriptors;

  Task<void> run_batches();

  runtime::EventLoop& loop_;
  SyscallThreadPool& threads_;
  const PermissionRefresher& refresher_;
  std::shared_ptr<Batch> next_batch_;
  bool is_running_ = false;
  runtime::Notifier batch_added_{loop_};
  runtime::Notifier batch_finished_{loop_};
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::mount
