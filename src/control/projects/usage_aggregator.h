#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "protocol/usage.h"
#include "runtime/event_loop.h"

namespace tetherfs::control {

// The sums of the partitions' usage reports, in the memory of the control group's leader. It does
// no I/O. A new leader starts empty, and each partition then sends all its counters again.
class UsageAggregator {
 public:
  // `table` must outlive the aggregator. Its owner may change it between calls.
  explicit UsageAggregator(const proto::ProjectTable& table) : table_(table) {}

  // Call before each of the other functions.
  void set_partition_count(std::size_t partition_count);
  // While `fill_percent` is above the table's limit, replies evict ever younger trash, in steps. A
  // step needs a recent report of every partition, and waits while `fill_percent` falls.
  void update_eviction_time(double fill_percent, Timestamp wall_time, runtime::MonotonicTime now);

  // A report may arrive twice, or after later ones.
  [[nodiscard]] proto::ReportUsageReply handle_report(const proto::ReportUsageRequest& report,
                                                      runtime::MonotonicTime now);
  [[nodiscard]] proto::GetUsageReply get_usage(const proto::GetUsageRequest& request,
                                               runtime::MonotonicTime now);

 private:
  // Counts the accepted reports of all partitions from 1.
  using ReportIndex = std::uint64_t;
  using Counters = absl::btree_map<protocol::UsageScope, protocol::Usage>;

  struct PartitionReports {
    Term term = 0;
    std::uint64_t session = 0;
    std::uint64_t sequence = 0;  // 0 before the first report.
    runtime::MonotonicTime report_time;
    runtime::MonotonicTime previous_report_time;
    ReportIndex last_index = 0;
    // Of the session's report before the last, or 0. The last one shows a later state than this.
    ReportIndex previous_index = 0;
    std::uint64_t applied_version = 0;
    bool is_complete = false;
    std::optional<Timestamp> oldest_trash_time;
    Counters counters;
  };
  struct QuotaTotal {
    int table_index = 0;
    protocol::Usage usage;
    ReportIndex change_index = 0;
  };

  void follow_table();
  void record_report(const proto::ReportUsageRequest& report, PartitionReports& partition);
  [[nodiscard]] bool has_late_report(runtime::MonotonicTime now) const;
  void clear_partition(PartitionReports& partition);
  void add_usage(protocol::UsageScope scope, protocol::Usage change);
  [[nodiscard]] proto::ReportUsageReply make_reply(const proto::ReportUsageRequest& report) const;

  const proto::ProjectTable& table_;
  std::optional<std::uint64_t> followed_version_;
  std::vector<PartitionReports> partitions_;
  Counters totals_;
  protocol::Usage file_system_usage_;
  absl::btree_map<protocol::UsageScope, QuotaTotal> quota_totals_;
  std::size_t complete_count_ = 0;
  Timestamp eviction_time_;
  runtime::MonotonicTime next_eviction_step_time_;
  double last_fill_percent_ = 0;  // When the last step was due.
  runtime::MonotonicTime retag_memory_end_time_;
  ReportIndex last_index_ = 0;
  ReportIndex completion_index_ = 0;     // Of the report that last made the totals complete.
  ReportIndex session_start_index_ = 0;  // Of the newest session's first report.
  std::map<std::uint64_t, ReportIndex>
      retag_indexes_;  // By project: the last report that names it.
};

}  // namespace tetherfs::control
