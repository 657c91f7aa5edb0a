#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include <absl/container/btree_map.h>

#include "rpc/connections/call_queue.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/connections/send_window.h"
#include "rpc/connections/silence_monitor.h"
#include "rpc/routing/backoff.h"
#include "rpc/wire_clock.h"
#include "runtime/timer.h"

namespace tetherfs::rpc {

// A ConnectionPool's successive connections to one endpoint, and the calls on them. The methods
// have the contracts of the pool's.
class Channel final : private runtime::ConnectionHandler {
 public:
  Channel(ConnectionPool& pool, Endpoint endpoint);
  ~Channel() override;

  // Returns whether a connection exists afterwards. Its handshake may be incomplete.
  bool connect();
  // The same for a connection that the pool can do without, and that the server may refuse.
  bool connect_optionally();
  void set_optional(bool is_optional);
  Task<Result<proto::Response>> call(proto::Request& request, runtime::MonotonicTime deadline);
  bool send_peer_batch(std::string_view payload);
  [[nodiscard]] std::size_t get_queued_bytes() const;
  void watch_connection();
  [[nodiscard]] bool is_established() const { return is_established_; }
  [[nodiscard]] bool is_unresponsive() const { return is_unresponsive_; }
  // Counts a call for this endpoint that another channel carries, and connects if they are
  // frequent.
  void record_relayed_call();
  void fail_all_calls();

 private:
  struct PendingCall;

  [[nodiscard]] bool is_queue_full() const;
  [[nodiscard]] bool has_waiting_calls() const { return !waiting_calls_.is_empty(); }
  [[nodiscard]] bool has_calls() const { return !sent_calls_.empty() || has_waiting_calls(); }
  [[nodiscard]] bool has_monitored_calls() const {
    return sent_calls_.size() > held_call_count_ || has_waiting_calls();
  }
  [[nodiscard]] bool is_window_full() const { return window_ && window_->is_full(last_call_id_); }
  // Exempts `call`, which must be sent at once, from the monitor for a while.
  void hold_call(PendingCall& call);
  void submit_call(PendingCall& call);
  void send_waiting_calls(runtime::MonotonicTime now);
  void send_call(PendingCall& call, runtime::MonotonicTime now);
  void transmit(PendingCall& call, runtime::MonotonicTime now);
  void watch_deadline(PendingCall& call, runtime::MonotonicTime now);
  void finish_call(PendingCall& call, Result<proto::Response> result);
  void unregister_call(PendingCall& call);
  // Returns a sent or waiting call, which the caller must unregister.
  [[nodiscard]] PendingCall& take_any_call();
  void fail_call(PendingCall& call);
  void record_unanswered_call(const PendingCall& call);

  void on_frame(std::string_view frame) override;
  void on_partial_frame() override {
    monitor_.record_input();
    has_partial_input_ = true;
  }
  void on_close() override;
  void handle_response(proto::Response& response, runtime::MonotonicTime now);
  void complete_handshake(const proto::HelloReply& reply);
  void handle_refusal(const std::string& refusal);
  void handle_full_server(const std::string& refusal);
  void close_connection();
  void receive_peer_batch(std::string_view payload);
  void record_connection_limit(runtime::MonotonicTime now);
  void scale_timeouts(int factor);
  [[nodiscard]] runtime::Duration get_silence_timeout() const;
  void check_connection();
  void schedule_idle_check();
  void send_ping();
  void service_calls();
  [[nodiscard]] bool is_stalled(runtime::Duration idle_duration) const;

  ConnectionPool& pool_;
  runtime::EventLoop& loop_;
  Endpoint endpoint_;
  ConnectionPool::Server& server_;

  std::unique_ptr<runtime::Connection> connection_;
  bool is_established_ = false;
  bool is_optional_ = false;
  // Outlasts the connection, so that calls do not wait again for a server that is still silent.
  bool is_unresponsive_ = false;
  // Why the latest connection was refused. Empty if it was not.
  std::string refusal_;
  Backoff reconnect_backoff_;
  runtime::MonotonicTime reconnect_time_ = runtime::MonotonicTime::min();
  SilenceMonitor monitor_;
  runtime::Duration next_ping_silence_{};  // No ping is sent before this much silence.
  runtime::MonotonicTime timeout_backoff_end_time_;
  runtime::MonotonicTime connect_time_;
  ServerClock server_clock_;
  // Added to a mutation's lifetime, because `server_clock_` may be behind by this much.
  runtime::Duration lifetime_extension_{};
  std::optional<SendWindow> window_;  // Only for a client, and a server that echoes pings.
  runtime::Timer yield_timer_{loop_};
  runtime::Timer idle_timer_{loop_};
  bool has_input_since_idle_check_ = false;
  bool has_short_idle_timeout_ = false;  // That of `idle_timer_`.
  // The relayed calls so far would end at this time if they came at the highest rate that is
  // relayed.
  runtime::MonotonicTime relay_budget_time_ = runtime::MonotonicTime::min();

  std::uint64_t last_call_id_ = 0;
  std::uint64_t last_answered_call_id_ = 0;
  std::uint64_t request_byte_count_ = 0;  // Of all transmissions so far.
  // The part of those bytes that the kernel had accepted at the last service_calls.
  std::uint64_t accepted_byte_count_ = 0;
  bool has_partial_input_ = false;                           // Since then.
  runtime::MonotonicTime send_progress_time_;                // Of any request.
  absl::btree_map<std::uint64_t, PendingCall*> sent_calls_;  // By call id.
  std::size_t held_call_count_ = 0;                          // Among those.
  CallQueue<PendingCall> waiting_calls_;  // For the handshake, the window or the queue.
};

}  // namespace tetherfs::rpc
