#include "server/sessions/heartbeat_relay.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/probe.h"
#include "protocol/cluster_map.h"

namespace tetherfs::server {
namespace {

constexpr std::chrono::milliseconds kReportInterval{400};
// For each partition of the previous report. It limits urgent reports to 20,000 requests a second.
constexpr std::chrono::microseconds kUrgentReportDelay{50};
// The first is for the receiver of a report, and the second for its sender.
constexpr std::chrono::milliseconds kConfirmationTimeout{300};
constexpr std::chrono::milliseconds kReportTimeout{400};
constexpr std::chrono::milliseconds kRoundTimeout{500};
// It exceeds kRoundTimeout, so that the Router finds the leader for the next round.
constexpr std::chrono::seconds kLeaderSearchTimeout{1};

proto::Response make_error_response(Error error) {
  proto::Response response;
  response.set_error(to_underlying(error));
  return response;
}

}  // namespace

Task<proto::Response> HeartbeatRelay::handle_heartbeat(const proto::Request& request) {
  const proto::SessionHeartbeatRequest& heartbeat = request.heartbeat();
  if (!SessionReport::is_valid(heartbeat)) co_return make_error_response(Error::kInvalidArgument);
  ++heartbeat_count_;
  const std::size_t tick_count =
      ticks_.count_ticks(std::chrono::milliseconds(heartbeat.silence_milliseconds()));
  if (!next_round_)
    next_round_ = std::make_shared<Round>(Round{.changed = runtime::Notifier(loop_)});
  const std::shared_ptr<Round> round = next_round_;
  const SessionReport::Rows rows = round->report.add_heartbeat(request);
  if (!round->report.is_answered(heartbeat)) schedule_round(heartbeat.is_urgent());
  while (!round->is_finished && !round->report.is_answered(heartbeat))
    co_await round->changed.wait();
  proto::Response response;
  *response.mutable_heartbeat() = round->report.make_reply(request, rows);
  response.mutable_heartbeat()->set_tick_count(tick_count);
  co_return response;
}

void HeartbeatRelay::schedule_round(bool is_urgent) {
  const runtime::MonotonicTime start_time = is_urgent ? min_urgent_start_time_ : min_start_time_;
  if (start_time >= next_round_->start_time) return;
  next_round_->start_time = start_time;
  round_timer_.start_at(std::max(start_time, loop_.get_monotonic_time()),
                        [this] { tasks_.spawn(run_round(std::exchange(next_round_, nullptr))); });
}

Task<void> HeartbeatRelay::run_round(std::shared_ptr<Round> round) {
  auto& partitions = round->report.get_partitions();
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  min_start_time_ = now + kReportInterval;
  min_urgent_start_time_ =
      std::min(min_start_time_, now + kUrgentReportDelay * std::ssize(partitions));
  std::map<ServerId, std::vector<GroupId>> partitions_by_server;
  for (auto& [id, partition] : partitions) {
    partition.request.set_relay_server(to_underlying(server_));
    if (protocol::find_group(*router_.get_cluster_map(), id) == nullptr) {
      partition.reply.emplace();
    } else {
      partitions_by_server[router_.guess_leader(id)].push_back(id);
    }
  }
  for (auto& [server, ids] : partitions_by_server)
    tasks_.spawn(report_to_server(round, server, std::move(ids)));
  const auto has_reply = [](const auto& entry) { return entry.second.reply.has_value(); };
  while (!std::ranges::all_of(partitions, has_reply)) {
    if (!co_await round->changed.wait(now + kRoundTimeout)) break;
  }
  round->is_finished = true;
  round->changed.notify_all();
}

Task<void> HeartbeatRelay::report_to_server(std::shared_ptr<Round> round, ServerId server,
                                            std::vector<GroupId> partitions) {
  proto::Request request;
  proto::ReportSessionsRequest& report = *request.mutable_report_sessions();
  for (const GroupId id : partitions) {
    report.add_partitions(to_underlying(id));
    *report.add_requests() = round->report.get_partitions().at(id).request;
  }
  Result<proto::Response> response = Error::kUnavailable;
  if (server == server_) {
    response = co_await handle_report(std::move(report));
  } else if (!pool_.is_server_silent(server)) {
    response = co_await router_.call_endpoint(pool_.get_any_endpoint(server), std::move(request),
                                              loop_.get_monotonic_time() + kReportTimeout);
  }
  for (int index = 0; const GroupId id : partitions) {
    SessionReport::Partition& partition = round->report.get_partitions().at(id);
    if (response && index < response->report_sessions().replies_size()) {
      auto& reply = *response->mutable_report_sessions()->mutable_replies(index++);
      if (reply.term() != 0 && SessionReport::is_valid(partition.request, reply))
        partition.reply = std::move(reply);
    }
    if (!partition.reply) tasks_.spawn(report_to_leader(round, id));
  }
  round->changed.notify_all();
}

Task<void> HeartbeatRelay::report_to_leader(std::shared_ptr<Round> round, GroupId partition) {
  hit_probe<"session.report_followed_leader">();
  SessionReport::Partition& state = round->report.get_partitions().at(partition);
  proto::Request request;
  request.set_group(to_underlying(partition));
  *request.mutable_confirm_sessions() = state.request;
  auto response =
      co_await router_.call(std::move(request), loop_.get_monotonic_time() + kLeaderSearchTimeout);
  state.reply.emplace();
  if (response && SessionReport::is_valid(state.request, response->confirm_sessions()))
    state.reply = std::move(*response->mutable_confirm_sessions());
  round->changed.notify_all();
}

Task<proto::Response> HeartbeatRelay::handle_report(proto::ReportSessionsRequest report) {
  if (report.partitions_size() != report.requests_size())
    co_return make_error_response(Error::kInvalidArgument);
  const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kConfirmationTimeout;
  const auto confirmations = std::make_shared<Confirmations>(Confirmations{
      .remaining_count = report.requests_size(), .finished = runtime::Notifier(loop_)});
  for (int index = 0; index < report.requests_size(); ++index) {
    confirmations->reply.add_replies();
    proto::Request request;
    request.set_group(report.partitions(index));
    request.set_no_forward(true);
    *request.mutable_confirm_sessions() = std::move(*report.mutable_requests(index));
    tasks_.spawn(confirm_sessions(std::move(request), confirmations, index));
  }
  if (confirmations->remaining_count > 0) co_await confirmations->finished.wait(deadline);
  proto::Response response;
  *response.mutable_report_sessions() = confirmations->reply;
  co_return response;
}

// It may outlast the report, because a request of the shard cannot be cancelled.
Task<void> HeartbeatRelay::confirm_sessions(proto::Request request,
                                            std::shared_ptr<Confirmations> confirmations,
                                            int index) {
  proto::Response response = co_await handler_.handle_request(request);
  *confirmations->reply.mutable_replies(index) = std::move(*response.mutable_confirm_sessions());
  if (--confirmations->remaining_count == 0) confirmations->finished.notify_all();
}

}  // namespace tetherfs::server
