#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "metadata/operations/pending_commits.h"
#include "metadata/shard_context.h"
#include "metadata/state/transactions/intent_table.h"
#include "runtime/future.h"

namespace tetherfs::metadata {

// How a request relates to other locks while it needs one.
struct LockUse {
  std::optional<AttemptId> attempt;  // Its intents do not block it.
  bool holds_locks = false;          // The attempt holds or is requesting another lock.
  bool takes_lock = false;           // The request is a prepare.
  bool needs_resolution = false;     // The intents of pending commits block it too.

  // Such a request proceeds only as the oldest claimant. Any other stops waiting with the intent.
  [[nodiscard]] bool waits_for_claims() const { return takes_lock && !holds_locks; }
};

// The requests on a leader that wait for intents. None of this is replicated: it decides only who
// goes next, never what is correct.
//
// No deadlock (wait-die): a request that holds locks waits only for younger requests, and otherwise
// gets Error::kConflict. No starvation: a request that had to wait keeps a claim on the lock until
// it finishes, and no younger prepare passes a claim.
//
// One exception: the prepare of an entry waits briefly behind an older claim on its whole directory
// even if it holds locks. Such claims belong to listings, which soon finish.
//
// A claim on a whole object does not delay the prepares of its parts while the object has an older,
// stalled intent: the claimant cannot proceed anyway, possibly for another partition's whole
// outage.
//
// A release examines only the oldest of the prepares that are queued for a lock, so the cost of a
// handoff is logarithmic in their number.
class WaitQueue {
 public:
  class Waiter;

 private:
  // Exists while its lock has a claim.
  struct LockQueue {
    using Claimants = std::multimap<Priority, Waiter*>;

    [[nodiscard]] Priority get_oldest_priority() const { return claimants.begin()->first; }

    Claimants claimants;
    // The claimants that wait for this lock without LockUse::waits_for_claims.
    std::list<Waiter*> intent_waiters;
  };

  struct Claim {
    LockIndex<LockQueue>::Position queue;
    LockQueue::Claimants::iterator claimant;
  };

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
    void set_deadline(runtime::MonotonicTime deadline) { deadline_ = deadline; }

   private:
    friend class WaitQueue;
    enum class Decision : std::uint8_t { kProceed, kWait, kDie };

    [[nodiscard]] Decision get_decision() const;
    [[nodiscard]] bool is_blocked_by(const IntentTable::Intent& intent) const;
    [[nodiscard]] bool is_claimed_by_older() const;
    [[nodiscard]] bool may_wait_for_claims() const;
    LockQueue& claim_lock();
    void wake();
    void wake_if_decided();

    WaitQueue& queue_;
    Priority priority_;
    runtime::MonotonicTime deadline_;
    Lock lock_;
    LockUse use_;
    bool has_claim_timeout_passed_ = false;
    std::optional<runtime::Promise<bool>> wakeup_;
    std::vector<Claim> claims_;
  };

  WaitQueue(ShardContext& shard, const IntentTable& intents, const PendingCommits& pending_commits)
      : shard_(shard), intents_(intents), pending_commits_(pending_commits) {}

  [[nodiscard]] bool is_claimed(const Step& step) const;
  // Returns whether a request waits with LockUse::needs_resolution.
  [[nodiscard]] bool is_resolution_awaited() const { return resolution_waiter_count_ > 0; }

  // Wakes the waiters whose decision changed because an intent on `lock` ended.
  void notify_released(const Lock& lock);
  // The same for the locks of `attempt`, which has become a pending commit.
  void notify_committed(AttemptId attempt);
  // Marks the intents with an index of at most `max_index` as stalled.
  void mark_stalled_intents(LogIndex max_index);
  // Fails all present and future waits. The IntentTable is not used afterwards.
  void close();

 private:
  // Returns the queue of the whole object of `lock` if a stalled intent suspends its claims.
  [[nodiscard]] const LockQueue* find_suspended_queue(const Lock& lock) const;
  void release_claim(Claim claim);
  static void wake_claimants(const LockQueue& queue, Priority priority);

  ShardContext& shard_;
  const IntentTable& intents_;
  const PendingCommits& pending_commits_;
  LockIndex<LockQueue> queues_;
  std::size_t resolution_waiter_count_ = 0;
  std::optional<LogIndex> max_stalled_index_;
  bool is_closed_ = false;
};

}  // namespace tetherfs::metadata
