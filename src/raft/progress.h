#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/ids.h"
#include "base/units.h"

namespace tetherfs::raft {

// Numbers a leader's rounds of heartbeats that confirm read barriers.
using ReadRound = std::uint64_t;

// A learner has at most as many bytes in flight as it acknowledges before this many ticks, or the
// minimum. A repair then queues less than a peer timeout in front of the heartbeats on a slow link.
inline constexpr std::uint64_t kLearnerWindowTicks = 2;
inline constexpr std::uint64_t kMinLearnerWindowBytes = 32 * kKibibyte;

// The data that a chunk group's entries refer to, as far as one member holds it. The node only
// carries it from the members to their leader.
struct ChunkStatus {
  LogIndex complete_index = 0;  // The member holds every chunk that is listed up to this index.
  std::uint64_t missing_count = 0;
};

// What a leader knows about one other member.
struct Progress {
  enum class Mode : std::uint8_t {
    kProbe,      // Empty appends search for the last entry that the logs share.
    kReplicate,  // Appends are pipelined.
    kSnapshot,   // The entries that the member needs are compacted.
  };

  struct InflightAppend {
    LogIndex last_index;
    std::uint64_t byte_count;
    LogIndex leader_last_index;  // When it was sent.
    std::uint64_t age_ticks = 0;
  };

  explicit Progress(LogIndex initial_next_index) : next_index(initial_next_index) {}

  // Switches to `new_mode` and forgets the appends in flight.
  void reset(Mode new_mode, LogIndex new_next_index);
  void record_sent(std::uint64_t entry_count, std::uint64_t byte_count, LogIndex leader_last_index);
  void record_accepted(LogIndex index);

  // A probe or snapshot chunk can be lost even if the member already has every entry.
  [[nodiscard]] bool awaits_response(LogIndex last_index) const {
    return mode != Mode::kReplicate || match_index < last_index;
  }

  Mode mode = Mode::kReplicate;
  LogIndex match_index = 0;
  LogIndex next_index;
  std::deque<InflightAppend> inflight_appends;
  std::uint64_t inflight_bytes = 0;
  // Grows by the bytes of each append that is acknowledged before any tick, and shrinks by those
  // of a late one.
  std::uint64_t learner_window_bytes = kMinLearnerWindowBytes;
  bool is_learner = false;
  // Ticks since the last probe or the last advance of match_index.
  std::uint32_t stalled_ticks = 0;
  bool is_probe_due = false;
  bool is_fetching_entries = false;
  // Commits do not need this member, so it gets new entries once per tick.
  bool is_spare = false;
  // The leader does not hold back the entries up to this index.
  LogIndex released_index = 0;
  bool has_reported_since_tick = false;  // An acknowledgement carried the two indexes below.
  // Has no value until the member has confirmed that it knows this leader.
  std::optional<LogIndex> commit_index;
  LogIndex applied_index = 0;  // As last reported. A restart lowers it.
  ReadRound read_round = 0;
  ChunkStatus chunks;  // As last reported.
};

}  // namespace tetherfs::raft
