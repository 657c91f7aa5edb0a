#include "server/relay/open_report_batch.h"

#include <utility>
#include <vector>

#include "base/request_limits.h"
#include "runtime/when_all.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

Task<proto::ReportOpenReply> send_report(rpc::InboundHandler& handler, proto::Request request) {
  const proto::Response response = co_await handler.handle_request(request);
  proto::ReportOpenReply reply = response.report_open();
  reply.set_error(response.error());
  co_return reply;
}

}  // namespace

Task<proto::Response> handle_open_report_batch(runtime::EventLoop& loop,
                                               rpc::InboundHandler& handler,
                                               proto::Request& request) {
  proto::ReportOpenBatchRequest& batch = *request.mutable_report_open_batch();
  proto::Response response;
  if (batch.partitions_size() != batch.reports_size() ||
      std::cmp_greater(batch.reports_size(), kMaxOpenReportPartitions)) {
    response.set_error(to_underlying(Error::kInvalidArgument));
    co_return response;
  }
  std::vector<Task<proto::ReportOpenReply>> tasks;
  for (int index = 0; index < batch.reports_size(); ++index) {
    proto::Request report;
    report.set_group(batch.partitions(index));
    report.set_deadline_milliseconds(request.deadline_milliseconds());
    *report.mutable_report_open() = std::move(*batch.mutable_reports(index));
    tasks.push_back(send_report(handler, std::move(report)));
  }
  const auto replies = co_await runtime::when_all(loop, std::move(tasks));
  response.mutable_report_open_batch()->mutable_replies()->Add(replies.begin(), replies.end());
  co_return response;
}

}  // namespace tetherfs::server
