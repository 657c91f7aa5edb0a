#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

namespace tetherfs::bench {

// The hot parents are numbered. The first ones are the members of the sets, in order. A member
// moves below other members of its set, or to an anchor. The anchors follow, and never move.
inline constexpr std::size_t kSetCount = 4;
inline constexpr std::size_t kSetSize = 7;
inline constexpr std::size_t kFirstAnchor = kSetCount * kSetSize;
inline constexpr std::size_t kAnchorCount = 4;
inline constexpr std::size_t kHotParentCount = kFirstAnchor + kAnchorCount;

// The parent and the name of a directory. Each rename of it uses a new serial for the name.
struct Position {
  std::size_t parent = 0;
  std::uint64_t serial = 0;

  auto operator<=>(const Position&) const = default;
};

enum class MoveOutcome : std::uint8_t { kUnknown, kMoved, kCycleRefused, kSourceMissing };

// One rename of a hot parent. Ticks order all starts and ends.
struct Move {
  std::size_t member = 0;
  Position source;
  Position target;
  MoveOutcome outcome = MoveOutcome::kUnknown;
  std::uint64_t start_tick = 0;
  std::uint64_t end_tick = 0;  // Unless the outcome is unknown.
};

using SetPositions = std::array<Position, kSetSize>;

// Searches for a sequential order of the moves of one set that respects real time, gives each its
// outcome and forms no cycle. If there is none, describes the first move that no order explains.
// The cost is exponential in the moves that are in flight at once.
[[nodiscard]] std::optional<std::string> find_unexplained_move(
    const SetPositions& initial_positions, std::span<const Move> moves);

}  // namespace tetherfs::bench
