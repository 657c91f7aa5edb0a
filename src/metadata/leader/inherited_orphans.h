#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

inline constexpr std::size_t kMaxOrphansPerCommand = 256;

// Lets orphans expire although no leader lasts for their whole timeout.
//
// A new leader makes the queued orphans the *cohort*, unless an earlier one is unfinished. Each
// leader logs how long it has received reports for that cohort, and requeues a reported member
// before it answers. The members that remain have thus had no answered report in the logged time,
// which is at most the real time.
class InheritedOrphans {
 public:
  explicit InheritedOrphans(LeaderTerm& term) : term_(term) {}

  // Run it at the start of the term. No report may be answered while is_loading.
  Task<void> load_cohort();
  [[nodiscard]] bool is_loading() const { return is_loading_; }

  // Succeeds once no object of `report` is a member.
  Task<Result<void>> requeue_reported(const proto::ReportOpenRequest& report);

  // Counts `interval`, which this leader has just spent receiving reports. Returns the cohort's
  // highest queue index once the total has reached `timeout`.
  Task<std::optional<LogIndex>> add_waited_time(runtime::Duration interval,
                                                runtime::Duration timeout);
  // Call when the cohort has been collected.
  void clear_cohort() { queue_indexes_ = {}; }

 private:
  LeaderTerm& term_;
  proto::OrphanCohort cohort_;                                  // As of the start of the term.
  absl::flat_hash_map<std::uint64_t, LogIndex> queue_indexes_;  // By member.
  bool is_loading_ = false;
  // Both within this term.
  runtime::Duration waited_time_{};
  runtime::Duration logged_time_{};
};

}  // namespace tetherfs::metadata
