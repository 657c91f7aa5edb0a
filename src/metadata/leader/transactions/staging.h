#pragma once

#include <optional>

#include "metadata/leader/transactions/attempt_registry.h"

// The parallel commit. The home partition logs a *staging record*, which locks all that the
// mutation reads there, while the participants log their intents. The locks fix the mutation's
// result, so the commit point is the instant at which all those records are durable.
//
// The leader then replies, and records the commit with a later command. If it fails before that,
// its successor finds the staging record and computes the same result from the participants'
// intents and provisional commit records. No participant may therefore learn of an abort while the
// record exists.
namespace tetherfs::metadata {

// An attempt of this term whose staging record has been applied. It is unstaged after
// ServiceOptions::intent_timeout, so that a slow participant does not block its home partition.
class StagedAttempt {
 public:
  StagedAttempt(LeaderTerm& term, AttemptRegistry& registry, AttemptId attempt);

  // Ends the attempt and returns the reply if the prepared steps of `command` have committed it.
  // The term must be active.
  [[nodiscard]] std::optional<proto::ReplyRecord> try_commit(const proto::MutateCommand& command);

  // Erases the staging record ahead of any later command. The attempt may go on without it.
  void unstage();
  // After an error the attempt may still commit. Call at most once.
  Task<Result<void>> wait_until_unstaged();

 private:
  LeaderTerm& term_;
  AttemptRegistry& registry_;
  AttemptId attempt_;
  runtime::Timer timeout_;
  std::optional<runtime::Future<Result<void>>> unstaged_;
};

// Commits or aborts each attempt that an earlier leader has left staged.
void recover_staged_attempts(LeaderTerm& term, AttemptRegistry& registry);

}  // namespace tetherfs::metadata
