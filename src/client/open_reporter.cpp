#include "client/open_reporter.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/request_limits.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

constexpr runtime::Duration kMinInterval = std::chrono::milliseconds(10);
constexpr std::chrono::seconds kMinHeartbeatGracePeriod{60};
// Of a watch's confirmation that replaces a report. It adds to the time between two reports.
constexpr std::chrono::seconds kMaxConfirmationAge{5};

}  // namespace

void OpenReporter::retain(ObjectId object) {
  Retention& retention = retentions_[object];
  if (retention.count++ == 0) retention.start_time = session_.get_loop().get_monotonic_time();
  if (scope_.get_task_count() == 0) scope_.spawn(report_while_retained());
}

void OpenReporter::release(ObjectId object) {
  const auto retention = retentions_.find(object);
  if (retention != retentions_.end() && --retention->second.count == 0) {
    retentions_.erase(retention);
  }
}

void OpenReporter::report_at_once() {
  if (retentions_.empty()) return;
  for (auto& [object, retention] : retentions_)
    retention.start_time = runtime::MonotonicTime::min();
  scope_.cancel_all();
  scope_.spawn(report_while_retained());
}

Task<void> OpenReporter::report_while_retained() {
  if (!co_await session_.load_cluster_map(runtime::kNoDeadline)) co_return;
  runtime::EventLoop& loop = session_.get_loop();
  const runtime::Duration interval = std::max(session_.get_orphan_grace_period() / 3, kMinInterval);
  const runtime::Duration max_delay = interval / 4;
  for (runtime::MonotonicTime end_time = loop.get_monotonic_time(); !retentions_.empty();) {
    const runtime::MonotonicTime start_time = loop.get_monotonic_time();
    // After a pause or an outage, contact may be brief.
    const bool is_overdue =
        start_time > end_time + max_delay ||
        std::ranges::any_of(sets_, [](const auto& entry) { return entry.second.is_report_due(); });
    end_time = start_time + interval;
    update_sets(start_time - max_delay);
    co_await renew_unchanged_sets();
    std::map<ServerId, std::vector<GroupId>> partitions_by_server;
    for (const auto& [partition, set] : sets_) {
      if (set.is_report_due())
        partitions_by_server[session_.guess_leader(partition)].push_back(partition);
    }
    std::vector<Task<void>> tasks;
    for (auto& [server, partitions] : partitions_by_server) {
      const runtime::Duration delay =
          is_overdue ? runtime::Duration()
                     : max_delay / std::ssize(partitions_by_server) * std::ssize(tasks);
      tasks.push_back(report_to_server(server, std::move(partitions), delay, end_time));
    }
    co_await runtime::when_all(loop, std::move(tasks));
    co_await runtime::sleep_for(loop, std::max(end_time - loop.get_monotonic_time(), {}));
  }
  sets_.clear();
}

void OpenReporter::update_sets(runtime::MonotonicTime max_start_time) {
  absl::flat_hash_set<ObjectId> named_files;
  if (session_.get_orphan_grace_period() >= kMinHeartbeatGracePeriod) {
    named_files = session_.get_size_watches().list_named_files(
        session_.get_loop().get_monotonic_time() - kMaxConfirmationAge);
  }
  std::map<GroupId, OpenSet> sets;
  for (auto retention = retentions_.begin(); retention != retentions_.end();) {
    const GroupId partition = get_partition(retention->first);
    OpenSet& set = sets_[partition];
    std::vector<std::uint64_t> objects;
    for (; retention != retentions_.end() && get_partition(retention->first) == partition;
         ++retention) {
      if (named_files.contains(retention->first)) continue;
      const std::uint64_t object = to_underlying(retention->first);
      // An orphan that was released and retained again must not be removed.
      if (retention->second.start_time <= max_start_time || set.has_object(object)) {
        objects.push_back(object);
      }
    }
    if (objects.empty()) continue;
    set.start_round(std::move(objects));
    sets.emplace(partition, std::move(set));
  }
  sets_ = std::move(sets);
}

