#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "protocol/session.h"
#include "rpc/notification.h"
#include "runtime/event_loop.h"

namespace tetherfs::metadata {

// A count of kTickInterval since the start of a term. Unlike a clock, it stops while this process
// is paused and therefore receives no heartbeat.
using Tick = std::int64_t;
using protocol::kTickInterval;

// The result spans at least `duration`, although the first tick may follow at once.
[[nodiscard]] constexpr Tick to_ticks(runtime::Duration duration) {
  return (duration / kTickInterval) + 1;
}

inline constexpr Tick kSilenceTimeout = to_ticks(std::chrono::seconds(10));
inline constexpr Tick kProgressTimeout = to_ticks(std::chrono::seconds(60));
// After a network outage, a client that needs a file may reconnect before the file's writer does.
inline constexpr Tick kReconnectTimeout = to_ticks(std::chrono::seconds(2));

// When one leader last heard from each writer session, and from each client that sends
// BufferReports. The start of its term counts as a message from all of them.
class SessionActivity {
 public:
  static constexpr std::size_t kMaxSessionCount = std::size_t{1} << 18;

  [[nodiscard]] Tick get_tick() const { return tick_; }

  void advance_tick() {
    if (++tick_ % kSilenceTimeout != 0) return;
    absl::erase_if(sessions_, [this](const auto& entry) {
      return tick_ - entry.second.conflict_tick.value_or(entry.second.message_tick) >=
             kProgressTimeout;
    });
  }

  // An `address` without a connection leaves the previous one.
  void record_message(std::uint64_t session, rpc::ClientAddress address = {}) {
    Session& entry = find_or_insert(session);
    if (address.connection != rpc::ConnectionId{}) entry.address = address;
    entry.message_tick = tick_;
    entry.has_message = true;
    entry.conflict_tick.reset();
  }

  void record_progress(std::uint64_t session, std::uint64_t progress, rpc::ClientAddress address) {
    record_message(session, address);
    Session& entry = sessions_.at(session);
    if (progress <= entry.progress) return;
    entry.progress = progress;
    entry.progress_tick = tick_;
  }

  // The result has no connection if the session has sent no message in this term.
  [[nodiscard]] rpc::ClientAddress get_address(std::uint64_t session) const {
    const auto entry = sessions_.find(session);
    return entry != sessions_.end() ? entry->second.address : rpc::ClientAddress();
  }

  [[nodiscard]] bool is_silent(std::uint64_t session, Tick timeout = kSilenceTimeout) const {
    const auto entry = sessions_.find(session);
    return tick_ - (entry == sessions_.end() ? reset_tick_ : entry->second.message_tick) >= timeout;
  }

  // Returns whether `session` counts as alive only because the timeouts have just started.
  [[nodiscard]] bool is_undetermined(std::uint64_t session) const {
    const auto entry = sessions_.find(session);
    return !is_silent(session) && (entry == sessions_.end() || !entry->second.has_message);
  }

  // Records that a barrier waits for `session`. Returns whether kReconnectTimeout has passed both
  // since it became silent and since the first such wait.
  [[nodiscard]] bool record_conflict(std::uint64_t session) {
    std::optional<Tick>& conflict_tick = find_or_insert(session).conflict_tick;
    if (!conflict_tick) conflict_tick = tick_;
    return tick_ - *conflict_tick >= kReconnectTimeout &&
           is_silent(session, kSilenceTimeout + kReconnectTimeout);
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
    bool has_message = false;
    rpc::ClientAddress address{};
    std::optional<Tick> conflict_tick{};  // The first since the last message.
  };

  // A full table restarts all timeouts, because a session without an entry would count as silent.
  Session& find_or_insert(std::uint64_t session) {
    if (sessions_.size() >= kMaxSessionCount && !sessions_.contains(session)) {
      sessions_.clear();
      reset_tick_ = tick_;
    }
    return sessions_
        .try_emplace(session, Session{.message_tick = reset_tick_, .progress_tick = reset_tick_})
        .first->second;
  }

  Tick tick_ = 0;
  Tick reset_tick_ = 0;
  absl::flat_hash_map<std::uint64_t, Session> sessions_;
};

}  // namespace tetherfs::metadata
