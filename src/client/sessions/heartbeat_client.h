#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "protocol/session.pb.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/router.h"
#include "runtime/task_scope.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::client {

// Sends the one heartbeat that renews a client's registrations, fences, locks and watches in all
// partitions, and receives the notifications about them. docs/sessions.md describes the protocol.
//
// It is used only on the client's event loop. It keeps each handler until its own destruction.
class HeartbeatClient {
 public:
  // A writer or a watcher polls a partition that has not confirmed it for this many intervals.
  static constexpr int kMaxUnconfirmedIntervals = 3;

  // Each list of `reply` has the length of its list in `request`.
  struct Exchange {
    const proto::SessionHeartbeatRequest& request;
    const proto::SessionHeartbeatReply& reply;
    runtime::MonotonicTime send_time;
    Timestamp wall_send_time;
  };
  using ReplyHandler = std::function<void(const Exchange&)>;
  // Adds one kind of state to a heartbeat, and returns the handler of that heartbeat's reply. It is
  // also called before Feature::kHeartbeats, when the heartbeat is not sent.
  using StateSource = std::function<ReplyHandler(proto::SessionHeartbeatRequest&)>;
  using NotificationHandler = std::function<void(const proto::SessionNotification&)>;
  // The argument is get_last_contact_time() before the lapse.
  using LapseHandler = std::function<void(runtime::MonotonicTime)>;

  // The references must outlive the client. `pool` must have no connection yet.
  HeartbeatClient(runtime::EventLoop& loop, rpc::ConnectionPool& pool, rpc::Router& router);

  void add_source(StateSource source) { sources_.push_back(std::move(source)); }
  void add_notification_handler(NotificationHandler handler) {
    notification_handlers_.push_back(std::move(handler));
  }

  // Returns whether the cluster has Feature::kHeartbeats. Without it, each source polls.
  [[nodiscard]] bool is_enabled() const;
  // Call when a source gets state. Heartbeats start one interval later, and end with that state.
  void start();
  // As start, but they never end.
  void start_permanently();
  // Sends an additional heartbeat with only the state of `request`. Requires is_enabled().
  Task<void> send_heartbeat(proto::SessionHeartbeatRequest request, ReplyHandler handler);
  // The interval of a heartbeat that renews a lock. Requires a cluster map.
  [[nodiscard]] runtime::Duration get_lock_interval() const;

  // A session has *lapsed* if a heartbeat was due and got no answer for protocol::kLapseTimeout,
  // while a server counted that many ticks. A pause of all servers is therefore no lapse, once
  // two of them have reported it. `handler` runs when the reply that proves a lapse arrives, before
  // wait_for_contact returns.
  void set_lapse_handler(LapseHandler handler) { lapse_handler_ = std::move(handler); }
  // Call when a leader has answered another request. That is a contact, but ends no lapse.
  void record_answer() {
    if (!may_have_lapsed()) contact_time_ = loop_.get_monotonic_time();
  }
  // Returns the latest of the send time of an answered heartbeat, such an answer and the start.
  [[nodiscard]] runtime::MonotonicTime get_last_contact_time() const { return contact_time_; }
  // Returns whether the next reply may prove a lapse.
  [[nodiscard]] bool may_have_lapsed() const;
  // Waits until may_have_lapsed() is false. Returns false at `deadline`.
  Task<bool> wait_for_contact(runtime::MonotonicTime deadline);
  // For a client whose other requests are answered. Makes may_have_lapsed() false.
  void assume_lapse();

  // Omits those that renew nothing.
  [[nodiscard]] std::uint64_t get_heartbeat_count() const { return heartbeat_count_; }

 private:
  Task<void> send_periodically();
  Task<void> exchange_heartbeat(proto::SessionHeartbeatRequest request,
                                std::vector<ReplyHandler> handlers);
  // Retries until `deadline`. Each attempt updates request.silence_milliseconds and `relay`.
  Task<Result<proto::Response>> call_relay(proto::SessionHeartbeatRequest& request, ServerId& relay,
                                           runtime::MonotonicTime deadline);
  // Returns the time since the first unanswered heartbeat was due.
  [[nodiscard]] runtime::Duration get_silence() const;
  void record_contact(const Exchange& exchange, ServerId relay);
  // `relay` was paused or down during the silence. Asks another server whether it was too. Without
  // an answer, the silence continues until `relay` has counted the ticks of a lapse.
  Task<void> confirm_outage(ServerId relay, runtime::MonotonicTime send_time);
  void end_silence(runtime::MonotonicTime contact_time, bool is_lapse);
  void handle_notification(std::string_view payload);

  runtime::EventLoop& loop_;
  rpc::Router& router_;
  std::vector<StateSource> sources_;
  std::vector<NotificationHandler> notification_handlers_;
  LapseHandler lapse_handler_;
  bool is_running_ = false;
  bool is_permanent_ = false;
  runtime::MonotonicTime contact_time_{};
  std::size_t witness_index_ = 0;  // Selects the server for confirm_outage.
  runtime::Notifier contact_recorded_{loop_};
  std::uint64_t heartbeat_count_ = 0;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
