#pragma once

#include <set>

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// A leader's side of attempts that another leader, or this one, coordinates.
class Participant {
 public:
  explicit Participant(LeaderTerm& term) : term_(term) {}

  Task<Result<proto::PrepareReply>> handle_prepare(const proto::PrepareRequest& request);
  // Succeeds once the decision is durable, so that the home partition may forget it.
  Task<Result<void>> handle_resolve(const proto::ResolveRequest& request);

  // Ensures that the home partition is asked about every intent that outlasts the intent timeout.
  void watch_intents();

 private:
  Task<void> inquire_about_old_intents();
  Task<void> inquire(AttemptId attempt);

  LeaderTerm& term_;
  std::set<AttemptId> inquiries_in_progress_;
  bool is_watching_ = false;
};

}  // namespace tetherfs::metadata
