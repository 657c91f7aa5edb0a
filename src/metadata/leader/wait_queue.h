#pragma once

#include <optional>
#include <vector>

#include "metadata/shard_context.h"
#include "metadata/state/intent_table.h"
#include "runtime/future.h"

namespace tetherfs::metadata {

// How a request relates to other locks while it needs one.
struct LockUse {
  std::optional<AttemptId> attempt;  // Its intents are no obstacle.
  bool holds_locks = false;          // The attempt holds or is requesting another lock.
  bool takes_lock = false;           // The request is a prepare.
};

// The requests on a leader that wait for intents. None of this is replicated: it decides only who
// goes next, never what is correct.
//
// No deadlock (wait-die): a request that holds locks waits only for younger requests, and otherwise
// gets Error::kConflict. No starvation: a request that had to wait keeps a claim on the lock until
// it finishes, and no younger prepare passes a claim.
class WaitQueue {
 public:
  // One request's claims.
  class Waiter {
   public:
    Waiter(WaitQueue& queue, Priority priority, runtime::MonotonicTime deadline)
        : queue_(queue), priority_(priority), deadline_(deadline) {}
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter();

    // Succeeds at an instant when `lock` is free. Fails with Error::kConflict, with
    // Error::kUnavailable at the deadline, or with Error::kNotLeader.
    Task<Result<void>> wait_until_free(Lock lock, LockUse use);

   private:
    friend class WaitQueue;
    enum class Verdict : std::uint8_t { kProceed, kWait, kDie };

    [[nodiscard]] Verdict get_verdict() const;
    void claim_lock();
    void wake();

    WaitQueue& queue_;
    Priority priority_;
    runtime::MonotonicTime deadline_;
    Lock lock_;
    LockUse use_;
    std::optional<runtime::Promise<bool>> wakeup_;
    std::vector<LockIndex<Waiter*>::Position> claims_;
  };

  WaitQueue(ShardContext& shard, const IntentTable& intents) : shard_(shard), intents_(intents) {}

  // Wakes the waiters whose verdict changed because an intent or a claim on `lock` ended.
  void notify_released(const Lock& lock);
  // Fails all present and future waits. The IntentTable is not used afterwards.
  void close();

 private:
  ShardContext& shard_;
  const IntentTable& intents_;
  LockIndex<Waiter*> claims_;
  bool is_closed_ = false;
};

}  // namespace tetherfs::metadata
