#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "client/notifier.h"
#include "client/session.h"
#include "runtime/task_scope.h"

namespace tetherfs::client {

// The writer session of one client. Its heartbeats name each partition that has a registration. It
// runs the callbacks that a leader pushes, and acknowledges them with a poll. It also polls a
// partition that flags a callback or stays unconfirmed, and each before Feature::kHeartbeats.
//
// It is used only on the client's event loop. Its destruction cancels the running callbacks.
class CallbackPoller {
 public:
  // Finishes once the client has done what `callback` asks.
  using Handler = std::function<Task<void>(proto::WriterCallback callback)>;

  // What a reply proves of a registration or a fence. It may be the stored reply to the first
  // transmission, so both are from the start of the request.
  struct Confirmation {
    runtime::MonotonicTime time{};
    std::uint64_t recovery_version = 0;
  };

  CallbackPoller(Session& session, Handler handler);

  // Call before any other function. Later numbers exceed `first_number`.
  void set_identity(std::uint64_t session_id, std::uint64_t first_number) {
    session_id_ = session_id;
    last_number_ = progress_ = first_number;
  }

  // Returns the REGISTER of a new registration.
  [[nodiscard]] proto::WriterUpdate make_registration();
  [[nodiscard]] std::uint64_t allocate_number() { return ++last_number_; }
  [[nodiscard]] proto::WriterFence make_fence(
      std::uint64_t number, proto::WriterFence::Action action = proto::WriterFence::CHECK);
  // Returns 0 if the servers cannot have a failure mark of this client.
  [[nodiscard]] std::uint64_t get_marked_session() const { return session_id_; }
  // Returns the request for the barrier of a writable open.
  [[nodiscard]] proto::FlushWritersRequest make_open_barrier(ObjectId file);

  // Call before the request that may confirm a registration or a fence.
  [[nodiscard]] Confirmation start_confirmation() const {
    return {session_.get_loop().get_monotonic_time(), session_.get_recovery_version()};
  }
  // Returns until when the contact with `partition` protects what `confirmation` has shown from a
  // revocation for silence. That time has passed if a forced recovery has followed.
  [[nodiscard]] runtime::MonotonicTime get_expiry_time(GroupId partition,
                                                       Confirmation confirmation) const;

  // Returns whether a callback has run for so long that its registration may be revoked as stalled.
  [[nodiscard]] bool has_overdue_callback(ObjectId file) const {
    return overdue_files_.contains(file);
  }

  // Heartbeats name `partition` while it has more additions than removals.
  void add_registration(GroupId partition);
  void remove_registration(GroupId partition);
  // As those two. The handler also gets a callback for `file` after each forced recovery.
  void add_fence(ObjectId file);
  void remove_fence(ObjectId file);

  // For a successor that has yet to restore its files. Until resume_callbacks, it polls
  // `partitions` and runs no callback, so its writers there are not revoked while it waits for
  // another one.
  void suspend_callbacks(std::set<GroupId> partitions);
  void resume_callbacks();
  // Implements ExtendedClient::set_pending_changes.
  void set_pending_changes(bool has_pending_changes);

  // Call when bytes are uploaded, committed or written back. A callback that runs for long without
  // progress gets its registration revoked.
  void record_progress() { ++progress_; }

 private:
  using CallbackId = std::pair<std::uint64_t, std::uint64_t>;  // The term and the number.
  using Callbacks = std::map<CallbackId, proto::WriterCallback>;

  struct Partition {
    const GroupId id;
    Notifier changed;
    std::size_t registration_count = 0;
    bool is_polling = false;
    bool needs_poll = false;
    runtime::MonotonicTime registration_time{};  // Since when `registration_count` is not 0.
    // The start of the latest answered poll or confirmed heartbeat, and since when no gap could
    // cause a revocation.
    runtime::MonotonicTime contact_time = runtime::MonotonicTime::min();
    runtime::MonotonicTime first_contact_time{};
    Callbacks running_callbacks{};
    Callbacks finished_callbacks{};  // Until a poll that lists them is answered.
    std::set<ObjectId> fenced_files{};
    std::uint64_t reported_recovery_version = 0;
    std::vector<ObjectId> unreported_files{};  // They await their callback for that recovery.
  };

  [[nodiscard]] std::uint64_t get_session_id();
  [[nodiscard]] Partition& get_partition_state(GroupId id);
  [[nodiscard]] std::uint64_t get_progress();
  void add_state(proto::SessionHeartbeatRequest& request);
  void apply_heartbeat(const HeartbeatClient::Exchange& exchange);
  void handle_notification(const proto::SessionNotification& notification);
  void record_contact(Partition& partition, runtime::MonotonicTime send_time) const;
  void request_poll(Partition& partition);
  [[nodiscard]] bool needs_poll(const Partition& partition) const;
  Task<void> poll_partition(Partition& partition);
  Task<void> send_poll(Partition& partition, std::optional<Result<proto::Response>>& response);
  void report_recovery(Partition& partition);
  Task<void> run_recovery_callbacks(Partition& partition);
  void start_callback(Partition& partition, const proto::WriterCallback& callback);
  Task<void> run_callback(Partition& partition, CallbackId id, proto::WriterCallback callback);

  Session& session_;
  const Handler handler_;
  std::uint64_t session_id_ = 0;
  std::uint64_t last_number_ = 0;  // Of a registration, a fence or a barrier.
  std::uint64_t progress_ = 0;
  std::map<GroupId, Partition> partitions_;
  std::multiset<ObjectId> overdue_files_;
  std::set<GroupId> suspended_partitions_;
  // While changes are pending. It is runtime::kNoDeadline until a callback waits for them.
  std::optional<runtime::MonotonicTime> pending_change_deadline_;
  Notifier resumed_{session_.get_loop()};
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
