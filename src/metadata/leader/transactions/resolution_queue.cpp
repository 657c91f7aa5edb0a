#include "metadata/leader/transactions/resolution_queue.h"

#include <chrono>
#include <utility>

#include "base/units.h"
#include "metadata/small_arena.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxQueuedBytes = 16 * kKibibyte;
constexpr runtime::Duration kMaxForgetDelay = std::chrono::milliseconds(200);

Task<void> ignore_outcome(Task<Result<std::any>> proposal) { std::ignore = co_await proposal; }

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
  if (!batches_.empty() && !is_closed_)
    flushes_.spawn(ignore_outcome(propose_with_resolutions({})));
}

Task<Result<std::any>> ResolutionQueue::propose(std::string command) {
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

void ResolutionQueue::on_resolved(AttemptId attempt) {
  pending_commits_.erase(attempt);
  if (const auto waiters = waiters_.extract(attempt)) {
    for (const auto& applied : waiters.mapped()) applied.set_value({});
  }
}

void ResolutionQueue::close() {
  is_closed_ = true;
  flush_timer_.cancel();
  flushes_.cancel_all();
  for (const auto& [attempt, waiters] : waiters_) {
    for (const auto& applied : waiters) applied.set_value(Error::kInterrupted);
  }
}

}  // namespace tetherfs::metadata