Task<void> OpenReporter::renew_unchanged_sets() {
  // With a short grace period, a failed heartbeat would leave no time for the reports.
  if (!session_.get_heartbeats().is_enabled() ||
      session_.get_orphan_grace_period() < kMinHeartbeatGracePeriod) {
    co_return;
  }
  proto::SessionHeartbeatRequest request;
  request.set_client(session_.get_instance_id());
  for (const auto& [partition, set] : sets_) {
    if (set.is_unchanged()) request.add_open_partitions(to_underlying(partition));
  }
  if (request.open_partitions().empty()) co_return;
  HeartbeatClient::ReplyHandler handler = [this](const HeartbeatClient::Exchange& exchange) {
    for (int index = 0; index < exchange.reply.open_statuses_size(); ++index) {
      if (exchange.reply.open_statuses(index) == proto::CONFIRMED)
        sets_.at(GroupId{exchange.request.open_partitions(index)}).confirm_heartbeat();
    }
  };
  co_await session_.get_heartbeats().send_heartbeat(std::move(request), std::move(handler));
}

Task<void> OpenReporter::report_to_server(ServerId server, std::vector<GroupId> partitions,
                                          runtime::Duration delay,
                                          runtime::MonotonicTime deadline) {
  runtime::EventLoop& loop = session_.get_loop();
  co_await runtime::sleep_for(loop, delay);
  if (partitions.size() > 1) {
    const runtime::MonotonicTime now = loop.get_monotonic_time();
    while (co_await send_batch(server, partitions, now + (deadline - now) / 4)) {
    }
  }
  // What the batches have not delivered follows each partition's leader, with retries.
  std::vector<Task<void>> tasks;
  tasks.reserve(partitions.size());
  for (const GroupId partition : partitions) {
    tasks.push_back(report_to_partition(partition, deadline));
  }
  co_await runtime::when_all(loop, std::move(tasks));
}

Task<bool> OpenReporter::send_batch(ServerId server, const std::vector<GroupId>& partitions,
                                    runtime::MonotonicTime deadline) {
  proto::Request request;
  proto::ReportOpenBatchRequest& batch = *request.mutable_report_open_batch();
  std::size_t remaining_id_count = kMaxOpenReportBatch;
  for (const GroupId partition : partitions) {
    if (remaining_id_count == 0 || batch.reports_size() == kMaxOpenReportPartitions) break;
    if (!sets_.at(partition).is_report_due()) continue;
    batch.add_partitions(to_underlying(partition));
    const auto& report = *batch.add_reports() = make_report(partition, remaining_id_count);
    remaining_id_count -= report.objects_size() + report.removed_objects_size();
  }
  if (batch.reports().empty()) co_return false;
  const auto response = co_await session_.send_to_server(server, request, deadline);
  if (!response || response->report_open_batch().replies_size() != batch.reports_size()) {
    co_return false;
  }
  bool has_error = false;
  for (int index = 0; index < batch.reports_size(); ++index) {
    const proto::ReportOpenReply& reply = response->report_open_batch().replies(index);
    has_error |= reply.error() != 0;
    if (reply.error() != 0) continue;
    sets_.at(GroupId{batch.partitions(index)}).confirm_report(batch.reports(index), reply);
  }
  co_return !has_error;
}

Task<void> OpenReporter::report_to_partition(GroupId partition, runtime::MonotonicTime deadline) {
  OpenSet& set = sets_.at(partition);
  while (set.is_report_due()) {
    proto::Request request;
    *request.mutable_report_open() = make_report(partition, kMaxOpenReportBatch);
    const auto response = co_await session_.send_request(partition, request, deadline);
    if (!response) co_return;  // The next round repeats the report.
    set.confirm_report(request.report_open(), response->report_open());
  }
}

proto::ReportOpenRequest OpenReporter::make_report(GroupId partition, std::size_t max_id_count) {
  proto::ReportOpenRequest report = sets_.at(partition).make_report(++last_version_, max_id_count);
  report.set_client(session_.get_instance_id());
  return report;
}

}  // namespace tetherfs::client
