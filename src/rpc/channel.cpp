#include "rpc/channel.h"

#include <optional>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/probe.h"
#include "rpc/envelope.h"
#include "rpc/handshake.h"
#include "runtime/future.h"

namespace tetherfs::rpc {
namespace {

using runtime::MonotonicTime;

// Each check that finds silence sends a ping, so one lost frame does not fail the calls.
constexpr int kChecksPerSilenceTimeout = 4;
// Above this a request is late because the link is busy, and sending it again would add to that.
constexpr std::size_t kCongestedQueueBytes = 256 * kKibibyte;
// Each attempt to connect costs a server that is at its capacity a handshake.
constexpr runtime::Duration kFullServerDelay = std::chrono::seconds(2);

}  // namespace

// Lives in the frame of Channel::call.
struct Channel::PendingCall {
  Channel* channel;  // Null once the call is not in calls_.
  std::uint64_t id;
  proto::Request& request;
  MonotonicTime deadline;
  runtime::Promise<Result<proto::Response>> result;
  runtime::Timer deadline_timer;
  std::optional<MonotonicTime> transmit_time;
};

Channel::Channel(ConnectionPool& pool, Endpoint endpoint)
    : pool_(pool),
      loop_(pool.loop_),
      endpoint_(endpoint),
      server_(pool.servers_.at(endpoint.server)),
      reconnect_backoff_(pool.options_.min_reconnect_delay, pool.options_.max_reconnect_delay),
      monitor_(loop_, pool.options_.silence_timeout / kChecksPerSilenceTimeout,
               [this] { check_connection(); }) {}

Channel::~Channel() {
  while (!calls_.empty()) unregister_call(*calls_.begin()->second);
}

bool Channel::connect() {
  if (connection_) return true;
  const MonotonicTime now = loop_.get_monotonic_time();
  if (now < reconnect_time_) return false;
  connection_ = pool_.network_.connect(server_.address, endpoint_.shard);
  connection_->start(*this);
  proto::Envelope hello = make_hello(pool_.identity_, endpoint_.server);
  hello.mutable_hello()->set_accepts_notifications(pool_.notification_handler_ != nullptr);
  send_envelope(*connection_, hello);
  monitor_.start(now);
  return true;
}

Task<Result<proto::Response>> Channel::call(proto::Request& request, MonotonicTime deadline) {
  if (!connect()) co_return refusal_.empty() ? Error::kUnavailable : Error::kIncompatible;
  const MonotonicTime now = loop_.get_monotonic_time();
  if (server_.is_unresponsive && !monitor_.is_started()) {
    // Another shard went silent. If this one is alive, its pong ends the suspicion.
    send_ping();
    monitor_.start(now);
  }
  if (is_unresponsive_ || server_.is_unresponsive || is_queue_full() || now >= deadline)
    co_return Error::kUnavailable;

  PendingCall call{.channel = this,
                   .id = ++last_call_id_,
                   .request = request,
                   .deadline = deadline,
                   .result = runtime::Promise<Result<proto::Response>>(loop_),
                   .deadline_timer = runtime::Timer(loop_)};
  calls_.emplace_hint(calls_.end(), call.id, &call);
  const absl::Cleanup unregister_on_cancel = [&call] {
    if (call.channel != nullptr) call.channel->unregister_call(call);
  };

  monitor_.start(now);
  watch_deadline(call, now);
  // A request waits for the handshake, so that a failure to connect proves it undelivered.
  if (is_established_) transmit(call, now);
  co_return co_await call.result.get_future();
}

bool Channel::send_peer_batch(std::string_view payload) {
  check(payload.size() <= kMaxPeerBatchBytes, "payload size is at most kMaxPeerBatchBytes");
  if (!connect() || is_queue_full()) return false;
  proto::Envelope envelope;
  envelope.set_peer_batch(payload.data(), payload.size());
  send_envelope(*connection_, envelope);
  // Without pings, a connection that was cut off would wait for TCP's growing retransmit timeout.
  monitor_.start(loop_.get_monotonic_time());
  return true;
}

void Channel::watch_connection() {
  if (connection_) monitor_.start(loop_.get_monotonic_time());
}

std::size_t Channel::get_queued_bytes() const {
  return connection_ ? connection_->get_queued_bytes() : 0;
}

bool Channel::is_queue_full() const { return get_queued_bytes() > pool_.options_.max_queued_bytes; }

// While the queue is full, the transmission is left to a later check_connection.
void Channel::transmit(PendingCall& call, MonotonicTime now) {
  if (is_queue_full()) return;
  call.request.set_call_id(call.id);
  if (!send_request(*connection_, call.request)) return finish_call(call, Error::kInvalidArgument);
  call.transmit_time = now;
}

// Most calls finish long before their deadline, so a call gets a timer only when that is near.
void Channel::watch_deadline(PendingCall& call, MonotonicTime now) {
  if (call.deadline > now + 2 * monitor_.get_interval() || call.deadline_timer.is_pending()) return;
  call.deadline_timer.start_at(call.deadline, [this, &call] { fail_call(call); });
}

void Channel::finish_call(PendingCall& call, Result<proto::Response> result) {
  unregister_call(call);
  call.result.set_value(std::move(result));
}

void Channel::unregister_call(PendingCall& call) {
  calls_.erase(call.id);
  call.deadline_timer.cancel();
  call.channel = nullptr;
}

void Channel::fail_call(PendingCall& call) {
  finish_call(call, call.transmit_time ? Error::kInterrupted : Error::kUnavailable);
}

void Channel::fail_all_calls() {
  while (!calls_.empty()) fail_call(*calls_.begin()->second);
}

void Channel::on_frame(std::string_view frame) {
  monitor_.record_input();
  is_unresponsive_ = false;
  server_.is_unresponsive = false;

  proto::Envelope envelope;
  const bool is_parsed = parse_envelope(frame, envelope);
  if (is_parsed && !is_established_ && envelope.has_hello_reply()) {
    return complete_handshake(envelope.hello_reply());
  }
  // A second hello_reply is a duplicated frame.
  const bool is_expected = envelope.has_response() || envelope.has_pong() ||
                           envelope.has_hello_reply() ||
                           (envelope.has_notification() && pool_.notification_handler_);
  if (!is_parsed || !is_established_ || !is_expected) {
    spdlog::warn("closing the connection to server {}: malformed message",
                 to_underlying(endpoint_.server));
    return on_close();
  }
  if (envelope.has_response()) {
    const auto entry = calls_.find(envelope.response().call_id());
    if (entry != calls_.end()) finish_call(*entry->second, std::move(*envelope.mutable_response()));
  }
  if (calls_.empty()) monitor_.stop();
  if (envelope.has_notification())
    pool_.notification_handler_(endpoint_.server, envelope.notification());
}

void Channel::complete_handshake(const proto::HelloReply& reply) {
  const std::string refusal = find_refusal(reply, connection_->get_peer(), endpoint_.server);
  if (reply.is_at_capacity()) return handle_full_server(refusal);
  if (!refusal.empty()) return handle_refusal(refusal);

  is_established_ = true;
  refusal_.clear();
  reconnect_backoff_.reset();
  server_.shard_count = reply.shard_count();
  service_calls();
  if (calls_.empty()) monitor_.stop();
  if (pool_.connect_handler_) pool_.connect_handler_(endpoint_);
}

void Channel::handle_refusal(const std::string& refusal) {
  if (refusal != refusal_) {
    spdlog::error("cannot use server {} at {}: {}", to_underlying(endpoint_.server),
                  server_.address, refusal);
  }
  while (!calls_.empty()) finish_call(*calls_.begin()->second, Error::kIncompatible);
  refusal_ = refusal;
  close_connection();
}

// Calls fail as if the server were down, so they go to other replicas and are retried.
void Channel::handle_full_server(const std::string& refusal) {
  if (server_.capacity_log.try_acquire(loop_.get_monotonic_time())) {
    spdlog::error("server {} at {} refused a connection: {}", to_underlying(endpoint_.server),
                  server_.address, refusal);
  }
  refusal_.clear();
  close_connection();
  reconnect_time_ += Backoff(kFullServerDelay, kFullServerDelay).draw_delay(loop_);
}

void Channel::on_close() {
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
  monitor_.stop();
  reconnect_time_ = loop_.get_monotonic_time() + reconnect_backoff_.draw_delay(loop_);
  if (pool_.close_handler_) pool_.close_handler_(endpoint_);
}

void Channel::check_connection() {
  const runtime::Duration silence = monitor_.get_silence();
  if (silence >= pool_.options_.silence_timeout && !is_unresponsive_) {
    spdlog::debug("server {} shard {} is unresponsive", to_underlying(endpoint_.server),
                  endpoint_.shard);
    is_unresponsive_ = true;
    server_.is_unresponsive = true;
    fail_all_calls();
  }
  if (silence >= pool_.options_.close_timeout) {
    hit_probe<"rpc.silent_connection_closed">();
    return on_close();
  }
  if (is_established_ && silence > runtime::Duration()) send_ping();
  service_calls();
}

void Channel::send_ping() {
  proto::Envelope envelope;
  envelope.mutable_ping();
  send_envelope(*connection_, envelope);
}

// Transmits in the order of call ids, because the server executes only ids that rise.
void Channel::service_calls() {
  const MonotonicTime now = loop_.get_monotonic_time();
  // transmit may erase the entry, which invalidates iterators.
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    const auto [call_id, call] = *entry;
    watch_deadline(*call, now);
    const bool is_due =
        !call->transmit_time || (now - *call->transmit_time >= pool_.options_.retransmit_interval &&
                                 get_queued_bytes() < kCongestedQueueBytes);
    if (is_established_ && is_due) transmit(*call, now);
    entry = calls_.upper_bound(call_id);
  }
}

}  // namespace tetherfs::rpc
