#include "server/dispatcher.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "protocol/cluster_map.h"
#include "rpc/wait_profile.h"
#include "rpc/wire_clock.h"

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kConfirmationTimeout = std::chrono::seconds(1);
constexpr runtime::Duration kMinPauseDuration = 2 * protocol::kTickInterval;
constexpr runtime::Duration kMaxHandlingDuration = std::chrono::hours(24);

proto::Response make_error_response(Error error, std::optional<ServerId> leader = {}) {
  proto::Response response;
  response.set_error(to_underlying(error));
  if (leader) response.set_leader_hint(to_underlying(*leader));
  return response;
}

// An ObjectId that was never issued can name the control group as its partition.
bool is_group_of_right_kind(const proto::Request& request) {
  const GroupId group{request.group()};
  const bool is_for_control = request.has_get_cluster_map() || request.has_add_trust_policy() ||
                              request.has_change_membership() || request.has_change_projects() ||
                              request.has_get_usage() || request.has_report_usage() ||
                              request.has_tree_snapshot();
  const bool is_for_chunks =
      request.has_delete_chunks() || request.has_lookup_chunks() || request.has_retain_chunk();
  return is_for_control == (group == kControlGroup) && is_for_chunks == is_chunk_group(group);
}

}  // namespace

void Dispatcher::add_group(const replication::Replica& replica, Handler handler) {
  groups_.emplace(replica.get_group(),
                  std::make_unique<Group>(&replica, std::move(handler),
                                          LastOutage(last_run_time_, loop_.get_monotonic_time())));
}

Task<void> Dispatcher::remove_group(GroupId group) {
  const std::unique_ptr<Group> removed = std::move(groups_.extract(group).mapped());
  if (removed->finished_count < removed->request_count) {
    hit_probe<"server.group_removed_during_request">();
    co_await removed->all_finished.emplace(loop_).get_future();
  }
}

Task<proto::Response> Dispatcher::track_request(GroupId group, Task<proto::Response> task) {
  return run_request(*groups_.at(group), std::move(task));
}

Task<proto::Response> Dispatcher::run_request(Group& group, Task<proto::Response> task) {
  ++group.request_count;
  offload_policy_.count_request();
  const runtime::MonotonicTime start_time = loop_.get_monotonic_time();
  proto::Response response = co_await task;
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const bool is_leader_error =
      response.error() != 0 && response.error() != to_underlying(Error::kNotLeader);
  if (is_leader_error || (response.error() == 0 && now - start_time > protocol::kTickInterval)) {
    response.set_handling_milliseconds(
        1 + std::min<runtime::Duration>(now - start_time, kMaxHandlingDuration) /
                std::chrono::milliseconds(1));
  }
  detect_pause(now);
  group.outage.add_to_response(now, response);
  response.set_prefers_relay(offload_policy_.prefers_relay());
  if (++group.finished_count == group.request_count && group.all_finished) {
    group.all_finished->set_value({});
  }
  co_return response;
}

void Dispatcher::add_pause_to_response(proto::Response& response) {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  detect_pause(now);
  pause_.add_to_response(now, response);
}

void Dispatcher::record_tick() {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const bool was_paused = now - tick_time_ > kMinPauseDuration;
  if (was_paused) pause_.record_period(tick_time_, now);
  for (const auto& [id, group] : groups_) {
    if (was_paused || !group->replica->get_leader()) group->outage.record_period(tick_time_, now);
  }
  tick_time_ = now;
  tick_timer_.start_after(protocol::kTickInterval, [this] { record_tick(); });
}

void Dispatcher::detect_pause(runtime::MonotonicTime now) {
  if (now - tick_time_ > kMinPauseDuration) record_tick();
}

std::optional<Task<proto::Response>> Dispatcher::handle_if_leader(const proto::Request& request) {
  const auto group = groups_.find(GroupId{request.group()});
  if (group == groups_.end() || !group->second->replica->get_leader_term() ||
      !is_group_of_right_kind(request)) {
    return std::nullopt;
  }
  return run_request(*group->second, group->second->handler(request));
}

