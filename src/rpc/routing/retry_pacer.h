#pragma once

#include <algorithm>
#include <chrono>

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "runtime/event_loop.h"

namespace tetherfs::rpc {

// Bounds the rate of attempts at a group that keeps failing, however many calls wait for it.
// Otherwise the load on its replicas would grow with the duration of the outage.
class RetryPacer {
 public:
  // Returns whether an attempt may start, and counts it if so.
  [[nodiscard]] bool try_start_attempt(GroupId group, runtime::MonotonicTime now) {
    const auto entry = failures_.find(group);
    if (entry == failures_.end() || entry->second.count < kMinFailureCount) return true;
    if (now < entry->second.next_attempt_time) return false;
    entry->second.next_attempt_time = now + kAttemptInterval;
    return true;
  }

  void record_failure(GroupId group) {
    int& count = failures_[group].count;
    count = std::min(count + 1, kMinFailureCount);
  }
  void record_success(GroupId group) {
    if (!failures_.empty()) failures_.erase(group);
  }

 private:
  static constexpr int kMinFailureCount = 8;
  static constexpr runtime::Duration kAttemptInterval = std::chrono::milliseconds(10);

  // Since the last success.
  struct Failures {
    int count = 0;
    runtime::MonotonicTime next_attempt_time = runtime::MonotonicTime::min();
  };

  absl::flat_hash_map<GroupId, Failures> failures_;
};

}  // namespace tetherfs::rpc
