#pragma once

#include <optional>
#include <vector>

#include "metadata/leader/transactions/cycle_detector.h"
#include "metadata/leader/transactions/staging.h"
#include "metadata/leases/pending_change.h"
#include "metadata/operations/mutations.h"
#include "metadata/small_arena.h"
#include "metadata/writers/mutation_barrier.h"
#include "rpc/wait_profile.h"

namespace tetherfs::metadata {

// Runs one mutation on the leader of its home partition.
//
//   1. Run the operation against the applied state, without effect, to learn what it needs. If it
//      publishes a file that has writers, release all intents and run the writer barrier.
//   2. Prepare each step of another partition: an intent that checks the step and holds its lock.
//   3. For a directory that changes parent, and only after its intent is durable, read the links
//      from the new parent to the root (CycleDetector). A move that is proved to be a cycle
//      beforehand skips 2 and 3.
//   4. Recall what it changes in this partition, and propose it with the results of 2 and 3.
//      Applying that entry runs the operation again and is the commit point. If the state has
//      changed so that more is needed, go to 1.
//   5. Tell the participants, after the reply.
//
// A mutation within one partition needs step 4 alone and holds no lock. If this leader fails before
// the commit, participants learn from its successor that the attempt is aborted. If it fails after
// the commit, the successor finds the commit record and performs step 5.
//
// A first attempt that needs no step 3 is also staged during step 2, and if the operation then
// succeeds, it is committed without step 4. staging.h describes that commit and its recovery.
class Coordinator {
 public:
  // `directory_partition` is set for a new directory that belongs in another partition.
  Coordinator(LeaderTerm& term, AttemptRegistry& registry, WriterMonitor& writers,
              SubtreeBarriers& subtrees, const proto::Request& request, Priority priority,
              std::optional<GroupId> directory_partition);

  // An Error is not the mutation's answer: the client must send it again.
  Task<Result<proto::ReplyRecord>> run();
  // Adopts the expiry of `retry`, a later transmission of the same mutation.
  void extend_expiry(const proto::Request& retry);
  [[nodiscard]] const rpc::WaitProfile& get_profile() const { return profile_; }

 private:
  Task<Result<void>> run_if_authorized(Task<Result<void>> barrier);
  // Error::kConflict means that the attempt must restart.
  Task<Result<proto::ReplyRecord>> run_attempt();
  // Fails with Error::kInterrupted if a later leader may still commit the attempt.
  Task<Result<void>> abort_attempt();
  void end_attempt();
  [[nodiscard]] bool is_expired() const;

  // Begins the recall if nothing else is needed, or if the attempt is to be staged.
  [[nodiscard]] Prerequisites find_prerequisites();
  void begin_recall(const std::optional<MutationResult>& result, const Execution& execution);
  [[nodiscard]] bool can_stage(const Steps& local_steps) const;
  void begin_staging_recall(Steps local_steps);
  void count_outdated_recall();
  [[nodiscard]] std::string_view describe_prerequisites(const Prerequisites& prerequisites) const;
  Task<Result<void>> satisfy_prerequisites(Prerequisites prerequisites);
  Task<Result<void>> flush_object(EntryTarget object);
  Task<Result<void>> acquire_move_slot();
  Task<Result<void>> prepare_steps(std::vector<Step> steps);
  Task<Result<void>> stage_attempt();
  Task<Result<void>> prepare_step(const Step& step, bool is_only_lock);
  Task<Result<void>> validate_ancestors(DirectoryMove move);

  LeaderTerm& term_;
  AttemptRegistry& registry_;
  SmallArena arena_;
  proto::PartitionCommand& command_;
  const proto::Mutation& mutation_;
  const proto::Request& request_;
  proto::Plan& plan_;  // Part of command_.
  MutationBarrier barrier_;
  std::optional<EntryTarget> unflushed_object_;  // Its leader has refused a prepare.
  runtime::MonotonicTime deadline_;
  // After this the caller may have been killed and run again, so the mutation must not commit.
  runtime::MonotonicTime expiry_time_;
  Priority priority_;
  WaitQueue::Waiter waiter_;
  CycleDetector cycle_detector_;
  MoveAdmission::Slot move_slot_;
  std::optional<proto::CommitRecord> commit_;
  std::optional<StagedAttempt> staged_attempt_;
  bool is_first_attempt_ = true;
  bool stages_next_round_ = false;
  // The lock of an older request that ended an attempt. The next attempt requests it alone, and so
  // may wait for it in order of age instead of restarting again.
  std::optional<Lock> contended_lock_;
  int prepare_round_count_ = 0;
  PendingChange change_{term_.leases};
  int outdated_recall_count_ = 0;
  rpc::WaitProfile profile_{term_.shard.loop};
};

}  // namespace tetherfs::metadata
