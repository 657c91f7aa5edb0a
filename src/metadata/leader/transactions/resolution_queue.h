#pragma once

#include <any>
#include <deque>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "metadata/leader/transactions/wait_queue.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {

// The resolutions and forgotten commits that a leader has not appended yet. The next command
// carries them, so that they cost no message and no sync.
//
// Few requests wait for a queued commit: a read adds its effect (PendingCommits), and a command
// follows it in the log.
class ResolutionQueue {
 public:
  ResolutionQueue(ShardContext& shard, replication::Replica& replica, Term term,
                  PendingCommits& pending_commits, WaitQueue& wait_queue);

  // Each result is ready once the resolution is applied, or is Error::kInterrupted.
  // `steps` are those that `resolution` applies.
  runtime::Future<Result<void>> add_commit(
      const proto::IntentResolutionBatch::Resolution& resolution, Steps steps);
  // Drops whatever the attempt has in this partition. Its locks are held until the next command.
  runtime::Future<Result<void>> add_abort(AttemptId attempt);
  void add_forgotten_commit(const proto::AttemptId& attempt);

  // Appends the serialized PartitionCommand `command`, with everything that is queued.
  Task<Result<std::any>> propose(std::string command);
  // Appends what is queued now.
  void flush();

  // From start_hold to end_hold, nothing is appended. Proposals wait in their order.
  void start_hold() { is_held_ = true; }
  void end_hold();
  // As end_hold, but first appends `command` without any queued resolution.
  runtime::Future<Result<std::any>> end_hold_with(std::string command);

  void on_resolved(AttemptId attempt);
  // Ends the term. The replica is not used afterwards.
  void close();

 private:
  struct HeldProposal {
    std::string command;
    runtime::Promise<Result<std::any>> outcome;
  };

  Task<Result<std::any>> propose_after_hold(std::string command);
  runtime::Future<Result<void>> add_resolution(
      const proto::IntentResolutionBatch::Resolution& resolution);
  void add_to_batch(const proto::PartitionCommand& command, runtime::Duration max_delay);
  void schedule_flush(runtime::Duration max_delay);
  Task<Result<std::any>> propose_with_resolutions(std::string command);
  Task<Result<std::any>> propose_with_first_batch(std::string command);

  ShardContext& shard_;
  replication::Replica& replica_;
  Term term_;
  PendingCommits& pending_commits_;
  WaitQueue& wait_queue_;
  // PartitionCommands that have only a resolution batch. A parser merges concatenated messages.
  // There are several only after a refusal. Each fits into a command.
  std::deque<std::string> batches_;
  absl::btree_map<AttemptId, absl::InlinedVector<runtime::Promise<Result<void>>, 1>> waiters_;
  runtime::Timer flush_timer_;
  runtime::MonotonicTime flush_time_;
  std::vector<HeldProposal> held_proposals_;
  bool is_held_ = false;
  bool is_closed_ = false;
  runtime::TaskScope flushes_;
};

}  // namespace tetherfs::metadata
