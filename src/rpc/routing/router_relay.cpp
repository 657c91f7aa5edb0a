// The parts of Router that send a client's calls through a server that does not lead their group.
#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "protocol/cluster_map.h"
#include "protocol/relay.h"
#include "rpc/routing/route.h"

namespace tetherfs::rpc {
namespace {

// On average, for a group that is not hot.
constexpr std::uint64_t kForwardedCallsPerConnect = 8;
// After one half to all of this time without an answer for a group, calls also try its replicas.
// Most elections are shorter.
constexpr runtime::Duration kMaxRelayOutage = std::chrono::seconds(1);
// A failed relay is avoided for this long. It also bounds how often an outage of a leader makes a
// client change its relay.
constexpr runtime::Duration kRelayFailureDuration = std::chrono::seconds(10);
// A relay may lack a link for much longer, and each return to it would stall the client.
constexpr runtime::Duration kMinTimeToPreferFailedRelay = std::chrono::minutes(10);

}  // namespace

ServerId Router::get_relay() {
  if (options_.pinned_server) return *options_.pinned_server;
  if (relay_ && is_usable_relay(*relay_)) return *relay_;
  std::vector<ServerId> candidates;
  for (const proto::ServerInfo& info : cluster_map_->servers()) {
    const ServerId server{info.id()};
    if (is_usable_relay(server) && !pool_.is_server_silent(server)) candidates.push_back(server);
  }
  if (candidates.empty()) {
    if (relay_ && protocol::find_server(*cluster_map_, *relay_) != nullptr) return *relay_;
    for (const proto::ServerInfo& info : cluster_map_->servers()) {
      candidates.push_back(ServerId{info.id()});
    }
  }
  relay_ = candidates.at(loop_.generate_random() % candidates.size());
  return *relay_;
}

Task<Result<proto::Response>> Router::call_relay(ServerId relay, proto::Request request,
                                                 runtime::MonotonicTime deadline) {
  return call_with_retries(
      {.target = Route::Target::kRelay, .endpoint = pool_.get_any_endpoint(relay)},
      std::move(request), deadline);
}

void Router::prefer_relay(ServerId server) {
  const bool has_failed =
      server == failed_relay_ &&
      loop_.get_monotonic_time() < failed_relay_end_time_ + kMinTimeToPreferFailedRelay;
  if (relay_ == server || has_failed || !is_usable_relay(server)) return;
  hit_probe<"rpc.relay_preferred">();
  relay_ = server;
  relay_bypass_times_.clear();
}

void Router::abandon_relay(ServerId server) {
  if (relay_ != server) return;
  relay_.reset();
  relay_bypass_times_.clear();
  failed_relay_ = server;
  failed_relay_end_time_ = loop_.get_monotonic_time() + kRelayFailureDuration;
}

std::optional<Endpoint> Router::choose_relay_endpoint(Route& route) {
  if (route.round.has_relay_answered) return std::nullopt;
  const std::optional<Endpoint> endpoint = find_untried_endpoint(route, get_relay());
  route.is_at_relay = endpoint.has_value();
  return endpoint;
}

bool Router::may_bypass_relay(const Route& route) const {
  const auto bypass = relay_bypass_times_.find(route.group);
  return !route.is_hot ||
         (bypass != relay_bypass_times_.end() && loop_.get_monotonic_time() >= bypass->second);
}

void Router::update_relay(Route& route, ServerId server, const Result<proto::Response>& result,
                          runtime::MonotonicTime start_time, runtime::MonotonicTime deadline) {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const bool is_at_relay =
      std::exchange(route.is_at_relay, false) || route.target == Route::Target::kRelay;
  if (!result) {
    // Neither an expired deadline nor an oversized request says anything about the relay.
    if (is_at_relay && now < deadline && !result.has_error(Error::kInvalidArgument)) {
      abandon_relay(server);
    }
    return;
  }
  if (!route.needs_relay) return;
  route.round.has_relay_answered |= is_at_relay;
  if (result->error() != 0 && Route::get_error(result) != Error::kOverloaded &&
      get_retry_class(Route::get_error(result)) != RetryClass::kFinal) {
    if (server != relay_ || relay_bypass_times_.contains(route.group)) return;
    relay_bypass_times_[route.group] =
        start_time + Backoff(kMaxRelayOutage, kMaxRelayOutage).draw_delay(loop_);
  } else if (route.target == Route::Target::kRelay) {
    const auto end_outage = [this](const proto::LeaseUpdate& update) {
      if (update.lease_microseconds() > 0) relay_bypass_times_.erase(GroupId{update.partition()});
    };
    end_outage(result->lease());
    std::ranges::for_each(result->batched_leases(), end_outage);
  } else if (is_at_relay) {
    relay_bypass_times_.erase(route.group);
  } else if (relay_ && route.round.has_relay_answered && now >= failed_relay_end_time_) {
    hit_probe<"rpc.relay_left_for_its_failed_link">();
    abandon_relay(*relay_);
  }
}

void Router::set_group_hot(GroupId group, bool is_hot) {
  if (!is_hot) {
    hot_groups_.erase(group);
  } else if (hot_groups_.insert(group).second) {
    forwarder_.reset();  // It may be the group's leader, or the seed server of all clients.
  }
}

bool Router::is_routed_as_hot(GroupId group) const {
  return is_group_hot(group) || (options_.forwards_first_calls &&
                                 protocol::is_always_hot(group, cluster_map_->servers_size()));
}

std::optional<Endpoint> Router::choose_hot_endpoint(Route& route) {
  if (route.round.is_forwarder_tried) return std::nullopt;
  const std::optional<ServerId> leader = get_cached_leader(route.group);
  if (leader && pool_.find_connected_endpoint(*leader)) {
    if (const auto endpoint = find_untried_endpoint(route, *leader)) return endpoint;
  }
  route.round.is_forwarder_tried = true;
  for (int count = 0; count < 2 && !(forwarder_ && is_usable_relay(*forwarder_)); ++count) {
    const std::optional<Endpoint> endpoint = choose_any_server(route);
    if (!endpoint) return std::nullopt;
    forwarder_ = endpoint->server;
    ++any_server_index_;  // For its successor.
  }
  route.is_at_forwarder = true;
  return pool_.get_any_endpoint(*forwarder_);
}

std::optional<Endpoint> Router::choose_first_call_forwarder(Route& route) {
  if (!std::exchange(route.may_start_at_forwarder, false) || !forwarder_ ||
      pool_.find_connected_endpoint(guess_leader(route.group))) {
    return std::nullopt;
  }
  const std::optional<Endpoint> endpoint = pool_.find_connected_endpoint(*forwarder_);
  route.is_at_forwarder = endpoint.has_value();
  return endpoint;
}

bool Router::is_usable_relay(ServerId server) const {
  const proto::ServerInfo* info = protocol::find_server(*cluster_map_, server);
  return info != nullptr && info->state() == proto::ServerInfo::ACTIVE &&
         (server != failed_relay_ || loop_.get_monotonic_time() >= failed_relay_end_time_);
}

void Router::update_forwarder(Route& route, ServerId server,
                              const Result<proto::Response>& result) {
  const bool is_forwarded = std::exchange(route.is_at_forwarder, false);
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  if (!result) {
    if (forwarder_ == server) forwarder_.reset();
    return;
  }
  if (result->error() != 0 && get_retry_class(Route::get_error(result)) != RetryClass::kFinal) {
    // The forwarder may have waited for a silent leader, which this call must not do again.
    if (is_forwarded && !route.is_hot && Route::get_error(result) != Error::kNotLeader) {
      pool_.suspect_server(guess_leader(route.group));
    }
    return;
  }
  if (!is_group_hot(route.group) && (route.target == Route::Target::kLeader || !forwarder_) &&
      forwarder_ != server && is_usable_relay(server)) {
    forwarder_ = server;
  }
  if (forwarder_ == server) forwarder_response_time_ = now;
  const ServerId leader{result->leader_hint()};
  if (!is_forwarded || leader == ServerId{}) return;
  if (route.is_hot) {
    pool_.record_forwarded_call(pool_.get_endpoint(leader, route.group));
  } else if (loop_.generate_random() % kForwardedCallsPerConnect == 0) {
    pool_.connect(pool_.get_any_endpoint(leader));
  }
}

}  // namespace tetherfs::rpc
