#pragma once

#include "metadata/apply.h"

namespace tetherfs::metadata {

// Applies the parts of one log entry that belong to mutations and their attempts.
class TransactionApplier {
 public:
  TransactionApplier(PartitionState& state, ApplyPoint point, AppliedCommand& applied)
      : state_(state), point_(point), applied_(applied) {}

  // The commit point of a mutation that is not staged: its conditions, its effect in this
  // partition, its decision for the other partitions and its stored reply are one log entry.
  [[nodiscard]] MutateOutcome apply_mutation(const proto::MutateCommand& command);
  // Returns false, without an effect, unless the mutation waits for nothing but prepares.
  [[nodiscard]] bool stage_mutation(const proto::MutateCommand& command);

  [[nodiscard]] PrepareOutcome prepare_step(const proto::PrepareRequest& request);
  // An intent that the decision does not name is dropped even if its attempt committed: it is a
  // late duplicate of a prepare, or a step that the commit did not need.
  void resolve_attempt(const proto::ResolveRequest& request);
  [[nodiscard]] proto::FenceAttemptReply fence_attempt(AttemptId attempt);
  void apply_resolution_batch(const proto::IntentResolutionBatch& resolution_batch);

 private:
  [[nodiscard]] PreparedSteps list_prepared_steps(AttemptId attempt) const;
  Result<StepResult> reserve_id(Step& step);
  void resolve_intents(AttemptId attempt, const proto::Decision& decision,
                       bool keeps_provisional_records);
  std::optional<proto::CommitRecord> commit_intents(const Execution& execution);
  void record_staged_commit(const proto::StagedCommit& commit, const proto::Decision& decision);

  PartitionState& state_;
  ApplyPoint point_;
  AppliedCommand& applied_;
};

}  // namespace tetherfs::metadata
