#pragma once

#include "mount/threads/syscall_thread.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

// Keeps a clone of the mount, so that umount(2) succeeds but does not end the FUSE connection. The
// kernel then still delivers the background upcalls, which hold no reference to a mount. It has no
// effect without CAP_SYS_ADMIN. Use it on the event loop.
class ConnectionPin {
 public:
  // The references must outlive it.
  ConnectionPin(runtime::EventLoop& loop, SyscallThreadPool& threads)
      : loop_(loop), threads_(threads) {}

  // The clone is created in the background, and released some time after `is_required` is false.
  void set_required(bool is_required);

 private:
  Task<void> hold_clone();

  runtime::EventLoop& loop_;
  SyscallThreadPool& threads_;
  bool is_required_ = false;
  runtime::TaskScope holder_;
};

}  // namespace tetherfs::mount
