#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "client/locks/lock_fence.h"
#include "mount/data/worker_pool.h"
#include "mount/locks/kernel_locks.h"

namespace tetherfs::mount {

// Reads from /proc what the LockFence needs to know of a thread, while that thread is blocked in
// its call. The threads outside the daemon's PID namespace count as one process per user.
class LockHolders final : public client::CallerResolver {
 public:
  LockHolders(runtime::EventLoop& loop, client::LockFence& fence, WorkerPool& workers,
              KernelLocks& locks, std::optional<dev_t> device)
      : loop_(loop), fence_(fence), workers_(workers), locks_(locks), device_(device) {
    fence_.set_resolver(this);
  }
  LockHolders(const LockHolders&) = delete;
  LockHolders& operator=(const LockHolders&) = delete;
  ~LockHolders() override { fence_.set_resolver(nullptr); }

  struct LockRequest {
    client::HeldLock lock;
    std::uint64_t descriptor = 0;
    pid_t thread = 0;
    uid_t uid = 0;
    pid_t opening_thread = 0;  // Of `descriptor`.
  };
  // Runs `change`. The processes of both threads of `request` become holders of its lock.
  Task<Result<void>> run_change(LockRequest request, Task<Result<void>> change);

  Task<client::SharedCaller> resolve_caller(pid_t thread, uid_t uid) override {
    return get_snapshot(thread, uid, /*includes_mappings=*/false);
  }
  client::SharedCaller resolve_opener(pid_t thread, uid_t uid) override;
  Task<void> wait_for_closed_descriptors(ObjectId file) override {
    // A READ may itself be waiting for the commit that makes this call.
    constexpr std::chrono::seconds kReadTimeout{2};
    return locks_.wait_for_closed_descriptors(file, loop_.get_monotonic_time() + kReadTimeout);
  }

 private:
  struct CacheEntry {
    client::SharedCaller caller;
    runtime::MonotonicTime expiry_time = runtime::MonotonicTime::min();
    bool is_large = false;
    std::optional<LockRequest> last_request{};
  };

  // With `includes_mappings`, the files are those that `thread` can modify through a mapping.
  Task<client::SharedCaller> get_snapshot(pid_t thread, uid_t uid, bool includes_mappings);
  void remove_closed_lock_file(CacheEntry& entry) const;
  void remove_expired_entries();

  runtime::EventLoop& loop_;
  client::LockFence& fence_;
  WorkerPool& workers_;
  KernelLocks& locks_;
  const std::optional<dev_t> device_;
  absl::flat_hash_map<pid_t, CacheEntry> ancestries_;  // By thread.
  // By the first id of the ancestry, and `includes_mappings`.
  absl::flat_hash_map<std::pair<std::int64_t, bool>, CacheEntry> snapshots_;
  runtime::MonotonicTime next_removal_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::mount
