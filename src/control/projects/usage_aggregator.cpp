#include "control/projects/usage_aggregator.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <spdlog/spdlog.h>

#include "protocol/conversions.h"
#include "protocol/trash.h"

namespace tetherfs::control {
namespace {

using protocol::Usage;
using protocol::UsageScope;

constexpr runtime::Duration kSilenceTimeout = std::chrono::seconds(10);
// A step that a removal has prepared before a retag ended is resolved well within this time.
constexpr runtime::Duration kRetagMemory = std::chrono::seconds(30);
// Each step evicts this part of the range from the oldest entry to the present, and at least one
// interval. The interval covers the deletion of the chunks and the next poll of the disks.
constexpr int kEvictionStepDivisor = 8;
constexpr runtime::Duration kEvictionInterval = std::chrono::seconds(10);

}  // namespace

void UsageAggregator::set_partition_count(std::size_t partition_count) {
  for (std::size_t index = partition_count; index < partitions_.size(); ++index) {
    clear_partition(partitions_[index]);
  }
  partitions_.resize(partition_count);
}

void UsageAggregator::update_eviction_time(double fill_percent, Timestamp wall_time,
                                           runtime::MonotonicTime now) {
  const std::uint32_t max_percent = table_.trash_eviction_percent() != 0
                                        ? table_.trash_eviction_percent()
                                        : protocol::kDefaultTrashEvictionPercent;
  if (fill_percent <= max_percent || next_eviction_step_time_ == runtime::MonotonicTime()) {
    eviction_time_ = {};
    last_fill_percent_ = 0;
    // A new leader thus has the reports of all partitions before its first step.
    next_eviction_step_time_ = now + kEvictionInterval;
  }
  // The first step also needs a level that has not fallen since it passed the limit.
  if (last_fill_percent_ == 0 && fill_percent > max_percent) last_fill_percent_ = fill_percent;
  if (now < next_eviction_step_time_) return;
  next_eviction_step_time_ = now + kEvictionInterval;
  // The deletions of an earlier step may take longer than an interval.
  if (std::exchange(last_fill_percent_, fill_percent) > fill_percent) return;
  Timestamp oldest_time = Timestamp::max();
  for (const PartitionReports& partition : partitions_) {
    if (partition.sequence == 0 || now >= partition.report_time + kSilenceTimeout) return;
    oldest_time = std::min(oldest_time, partition.oldest_trash_time.value_or(oldest_time));
  }
  if (oldest_time > Timestamp::max() - kEvictionInterval) return;
  eviction_time_ =
      oldest_time + std::max<runtime::Duration>((wall_time - oldest_time) / kEvictionStepDivisor,
                                                kEvictionInterval);
  spdlog::warn("the file system is {:.1f}% full: purging the trash that is older than {} s",
               fill_percent,
               std::max<std::int64_t>((wall_time - eviction_time_) / std::chrono::seconds(1), 0));
}

proto::ReportUsageReply UsageAggregator::handle_report(const proto::ReportUsageRequest& report,
                                                       runtime::MonotonicTime now) {
  proto::ReportUsageReply refusal;
  refusal.set_is_session_unknown(true);
  if (report.partition() >= partitions_.size() || report.sequence() == 0) return refusal;
  follow_table();
  PartitionReports& partition = partitions_[report.partition()];
  const std::pair session(report.term(), report.session());
  const std::pair known_session(partition.term, partition.session);
  if (session != known_session) {
    // A restore of all its replicas may lower the term of a partition.
    const bool is_outdated =
        session < known_session && now < partition.report_time + kSilenceTimeout;
    if (report.sequence() != 1 || is_outdated) return refusal;
    clear_partition(partition);
  }
  if (report.sequence() == partition.sequence + 1) {
    record_report(report, partition);
    partition.previous_report_time = std::exchange(partition.report_time, now);
    if (report.sequence() == 1 || !report.retagging_projects().empty() || has_late_report(now))
      retag_memory_end_time_ = now + kRetagMemory;
  }
  if (report.sequence() != partition.sequence) return refusal;
  proto::ReportUsageReply reply = make_reply(report);
  reply.set_are_projects_current(now >= retag_memory_end_time_);
  return reply;
}

// A partition builds each report after the previous one has arrived.
bool UsageAggregator::has_late_report(runtime::MonotonicTime now) const {
  return std::ranges::any_of(partitions_, [now](const PartitionReports& partition) {
    return partition.sequence < 2 ||
           now > partition.previous_report_time + protocol::kMaxRetagReportAge;
  });
}

void UsageAggregator::follow_table() {
  if (std::exchange(followed_version_, table_.version()) == table_.version()) return;
  quota_totals_.clear();
  for (int index = 0; index < table_.quotas_size(); ++index) {
    quota_totals_[protocol::decode(table_.quotas(index).scope())].table_index = index;
  }
  file_system_usage_ = {};
  for (const auto& [scope, usage] : std::exchange(totals_, {})) add_usage(scope, usage);
}

void UsageAggregator::record_report(const proto::ReportUsageRequest& report,
                                    PartitionReports& partition) {
  for (const proto::UsageCounter& counter : report.counters()) {
    const UsageScope scope{counter.scope().project(), counter.scope().uid()};
    const Usage usage = protocol::decode(counter.usage());
    add_usage(scope, usage - std::exchange(partition.counters[scope], usage));
    if (usage == Usage()) partition.counters.erase(scope);
  }
  partition.term = report.term();
  partition.session = report.session();
  partition.sequence = report.sequence();
  partition.previous_index = std::exchange(partition.last_index, ++last_index_);
  partition.applied_version = std::min(report.quota_version(), report.root_version());
  partition.oldest_trash_time.reset();
  if (report.has_oldest_trash_time())
    partition.oldest_trash_time = protocol::decode_time(report.oldest_trash_time());
  if (report.sequence() == 1) session_start_index_ = last_index_;
  for (const std::uint64_t id : report.retagging_projects()) retag_indexes_[id] = last_index_;

  if (std::exchange(partition.is_complete, report.is_complete()) == report.is_complete()) return;
  complete_count_ = report.is_complete() ? complete_count_ + 1 : complete_count_ - 1;
  if (complete_count_ == partitions_.size()) completion_index_ = last_index_;
}

void UsageAggregator::clear_partition(PartitionReports& partition) {
  for (const auto& [scope, usage] : partition.counters) add_usage(scope, Usage() - usage);
  if (partition.is_complete) --complete_count_;
  partition = {};
}

// The change belongs to the next report.
void UsageAggregator::add_usage(UsageScope scope, Usage change) {
  const Usage usage = totals_[scope] += change;
  if (usage == Usage()) totals_.erase(scope);
  file_system_usage_ += change;
  for (const UsageScope quota_scope : scope.list_quota_scopes()) {
    const auto total = quota_totals_.find(quota_scope);
    if (total == quota_totals_.end()) continue;
    total->second.usage += change;
    total->second.change_index = last_index_ + 1;
  }
}

proto::ReportUsageReply UsageAggregator::make_reply(const proto::ReportUsageRequest& report) const {
  proto::ReportUsageReply reply;
  reply.set_table_version(table_.version());
  reply.set_trash_eviction_time(protocol::encode_time(eviction_time_));
  if (complete_count_ == partitions_.size()) {
    *reply.mutable_file_system_usage() = protocol::encode(file_system_usage_);
  }
  const bool has_table = report.has_quota_version() && report.quota_version() == table_.version();
  const ReportIndex known_index = partitions_[report.partition()].previous_index;
  for (const auto& [scope, total] : quota_totals_) {
    if (has_table && std::max(total.change_index, completion_index_) <= known_index) continue;
    proto::Quota& quota = *reply.add_quotas() = table_.quotas(total.table_index);
    *quota.mutable_usage() = protocol::encode(total.usage);
  }
  if (has_table) return reply;
  for (const proto::Project& project : table_.projects()) {
    proto::TrashPolicy& policy = *reply.add_trash_policies();
    policy.set_project(project.id());
    policy.set_retention_seconds(project.trash_retention_seconds());
    policy.set_is_lower_bound(project.may_have_lost_retention());
    if (get_partition(ObjectId{project.root()}) != GroupId{report.partition()}) continue;
    (*reply.add_projects() = project).clear_name();
  }
  return reply;
}

proto::GetUsageReply UsageAggregator::get_usage(const proto::GetUsageRequest& request,
                                                runtime::MonotonicTime now) {
  proto::GetUsageReply reply;
  *reply.mutable_table() = table_;
  reply.set_applied_version(table_.version());
  ReportIndex covered_index = last_index_;
  for (std::uint32_t index = 0; index < partitions_.size(); ++index) {
    const PartitionReports& partition = partitions_[index];
    if (!partition.is_complete) {
      reply.add_uncounted_partitions(index);
    } else if (now > partition.report_time + kSilenceTimeout) {
      reply.add_silent_partitions(index);
    }
    reply.set_applied_version(std::min(reply.applied_version(), partition.applied_version));
    covered_index = std::min(covered_index, partition.previous_index);
  }

  // The reports of a session cover consecutive intervals. If each partition has covered the instant
  // of covered_index without naming a project, no retag of it existed then, even between
  // partitions.
  reply.set_is_retag_state_known(covered_index != 0 && covered_index >= session_start_index_);
  if (reply.is_retag_state_known()) {
    std::erase_if(retag_indexes_, [&](const auto& entry) { return entry.second <= covered_index; });
  }
  for (const auto& [project, index] : retag_indexes_) reply.add_retagging_projects(project);

  if (request.omits_counters()) return reply;
  auto total = totals_.lower_bound({request.first_scope().project(), request.first_scope().uid()});
  for (; total != totals_.end() && reply.counters_size() < protocol::kMaxCountersPerMessage;
       ++total) {
    *reply.add_counters() = protocol::encode(total->first, total->second);
  }
  if (total != totals_.end()) *reply.mutable_next_scope() = protocol::encode(total->first);
  return reply;
}

}  // namespace tetherfs::control
