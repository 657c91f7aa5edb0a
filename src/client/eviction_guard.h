#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "runtime/event_loop.h"
#include "runtime/state/saved_table.h"

namespace tetherfs::client {

class ExtendedClient;

// Finds the operations of a mount whose system call may have begun before the client learned of an
// eviction. A system call sends several upcalls, may wait in the kernel for another call, and may
// be unidentified. So every change that closely follows a blocked upcall counts, of any thread.
class EvictionGuard {
 public:
  // Call when the client learns of an eviction of its host.
  void record_eviction(runtime::MonotonicTime now);
  // Call at the end of each upcall that a system call can wait for before it makes a change.
  // `thread` is 0 if it is unidentified. With `is_last`, that call ends with the upcall.
  void record_upcall(pid_t thread, runtime::MonotonicTime arrival_time, runtime::MonotonicTime now,
                     bool is_last);
  // Returns the argument of set_start_time for an upcall.
  [[nodiscard]] runtime::MonotonicTime find_start_time(pid_t thread,
                                                       runtime::MonotonicTime arrival_time) const;
  void attach_store(runtime::StateStore& store, runtime::MonotonicTime now);

  // As ExtendedClient::set_start_time.
  void set_start_time(std::uint64_t operation_id, std::optional<runtime::MonotonicTime> time) {
    if (time) {
      start_times_[operation_id] = *time;
    } else {
      start_times_.erase(operation_id);
    }
  }

  // Returns false for an operation without a start time.
  [[nodiscard]] bool may_precede_eviction(std::uint64_t operation_id) const {
    const auto start_time = start_times_.find(operation_id);
    return start_time != start_times_.end() && start_time->second < cutoff_time_;
  }

 private:
  runtime::MonotonicTime eviction_time_ = runtime::MonotonicTime::min();
  runtime::MonotonicTime cutoff_time_ = runtime::MonotonicTime::min();
  runtime::MonotonicTime last_wait_end_time_ = runtime::MonotonicTime::min();
  absl::flat_hash_map<std::uint64_t, runtime::MonotonicTime> start_times_;  // By operation id.
  // The threads whose call has spanned the eviction, with the end of their last slow upcall.
  absl::flat_hash_map<pid_t, runtime::MonotonicTime> blocked_threads_;
  runtime::SavedTable saved_;
};

// The result has the lifetime of `client`.
[[nodiscard]] EvictionGuard& get_eviction_guard(ExtendedClient& client);

}  // namespace tetherfs::client
