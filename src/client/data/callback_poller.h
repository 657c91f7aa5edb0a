#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "client/notifier.h"
#include "client/session.h"
#include "runtime/task_scope.h"

namespace tetherfs::client {

// The writer session of one client. It keeps a long poll at each partition that has a
// registration, runs the callbacks that arrive, and acknowledges them with the next poll.
//
// It is used only on the client's event loop. Its destruction cancels the running callbacks.
class CallbackPoller {
 public:
  // Finishes once the bytes that the client held of a file are stored, or reported as lost.
  using Handler = std::function<Task<void>(ObjectId file, bool includes_pages)>;

  CallbackPoller(Session& session, Handler handler)
      : session_(session), handler_(std::move(handler)) {}

  // Call before any other function. Later numbers exceed `first_number`.
  void set_identity(std::uint64_t session_id, std::uint64_t first_number) {
    session_id_ = session_id;
    last_number_ = progress_ = first_number;
  }

  // Returns the REGISTER of a new registration.
  [[nodiscard]] proto::WriterUpdate make_registration();
  // Returns the request for the barrier of a writable open.
  [[nodiscard]] proto::FlushWritersRequest make_open_barrier(ObjectId file);

  // Returns until when the polls of `partition` protect a registration that existed at
  // `confirmation_time` from a revocation for silence.
  [[nodiscard]] runtime::MonotonicTime get_expiry_time(
      GroupId partition, runtime::MonotonicTime confirmation_time) const;

  // Returns whether a callback has run for so long that its registration may be revoked as stalled.
  [[nodiscard]] bool has_overdue_callback(ObjectId file) const {
    return overdue_files_.contains(file);
  }

  // `partition` is polled while it has more additions than removals.
  void add_registration(GroupId partition);
  void remove_registration(GroupId partition);

  // Call when bytes are uploaded, committed or written back. A callback that runs for long without
  // progress gets its registration revoked.
  void record_progress() { ++progress_; }

 private:
  using CallbackId = std::pair<std::uint64_t, std::uint64_t>;  // The term and the number.
  using Callbacks = std::map<CallbackId, proto::WriterCallback>;

  struct Partition {
    Notifier changed;
    std::size_t registration_count = 0;
    bool is_polling = false;
    // The start of the latest answered poll, and since when no gap could cause a revocation.
    runtime::MonotonicTime contact_time = runtime::MonotonicTime::min();
    runtime::MonotonicTime first_contact_time{};
    Callbacks running_callbacks{};
    Callbacks finished_callbacks{};  // Until a poll that lists them is answered.
  };

  [[nodiscard]] std::uint64_t get_session_id();
  Task<void> poll_partition(GroupId id, Partition& partition);
  Task<void> send_poll(GroupId id, Partition& partition,
                       std::optional<Result<proto::Response>>& response);
  Task<void> run_callback(Partition& partition, CallbackId id, proto::WriterCallback callback);

  Session& session_;
  const Handler handler_;
  std::uint64_t session_id_ = 0;
  std::uint64_t last_number_ = 0;  // Of a registration or a barrier.
  std::uint64_t progress_ = 0;
  std::map<GroupId, Partition> partitions_;
  std::multiset<ObjectId> overdue_files_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
