#pragma once

#include <cstdint>
#include <optional>

#include "metadata/projects/known_projects.h"
#include "metadata/projects/retagger.h"
#include "metadata/trash/trash_collector.h"

namespace tetherfs::metadata {

// The leader's exchange with the control group: it sends the counters that have changed, logs the
// quotas and totals of the reply, and passes its other parts to the Retagger and the
// TrashCollector.
class UsageReporter {
 public:
  // The arguments must outlive the reporter.
  UsageReporter(LeaderTerm& term, Retagger& retagger, TrashCollector& trash_collector)
      : term_(term), retagger_(retagger), trash_collector_(trash_collector) {}

  void start();
  [[nodiscard]] KnownProjects& get_known_projects() { return known_projects_; }

  Task<Result<void>> handle_get_project(const proto::GetProjectRequest& request,
                                        proto::GetProjectReply& reply);

 private:
  // What the control group's leader knows of this partition. Any failure starts another.
  struct Session {
    std::uint64_t id = 0;
    std::uint64_t last_sequence = 0;
    bool lacks_totals = false;  // It has quotas, and the last reply has omitted some partition.
    UsageTable::Counters counters;
    std::optional<LogIndex> scanned_index;  // `counters` has all changes up to this index.
    std::optional<std::uint64_t> quota_version;
  };

  // Adds the objects that an earlier release has stored to the counters.
  Task<void> count_objects();
  Task<void> report_periodically();
  Task<Result<void>> send_report();
  // Also updates session_.counters.
  Task<void> add_changed_counters(proto::ReportUsageRequest& report);
  Task<Result<void>> log_quotas(const proto::ReportUsageReply& reply);

  LeaderTerm& term_;
  Retagger& retagger_;
  TrashCollector& trash_collector_;
  Session session_;
  KnownProjects known_projects_{term_.state};
  std::optional<Usage> file_system_usage_;
};

}  // namespace tetherfs::metadata
