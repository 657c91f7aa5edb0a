#include "metadata/leader/transactions/resolution_queue.h"

#include <chrono>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "base/units.h"
#include "metadata/small_arena.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxQueuedBytes = 16 * kKibibyte;
constexpr runtime::Duration kMaxForgetDelay = std::chrono::milliseconds(200);

Task<void> ignore_outcome(Task<Result<std::any>> proposal) { std::ignore = co_await proposal; }

Task<void> forward_outcome(Task<Result<std::any>> proposal,
                           runtime::Promise<Result<std::any>> outcome) {
  const absl::Cleanup report_cancellation = [&] { outcome.set_value(Error::kInterrupted); };
  outcome.set_value(co_await proposal);
}

}  // namespace

ResolutionQueue::ResolutionQueue(ShardContext& shard, replication::Replica& replica, Term term,
                                 PendingCommits& pending_commits, WaitQueue& wait_queue)
    : shard_(shard),
      replica_(replica),
      term_(term),
      pending_commits_(pending_commits),
      wait_queue_(wait_queue),
      flush_timer_(shard.loop) {}

runtime::Future<Result<void>> ResolutionQueue::add_commit(
    const proto::IntentResolutionBatch::Resolution& resolution, Steps steps) {
  const AttemptId attempt = decode(resolution.request().attempt());
  const Timestamp time = protocol::decode_time(resolution.request().decision().commit_time());
  shard_.clock.observe(time);
  pending_commits_.insert(attempt, time, std::move(steps));
  wait_queue_.notify_committed(attempt);
  return add_resolution(resolution);
}

// Reads do not pass a queued abort. A deposed leader gets one for a commit that has been forgotten.
runtime::Future<Result<void>> ResolutionQueue::add_abort(AttemptId attempt) {
  proto::IntentResolutionBatch::Resolution resolution;
  encode(attempt, *resolution.mutable_request()->mutable_attempt());
  return add_resolution(resolution);
}

runtime::Future<Result<void>> ResolutionQueue::add_resolution(
    const proto::IntentResolutionBatch::Resolution& resolution) {
  const runtime::Promise<Result<void>> applied(shard_.loop);
  if (is_closed_) {
    applied.set_value(Error::kInterrupted);
    return applied.get_future();
  }
  waiters_[decode(resolution.request().attempt())].push_back(applied);
  SmallArena arena;
  auto& command = arena.create_message<proto::PartitionCommand>();
  command.mutable_resolution_batch()->mutable_resolutions()->UnsafeArenaAddAllocated(
      borrow_message(resolution));
  add_to_batch(command, shard_.options.max_resolution_delay);
  if (wait_queue_.is_resolution_awaited()) flush();
  return applied.get_future();
}

void ResolutionQueue::add_forgotten_commit(const proto::AttemptId& attempt) {
  SmallArena arena;
  auto& command = arena.create_message<proto::PartitionCommand>();
  *command.mutable_resolution_batch()->add_forgotten_commits() = attempt;
  add_to_batch(command, kMaxForgetDelay);
}

void ResolutionQueue::add_to_batch(const proto::PartitionCommand& command,
                                   runtime::Duration max_delay) {
  if (batches_.empty() || batches_.back().size() >= kMaxQueuedBytes) batches_.emplace_back();
  command.AppendToString(&batches_.back());
  if (batches_.back().size() >= kMaxQueuedBytes) return flush();
  schedule_flush(max_delay);
}

void ResolutionQueue::schedule_flush(runtime::Duration max_delay) {
  const runtime::MonotonicTime time = shard_.loop.get_monotonic_time() + max_delay;
  if (is_closed_ || (flush_timer_.is_pending() && flush_time_ <= time)) return;
  flush_time_ = time;
  flush_timer_.start_at(time, [this] { flush(); });
}

void ResolutionQueue::flush() {
  if (!batches_.empty() && !is_closed_ && !is_held_)
    flushes_.spawn(ignore_outcome(propose_with_resolutions({})));
}

Task<Result<std::any>> ResolutionQueue::propose(std::string command) {
  if (is_held_) return propose_after_hold(std::move(command));
  if (batches_.empty()) return replica_.propose(term_, std::move(command));
  return propose_with_resolutions(std::move(command));
}

Task<Result<std::any>> ResolutionQueue::propose_with_resolutions(std::string command) {
  // A refused batch is queued again before spawn returns. `command` must not precede it.
  for (std::size_t batch_count = batches_.size(); batch_count > 1; --batch_count) {
    flushes_.spawn(ignore_outcome(propose_with_first_batch({})));
    if (batches_.size() == batch_count)
      co_return is_closed_ ? Error::kNotLeader : Error::kOverloaded;
  }
  co_return co_await propose_with_first_batch(std::move(command));
}

Task<Result<std::any>> ResolutionQueue::propose_with_first_batch(std::string command) {
  if (batches_.empty()) co_return co_await replica_.propose(term_, std::move(command));
  flush_timer_.cancel();
  std::string resolution_batch = std::move(batches_.front());
  batches_.pop_front();
  command += resolution_batch;
  auto applied = co_await replica_.propose(term_, std::move(command));
  // The term may continue after a refusal, such as one during a transfer that then fails.
  if (!applied && !applied.has_error(Error::kInterrupted)) {
    batches_.push_front(std::move(resolution_batch));
    schedule_flush(shard_.options.max_resolution_delay);
  }
  co_return applied;
}

Task<Result<std::any>> ResolutionQueue::propose_after_hold(std::string command) {
  hit_probe<"snapshot.proposal_held">();
  const runtime::Promise<Result<std::any>> outcome(shard_.loop);
  held_proposals_.push_back({std::move(command), outcome});
  co_return co_await outcome.get_future();
}

// The first proposal carries the resolutions of the whole hold. A message that is delayed between
// two partitions gives the same order.
void ResolutionQueue::end_hold() {
  if (!std::exchange(is_held_, false)) return;
  for (HeldProposal& held : std::exchange(held_proposals_, {})) {
    flushes_.spawn(forward_outcome(propose(std::move(held.command)), held.outcome));
  }
  flush();
}

runtime::Future<Result<std::any>> ResolutionQueue::end_hold_with(std::string command) {
  const runtime::Promise<Result<std::any>> outcome(shard_.loop);
  flushes_.spawn(forward_outcome(replica_.propose(term_, std::move(command)), outcome));
  end_hold();
  return outcome.get_future();
}

void ResolutionQueue::on_resolved(AttemptId attempt) {
  pending_commits_.erase(attempt);
  if (const auto waiters = waiters_.extract(attempt)) {
    for (const auto& applied : waiters.mapped()) applied.set_value({});
  }
}

void ResolutionQueue::close() {
  is_closed_ = true;
  is_held_ = false;
  for (const HeldProposal& held : std::exchange(held_proposals_, {})) {
    held.outcome.set_value(Error::kNotLeader);
  }
  flush_timer_.cancel();
  flushes_.cancel_all();
  for (const auto& [attempt, waiters] : waiters_) {
    for (const auto& applied : waiters) applied.set_value(Error::kInterrupted);
  }
}

}  // namespace tetherfs::metadata
