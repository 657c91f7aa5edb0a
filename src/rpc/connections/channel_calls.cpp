// The parts of Channel that queue, send and finish its calls.
#include <algorithm>
#include <optional>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/units.h"
#include "rpc/connections/channel.h"
#include "rpc/envelope.h"
#include "rpc/wait_profile.h"
#include "runtime/future.h"

namespace tetherfs::rpc {
namespace {

using runtime::MonotonicTime;

// Above this a request is late because the link is busy, and sending it again would add to that.
constexpr std::size_t kCongestedQueueBytes = 256 * kKibibyte;
// After a request of this size, further ones wait for the next iteration of the loop.
constexpr std::size_t kLargeRequestBytes = 256 * kKibibyte;
// For Response.prefers_relay.
constexpr runtime::Duration kSaturationDuration = std::chrono::seconds(1);
// For Request.follows_response.
constexpr runtime::Duration kMaxThinkTime = std::chrono::microseconds(300);
// For Request.expiry_milliseconds. TCP may deliver a request long after its caller was killed.
constexpr runtime::Duration kMutationLifetime = std::chrono::seconds(2);
// More of a refusal's latency extends a lifetime only if this process was running meanwhile. A
// killed caller waits for the lifetime, which must therefore not include a long pause.
constexpr runtime::Duration kMaxUnmonitoredLatency = std::chrono::seconds(10);
// A relay holds a heartbeat until its next report. Until then, its silence needs no ping.
constexpr runtime::Duration kHeartbeatHoldDuration = std::chrono::milliseconds(500);

// Other clients wait for these, or a lease depends on them.
bool is_urgent(const proto::Request& request) {
  return request.has_update_lease() || request.has_renew_lease() ||
         request.has_poll_writer_callbacks() || request.has_watch_sizes() ||
         request.has_heartbeat() || request.has_report_sessions() ||
         request.has_confirm_sessions() || request.update_size_lease().is_release();
}

}  // namespace

// Lives in the frame of Channel::call.
struct Channel::PendingCall {
  bool is_registered = true;  // Until the call has finished or the channel is destroyed.
  bool is_held = false;       // `deadline_timer` then ends that state.
  std::uint64_t queue_key = 0;
  std::uint64_t call_id = 0;  // 0 while the call waits.
  proto::Request& request;
  MonotonicTime start_time;
  MonotonicTime deadline;
  runtime::Promise<Result<proto::Response>> result;
  runtime::Timer deadline_timer;
  MonotonicTime send_time;  // Of the first transmission.
  std::optional<MonotonicTime> transmit_time;
  MonotonicTime progress_time;            // When bytes of the request or its response last moved.
  std::uint64_t end_byte_count = 0;       // `request_byte_count_` after the first transmission.
  runtime::Duration monitored_latency{};  // Sum of the check intervals since `send_time`.
  MonotonicTime expiry_time = MonotonicTime::min();
  RequestSender sender{};
};

Channel::~Channel() {
  set_optional(false);
  while (has_calls()) unregister_call(take_any_call());
}

Task<Result<proto::Response>> Channel::call(proto::Request& request, MonotonicTime deadline) {
  if (!connect()) co_return refusal_.empty() ? Error::kUnavailable : Error::kIncompatible;
  const MonotonicTime now = loop_.get_monotonic_time();
  const bool is_suspected = server_.is_suspected(now);
  if (is_suspected && !monitor_.is_started()) {
    // Another connection went silent. If this one is alive, its pong ends the suspicion.
    send_ping();
    monitor_.start(now);
  }
  if (is_unresponsive_ || is_suspected || is_queue_full() || now >= deadline)
    co_return Error::kUnavailable;

  request.set_follows_response(!pool_.identity_.endpoint &&
                               now < pool_.response_time_ + kMaxThinkTime);
  PendingCall call{.request = request,
                   .start_time = now,
                   .deadline = deadline,
                   .result = runtime::Promise<Result<proto::Response>>(loop_),
                   .deadline_timer = runtime::Timer(loop_)};
  const absl::Cleanup unregister_on_cancel = [this, &call] {
    if (!call.is_registered) return;
    record_unanswered_call(call);
    unregister_call(call);
  };
  if (is_established_ && request.has_heartbeat() && !request.heartbeat().is_urgent() &&
      deadline > now + kHeartbeatHoldDuration) {
    hold_call(call);
  } else {
    monitor_.start(now);
  }
  submit_call(call);
  co_return co_await call.result.get_future();
}

void Channel::hold_call(PendingCall& call) {
  call.is_held = true;
  ++held_call_count_;
  call.deadline_timer.start_at(call.start_time + kHeartbeatHoldDuration, [this, &call] {
    call.is_held = false;
    --held_call_count_;
    const MonotonicTime now = loop_.get_monotonic_time();
    monitor_.start(now);
    watch_deadline(call, now);
  });
}

// A request waits for the handshake, so that a failure to connect proves it undelivered.
void Channel::submit_call(PendingCall& call) {
  const bool must_wait = has_waiting_calls() || is_window_full() || yield_timer_.is_pending();
  if (is_established_ && (is_urgent(call.request) || !must_wait)) {
    watch_deadline(call, call.start_time);
    return send_call(call, call.start_time);
  }
  if (!has_waiting_calls()) send_progress_time_ = call.start_time;
  call.queue_key = waiting_calls_.add_call(call, call.start_time, call.deadline);
  if (call.deadline != runtime::kNoDeadline) {
    call.deadline_timer.start_at(call.deadline, [this, &call] { fail_call(call); });
  }
  send_waiting_calls(call.start_time);
}

void Channel::send_waiting_calls(MonotonicTime now) {
  while (is_established_ && has_waiting_calls() && !is_queue_full() && !yield_timer_.is_pending()) {
    if (is_window_full()) {
      if (window_->start_probe(last_call_id_, now)) send_ping();
      return;
    }
    send_call(waiting_calls_.take_next_call(now), now);
  }
}

Channel::PendingCall& Channel::take_any_call() {
  if (!sent_calls_.empty()) return *sent_calls_.begin()->second;
  return waiting_calls_.take_next_call(MonotonicTime::min());
}

void Channel::send_call(PendingCall& call, MonotonicTime now) {
  if (now >= call.deadline) return fail_call(call);
  call.call_id = ++last_call_id_;
  send_progress_time_ = call.progress_time = call.send_time = now;
  sent_calls_.emplace_hint(sent_calls_.end(), call.call_id, &call);
  transmit(call, now);
}

void Channel::transmit(PendingCall& call, MonotonicTime now) {
  call.request.set_call_id(call.call_id);
  call.request.set_deadline_milliseconds(server_clock_.encode_deadline(call.deadline));
  const std::uint64_t local_expiry = call.request.expiry_milliseconds();
  if (call.request.has_mutation() || call.request.has_prepare()) {
    if (pool_.identity_.endpoint) {
      call.expiry_time = decode_deadline(local_expiry);
    } else {
      const auto extension = std::max<runtime::Duration>(
          lifetime_extension_,
          std::chrono::milliseconds(call.request.refusal_latency_milliseconds()));
      runtime::Duration lifetime = std::chrono::milliseconds(call.request.lifetime_milliseconds());
      if (lifetime == runtime::Duration()) lifetime = kMutationLifetime;
      call.expiry_time = std::min(call.deadline, now + lifetime + extension);
    }
    call.request.set_expiry_milliseconds(server_clock_.encode_deadline(call.expiry_time));
  }
  const bool is_sent = call.sender.send_request(*connection_, call.request);
  // The next call with this request may go to a server with another clock.
  call.request.set_expiry_milliseconds(local_expiry);
  if (!is_sent) return finish_call(call, Error::kInvalidArgument);
  request_byte_count_ += call.request.GetCachedSize();
  if (!call.transmit_time) call.end_byte_count = request_byte_count_;
  call.transmit_time = now;
  if (std::cmp_greater_equal(call.request.GetCachedSize(), kLargeRequestBytes)) {
    yield_timer_.start_at(now, [this] { send_waiting_calls(loop_.get_monotonic_time()); });
  }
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
  call.is_registered = false;
  if (std::exchange(call.is_held, false)) --held_call_count_;
  if (sent_calls_.erase(call.call_id) == 0) waiting_calls_.remove_call(call.queue_key);
  call.deadline_timer.cancel();
}

void Channel::record_unanswered_call(const PendingCall& call) {
  constexpr runtime::Duration kMargin = ServerClock::kMaxRoundingError;
  pool_.mutation_expiry_time_ =
      std::max(pool_.mutation_expiry_time_,
               std::min(call.expiry_time, runtime::kNoDeadline - kMargin) + kMargin);
}

void Channel::fail_call(PendingCall& call) {
  record_unanswered_call(call);
  finish_call(call, call.transmit_time ? Error::kInterrupted : Error::kUnavailable);
}

void Channel::fail_all_calls() {
  while (has_calls()) fail_call(take_any_call());
}

void Channel::handle_response(proto::Response& response, MonotonicTime now) {
  server_clock_ = {response.clock_milliseconds(), now};
  pool_.response_time_ = now;
  last_answered_call_id_ = std::max(last_answered_call_id_, response.call_id());
  const auto entry = sent_calls_.find(response.call_id());
  if (entry == sent_calls_.end()) return;
  PendingCall& call = *entry->second;
  loop_.record_response(now, now - call.start_time, call.request.follows_response());
  if (call.request.has_mutation()) {
    const runtime::Duration latency =
        std::min(now - call.send_time, call.monitored_latency + kMaxUnmonitoredLatency);
    const bool is_refused = response.error() == to_underlying(Error::kOverloaded);
    lifetime_extension_ = is_refused ? latency : std::min(lifetime_extension_, latency);
    // Faster mutations may lower `lifetime_extension_` before the retry.
    if (is_refused) {
      call.request.set_refusal_latency_milliseconds(
          static_cast<std::uint32_t>(latency / std::chrono::milliseconds(1)));
    }
    // The leader may still be running the mutation.
    if (response.error() == to_underlying(Error::kInterrupted)) record_unanswered_call(call);
  }
  report_wait(response, "the handshake or the send queue", call.send_time - call.start_time);
  // The connection's checks count the time in which this loop ran, to within one interval.
  report_wait(response, "the event loop of the caller",
              now - call.send_time - call.monitored_latency - monitor_.get_interval());
  if (response.has_many_connections()) record_connection_limit(now);
  if (response.prefers_relay()) {
    const GroupId group{call.request.group()};
    server_.saturated_shard = get_shard(group, server_.shard_count.value_or(1));
    server_.saturation_end_time = now + kSaturationDuration;
  }
  finish_call(call, std::move(response));
}

bool Channel::is_stalled(runtime::Duration idle_duration) const {
  const std::optional<runtime::Duration> timeout = pool_.options_.stall_timeout;
  return timeout && idle_duration >= pool_.timeout_factor_ * *timeout;
}

// Retransmits in the order of call ids, because the server executes only ids that rise.
void Channel::service_calls() {
  const MonotonicTime now = loop_.get_monotonic_time();
  const std::uint64_t previous_count = accepted_byte_count_;
  accepted_byte_count_ =
      request_byte_count_ -
      std::min<std::uint64_t>(get_queued_bytes(), request_byte_count_ - previous_count);
  const bool is_sending = accepted_byte_count_ > previous_count;
  const bool is_receiving = std::exchange(has_partial_input_, false);
  // transmit may erase the entry, which invalidates iterators.
  for (auto entry = sent_calls_.begin(); entry != sent_calls_.end();) {
    const auto [call_id, call] = *entry;
    watch_deadline(*call, now);
    call->monitored_latency += monitor_.get_interval();
    if (is_sending && previous_count < call->end_byte_count)
      send_progress_time_ = call->progress_time = now;
    // The responses to later calls must not keep a stalled one alive.
    if (is_receiving && call_id > last_answered_call_id_) call->progress_time = now;
    if (is_stalled(now - call->progress_time)) {
      fail_call(*call);
    } else if (now - std::max(*call->transmit_time, call->progress_time) >=
                   pool_.options_.retransmit_interval &&
               get_queued_bytes() < kCongestedQueueBytes) {
      transmit(*call, now);
    }
    entry = sent_calls_.upper_bound(call_id);
  }
  send_waiting_calls(now);
  while (has_waiting_calls() && is_stalled(now - send_progress_time_)) {
    fail_call(waiting_calls_.take_next_call(now));
  }
}

}  // namespace tetherfs::rpc
