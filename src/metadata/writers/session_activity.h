#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include <absl/container/flat_hash_map.h>

#include "runtime/event_loop.h"

namespace tetherfs::metadata {

// A count of kTickInterval since the start of a term. Unlike a clock, it stops while this process
// is paused and therefore receives no poll.
using Tick = std::int64_t;
inline constexpr runtime::Duration kTickInterval = std::chrono::milliseconds(250);

// The result spans at least `duration`, although the first tick may follow at once.
[[nodiscard]] constexpr Tick to_ticks(runtime::Duration duration) {
  return (duration / kTickInterval) + 1;
}

inline constexpr Tick kSilenceTimeout = to_ticks(std::chrono::seconds(10));
inline constexpr Tick kProgressTimeout = to_ticks(std::chrono::seconds(60));

// When one leader last heard from each writer session, and from each client that sends
// BufferReports. The start of its term counts as a message from all of them.
class SessionActivity {
 public:
  static constexpr std::size_t kMaxSessionCount = std::size_t{1} << 18;

  [[nodiscard]] Tick get_tick() const { return tick_; }

  void advance_tick() {
    if (++tick_ % kSilenceTimeout != 0) return;
    absl::erase_if(sessions_, [this](const auto& entry) { return is_silent(entry.first); });
  }

  void record_message(std::uint64_t session) { find_or_insert(session).message_tick = tick_; }

  void record_poll(std::uint64_t session, std::uint64_t progress) {
    Session& entry = find_or_insert(session);
    entry.message_tick = tick_;
    if (progress <= entry.progress) return;
    entry.progress = progress;
    entry.progress_tick = tick_;
  }

  [[nodiscard]] bool is_silent(std::uint64_t session) const {
    const auto entry = sessions_.find(session);
    return tick_ - (entry == sessions_.end() ? reset_tick_ : entry->second.message_tick) >=
           kSilenceTimeout;
  }

  // Returns whether a callback that began at `start_tick` has waited kProgressTimeout for progress.
  [[nodiscard]] bool is_stalled(std::uint64_t session, Tick start_tick) const {
    const auto entry = sessions_.find(session);
    const Tick progress_tick = entry == sessions_.end() ? reset_tick_ : entry->second.progress_tick;
    return tick_ - std::max(start_tick, progress_tick) >= kProgressTimeout;
  }

 private:
  struct Session {
    Tick message_tick = 0;
    Tick progress_tick = 0;
    std::uint64_t progress = 0;
  };

  // A full table restarts all timeouts, because a session without an entry would count as silent.
  Session& find_or_insert(std::uint64_t session) {
    if (sessions_.size() >= kMaxSessionCount && !sessions_.contains(session)) {
      sessions_.clear();
      reset_tick_ = tick_;
    }
    return sessions_.try_emplace(session, Session{.progress_tick = reset_tick_}).first->second;
  }

  Tick tick_ = 0;
  Tick reset_tick_ = 0;
  absl::flat_hash_map<std::uint64_t, Session> sessions_;
};

}  // namespace tetherfs::metadata
