#pragma once

#include <set>
#include <vector>

#include "metadata/leader/leader_term.h"
#include "rpc/wait_profile.h"

namespace tetherfs::metadata {

// A leader's side of attempts that another leader, or this one, coordinates.
class Participant {
 public:
  explicit Participant(LeaderTerm& term) : term_(term) {}

  // Fails with Error::kConflict if the intent is not proposed before `expiry_time`.
  Task<Result<proto::PrepareReply>> handle_prepare(const proto::PrepareRequest& request,
                                                   runtime::MonotonicTime expiry_time,
                                                   rpc::WaitProfile& profile);
  // Succeeds once the decision is durable, so that the home partition may forget it.
  Task<Result<void>> handle_resolve(const proto::ResolveRequest& request);
  Task<Result<proto::FenceAttemptReply>> handle_fence(const proto::FenceAttemptRequest& request);

  // Ensures that the home partition is asked about every intent that outlasts the intent timeout,
  // and about every provisional commit record that no later commit erases.
  void watch_intents();

 private:
  runtime::Future<Result<void>> queue_resolution(const proto::ResolveRequest& request);
  // Inquires about each attempt of `table` that is older than `timeout`, until the table is empty.
  template <typename Table>
  Task<void> inquire_periodically(const Table& table, runtime::Duration timeout, bool& is_running);
  Task<void> inquire(AttemptId attempt);
  Task<void> detect_stalled_intents();

  LeaderTerm& term_;
  std::set<AttemptId> inquiries_in_progress_;
  bool is_watching_intents_ = false;
  bool is_watching_provisional_commits_ = false;
  bool is_detecting_stalls_ = false;
};

}  // namespace tetherfs::metadata
