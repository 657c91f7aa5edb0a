#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tetherfs/result.h"
#include "tetherfs/types.h"

namespace tetherfs {

// The names at or below `path` that were removed or replaced in a range of time.
struct TrashSelection {
  std::string path;  // From the root. It need not exist.
  Timestamp min_time{};
  std::optional<Timestamp> max_time{};
  // Also finds what was removed from a directory before that moved here from another project.
  bool searches_all_projects = false;
};

struct TrashEntry {
  // Uses the current paths of the directories that still exist. If an ancestor is neither in the
  // tree nor in the trash, the path starts with "/#" and the decimal id of that directory.
  std::string path;
  Timestamp removal_time;
  std::optional<std::uint32_t> remover_uid;
  Attributes attributes;           // The id stays stale, unless the file has another link.
  bool may_be_incomplete = false;  // A writer of the file has lost writes or is still registered.
};

struct TrashListing {
  std::vector<TrashEntry> entries;
  // Set if entries in the range of time have expired: the latest removal time of those.
  std::optional<Timestamp> expired_time;
};

struct RestoreOptions {
  std::string target_path{};  // Replaces TrashSelection::path. Empty restores in place.
  bool includes_incomplete_files = false;
};

// Also filled by a restore that fails.
struct RestoreReport {
  struct SkippedPath {
    std::string path;
    // kExists, kNotPermitted for a device, or the error with which the file could not be renamed.
    Error reason = Error::kExists;
  };

  std::uint64_t restored_count = 0;  // Names.
  std::uint64_t copied_byte_count = 0;
  std::vector<SkippedPath> skipped_paths;
  // The caller could not give these their group, so only their owner has permissions.
  std::vector<std::string> restricted_paths;
  std::optional<Timestamp> expired_time;  // As in TrashListing.
  std::string failed_path;                // Of the object that caused the error, or empty.
};

}  // namespace tetherfs
