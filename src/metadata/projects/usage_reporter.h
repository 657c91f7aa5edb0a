#pragma once

#include <cstdint>
#include <optional>

#include "metadata/projects/retagger.h"

namespace tetherfs::metadata {

// The leader's exchange with the control group: it sends the counters that have changed, logs the
// quotas and totals of the reply, and passes the project roots to the Retagger.
class UsageReporter {
 public:
  // Both arguments must outlive the reporter.
  UsageReporter(LeaderTerm& term, Retagger& retagger) : term_(term), retagger_(retagger) {}

  void start();

  Task<Result<void>> handle_get_project(const proto::GetProjectRequest& request,
                                        proto::GetProjectReply& reply);

 private:
  // What the control group's leader knows of this partition. Any failure starts another.
  struct Session {
    std::uint64_t id = 0;
    std::uint64_t last_sequence = 0;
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
  Session session_;
  std::optional<Usage> file_system_usage_;
};

}  // namespace tetherfs::metadata
