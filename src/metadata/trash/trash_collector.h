#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "metadata/leader/leader_term.h"
#include "metadata/trash/removal_verification.h"

namespace tetherfs::metadata {

// Logs the trash policies of the control group, and erases the entries that have outlived them or
// whose space is needed.
//
// A hold is soft state. A new leader expires nothing for one hold period, in which restores renew
// theirs.
//
// An entry expires once both the wall clock and the partition's ticks show that its retention has
// passed. The ticks follow the monotonic clocks of the leaders, so no wrong wall clock shortens it.
class TrashCollector {
 public:
  explicit TrashCollector(LeaderTerm& term) : term_(term) {}

  void start();

  void hold_entries(const proto::Query& query);

  // `policies` has all projects.
  Task<Result<void>> log_policies(
      const google::protobuf::RepeatedPtrField<proto::TrashPolicy>& policies);
  // As in ReportUsageRequest and ReportUsageReply.
  [[nodiscard]] std::optional<Timestamp> get_oldest_time() const {
    return has_snapshots() ? std::nullopt : oldest_time_;
  }
  void set_eviction_time(Timestamp time) { eviction_time_ = time; }
  [[nodiscard]] RemovalVerifier& get_removal_verifier() { return removal_verifier_; }

 private:
  // Maps the first removal time that a hold covers to the end of that hold.
  using Holds = std::map<Timestamp, runtime::MonotonicTime>;

  // A purge for space could then empty the trash and free nothing.
  [[nodiscard]] bool has_snapshots() const { return term_.state.epochs.get_count() != 0; }
  [[nodiscard]] Timestamp get_eviction_time() const {
    return has_snapshots() ? Timestamp() : eviction_time_;
  }

  Task<void> collect_periodically();
  Task<void> count_ticks();
  // Returns the removal time of the oldest entry that remains.
  Task<std::optional<Timestamp>> collect_project(std::uint64_t project);
  // Erases entries from `first_key` on. Returns false if it has erased none.
  Task<bool> expire_batch(TrashKey first_key);
  // Returns the latest removal time at which an entry of `project` may have expired.
  [[nodiscard]] Timestamp compute_expiry_time(std::uint64_t project) const;
  // Returns the latest removal time of an entry of `project` that no restore holds.
  [[nodiscard]] Timestamp compute_unheld_time(std::uint64_t project);
  [[nodiscard]] bool has_ticks_of_retention(const TrashKey& key) const;

  LeaderTerm& term_;
  RemovalVerifier removal_verifier_{term_};
  // The wall time at the start of each pass of the last hold period, and of the pass before those.
  std::deque<Timestamp> wall_times_;
  bool has_waited_for_holds_ = false;
  std::map<std::uint64_t, Holds> holds_;  // By project.
  std::set<std::uint64_t> removed_projects_;
  std::optional<Timestamp> oldest_time_;
  Timestamp eviction_time_;
};

}  // namespace tetherfs::metadata
