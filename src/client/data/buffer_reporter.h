#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "client/notifier.h"
#include "client/session.h"

namespace tetherfs::client {

// Keeps the partition of a file informed whether this client has unstored writes to it, so that no
// other client publishes the file without them. Reports must be sent one at a time.
class BufferReporter {
 public:
  using State = proto::BufferReport::State;

  // How long a write waits for its report. It outlasts a failover.
  static constexpr std::chrono::seconds kTimeout{1};

  BufferReporter(Session& session, ObjectId file) : session_(session), file_(file) {}

  // The latest change time of the file that is known to precede the unstored writes.
  void set_base_change_time(Timestamp change_time);
  [[nodiscard]] Timestamp get_base_change_time() const { return base_change_time_; }
  // Raises that time to a truncation that is proved to precede the write that started at
  // `write_time`. Returns whether it has risen.
  Task<bool> adopt_earlier_truncation(runtime::MonotonicTime write_time);
  [[nodiscard]] bool is_enabled() const;

  // A write under a lock that may have expired does not count against a later truncation.
  void record_write(bool is_lock_confirmed);
  // Makes later reports count against the truncations up to `write_time`.
  void raise_write_time(Timestamp write_time);
  // Call when a write returns.
  void record_write_return();
  // Call for the first write to an empty buffer.
  void reset_first_return_time() { first_return_time_ = runtime::kNoDeadline; }
  // Returns whether a recorded write is neither stored nor covered by a report.
  [[nodiscard]] bool has_unreported_writes() const { return reported_write_count_ < write_count_; }
  // Waits until that is false for the writes so far. Returns false at `deadline`.
  Task<bool> wait_until_reported(runtime::MonotonicTime deadline);
  // Returns whether such a wait has timed out since the last finish_report.
  [[nodiscard]] bool is_overdue() const { return is_overdue_; }
  // Returns whether the partition has stored PENDING, and no other state has been sent since.
  [[nodiscard]] bool is_pending() const { return is_pending_; }
  // Call after record_write. Another client's truncation removes a stored report, so the write
  // becomes unreported if the file has changed since, or if that is still unknown at `deadline`.
  Task<void> validate_report(runtime::MonotonicTime deadline);

  // Returns the report to send with a write, or null if the servers do not support reports.
  [[nodiscard]] const proto::BufferReport* start_report(State state);
  // `change_time` is that of the file in the reply.
  void finish_report(Timestamp change_time);
  // Sends a report by itself, and waits without limit for servers. The reply to PENDING raises the
  // base change time only if `can_raise_base_time` then returns true.
  Task<void> send_report(
      Credentials credentials, State state,
      std::function<bool()> can_raise_base_time = [] { return false; });

 private:
  Session& session_;
  const ObjectId file_;
  proto::BufferReport report_;
  Timestamp base_change_time_;
  // For BufferReport.base_change_time. It depends on clocks, so it must not admit a write.
  Timestamp estimated_write_time_;
  bool is_pending_ = false;
  bool is_overdue_ = false;
  std::optional<Timestamp> reported_change_time_;  // Empty while a report is being sent.
  runtime::MonotonicTime return_time_;             // The unreported writes wait until this.
  runtime::MonotonicTime next_validation_time_ = runtime::MonotonicTime::min();
  // Of the writes since the buffer was empty.
  runtime::MonotonicTime first_return_time_ = runtime::kNoDeadline;
  std::uint64_t write_count_ = 0;
  std::uint64_t started_write_count_ = 0;  // `write_count_` at the last start_report.
  std::uint64_t reported_write_count_ = 0;
  Notifier reported_{session_.get_loop()};
};

}  // namespace tetherfs::client
