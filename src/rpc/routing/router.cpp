#include "rpc/routing/router.h"

#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "base/error_table.h"
#include "base/probe.h"
#include "protocol/cluster_map.h"
#include "protocol/history.h"
#include "protocol/relay.h"
#include "protocol/request_cost.h"
#include "rpc/request_recorder.h"
#include "rpc/routing/backoff.h"
#include "rpc/routing/route.h"
#include "rpc/wait_profile.h"
#include "runtime/future.h"
#include "runtime/timer.h"

namespace tetherfs::rpc {
namespace {

using runtime::MonotonicTime;
using ResponsePromise = runtime::Promise<Result<proto::Response>>;

// A call that has failed for this long may have an old map, or a relay that cannot reach the
// leader.
constexpr runtime::Duration kMaxElectionDuration = std::chrono::milliseconds(500);
// An unfinished call is logged at this duration, and whenever it has doubled.
constexpr runtime::Duration kFirstProgressLogDuration = std::chrono::seconds(5);
constexpr runtime::Duration kMaxQueryAge = std::chrono::hours(1);
constexpr std::size_t kMaxReportBytes = 512;
// A query or an open report adds this fraction of the time since its escalation to each delay.
constexpr int kOutageDelayDivisor = 16;
constexpr runtime::Duration kMaxOutageDelay = std::chrono::milliseconds(200);
// On average. The forwarder may be cut off from the leader, but a new one costs a connection.
constexpr std::uint64_t kFailedPollsPerForwarder = 8;

std::string_view describe_attempt(const Result<proto::Response>& result) {
  if (result.has_error(Error::kInterrupted)) return "unanswered requests to server";
  if (!result) return "failed connections to server";
  const bool is_final =
      result->error() == 0 || get_retry_class(decode_error(result->error())) == RetryClass::kFinal;
  return is_final ? "the answer of server" : "failed attempts at server";
}

bool is_small_request(const proto::Request& request) {
  return !request.has_scan() && !request.has_list_changed_objects() &&
         !request.has_read_snapshot_objects() &&
         !(request.has_query() && protocol::is_bulk_query(request.query()));
}

// If so, a refusal for the session horizon shows that no earlier attempt of the call was executed.
bool is_within_session_retention(const proto::Response& response, runtime::Duration call_age) {
  constexpr int kClockRateMargin = 2;
  return std::cmp_less(kClockRateMargin * (call_age / std::chrono::milliseconds(1) + 1),
                       response.session_retention_milliseconds());
}

// A partition refuses a mutation that is stamped before its session horizon, which a wrong clock
// may have moved ahead, and answers with that time. Only for a mutation that no server has
// executed.
bool restamp_refused_mutation(proto::Request& request, const proto::Response& response) {
  if (!request.has_mutation() || request.may_be_applied() ||
      response.error() != to_underlying(Error::kOutcomeUnknown) ||
      response.time() <= request.mutation().id().first_send_time()) {
    return false;
  }
  request.mutable_mutation()->mutable_id()->set_first_send_time(response.time());
  return true;
}

// Lost servers that return on their old data can form a majority for the discarded history. A local
// response, and a refusal by the connection, have no map version.
bool predates_recovery(const proto::Response& response, const proto::ClusterMap& map) {
  return response.map_version() != 0 && response.map_version() < map.recovery_version();
}

// A server of any history may supply its own map.
bool depends_on_history(const proto::Request& request) {
  return !request.has_get_cluster_map() || request.get_cluster_map().from_control_group();
}

bool is_history_refusal(const proto::Request& request, const proto::Response& response) {
  return request.history_id() != protocol::kFirstHistoryId &&
         response.error() == to_underlying(Error::kIncompatible);
}

// A Router keeps to the replica at `first_index`, so that it needs one connection.
std::optional<Endpoint> choose_any_replica(const proto::ClusterMap& map, ConnectionPool& pool,
                                           GroupId group, std::size_t first_index) {
  const proto::GroupPlacement* placement = protocol::find_group(map, group);
  if (placement == nullptr) return std::nullopt;
  const auto hosts = protocol::list_hosts(map, *placement);
  for (std::size_t step = 0; step < hosts.size(); ++step) {
    const ServerId server = hosts[(first_index + step) % hosts.size()];
    if (!pool.is_server_silent(server)) return pool.get_endpoint(server, group);
  }
  return std::nullopt;
}

// The frame keeps `request` alive for `handler_task`.
Task<void> run_local_handler([[maybe_unused]] std::shared_ptr<const proto::Request> request,
                             Task<proto::Response> handler_task, ResponsePromise result) {
  result.set_value(co_await handler_task);
}

}  // namespace

struct Router::Attempt {
  Task<Result<proto::Response>> task;
  std::optional<ServerId> server;  // Empty for the local handler.
};

Router::Router(runtime::EventLoop& loop, ConnectionPool& pool, SharedClusterMap cluster_map,
               RouterOptions options)
    : loop_(loop), pool_(pool), options_(std::move(options)) {
  set_cluster_map(std::move(cluster_map));
}

Task<Result<proto::Response>> Router::call(proto::Request request, MonotonicTime deadline) {
  const ServerId relay = protocol::find_relay(request);
  const bool needs_relay = relay != ServerId{};
  const GroupId group{request.group()};
  if (needs_relay && request.has_update_lease()) {
    return call_with_retries({.target = Route::Target::kRelay,
                              .group = group,
                              .endpoint = pool_.get_any_endpoint(relay),
                              .needs_relay = true},
                             std::move(request), deadline);
  }
  const bool may_bypass_link = options_.no_forward && !request.no_forward();
  if (options_.no_forward) request.set_no_forward(true);
  // A forwarder that has failed unnoticed would delay the change until its silence is detected.
  const bool bypasses_forwarder =
      request.has_mutation() &&
      loop_.get_monotonic_time() > forwarder_response_time_ + kMaxElectionDuration;
  Route route{.target = Route::Target::kLeader,
              .group = group,
              .is_hot = needs_relay ||
                        (is_routed_as_hot(group) && !request.no_forward() && !bypasses_forwarder),
              .needs_relay = needs_relay,
              .may_start_at_forwarder = !needs_relay && options_.forwards_first_calls &&
                                        is_small_request(request) && !bypasses_forwarder,
              .may_bypass_link = may_bypass_link};
  route.starts_at_any_replica = request.is_sealed_read() && !options_.pinned_server;
  return call_with_retries(std::move(route), std::move(request), deadline);
}

Task<Result<proto::Response>> Router::call_any_server(proto::Request request,
                                                      MonotonicTime deadline) {
  const GroupId group{request.group()};
  return call_with_retries({.target = Route::Target::kAnyServer, .group = group},
                           std::move(request), deadline);
}

Task<Result<proto::Response>> Router::call_endpoint(Endpoint endpoint, proto::Request request,
                                                    MonotonicTime deadline) {
  return call_with_retries({.target = Route::Target::kEndpoint, .endpoint = endpoint},
                           std::move(request), deadline);
}

Task<Result<proto::Response>> Router::call_with_retries(Route route, proto::Request message,
                                                        MonotonicTime deadline) {
  if (route.target == Route::Target::kLeader && !protocol::find_group(*cluster_map_, route.group)) {
    const Result<void> status = co_await confirm_group(route.group, deadline);
    if (!status) co_return status.error();
  }
  // Shared with local handlers, which may outlive this call.
  const auto request = std::make_shared<proto::Request>(std::move(message));
  Backoff backoff(options_.min_backoff, options_.max_backoff);
  Backoff overload_backoff(options_.max_backoff, options_.max_overload_backoff);
  Error failure = Error::kUnavailable;
  WaitProfile profile(loop_);
  std::string server_report;
  runtime::Duration next_log_duration = kFirstProgressLogDuration;
  const auto silence =
      contact_observer_ != nullptr ? contact_observer_->start_call(*request) : nullptr;

  for (MonotonicTime now; (now = profile.get_end_time()) < deadline;) {
    if (request->has_query() || route.needs_relay) {
      request->set_age_milliseconds(std::min(profile.get_duration(), kMaxQueryAge) /
                                    std::chrono::milliseconds(1));
    }
    request->set_observed_time(
        std::max(request->observed_time(), causal_time_.time_since_epoch().count()));
    if (request->has_mutation() || request->has_prepare()) {
      const Timestamp time =
          std::max(loop_.get_wall_time(), estimate_server_time().value_or(Timestamp()));
      request->set_sender_time(std::max(request->sender_time(), time.time_since_epoch().count()));
    }
    if (urgency_test_ && request->has_mutation())
      request->set_is_urgent(urgency_test_(request->mutation()));
    if (route.may_bypass_link) request->set_no_forward(!route.round.has_failed_link);
    if (depends_on_history(*request)) {
      request->set_history_id(protocol::get_history_id(cluster_map_->history()));
    }
    std::optional<Attempt> attempt = start_attempt(route, request, deadline);
    if (attempt) {
      Result<proto::Response> result = co_await attempt->task;
      profile.record_wait(describe_attempt(result),
                          to_underlying(attempt->server.value_or(ServerId{})));
      if (result && !result->wait_report().empty()) server_report = result->wait_report();
      if (result && attempt->server && is_history_refusal(*request, *result)) {
        record_history_refusal(route, *attempt->server, *result);
      } else if (result && predates_recovery(*result, *cluster_map_)) {
        result = Error::kInterrupted;
      } else if (result.has_error(Error::kIncompatible) && attempt->server &&
                 !cluster_map_->partitions().empty() && pool_.is_replaced(*attempt->server)) {
        result = Error::kUnavailable;  // The map is outdated, unlike a config file's wrong id.
      }
      if (result) {
        observe_time(Timestamp(runtime::Duration(result->time())),
                     loop_.get_monotonic_time() - now);
        learn_from_response(route, attempt->server, *result);
        if (silence) contact_observer_->record_response(*silence, *result);
      }
      if (route.target == Route::Target::kRelay || route.needs_relay) {
        update_relay(route, attempt->server.value_or(ServerId{}), result, now, deadline);
      } else if (attempt->server) {
        update_forwarder(route, *attempt->server, result);
      }
      if (attempt->server && route.may_bypass_link) {
        route.round.has_failed_link |= record_link_state(*attempt->server, result.has_value());
      }
      if (result && !route.is_restamped &&
          (!route.may_be_applied || is_within_session_retention(*result, profile.get_duration())) &&
          restamp_refused_mutation(*request, *result)) {
        hit_probe<"rpc.mutation_restamped">();
        route.is_restamped = true;
        route.round = {};
        continue;
      }
      if (result && result->is_pending()) {
        route.round = {};
        continue;
      }
      if (!route.record_attempt(result)) continue;
      log_if_slow(*request, profile, server_report);
      if (route.target == Route::Target::kLeader) retry_pacer_.record_success(route.group);
      if (!result || result->error() != 0) co_return Route::get_error(result);
      co_return result;
    }
    // A revocation is permanent and cluster-wide, so an unreachable server would refuse too.
    const bool have_all_refused =
        !route.is_hot && route.round.refusal_count == route.round.tried.size();
    if ((route.round.refusal_count > 0 && (have_all_refused || pool_.is_key_revoked())) ||
        is_history_refused(route)) {
      failure = Error::kIncompatible;
      break;
    }
    if (route.target == Route::Target::kRelay) break;
    // Every mount may poll every partition, so the caller retries, within a budget.
    if (request->watch_sizes().uses_heartbeats()) {
      if (options_.load_seeds && !route.round.has_response) request_map_refresh();
      if (route.round.is_forwarder_tried && !route.round.is_overloaded &&
          loop_.generate_random() % kFailedPollsPerForwarder == 0) {
        forwarder_.reset();
      }
      break;
    }
    co_await wait_for_next_round(route, route.round.is_overloaded ? overload_backoff : backoff,
                                 deadline);
    if (request->has_query() || request->has_report_open()) {
      now = loop_.get_monotonic_time();
      const runtime::Duration delay = std::min(
          {(now - *route.escalation_time) / kOutageDelayDivisor, kMaxOutageDelay, deadline - now});
      if (delay > runtime::Duration()) co_await runtime::sleep_for(loop_, delay);
    }
    profile.record_wait("retry delays");
    if (profile.get_duration() >= next_log_duration) {
      next_log_duration = 2 * profile.get_duration();
      log_if_slow(*request, profile, server_report);
    }
  }
  log_if_slow(*request, profile, server_report);
  co_return route.may_be_applied && request->has_mutation() ? Error::kOutcomeUnknown : failure;
}

void Router::log_if_slow(const proto::Request& request, const WaitProfile& profile,
                         const std::string& server_report) {
  if (profile.get_duration() < kSlowCallDuration || !options_.logs_slow_calls ||
      !is_latency_sensitive(request))
    return;
  slow_calls_.record_call(get_operation(request), request.group(), profile.get_duration(), [&] {
    if (server_report.empty()) return profile.describe_waits();
    return fmt::format("{} ({})", profile.describe_waits(),
                       absl::CEscape(server_report.substr(0, kMaxReportBytes)));
  });
}

// Returns whether `server` has been unreachable for so long that, if it still leads a group, other
// servers must be able to reach it. An earlier forward would only wait for a failed leader again.
bool Router::record_link_state(ServerId server, bool has_responded) {
  if (has_responded) {
    link_failure_times_.erase(server);
    return false;
  }
  const MonotonicTime now = loop_.get_monotonic_time();
  return now - link_failure_times_.try_emplace(server, now).first->second >= kMaxElectionDuration;
}

Task<void> Router::wait_for_next_round(Route& route, Backoff& backoff, MonotonicTime deadline) {
  MonotonicTime now = loop_.get_monotonic_time();
  const Route::Round round = std::exchange(route.round, {});
  if (!route.escalation_time) {
    route.escalation_time =
        now + Backoff(2 * kMaxElectionDuration, 2 * kMaxElectionDuration).draw_delay(loop_);
  }
  if (!round.is_overloaded) {
    const bool is_escalated = now >= *route.escalation_time;
    if (is_escalated && std::exchange(route.is_hot, false)) forwarder_.reset();
    if (options_.load_seeds && (is_escalated || !round.has_response)) request_map_refresh();
  }
  const bool is_paced = route.target == Route::Target::kLeader && !round.is_overloaded;
  if (is_paced) retry_pacer_.record_failure(route.group);
  while (now < deadline) {
    co_await runtime::sleep_for(loop_, std::min(backoff.draw_delay(loop_), deadline - now));
    now = loop_.get_monotonic_time();
    if (!is_paced || retry_pacer_.try_start_attempt(route.group, now)) break;
  }
  // Calls with short timeouts would otherwise never leave a forwarder that is cut off.
  if (now >= deadline && round.is_forwarder_tried) forwarder_.reset();
}

// Returns nothing at the end of the round.
std::optional<Router::Attempt> Router::start_attempt(Route& route,
                                                     const std::shared_ptr<proto::Request>& request,
                                                     MonotonicTime deadline) {
  if (route.round.is_overloaded) return std::nullopt;
  if (local_handler_ && route.target == Route::Target::kLeader &&
      !std::exchange(route.round.is_local_handler_tried, true)) {
    if (std::optional<Task<proto::Response>> task = local_handler_(*request)) {
      return Attempt{await_local_handler(request, std::move(*task), deadline), std::nullopt};
    }
  }
  const std::optional<Endpoint> endpoint = choose_endpoint(route);
  if (!endpoint) return std::nullopt;
  route.round.tried.push_back(*endpoint);
  return Attempt{pool_.call(*endpoint, *request, deadline), endpoint->server};
}

Task<Result<proto::Response>> Router::await_local_handler(
    std::shared_ptr<const proto::Request> request, Task<proto::Response> handler_task,
    MonotonicTime deadline) {
  const ResponsePromise result(loop_);
  runtime::Timer deadline_timer(loop_);
  if (deadline != runtime::kNoDeadline) {
    deadline_timer.start_at(deadline, [&result] { result.set_value(Error::kInterrupted); });
  }
  local_scope_->spawn(run_local_handler(std::move(request), std::move(handler_task), result));
  co_return co_await result.get_future();
}

std::optional<Endpoint> Router::choose_endpoint(Route& route) {
  if (route.target == Route::Target::kEndpoint || route.target == Route::Target::kRelay) {
    return route.round.tried.empty() ? std::optional(route.endpoint) : std::nullopt;
  }
  if (options_.pinned_server) return find_untried_endpoint(route, *options_.pinned_server);
  if (route.target == Route::Target::kAnyServer) return choose_any_server(route);
  if (std::exchange(route.starts_at_any_replica, false)) {
    if (const auto replica =
            choose_any_replica(*cluster_map_, pool_, route.group, any_server_index_))
      return replica;
  }
  if (route.needs_relay) {
    if (const auto relay = choose_relay_endpoint(route)) return relay;
    if (!may_bypass_relay(route)) return std::nullopt;
  } else if (route.is_hot) {
    return choose_hot_endpoint(route);
  }
  if (const auto relay = choose_first_call_forwarder(route)) return relay;

  if (const std::optional<ServerId> leader = get_cached_leader(route.group)) {
    if (const auto endpoint = find_untried_endpoint(route, *leader)) return endpoint;
  }
  if (const proto::GroupPlacement* placement = protocol::find_group(*cluster_map_, route.group)) {
    for (const ServerId server : protocol::list_hosts(*cluster_map_, *placement)) {
      if (const auto endpoint = find_untried_endpoint(route, server)) return endpoint;
    }
  }
  // Another server may reach replicas that this host cannot.
  const bool may_leave_group =
      route.round.has_failed_link || (!options_.no_forward && !route.round.has_response);
  if (!may_leave_group || std::exchange(route.round.has_left_group, true)) return std::nullopt;
  hit_probe<"rpc.request_routed_outside_group">();
  ++any_server_index_;
  return choose_any_server(route);
}

std::optional<Endpoint> Router::choose_any_server(const Route& route) {
  const std::size_t server_count = cluster_map_->servers_size();
  // The first pass takes only active servers.
  for (std::size_t step = 0; step < 2 * server_count; ++step) {
    const std::size_t index = (any_server_index_ + step) % server_count;
    const proto::ServerInfo& server = cluster_map_->servers(static_cast<int>(index));
    if (step < server_count && server.state() != proto::ServerInfo::ACTIVE) continue;
    if (const auto endpoint = find_untried_endpoint(route, ServerId{server.id()})) {
      any_server_index_ = index;
      return endpoint;
    }
  }
  return std::nullopt;
}

// A server counts as untried again once a handshake shows that the group is on another shard.
std::optional<Endpoint> Router::find_untried_endpoint(const Route& route, ServerId server) const {
  const Endpoint endpoint = pool_.get_endpoint(server, route.group);
  if (absl::c_linear_search(route.round.tried, endpoint)) return std::nullopt;
  return endpoint;
}

void Router::learn_from_response(const Route& route, std::optional<ServerId> server,
                                 const proto::Response& response) {
  if (server && !response.has_cluster_map()) observe_map_version(*server, response.map_version());
  for (const std::uint32_t silent : response.silent_servers())
    pool_.suspect_server(ServerId{silent});
  if (route.target != Route::Target::kLeader) return;
  if (response.leader_hint() != 0) {
    set_cached_leader(route.group, ServerId{response.leader_hint()});
  } else if (server && !route.needs_relay &&
             (response.error() == 0 ||
              get_retry_class(decode_error(response.error())) == RetryClass::kFinal)) {
    set_cached_leader(route.group, *server);
  }
}

std::optional<ServerId> Router::get_cached_leader(GroupId group) const {
  const auto entry = leaders_.find(group);
  return entry != leaders_.end() ? std::optional(entry->second) : std::nullopt;
}

ServerId Router::guess_leader(GroupId group) const {
  if (const std::optional<ServerId> leader = get_cached_leader(group)) return *leader;
  const proto::GroupPlacement* placement = protocol::find_group(*cluster_map_, group);
  if (placement == nullptr || placement->servers().empty()) return {};
  return protocol::list_hosts(*cluster_map_, *placement).front();
}

void Router::set_cached_leader(GroupId group, ServerId leader) { leaders_[group] = leader; }

void Router::set_local_handler(runtime::TaskScope& scope, LocalHandler handler) {
  local_scope_ = &scope;
  local_handler_ = std::move(handler);
}

void Router::observe_time(Timestamp time, runtime::Duration max_age) {
  // Servers ignore a time that is far ahead, so keeping it would hide every later one from them.
  constexpr std::chrono::minutes kMaxLead(1);
  if (time > causal_time_ || (time > Timestamp() && time < causal_time_ - kMaxLead)) {
    causal_time_ = time;
    causal_time_observed_at_ = loop_.get_monotonic_time();
  }
  if (time <= observed_time_) return;
  // A response that was delayed, as by a pause of this process, must not set the estimate back.
  const Timestamp estimate = std::max(estimate_server_time().value_or(time), time);
  observed_time_ = time;
  observed_at_ = loop_.get_monotonic_time() - std::min(estimate - time, max_age);
}

std::optional<Timestamp> Router::estimate_server_time() const {
  if (observed_time_ == Timestamp()) return std::nullopt;
  const runtime::Duration elapsed = loop_.get_monotonic_time() - observed_at_;
  // The observed time comes from the network, so the sum could overflow.
  return observed_time_ + std::min(elapsed, Timestamp::max() - observed_time_);
}

Timestamp Router::estimate_commit_time() const {
  if (causal_time_ == observed_time_) return estimate_server_time().value_or(Timestamp());
  const runtime::Duration elapsed = loop_.get_monotonic_time() - causal_time_observed_at_;
  return causal_time_ + std::min(elapsed, Timestamp::max() - causal_time_);
}

}  // namespace tetherfs::rpc
