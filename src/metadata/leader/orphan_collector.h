#pragma once

#include <cstdint>
#include <deque>

#include <absl/container/flat_hash_set.h>

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// Frees each orphan after a grace period in which no client reported it open. Time is measured on
// this leader's monotonic clock alone, so a new leader waits one whole period.
class OrphanCollector {
 public:
  explicit OrphanCollector(LeaderTerm& term);

  void start() { term_.spawn(collect_periodically()); }

  void handle_report(const proto::ReportOpenRequest& request);

 private:
  struct Checkpoint {
    runtime::Duration time;  // Since the term began.
    LogIndex applied_index = 0;
  };

  Task<void> collect_periodically();
  Task<void> collect_up_to(LogIndex max_index);

  LeaderTerm& term_;
  runtime::Duration grace_period_;
  std::deque<Checkpoint> checkpoints_;
  OrphanQueue::Item last_collected_;

  // A report protects its objects for one to two periods.
  absl::flat_hash_set<std::uint64_t> reported_in_this_period_;
  absl::flat_hash_set<std::uint64_t> reported_in_previous_period_;
};

}  // namespace tetherfs::metadata
