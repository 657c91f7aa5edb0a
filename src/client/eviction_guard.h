#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "runtime/event_loop.h"

namespace tetherfs::client {

class ExtendedClient;

// Finds the operations of a mount whose system call may have begun before the client learned of an
// eviction. A system call sends several upcalls, may wait in the kernel for another call, and may
// be unidentified. So every change that closely follows a blocked upcall counts, of any thread.
class EvictionGuard {
 public:
  // Call when the client learns of an eviction of its host.
  void record_eviction(runtime::MonotonicTime now) {
    eviction_time_ = now;
    cutoff_time_ = now < last_wait_end_time_ + kMaxUpcallGap ? now + kMaxUpcallGap : now;
  }

  // Call at the end of each upcall that a system call can wait for before it makes a change.
  void record_upcall(runtime::MonotonicTime arrival_time, runtime::MonotonicTime now) {
    if (now - arrival_time < kMinWaitDuration) return;
    last_wait_end_time_ = now;
    if (arrival_time < std::min(cutoff_time_, eviction_time_ + kMaxExtensionPeriod))
      cutoff_time_ = now + kMaxUpcallGap;
  }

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
  static constexpr std::chrono::seconds kMinWaitDuration{1};
  static constexpr std::chrono::seconds kMaxUpcallGap{2};
  // Later upcalls do not extend `cutoff_time_`, so that an overloaded mount accepts changes again.
  static constexpr std::chrono::seconds kMaxExtensionPeriod{30};

  runtime::MonotonicTime eviction_time_ = runtime::MonotonicTime::min();
  runtime::MonotonicTime cutoff_time_ = runtime::MonotonicTime::min();
  runtime::MonotonicTime last_wait_end_time_ = runtime::MonotonicTime::min();
  absl::flat_hash_map<std::uint64_t, runtime::MonotonicTime> start_times_;  // By operation id.
};

// The result has the lifetime of `client`.
[[nodiscard]] EvictionGuard& get_eviction_guard(ExtendedClient& client);

}  // namespace tetherfs::client
