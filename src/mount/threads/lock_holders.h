#pragma once

#include <sys/types.h>

#include <cstddef>
#include <map>

#include "client/extended_client.h"
#include "mount/data/worker_pool.h"
#include "mount/locks/kernel_locks.h"

namespace tetherfs::mount {

// The thread that took each lock. A lock often guards names, so after its expiry that thread and
// the processes that descend from it must not change any. If it has exited, that applies to the
// processes that have the file open.
class LockHolders {
 public:
  LockHolders(client::ExtendedClient& client, WorkerPool& workers, KernelLocks& locks)
      : client_(client), workers_(workers), locks_(locks) {}

  void record_lock(const client::HeldLock& lock, pid_t thread);
  // Fails with Error::kLockLost if `thread` or one of its ancestors holds an expired lock.
  Task<Result<void>> confirm_locks(pid_t thread);

 private:
  client::ExtendedClient& client_;
  WorkerPool& workers_;
  KernelLocks& locks_;
  std::map<client::HeldLock, pid_t> threads_;  // May include released locks.
  std::size_t prune_threshold_ = 0;
};

}  // namespace tetherfs::mount
