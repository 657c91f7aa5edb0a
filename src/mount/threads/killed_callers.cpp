#include "mount/threads/killed_callers.h"

#include <chrono>

namespace tetherfs::mount {
namespace {

constexpr std::chrono::milliseconds kCompletionTimeout{1000};  // Outlasts a failover.
// Exceeds the 2 s after which the close of an inherited descriptor succeeds by itself.
constexpr std::chrono::milliseconds kFlushCompletionTimeout{2500};

}  // namespace

runtime::MonotonicTime KilledCallers::get_deadline(pid_t thread, bool is_flush) {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  // An exiting process waits once, and not for each of its descriptors.
  const auto cancellation_time = cancellation_times_[thread];
  if (cancellation_time && now < *cancellation_time + kCompletionTimeout) return now;
  return now + (is_flush ? kFlushCompletionTimeout : kCompletionTimeout);
}

Task<void> KilledCallers::revoke_changes(pid_t thread) {
  co_await client_.wait_for_cancelled_mutations();
  cancellation_times_[thread] = loop_.get_monotonic_time();
}

}  // namespace tetherfs::mount
