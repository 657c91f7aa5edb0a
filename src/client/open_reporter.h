#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include <absl/container/btree_map.h>

#include "client/open_set.h"
#include "client/session.h"
#include "runtime/task_scope.h"

namespace tetherfs::client {

// Keeps retained objects from being collected as orphans. A round of reports starts every third of
// the orphan grace period and is spread over a quarter of that interval, unless reports are
// overdue. It skips objects that were retained only just, so a short open costs no request, and
// every object is still reported within half of the grace period. A round normally sends one
// heartbeat for the partitions without a change, and one request to each server with the changes
// since the last round.
//
// It omits each file whose size watch has just confirmed that it has a name. An orphan is kept for
// as long from the loss of its name as from a report, so that confirmation is as good as one.
class OpenReporter {
 public:
  // Retains an object during its lifetime.
  class Guard {
   public:
    Guard(OpenReporter& reporter, ObjectId object) : reporter_(reporter), object_(object) {
      reporter_.retain(object_);
    }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { reporter_.release(object_); }

   private:
    OpenReporter& reporter_;
    const ObjectId object_;
  };

  explicit OpenReporter(Session& session) : session_(session) {}

  void retain(ObjectId object);
  // Does nothing if `object` is not retained.
  void release(ObjectId object);
  // For objects that a predecessor has retained, whose next report may be due.
  void report_at_once();

 private:
  struct Retention {
    std::uint64_t count = 0;
    runtime::MonotonicTime start_time;
  };

  Task<void> report_while_retained();
  // Starts a round in each set that has objects, and erases the others.
  void update_sets(runtime::MonotonicTime max_start_time);
  Task<void> renew_unchanged_sets();
  Task<void> report_to_server(ServerId server, std::vector<GroupId> partitions,
                              runtime::Duration delay, runtime::MonotonicTime deadline);
  // Returns whether there were due reports, and all have succeeded.
  Task<bool> send_batch(ServerId server, const std::vector<GroupId>& partitions,
                        runtime::MonotonicTime deadline);
  Task<void> report_to_partition(GroupId partition, runtime::MonotonicTime deadline);
  [[nodiscard]] proto::ReportOpenRequest make_report(GroupId partition, std::size_t max_id_count);

  Session& session_;
  absl::btree_map<ObjectId, Retention> retentions_;  // The order groups objects by partition.
  std::map<GroupId, OpenSet> sets_;
  std::uint64_t last_version_ = 0;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
