#pragma once

#include <sys/types.h>

#include <cstddef>
#include <map>
#include <optional>
#include <vector>

#include "client/extended_client.h"
#include "mount/data/worker_pool.h"
#include "mount/locks/kernel_locks.h"

namespace tetherfs::mount {

// A lock may guard any name or file, so after its expiry its holders must change nothing. They are
// the threads that have the file open, the thread that took the lock, and the descendants of that
// thread's process.
class LockHolders {
 public:
  LockHolders(client::ExtendedClient& client, WorkerPool& workers, KernelLocks& locks,
              std::optional<dev_t> device);
  LockHolders(const LockHolders&) = delete;
  LockHolders& operator=(const LockHolders&) = delete;
  ~LockHolders() { client_.set_lock_confirmer(nullptr); }

  // `opening_thread` has opened the descriptor through which `thread` took `lock`.
  void record_lock(const client::HeldLock& lock, pid_t thread, pid_t opening_thread);

 private:
  struct LockThreads {
    pid_t locking_thread = 0;
    // Threads that were no holders at their last check, oldest first. /proc cannot show that after
    // their exit, when their writes may still be buffered.
    std::vector<pid_t> unrelated_threads{};
  };

  void record_check(const client::HeldLock& lock, pid_t thread, bool is_unrelated);
  [[nodiscard]] bool was_unrelated(const client::HeldLock& lock, pid_t thread) const;
  Task<Result<void>> confirm_locks(pid_t thread);

  client::ExtendedClient& client_;
  WorkerPool& workers_;
  KernelLocks& locks_;
  const std::optional<dev_t> device_;
  std::map<client::HeldLock, LockThreads> threads_;  // May include released locks.
  std::size_t prune_threshold_ = 0;
};

}  // namespace tetherfs::mount
