#pragma once

#include <cstdint>
#include <limits>

namespace tetherfs {

// Locks of different kinds never conflict.
enum class LockKind : std::uint8_t { kFcntl, kFlock };

// The holder of advisory locks within one Client. Locks of one owner never conflict.
struct LockOwner {
  std::uint64_t token = 0;
  LockKind kind = LockKind::kFcntl;

  auto operator<=>(const LockOwner&) const = default;
};

// The values are wire numbers.
enum class LockMode : std::uint8_t {
  kUnlocked = 0,
  kShared = 1,
  kExclusive = 2,
};

inline constexpr std::uint64_t kLastLockByte = std::numeric_limits<std::int64_t>::max();

// By default, the whole file at any size.
struct LockRange {
  LockMode mode = LockMode::kUnlocked;
  std::uint64_t first_byte = 0;
  std::uint64_t last_byte = kLastLockByte;
  std::uint32_t pid = 0;  // test_lock reports it to owners of the same Client, and 0 to others.

  bool operator==(const LockRange&) const = default;
};

// What set_lock does while another owner holds a conflicting lock.
enum class OnLockConflict : std::uint8_t {
  kFail,
  kWait,  // Gives Error::kDeadlock to one owner in each cycle of such waits on one file.
  kWaitWithoutDetection,  // For an owner that may unlock on another thread while it waits.
};

}  // namespace tetherfs
