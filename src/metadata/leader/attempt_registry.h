#pragma once

#include <optional>
#include <set>

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// The home partition's knowledge of its attempts, and the delivery of their decisions.
//
// An attempt is in progress while it is in this leader's memory, committed if it has a commit
// record, and otherwise aborted. That is safe because only this leader, in this term, can append
// the commit.
class AttemptRegistry {
 public:
  explicit AttemptRegistry(LeaderTerm& term) : term_(term) {}

  // Delivers the decisions that earlier leaders left.
  void start();

  [[nodiscard]] AttemptId begin_attempt();
  // Call only when no commit of the plan's attempt is pending in the log. Tells its participants,
  // of an abort even after the term has ended.
  void end_attempt(const proto::Plan& plan, std::optional<proto::CommitRecord> commit);

  Task<Result<proto::InquireReply>> handle_inquire(const proto::InquireRequest& request);

 private:
  Task<void> deliver_decision(const proto::AttemptId& attempt,
                              const proto::CommitRecord::Participant& participant);
  Task<void> deliver_commit(proto::CommitRecord commit);
  Task<void> forget_delivered_commits();

  LeaderTerm& term_;
  std::uint64_t last_counter_ = 0;
  std::set<AttemptId> attempts_in_progress_;
  std::vector<proto::AttemptId> delivered_commits_;
  bool is_forgetting_ = false;
};

}  // namespace tetherfs::metadata