Task<proto::Response> Dispatcher::dispatch_request(const proto::Request& request) {
  if (std::optional<Task<proto::Response>> task = handle_if_leader(request))
    return std::move(*task);
  if (request.is_sealed_read() && is_partition(GroupId{request.group()}))
    return try_sealed_read(request);
  return redirect_request(request);
}

Task<proto::Response> Dispatcher::try_sealed_read(const proto::Request& request) {
  if (const auto hosted = groups_.find(GroupId{request.group()}); hosted != groups_.end()) {
    Group& group = *hosted->second;
    const std::optional<ServerId> leader = group.replica->get_leader();
    proto::Response response = co_await run_request(group, group.handler(request));
    if (response.error() == 0) {
      if (leader) response.set_leader_hint(to_underlying(*leader));
      co_return response;
    }
  }
  co_return co_await redirect_request(request);
}

Task<proto::Response> Dispatcher::redirect_request(const proto::Request& request) {
  const ServerId self = identity_.endpoint.server;
  const GroupId group{request.group()};
  if (!is_group_of_right_kind(request)) co_return make_error_response(Error::kStale);
  const Result<void> status =
      co_await router_.confirm_group(group, loop_.get_monotonic_time() + kConfirmationTimeout);
  if (!status) co_return make_error_response(status.error());

  std::optional<ServerId> target;
  if (const auto hosted = groups_.find(group); hosted != groups_.end()) {
    // A replica that was just elected names itself before it serves.
    std::optional<ServerId> leader = hosted->second->replica->get_leader();
    if (leader == self) leader.reset();
    if (request.no_forward()) co_return make_error_response(Error::kNotLeader, leader);
    target = leader;
  } else if (!request.no_forward()) {
    target = router_.guess_leader(group);
  }
  if (!target) co_return make_error_response(Error::kNotLeader);
  if (!forward_pacer_.try_start_attempt(group, loop_.get_monotonic_time())) {
    co_return make_error_response(Error::kUnavailable);
  }
  co_return co_await forward_request(request, *target);
}

Task<proto::Response> Dispatcher::forward_request(proto::Request request, ServerId target) {
  ++forwarded_count_;
  const ServerId self = identity_.endpoint.server;
  const GroupId group{request.group()};
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const runtime::Duration timeout =
      std::min(forward_timeout_, rpc::get_remaining_time(request, now));
  request.set_no_forward(true);
  request.set_forwarding_server(to_underlying(self));
  Result<proto::Response> response =
      co_await pool_.call(pool_.get_endpoint(target, group), request, now + timeout);
  if (!response) {
    hit_probe<"server.forward_failed">();
    // An expired deadline says nothing about who leads.
    if (loop_.get_monotonic_time() < now + timeout) {
      forward_pacer_.record_failure(group);
      skip_replica(group, target);
    }
    // The sender would take kIncompatible to be about this server.
    co_return make_error_response(response.has_error(Error::kIncompatible) ? Error::kUnavailable
                                                                           : response.error());
  }

  response->clear_prefers_relay();
  if (response->wait_report().empty())
    rpc::report_wait(*response, "forwarding to the leader", loop_.get_monotonic_time() - now);
  router_.observe_map_version(target, response->map_version());
  const bool is_leader = response->error() != to_underlying(Error::kNotLeader);
  if (is_leader) {
    forward_pacer_.record_success(group);
  } else {
    forward_pacer_.record_failure(group);
  }
  if (response->leader_hint() != 0) {
    router_.set_cached_leader(group, ServerId{response->leader_hint()});
  } else if (!is_leader) {
    skip_replica(group, target);
  } else {
    response->set_leader_hint(to_underlying(target));
  }
  if (ServerId{response->leader_hint()} == self) response->clear_leader_hint();
  co_return std::move(*response);
}

// Makes the replica after `target` the cached leader of `group`, unless that has changed already.
void Dispatcher::skip_replica(GroupId group, ServerId target) {
  if (router_.get_cached_leader(group).value_or(target) != target) return;
  const proto::ClusterMap& map = *router_.get_cluster_map();
  // A forced recovery may have removed `group` from the map during the call to `target`.
  if (const proto::GroupPlacement* placement = protocol::find_group(map, group)) {
    router_.set_cached_leader(group, protocol::get_next_host(map, *placement, target));
  }
}

}  // namespace tetherfs::server
