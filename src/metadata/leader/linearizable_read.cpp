#include "metadata/leader/linearizable_read.h"

#include <algorithm>
#include <chrono>
#include <list>

#include <absl/cleanup/cleanup.h>

#include "rpc/wait_profile.h"

namespace tetherfs::metadata {
namespace {

// A commit may arrive during each barrier. The read then waits for the resolutions instead.
constexpr int kMaxBarrierCount = 4;
constexpr runtime::Duration kMinReorderInterval = std::chrono::milliseconds(50);

// The waits of a client's read. It takes no lock, so it need not wait for a long queue of older
// transactions: from time to time, its claim moves to directly behind the oldest holder.
class ReadWaiter {
 public:
  ReadWaiter(LeaderTerm& term, const ReadOptions& options)
      : term_(term),
        priority_(options.priority.value_or(term.shard.make_priority())),
        deadline_(term.shard.make_deadline() + options.age),
        may_advance_(!options.priority) {
    waiters_.emplace_back(term_.wait_queue, priority_, deadline_);
  }

  Task<Result<void>> wait_for_lock(Lock lock, LockUse use) {
    const runtime::EventLoop& loop = term_.shard.loop;
    for (runtime::Duration interval = kMinReorderInterval;;) {
      if (may_advance_)
        waiters_.back().set_deadline(std::min(deadline_, loop.get_monotonic_time() + interval));
      const auto status = co_await term_.wait_for_lock(waiters_.back(), lock, use);
      if (!status.has_error(Error::kUnavailable) || loop.get_monotonic_time() >= deadline_)
        co_return status;
      if (!advance_claim(lock)) interval *= 2;
    }
  }

 private:
  bool advance_claim(const Lock& lock) {
    const Priority previous = priority_;
    term_.state.intents.has_holder(lock, [this](const IntentTable::Intent& intent) {
      priority_ = std::min(priority_, {intent.priority.time, intent.priority.tiebreaker + 1});
      return false;
    });
    if (priority_ == previous) return false;
    waiters_.emplace_back(term_.wait_queue, priority_, deadline_);
    return true;
  }

  LeaderTerm& term_;
  Priority priority_;
  runtime::MonotonicTime deadline_;
  bool may_advance_;
  std::list<WaitQueue::Waiter> waiters_;  // Releasing an earlier claim would let the queue pass.
};

}  // namespace

// Every applied state from the barrier on was current at some instant during this request. So was
// such a state with the commits that were known before the barrier. A later commit needs another
// barrier: it may follow changes that only a later leader has applied.
Task<Result<void>> read_linearizably(LeaderTerm& term, ReadOptions options,
                                     absl::AnyInvocable<Result<void>(View&)> read) {
  ShardContext& shard = term.shard;
  LockUse use{.attempt = options.attempt, .holds_locks = options.attempt.has_value()};
  std::optional<ReadWaiter> waiter;
  VisibleCommits commits;
  ExpiringProposals& proposals = term.expiring_proposals;
  rpc::WaitProfile profile(shard.loop);
  const runtime::MonotonicTime start_time = profile.get_end_time();
  const absl::Cleanup report_waits = [&] {
    if (options.response != nullptr) profile.add_to_report(*options.response);
  };
  for (int barrier_count = 1;; ++barrier_count) {
    if (!use.needs_resolution) {
      commits = VisibleCommits(term.pending_commits);
      const auto status = co_await term.wait_to_read(options.read_class);
      profile.record_wait("the read barrier and other reads");
      if (!status) co_return status;
    }
    View view(term.state, options.caller, options.attempt, commits);
    std::set<Lock> read_locks;
    if (proposals.has_expired_proposal(start_time)) view.record_reads(read_locks);
    const Result<void> result = read(view);
    if (!read_locks.empty() && proposals.has_expired_change(term.state, start_time, read_locks)) {
      while (proposals.has_expired_change(term.state, start_time, read_locks)) {
        co_await proposals.wait_for_completion();
      }
      profile.record_wait("commits");
      if (!term.is_active()) co_return Error::kNotLeader;
      continue;
    }
    if (!view.get_blocking_lock()) {
      if (term.state.header->clock_time() == 0) shard.clock.observe(view.get_latest_change_time());
      co_return result;
    }
    if (!waiter) waiter.emplace(term, options);
    use.needs_resolution |= view.needs_resolution() || barrier_count >= kMaxBarrierCount;
    const auto status = co_await waiter->wait_for_lock(*view.get_blocking_lock(), use);
    profile.record_wait("transactions");
    if (!status) co_return status;
  }
}

}  // namespace tetherfs::metadata
