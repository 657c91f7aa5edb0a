#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"

namespace tetherfs::storage {

struct LogPosition {
  LogIndex index = 0;
  Term term = 0;

  bool operator==(const LogPosition&) const = default;
};

// Storage interprets neither `kind` nor `payload`.
struct LogEntry {
  LogIndex index = 0;
  Term term = 0;
  std::uint32_t kind = 0;
  std::string payload;

  bool operator==(const LogEntry&) const = default;
};

struct HardState {
  Term term = 0;
  std::uint64_t vote = 0;
  std::string extra;  // Opaque and small: every segment repeats it.

  bool operator==(const HardState&) const = default;
};

// One group's durable log. The default value is the log of a new group.
struct RecoveredLog {
  HardState hard_state;
  LogPosition base;               // The position of the last reset or compaction.
  std::vector<LogEntry> entries;  // Consecutive, from base.index + 1.

  bool operator==(const RecoveredLog&) const = default;
};

// The entries of `group` up to `index` keep the log above its budget.
struct CompactionRequest {
  GroupId group{};
  LogIndex index = 0;

  bool operator==(const CompactionRequest&) const = default;
};

}  // namespace tetherfs::storage
