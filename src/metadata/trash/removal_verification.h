#pragma once

#include <deque>

#include "metadata/leader/leader_term.h"

// A removal takes the project that its directory has stored, which is outdated until a retag has
// reached the directory. The removal stays unverified until the leader knows that no retag was
// running, or has found the project from the directory's ancestors.
namespace tetherfs::metadata {

// Moves the entry of each unverified removal up to `max_index` to the trash of its true project.
Task<Result<void>> verify_removals(LeaderTerm& term, LogIndex max_index);

// Ends the unverified removals in the background, without a query while no retag is running.
class RemovalVerifier {
 public:
  explicit RemovalVerifier(LeaderTerm& term) : term_(term) {}

  void start();
  // Takes ReportUsageReply.are_projects_current, and the time before the report was sent.
  void record_reply(bool are_projects_current, runtime::MonotonicTime send_time);

 private:
  struct Checkpoint {
    runtime::MonotonicTime time;
    LogIndex applied_index = 0;
  };

  Task<void> verify_periodically();

  LeaderTerm& term_;
  LogIndex suspect_index_ = 0;  // A retag may have been running at any removal up to this one.
  runtime::MonotonicTime current_time_;  // Of the last report that found the projects current.
  std::deque<Checkpoint> checkpoints_;
};

}  // namespace tetherfs::metadata
