#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <vector>

#include "metadata/leader/inherited_orphans.h"
#include "metadata/leader/leader_term.h"
#include "metadata/leader/open_objects.h"
#include "metadata/sealing/tree_purger.h"

namespace tetherfs::metadata {

// Frees each orphan that no client has reported as open for 1.75 grace periods. The excess covers
// the time from a client's last report to its loss of contact, and from its return to its next
// report. Time is measured on this leader's monotonic clock alone. InheritedOrphans adds up that of
// several leaders.
class OrphanCollector {
 public:
  OrphanCollector(LeaderTerm& term, TreePurger::MutationHandler handle_mutation);

  void start();

  // `request` must outlive the Task.
  Task<Result<proto::ReportOpenReply>> handle_report(const proto::ReportOpenRequest& request);
  [[nodiscard]] bool renew_report(std::uint64_t client) {
    return open_objects_.renew_report(client);
  }

 private:
  struct Checkpoint {
    runtime::Duration time;  // Since the term began.
    LogIndex applied_index = 0;
  };

  Task<void> collect_periodically();
  // Returns the partitions in which a forced recovery may yet undo the replacement of an item. The
  // repair of the tree then needs that orphan.
  Task<std::set<GroupId>> find_suspect_partitions(const std::vector<OrphanQueue::Item>& items);
  // Returns false if a proposal has failed.
  Task<bool> collect_up_to(LogIndex max_index);

  LeaderTerm& term_;
  runtime::Duration grace_period_;
  TreePurger tree_purger_;
  std::deque<Checkpoint> checkpoints_;
  OrphanQueue::Item last_collected_;
  OpenObjects open_objects_{term_.state};
  InheritedOrphans inherited_orphans_{term_};
};

}  // namespace tetherfs::metadata
