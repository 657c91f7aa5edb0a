#include "client/eviction_guard.h"

#include <algorithm>
#include <chrono>

#include "protocol/saved_state.pb.h"

namespace tetherfs::client {
namespace {

using runtime::Duration;
using runtime::MonotonicTime;

// An upcall of the first duration affects the calls of all threads, and one of the second those of
// its own.
constexpr std::chrono::seconds kMinWaitDuration{1};
constexpr std::chrono::milliseconds kMinThreadWaitDuration{100};
constexpr std::chrono::seconds kMaxUpcallGap{2};
// Later upcalls do not extend `cutoff_time_`, so that an overloaded mount accepts changes again.
constexpr std::chrono::seconds kMaxExtensionPeriod{30};

}  // namespace

void EvictionGuard::record_eviction(MonotonicTime now) {
  eviction_time_ = now;
  cutoff_time_ = now < last_wait_end_time_ + kMaxUpcallGap ? now + kMaxUpcallGap : now;
  absl::erase_if(blocked_threads_,
                 [now](const auto& thread) { return now - thread.second > kMaxExtensionPeriod; });
  saved_.mark_changed(0);
}

void EvictionGuard::record_upcall(pid_t thread, MonotonicTime arrival_time, MonotonicTime now,
                                  bool is_last) {
  const Duration duration = now - arrival_time;
  if (is_last) {
    if (blocked_threads_.erase(thread) > 0) saved_.mark_changed(0);
  } else if (thread != 0 && duration >= kMinThreadWaitDuration &&
             find_start_time(thread, arrival_time) < cutoff_time_) {
    blocked_threads_[thread] = now;
    saved_.mark_changed(0);
  }
  if (duration < kMinWaitDuration) return;
  last_wait_end_time_ = now;
  if (arrival_time < std::min(cutoff_time_, eviction_time_ + kMaxExtensionPeriod)) {
    cutoff_time_ = now + kMaxUpcallGap;
    saved_.mark_changed(0);
  }
}

MonotonicTime EvictionGuard::find_start_time(pid_t thread, MonotonicTime arrival_time) const {
  const auto wait = blocked_threads_.find(thread);
  const bool is_blocked =
      wait != blocked_threads_.end() && arrival_time < wait->second + kMaxUpcallGap;
  return is_blocked ? MonotonicTime::min() : arrival_time;
}

void EvictionGuard::attach_store(runtime::StateStore& store, MonotonicTime now) {
  const auto encode = [this](std::uint64_t /*key*/, proto::SavedEvictionGuard& saved) {
    saved.set_eviction_time(eviction_time_.time_since_epoch().count());
    saved.set_cutoff_time(cutoff_time_.time_since_epoch().count());
    for (const auto& [thread, end_time] : blocked_threads_) {
      if (end_time + kMaxUpcallGap >= last_wait_end_time_) saved.add_blocked_threads(thread);
    }
    return true;
  };
  const auto restore = [this, now](std::uint64_t /*key*/, const proto::SavedEvictionGuard& saved) {
    eviction_time_ = MonotonicTime(Duration(saved.eviction_time()));
    cutoff_time_ = MonotonicTime(Duration(saved.cutoff_time()));
    // The next upcall of a blocked call waits in the kernel during the takeover.
    if (now >= cutoff_time_ + kMaxExtensionPeriod) return;
    for (const pid_t thread : saved.blocked_threads()) blocked_threads_[thread] = now;
  };
  saved_.attach<proto::SavedEvictionGuard>(store, proto::SAVED_EVICTION_GUARD, encode, restore);
}

}  // namespace tetherfs::client
