#pragma once

#include <cstdint>
#include <map>
#include <tuple>
#include <vector>

#include "metadata/state/file_lock_table.h"
#include "runtime/event_loop.h"
#include "runtime/future.h"

namespace tetherfs::metadata {

// One poll of a wait for a lock, which the leader holds until `wakeup` is set.
struct LockPoll {
  const proto::TestFileLockRequest& request;
  runtime::Promise<bool> wakeup;
  proto::TestFileLockReply verdict{};  // Has only `challenge` and `is_deadlock`.
};

// Finds cycles of owners that wait for each other's locks on one file. It has no replicated state:
// a new leader learns of every wait from its next poll.
//
// A poll can outlive its wait, which a signal or a timeout may end. So the poll that closes a
// cycle, the *victim*, first has the others answered with a challenge. A client returns that only
// within the same wait. Once all have, every wait was in progress when the cycle was found.
class DeadlockDetector {
 public:
  // The references must outlive the detector.
  DeadlockDetector(runtime::EventLoop& loop, const FileLockTable& locks)
      : loop_(loop), locks_(locks) {}

  // Each ignores a poll without TestFileLockRequest.detects_deadlock. `poll` must not move in
  // between.
  void add_poll(LockPoll& poll);
  void remove_poll(const LockPoll& poll);

 private:
  // The file, and the fields of FileLockOwner.
  using Owner = std::tuple<std::uint64_t, std::uint64_t, std::uint64_t, bool>;

  struct Waiter {
    LockPoll* poll;
    std::vector<std::uint64_t> pending_challenges{};  // Nonempty only for a victim.
    bool is_answered = false;
  };

  [[nodiscard]] static Owner get_owner(const proto::TestFileLockRequest& request);
  // Returns the other members of a shortest cycle through `first`, or nothing. None is a victim.
  [[nodiscard]] std::vector<Waiter*> find_cycle(Waiter& first);
  void record_returned_challenge(std::uint64_t challenge);

  runtime::EventLoop& loop_;
  const FileLockTable& locks_;
  std::multimap<Owner, Waiter> waiters_;
  std::map<std::uint64_t, Waiter*> victims_by_challenge_;
};

}  // namespace tetherfs::metadata
