#include "metadata/leader/linearizable_read.h"

namespace tetherfs::metadata {
namespace {

// A commit may arrive during each barrier. The read then waits for the resolutions instead.
constexpr int kMaxBarrierCount = 4;

}  // namespace

// Every applied state from the barrier on was current at some instant during this request. So was
// such a state with the commits that were known before the barrier. A later commit needs another
// barrier: it may follow changes that only a later leader has applied.
Task<Result<void>> read_linearizably(LeaderTerm& term, ReadOptions options,
                                     absl::AnyInvocable<Result<void>(View&)> read) {
  ShardContext& shard = term.shard;
  LockUse use{.attempt = options.attempt, .holds_locks = options.attempt.has_value()};
  std::optional<WaitQueue::Waiter> waiter;
  VisibleCommits commits;
  ExpiringProposals& proposals = term.expiring_proposals;
  const runtime::MonotonicTime start_time = shard.loop.get_monotonic_time();
  for (int barrier_count = 1;; ++barrier_count) {
    if (!use.needs_resolution) {
      commits = VisibleCommits(term.pending_commits);
      if (const auto status = co_await term.wait_to_read(options.read_class); !status) {
        co_return status;
      }
    }
    View view(term.state, options.caller, options.attempt, commits);
    std::set<Lock> read_locks;
    if (proposals.has_expired_proposal(start_time)) view.record_reads(read_locks);
    const Result<void> result = read(view);
    if (!read_locks.empty() && proposals.has_expired_change(term.state, start_time, read_locks)) {
      while (proposals.has_expired_change(term.state, start_time, read_locks)) {
        co_await proposals.wait_for_completion();
      }
      if (!term.is_active()) co_return Error::kNotLeader;
      continue;
    }
    if (!view.get_blocking_lock()) {
      if (term.state.header->clock_time() == 0) shard.clock.observe(view.get_latest_change_time());
      co_return result;
    }
    if (!waiter) {
      waiter.emplace(term.wait_queue, options.priority.value_or(shard.make_priority()),
                     shard.make_deadline());
    }
    use.needs_resolution |= view.needs_resolution() || barrier_count >= kMaxBarrierCount;
    const auto status = co_await term.wait_for_lock(*waiter, *view.get_blocking_lock(), use);
    if (!status) co_return status;
  }
}

}  // namespace tetherfs::metadata
