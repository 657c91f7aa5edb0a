#include "rpc/connections/channel.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/logger.h"
#include "base/probe.h"
#include "rpc/connections/handshake.h"
#include "rpc/envelope.h"

namespace tetherfs::rpc {
namespace {

using runtime::MonotonicTime;

// At least two checks that find silence send a ping, so one lost frame does not fail the calls.
constexpr int kChecksPerSilenceTimeout = 4;
// A server may be silent because thousands of clients congest it. Their pings, retries and
// reconnects would keep it so. After a silence, a client therefore multiplies its timeouts for a
// while. See journal/root-congestion.md.
constexpr int kTimeoutBackoffFactor = 4;
constexpr runtime::Duration kTimeoutBackoffDuration = std::chrono::seconds(10);
// For the same reason, the interval between its unanswered pings grows up to this.
constexpr runtime::Duration kMaxPingInterval = std::chrono::milliseconds(400);
// Each attempt to connect costs a server that is at its capacity a handshake.
constexpr runtime::Duration kFullServerDelay = std::chrono::seconds(2);
// An endpoint gets a connection once its calls are this many ahead of one per interval.
constexpr int kMaxRelayedBurst = 16;
constexpr runtime::Duration kMinRelayedCallInterval = std::chrono::seconds(1);
// For Response.has_many_connections: how long it applies, and the idle timeout meanwhile.
constexpr runtime::Duration kConnectionLimitDuration = std::chrono::seconds(30);
constexpr runtime::Duration kShortIdleTimeout = std::chrono::seconds(3);

}  // namespace

Channel::Channel(ConnectionPool& pool, Endpoint endpoint)
    : pool_(pool),
      loop_(pool.loop_),
      endpoint_(endpoint),
      server_(pool.servers_.at(endpoint.server)),
      reconnect_backoff_(pool.options_.min_reconnect_delay, pool.options_.max_reconnect_delay),
      monitor_(loop_, pool.options_.silence_timeout / kChecksPerSilenceTimeout,
               [this] { check_connection(); }) {}

bool Channel::connect() {
  if (connection_) return true;
  const MonotonicTime now = loop_.get_monotonic_time();
  if (now < reconnect_time_) return false;
  connection_ = pool_.network_.connect(server_.address, endpoint_.shard);
  connection_->start(*this);
  connect_time_ = now;
  proto::Envelope hello = make_hello(pool_.identity_, endpoint_.server);
  hello.mutable_hello()->set_accepts_notifications(!pool_.notification_handlers_.empty());
  hello.mutable_hello()->set_is_optional(is_optional_);
  hello.mutable_hello()->set_accepts_peer_batches(pool_.peer_batch_handler_ != nullptr);
  send_envelope(*connection_, hello);
  monitor_.start(now);
  return true;
}

bool Channel::connect_optionally() {
  if (connection_) return true;
  if (pool_.has_many_connections(endpoint_.server) || loop_.get_monotonic_time() < reconnect_time_)
    return false;
  set_optional(true);
  return connect();
}

void Channel::set_optional(bool is_optional) {
  if (std::exchange(is_optional_, is_optional)) --pool_.optional_connection_count_;
  if (is_optional) ++pool_.optional_connection_count_;
}

void Channel::record_connection_limit(MonotonicTime now) {
  server_.connection_limit_end_time = now + kConnectionLimitDuration;
  if (is_established_ && !has_short_idle_timeout_) schedule_idle_check();
}

bool Channel::send_peer_batch(std::string_view payload) {
  check(payload.size() <= kMaxPeerBatchBytes, "payload size is at most kMaxPeerBatchBytes");
  if (!connect() || is_queue_full()) return false;
  set_optional(false);
  rpc::send_peer_batch(*connection_, payload);
  return true;
}

void Channel::record_relayed_call() {
  const MonotonicTime now = loop_.get_monotonic_time();
  relay_budget_time_ = std::max(relay_budget_time_, now) + kMinRelayedCallInterval;
  if (relay_budget_time_ <= now + kMaxRelayedBurst * kMinRelayedCallInterval) return;
  relay_budget_time_ = now;
  connect_optionally();
}

void Channel::watch_connection() {
  if (connection_) monitor_.start(loop_.get_monotonic_time());
}

std::size_t Channel::get_queued_bytes() const {
  return connection_ ? connection_->get_queued_bytes() : 0;
}

bool Channel::is_queue_full() const { return get_queued_bytes() > pool_.options_.max_queued_bytes; }

void Channel::on_frame(std::string_view frame) {
  monitor_.record_input();
  next_ping_silence_ = {};
  is_unresponsive_ = false;
  const MonotonicTime now = loop_.get_monotonic_time();
  if (now >= timeout_backoff_end_time_) scale_timeouts(1);
  has_input_since_idle_check_ = true;
  server_.is_unresponsive = false;
  server_.suspicion_end_time = MonotonicTime::min();
  server_.input_time = now;

  if (const auto batch = find_peer_batch(frame);
      batch && is_established_ && pool_.peer_batch_handler_)
    return receive_peer_batch(*batch);
  proto::Envelope envelope;
  const bool is_parsed = parse_envelope(frame, envelope);
  if (is_parsed && !is_established_ && envelope.has_hello_reply()) {
    return complete_handshake(envelope.hello_reply());
  }
  // A second hello_reply is a duplicated frame.
  const bool is_expected = envelope.has_response() || envelope.has_pong() ||
                           envelope.has_hello_reply() ||
                           (envelope.has_notification() && !pool_.notification_handlers_.empty());
  if (!is_parsed || !is_established_ || !is_expected) {
    get_logger().warn("closing the connection to server {}: malformed message",
                      to_underlying(endpoint_.server));
    return on_close();
  }
  if (window_) {
    window_->record_read(std::max(envelope.response().call_id(), envelope.pong().call_id()), now);
  }
  if (envelope.has_response()) handle_response(*envelope.mutable_response(), now);
  send_waiting_calls(now);
  if (!has_monitored_calls()) monitor_.stop();
  if (!envelope.has_notification()) return;
  for (auto& handler : pool_.notification_handlers_)
    handler(endpoint_.server, envelope.notification());
}

void Channel::receive_peer_batch(std::string_view payload) {
  if (!has_monitored_calls()) monitor_.stop();
  const Endpoint sender{endpoint_.server, endpoint_.shard % server_.shard_count.value_or(1)};
  if (pool_.peer_batch_handler_(sender, payload)) return;
  get_logger().warn("closing the connection to server {}: malformed batch",
                    to_underlying(sender.server));
  on_close();
}

void Channel::complete_handshake(const proto::HelloReply& reply) {
  const std::string refusal = find_refusal(reply, connection_->get_peer(), endpoint_.server);
  server_.is_replaced = connection_->get_peer().server != endpoint_.server;
  if (reply.is_at_capacity() && is_optional_) {
    record_connection_limit(loop_.get_monotonic_time());
    return close_connection();
  }
  if (reply.is_at_capacity()) return handle_full_server(refusal);
  if (!refusal.empty()) return handle_refusal(refusal);

  is_established_ = true;
  pool_.is_key_revoked_ = false;
  refusal_.clear();
  reconnect_backoff_.reset();
  server_.shard_count = reply.shard_count();
  const MonotonicTime now = loop_.get_monotonic_time();
  server_clock_ = {reply.clock_milliseconds(), now};
  window_.reset();
  if (!pool_.identity_.endpoint && reply.clock_milliseconds() != 0) {
    // TCP, TLS and the hello have each taken a round trip.
    window_.emplace(last_call_id_, (now - connect_time_) / 3);
  }
  schedule_idle_check();
  send_waiting_calls(now);
  if (!has_monitored_calls()) monitor_.stop();
  if (pool_.connect_handler_) pool_.connect_handler_(endpoint_);
}

void Channel::handle_refusal(const std::string& refusal) {
  if (refusal != refusal_) {
    get_logger().error("cannot use server {} at {}: {}", to_underlying(endpoint_.server),
                       server_.address, refusal);
  }
  while (has_calls()) finish_call(take_any_call(), Error::kIncompatible);
  refusal_ = refusal;
  close_connection();
}

// Calls fail as if the server were down, so they go to other replicas and are retried.
void Channel::handle_full_server(const std::string& refusal) {
  if (server_.capacity_log.try_acquire(loop_.get_monotonic_time())) {
    get_logger().error("server {} at {} refused a connection: {}", to_underlying(endpoint_.server),
                       server_.address, refusal);
  }
  refusal_.clear();
  close_connection();
  reconnect_time_ += Backoff(kFullServerDelay, kFullServerDelay).draw_delay(loop_);
}

void Channel::on_close() {
  if (connection_->is_own_key_revoked()) pool_.is_key_revoked_ = true;
  // Error::kIncompatible means "not delivered", which is certain only before the handshake.
  const std::string refusal = connection_->get_refusal();
  if (!is_established_ && !refusal.empty()) return handle_refusal(refusal);
  refusal_.clear();
  close_connection();
}

void Channel::close_connection() {
  fail_all_calls();
  connection_.reset();
  is_established_ = false;
  set_optional(false);
  idle_timer_.cancel();
  monitor_.stop();
  reconnect_time_ = loop_.get_monotonic_time() + reconnect_backoff_.draw_delay(loop_);
  if (pool_.close_handler_) pool_.close_handler_(endpoint_);
}

void Channel::scale_timeouts(int factor) {
  monitor_.set_interval(factor * pool_.options_.silence_timeout / kChecksPerSilenceTimeout);
}

runtime::Duration Channel::get_silence_timeout() const {
  return monitor_.get_interval() * kChecksPerSilenceTimeout;
}

void Channel::check_connection() {
  const runtime::Duration silence = monitor_.get_silence();
  const int factor = pool_.timeout_factor_;
  if (silence >= factor * get_silence_timeout() && !is_unresponsive_) {
    get_logger().debug("server {} shard {} is unresponsive", to_underlying(endpoint_.server),
                       endpoint_.shard);
    is_unresponsive_ = true;
    // A handshake may wait behind thousands of others while established connections work.
    if (is_established_ || server_.input_time <= connect_time_) server_.is_unresponsive = true;
    if (pool_.options_.backs_off_timeouts) {
      scale_timeouts(kTimeoutBackoffFactor);
      timeout_backoff_end_time_ = loop_.get_monotonic_time();
      // A slow handshake says nothing about later calls, so its backoff ends with it.
      if (is_established_) {
        timeout_backoff_end_time_ +=
            Backoff(kTimeoutBackoffDuration, kTimeoutBackoffDuration).draw_delay(loop_);
      }
    }
    fail_all_calls();
    // The bytes of the failed requests would compete with their retries for the link.
    if (pool_.options_.stall_timeout && get_queued_bytes() > 0) return on_close();
  }
  if (is_unresponsive_) server_.silence_time = loop_.get_monotonic_time();
  if (silence >= factor * std::max(pool_.options_.close_timeout, 3 * get_silence_timeout())) {
    hit_probe<"rpc.silent_connection_closed">();
    return on_close();
  }
  if (is_established_ && silence >= next_ping_silence_ &&
      (silence > runtime::Duration() || is_window_full())) {
    send_ping();
    if (pool_.options_.backs_off_timeouts) {
      next_ping_silence_ = silence + std::min(2 * silence, kMaxPingInterval);
    }
  }
  service_calls();
}

void Channel::schedule_idle_check() {
  if (!pool_.options_.idle_timeout && !is_optional_) return;
  // A client's shared connection is its only one to the server, and carries notifications.
  has_short_idle_timeout_ = pool_.has_many_connections(endpoint_.server);
  const bool is_dispensable = is_optional_ || !pool_.options_.shares_connections;
  const runtime::Duration timeout = has_short_idle_timeout_ && is_dispensable
                                        ? kShortIdleTimeout
                                        : pool_.options_.idle_timeout.value_or(kIdleTimeout);
  has_input_since_idle_check_ = false;
  idle_timer_.start_after(timeout, [this] {
    if (!pool_.options_.idle_timeout && !is_optional_) return;
    if (has_input_since_idle_check_ || has_calls()) return schedule_idle_check();
    close_connection();
    reconnect_time_ = MonotonicTime::min();
  });
}

void Channel::send_ping() {
  proto::Envelope envelope;
  envelope.mutable_ping()->set_call_id(last_call_id_);
  send_envelope(*connection_, envelope);
}

}  // namespace tetherfs::rpc
