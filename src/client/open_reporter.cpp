#include "client/open_reporter.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/limits.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

constexpr runtime::Duration kMinInterval = std::chrono::milliseconds(10);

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

Task<void> OpenReporter::report_while_retained() {
  if (!co_await session_.load_cluster_map(runtime::kNoDeadline)) co_return;
  runtime::EventLoop& loop = session_.get_loop();
  const runtime::Duration interval = std::max(session_.get_orphan_grace_period() / 3, kMinInterval);
  while (!retentions_.empty()) {
    const runtime::MonotonicTime start_time = loop.get_monotonic_time();
    const runtime::MonotonicTime end_time = start_time + interval;
    std::vector<proto::Request> reports = make_reports(start_time - interval / 2);
    std::vector<Task<void>> tasks;
    for (proto::Request& report : reports) {
      const runtime::Duration delay = interval / 2 / std::ssize(reports) * std::ssize(tasks);
      tasks.push_back(send_report(std::move(report), delay, end_time));
    }
    co_await runtime::when_all(loop, std::move(tasks));
    co_await runtime::sleep_for(loop, std::max(end_time - loop.get_monotonic_time(), {}));
  }
}

std::vector<proto::Request> OpenReporter::make_reports(
    runtime::MonotonicTime max_start_time) const {
  std::vector<proto::Request> reports;
  for (const auto& [object, retention] : retentions_) {
    if (retention.start_time > max_start_time) continue;
    const std::uint32_t group = to_underlying(get_partition(object));
    if (reports.empty() || reports.back().group() != group ||
        reports.back().report_open().objects_size() == kMaxOpenReportBatch) {
      reports.emplace_back().set_group(group);
    }
    reports.back().mutable_report_open()->add_objects(to_underlying(object));
  }
  return reports;
}

Task<void> OpenReporter::send_report(proto::Request report, runtime::Duration delay,
                                     runtime::MonotonicTime deadline) {
  co_await runtime::sleep_for(session_.get_loop(), delay);
  const GroupId partition{report.group()};
  // The next round repeats a report that failed.
  std::ignore = co_await session_.send_request(partition, std::move(report), deadline);
}

}  // namespace tetherfs::client
