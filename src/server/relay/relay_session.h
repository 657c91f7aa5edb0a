#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "runtime/lease_time.h"
#include "runtime/threads/notifier.h"
#include "server/relay/relay_items.h"
#include "server/relay/relay_window.h"
#include "server/relay/sublease_issuer.h"

namespace tetherfs::server {

// A relay's lease session with the leader of one partition. specs/relay_cache.pml models it.
//
// It applies an update's recalls before its lease, so no sublease passes a recall. It releases each
// item explicitly, and never acknowledges the end of a session: the leader then waits for the
// lease. In a new session it issues nothing until it has revalidated the items of its clients.
class RelaySession {
 public:
  RelaySession(RelayContext& context, GroupId partition, SubleaseIssuer& subleases);

  [[nodiscard]] RelayItems& get_items() { return items_; }
  [[nodiscard]] RelayWindow& get_window() { return window_; }
  [[nodiscard]] SubleaseTerms get_terms() const;

  // Keeps the lease renewed for another 5 s, or for two more intervals if many others are.
  void record_use();
  // Returns when enough of the lease remains for a sublease, or after at most one lease duration.
  // Returns whether any remains.
  Task<bool> wait_for_lease();

  // Makes one attempt with the relay's element added to request.leases. That has accepts_grants and
  // the releasable released_items of `client_lease`. Both must outlive the Task.
  Task<SharedReply> call_leader(proto::Request& request, const proto::LeaseRequest& client_lease);
  // Returns the answer to a request that has found no slot in the window.
  [[nodiscard]] SharedReply refuse_queued_request(bool may_repeat);

  void handle_notification(const proto::LeaseUpdate& update);

 private:
  using SessionId = std::pair<std::uint64_t, std::uint64_t>;

  proto::LeaseRequest& add_lease(proto::Request& request);
  // `send_time` is empty for a notification. Returns whether the grants of `update` are current.
  bool apply_update(const proto::LeaseUpdate& update, std::optional<runtime::LeaseTime> send_time);
  void start_session(SessionId id);
  void install_grants(proto::LeaseUpdate& update, bool are_current, LeaderReply& reply);

  Task<void> renew_while_used();
  Task<void> renew_lease();
  void start_releases();
  Task<void> send_releases();
  // Sends the update_lease `request`, with the scheduled releases. Its response is not applied.
  Task<proto::Response> send_update(proto::Request& request, bool renews_lease);

  RelayContext& context_;
  runtime::EventLoop& loop_;
  const GroupId partition_;
  SubleaseIssuer& subleases_;
  const std::uint64_t client_id_;
  RelayItems items_;
  RelayWindow window_;

  SessionId id_{};
  std::uint64_t session_count_ = 0;
  std::uint64_t applied_sequence_ = 0;
  runtime::LeaseTime expiry_{};
  bool is_revalidating_ = false;
  bool uses_relays_ = true;
  bool has_missed_notification_ = false;
  int renewal_budget_ = 0;
  runtime::MonotonicTime use_time_ = runtime::MonotonicTime::min();
  runtime::MonotonicTime contact_time_ = runtime::MonotonicTime::min();
  runtime::MonotonicTime renewal_start_time_;  // Of the current renew_while_used task.
  runtime::Notifier renewal_due_{loop_};
  runtime::Notifier lease_renewed_{loop_};
  runtime::TaskScope renewal_task_;
  runtime::TaskScope release_task_;
};

}  // namespace tetherfs::server
