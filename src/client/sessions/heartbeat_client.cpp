#include "client/sessions/heartbeat_client.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/session.h"

namespace tetherfs::client {
namespace {

using protocol::kHeartbeatInterval;
using protocol::kLapseTimeout;

// A relay answers within a second. This exceeds the interval, so a heartbeat is always being
// retried during an outage.
constexpr std::chrono::milliseconds kHeartbeatTimeout{1500};
// A leader keeps a lease for 1.1 periods after a renewal, which leaves a whole period of silence.
constexpr int kRenewalsPerLockLease = 15;
constexpr std::chrono::milliseconds kRetryDelay{100};
constexpr std::chrono::hours kMaxReportedSilence{24};

bool has_state(const proto::SessionHeartbeatRequest& request) {
  return !request.writer_partitions().empty() || !request.lock_partitions().empty() ||
         !request.watch_partitions().empty();
}

bool is_reply_complete(const proto::SessionHeartbeatRequest& request,
                       const proto::SessionHeartbeatReply& reply) {
  const int watch_count = request.watch_partitions_size();
  return reply.writer_statuses_size() == request.writer_partitions_size() &&
         reply.lock_statuses_size() == request.lock_partitions_size() &&
         reply.lock_leases_size() == request.lock_partitions_size() &&
         reply.watch_statuses_size() == watch_count && reply.watch_terms_size() == watch_count &&
         reply.watch_epochs_size() == watch_count && reply.applied_indexes_size() == watch_count &&
         reply.open_statuses_size() == request.open_partitions_size();
}

std::uint32_t encode_silence(runtime::Duration silence) {
  return std::min<runtime::Duration>(silence, kMaxReportedSilence) / std::chrono::milliseconds(1);
}

// An interval of kLapseTimeout may contain one tick less.
bool proves_lapse(const proto::SessionHeartbeatReply& reply) {
  return reply.tick_count() + 1 >= kLapseTimeout / protocol::kTickInterval;
}

}  // namespace

HeartbeatClient::HeartbeatClient(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                                 rpc::Router& router)
    : loop_(loop), router_(router) {
  pool.add_notification_handler(
      [this](ServerId /*server*/, std::string_view payload) { handle_notification(payload); });
}

bool HeartbeatClient::is_enabled() const {
  return protocol::is_feature_active(*router_.get_cluster_map(), protocol::Feature::kHeartbeats);
}

void HeartbeatClient::start() {
  if (!std::exchange(is_running_, true)) scope_.spawn(send_periodically());
}

void HeartbeatClient::start_permanently() {
  is_permanent_ = true;
  start();
}

runtime::Duration HeartbeatClient::get_lock_interval() const {
  return protocol::get_lock_lease_period(router_.get_cluster_map()->parameters()) /
         kRenewalsPerLockLease;
}

Task<void> HeartbeatClient::send_periodically() {
  contact_time_ = loop_.get_monotonic_time();
  for (runtime::Duration interval = kHeartbeatInterval;;) {
    co_await runtime::sleep_for(loop_, interval);
    proto::SessionHeartbeatRequest request;
    std::vector<ReplyHandler> handlers;
    handlers.reserve(sources_.size());
    for (const StateSource& source : sources_) handlers.push_back(source(request));
    if (!has_state(request) && !is_permanent_) break;
    interval = kHeartbeatInterval;
    if (!is_enabled()) {
      contact_time_ = loop_.get_monotonic_time();
      continue;
    }
    if (!request.lock_partitions().empty() && get_lock_interval() < interval) {
      interval = get_lock_interval();
      request.set_is_urgent(true);
    }
    scope_.spawn(exchange_heartbeat(std::move(request), std::move(handlers)));
  }
  is_running_ = false;
  contact_recorded_.notify_all();
}

Task<void> HeartbeatClient::send_heartbeat(proto::SessionHeartbeatRequest request,
                                           ReplyHandler handler) {
  return exchange_heartbeat(std::move(request), {std::move(handler)});
}

Task<void> HeartbeatClient::exchange_heartbeat(proto::SessionHeartbeatRequest request,
                                               std::vector<ReplyHandler> handlers) {
  if (has_state(request) || !request.open_partitions().empty()) ++heartbeat_count_;
  const runtime::MonotonicTime send_time = loop_.get_monotonic_time();
  const Timestamp wall_send_time = loop_.get_wall_time();
  ServerId relay{};
  const auto response = co_await call_relay(request, relay, send_time + kHeartbeatTimeout);
  if (!response || !is_reply_complete(request, response->heartbeat())) co_return;
  const Exchange exchange{request, response->heartbeat(), send_time, wall_send_time};
  record_contact(exchange, relay);
  for (const ReplyHandler& handler : handlers) handler(exchange);
}

Task<Result<proto::Response>> HeartbeatClient::call_relay(proto::SessionHeartbeatRequest& request,
                                                          ServerId& relay,
                                                          runtime::MonotonicTime deadline) {
  while (true) {
    const runtime::Duration silence = get_silence();
    request.set_silence_milliseconds(encode_silence(silence));
    if (silence >= kLapseTimeout) request.set_is_urgent(true);
    proto::Request message;
    *message.mutable_heartbeat() = request;
    relay = router_.get_relay();
    auto response = co_await router_.call_relay(relay, std::move(message), deadline);
    if (!response.has_error(Error::kUnavailable)) co_return response;
    hit_probe<"session.heartbeat_failed">();
    if (loop_.get_monotonic_time() + kRetryDelay >= deadline) {
      // Its connection may answer pings while the shard for heartbeats is stuck.
      router_.abandon_relay(relay);
      co_return response;
    }
    co_await runtime::sleep_for(loop_, kRetryDelay);
  }
}

runtime::Duration HeartbeatClient::get_silence() const {
  if (!is_running_ || !is_enabled()) return {};
  return std::max<runtime::Duration>(
      loop_.get_monotonic_time() - contact_time_ - kHeartbeatInterval, {});
}

bool HeartbeatClient::may_have_lapsed() const { return get_silence() >= kLapseTimeout; }

Task<bool> HeartbeatClient::wait_for_contact(runtime::MonotonicTime deadline) {
  while (may_have_lapsed()) {
    if (!co_await contact_recorded_.wait(deadline)) co_return false;
  }
  co_return true;
}

void HeartbeatClient::assume_lapse() {
  if (lapse_handler_) lapse_handler_(contact_time_);
  contact_time_ = loop_.get_monotonic_time();
  contact_recorded_.notify_all();
}

void HeartbeatClient::record_contact(const Exchange& exchange, ServerId relay) {
  if (exchange.send_time <= contact_time_) return;
  if (!may_have_lapsed()) return end_silence(exchange.send_time, /*is_lapse=*/false);
  if (std::chrono::milliseconds(exchange.request.silence_milliseconds()) < kLapseTimeout) {
    // The relay has counted its ticks in too short a time.
    scope_.spawn(exchange_heartbeat({}, {}));
  } else if (proves_lapse(exchange.reply)) {
    end_silence(exchange.send_time, /*is_lapse=*/true);
  } else {
    scope_.spawn(confirm_outage(relay, exchange.send_time));
  }
}

Task<void> HeartbeatClient::confirm_outage(ServerId relay, runtime::MonotonicTime send_time) {
  std::vector<ServerId> witnesses;
  for (const proto::ServerInfo& info : router_.get_cluster_map()->servers()) {
    if (ServerId{info.id()} != relay) witnesses.push_back(ServerId{info.id()});
  }
  if (witnesses.empty()) co_return end_silence(send_time, /*is_lapse=*/false);
  if (witness_index_ == 0) witness_index_ = loop_.generate_random();
  const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kHeartbeatTimeout;
  while (may_have_lapsed() && loop_.get_monotonic_time() < deadline) {
    proto::Request request;
    request.mutable_heartbeat()->set_silence_milliseconds(encode_silence(get_silence()));
    const ServerId witness = witnesses[++witness_index_ % witnesses.size()];
    const auto response = co_await router_.call_relay(witness, std::move(request), deadline);
    if (response && send_time > contact_time_)
      end_silence(send_time, proves_lapse(response->heartbeat()));
    if (response) co_return;
    co_await runtime::sleep_for(loop_, kRetryDelay);
  }
}

void HeartbeatClient::end_silence(runtime::MonotonicTime contact_time, bool is_lapse) {
  if (is_lapse) {
    hit_probe<"session.lapsed">();
    if (lapse_handler_) lapse_handler_(contact_time_);
  }
  contact_time_ = contact_time;
  contact_recorded_.notify_all();
}

void HeartbeatClient::handle_notification(std::string_view payload) {
  proto::SessionNotification notification;
  if (!notification.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return;
  for (const NotificationHandler& handler : notification_handlers_) handler(notification);
}

}  // namespace tetherfs::client
