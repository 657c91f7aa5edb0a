#pragma once

#include <optional>

#include <absl/container/btree_set.h>

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// The home partition's knowledge of its attempts, and the delivery of their decisions.
//
// An attempt is in progress while it is staged or in this leader's memory, committed if it has a
// commit record, and otherwise aborted. That is safe because only this leader, in this term, can
// stage it or append its commit.
class AttemptRegistry {
 public:
  explicit AttemptRegistry(LeaderTerm& term) : term_(term) {}

  // Delivers the decisions that earlier leaders left.
  void start();

  [[nodiscard]] AttemptId begin_attempt();
  // Call only when the plan's attempt is not staged and has no command pending in the log. Tells
  // its participants, of an abort even after the term has ended.
  void end_attempt(const proto::Plan& plan, std::optional<proto::CommitRecord> commit);
  // Tells the participants of a commit that the ResolutionQueue has accepted.
  void end_staged_attempt(const proto::CommitRecord& commit);

  Task<Result<proto::InquireReply>> handle_inquire(const proto::InquireRequest& request);

 private:
  Task<void> deliver_commit(proto::CommitRecord commit,
                            std::optional<AttemptId> oldest_unrecorded = std::nullopt);

  LeaderTerm& term_;
  std::uint64_t last_counter_ = 0;
  absl::btree_set<AttemptId> attempts_in_progress_;
};

}  // namespace tetherfs::metadata
