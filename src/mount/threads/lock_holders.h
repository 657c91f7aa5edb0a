#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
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

  // `opening_thread` has opened `descriptor`, through which `thread` took `lock`.
  void record_lock(const client::HeldLock& lock, std::uint64_t descriptor, pid_t thread,
                   pid_t opening_thread);

 private:
  enum class Relation : std::uint8_t { kUnrelated, kHolder, kUnknown };

  struct LockThreads {
    std::uint64_t descriptor = 0;
    pid_t locking_thread = 0;
    pid_t locking_process = 0;
    pid_t opening_process = 0;
    // Threads that were no holders at their last check, oldest first. /proc cannot show that after
    // their exit, when their writes may still be buffered.
    std::vector<pid_t> unrelated_threads{};
  };

  // Returns the process of `thread`, even after its exit if an earlier call has seen it, or 0.
  pid_t find_process(pid_t thread);
  Task<Relation> find_relation(client::HeldLock lock, pid_t thread, pid_t process);
  void record_check(const client::HeldLock& lock, pid_t thread, bool is_unrelated);
  [[nodiscard]] bool was_unrelated(const client::HeldLock& lock, pid_t thread) const;
  Task<Result<void>> confirm_locks(pid_t thread);

  client::ExtendedClient& client_;
  WorkerPool& workers_;
  KernelLocks& locks_;
  const std::optional<dev_t> device_;
  std::map<client::HeldLock, LockThreads> threads_;  // May include released locks.
  std::map<pid_t, pid_t> processes_;                 // By thread.
  std::size_t prune_threshold_ = 0;
};

}  // namespace tetherfs::mount
