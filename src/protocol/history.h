// The format starts the first *history* of a file system, and each forced recovery starts a child
// of an existing one. journal/histories.md gives the reasons for these rules:
//
// - A child's id is random, and exceeds every term, map version and history id that the recovery
//   has seen by kHistorySpan. The child's terms and map versions start at that id. They therefore
//   exceed those of its ancestors and of the siblings that it discards, whatever the clocks show.
// - Two histories of which neither descends from the other are *siblings*. Their terms and map
//   versions are never compared, and their servers refuse each other's messages.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "protocol/cluster.pb.h"
#include "tetherfs/types.h"

namespace tetherfs::protocol {

using HistoryId = std::uint64_t;

// Stands for the random file system id, which every connection verifies. This history includes the
// forced recoveries of releases without history ids.
inline constexpr HistoryId kFirstHistoryId = 0;
// No term or map version of a history exceeds its id by this much.
inline constexpr std::uint64_t kHistorySpan = std::uint64_t{1} << 43;
// The recovery commands of earlier feature versions skip at least this many epochs, and an epoch
// stands for kSerialsPerEpoch serials.
inline constexpr std::uint64_t kMinEpochSkip = std::uint64_t{1} << 20;
inline constexpr std::uint64_t kSerialsPerEpoch = 128;
// Leaves an eighth of the serials.
inline constexpr std::uint64_t kMaxRecoveryEpoch = std::uint64_t{7} << 38;

[[nodiscard]] inline HistoryId get_history_id(const proto::History& history) {
  return history.chain().empty() ? kFirstHistoryId : *history.chain().rbegin();
}

// True also for the id of `history` itself.
[[nodiscard]] bool descends_from(const proto::History& history, HistoryId id);
[[nodiscard]] bool has_discarded(const proto::History& history, HistoryId id);
[[nodiscard]] bool are_siblings(const proto::History& first, const proto::History& second);
// True if the chain ascends, and its ids are valid terms.
[[nodiscard]] bool is_history_valid(const proto::History& history);

// `max_counter` is the highest known term, map version or history id.
[[nodiscard]] HistoryId make_history_id(std::uint64_t max_counter, std::uint64_t random_value);

// Returns the name under which operators know history `id`.
[[nodiscard]] std::string format_history_id(const proto::FileSystemParameters& parameters,
                                            HistoryId id);

// Returns the epoch that lies a distance beyond `epoch` that is random like `id`. Before
// Feature::kHistoryIds, this separates the serials of history `id` from those of others.
[[nodiscard]] std::uint64_t advance_recovery_epoch(std::uint64_t epoch, HistoryId id);

// A rollback that nobody detects starts no history, so only the time orders the two continuations.
// Returns the time since `format_time`, limited to a fraction of kHistorySpan.
[[nodiscard]] std::chrono::milliseconds get_file_system_age(Timestamp format_time, Timestamp now);

// Returns the first value of a counter that is paired with a term, so that the pairs differ even if
// a term repeats.
[[nodiscard]] constexpr std::uint64_t make_initial_counter(std::uint64_t random_value) {
  return random_value >> 16;
}

}  // namespace tetherfs::protocol
