#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "tetherfs/types.h"

namespace tetherfs::cli {

// The prefix of the temporary files of save_backup_state.
inline constexpr const char* kNextStateFileName = "state.next";

// Each phase is idempotent, so a run continues by repeating the one that was interrupted.
enum class BackupPhase : std::uint8_t {
  kIdle,
  kFirstCopy,    // TARGET/data has only complete files of `pending_snapshot`.
  kComparison,   // Nothing is known about TARGET/data.
  kPreparation,  // TARGET/data equals `base_snapshot`. TARGET/previous is being filled.
  kDetachment,   // Names of `base_snapshot` that `pending_snapshot` lacks leave TARGET/data.
  kUpdate,       // TARGET/data gets the new names, content and attributes.
};

// The content of TARGET/state. docs/formats.md describes it.
struct BackupState {
  std::uint64_t id = 0;  // Random. It is part of the names of this backup's snapshots.
  FileSystemId file_system{};
  ObjectId source{};
  std::string source_label;  // For messages.
  BackupPhase phase = BackupPhase::kIdle;
  std::string base_snapshot;  // That of the last finished run, if any.
  std::string snapshot_time;  // For users: the creation time of the last finished run's snapshot.
  std::string pending_snapshot;  // Empty exactly in kIdle.
  // TARGET/data may differ from `base_snapshot` by more than the work of `phase`.
  bool needs_comparison = false;
};

// Returns no value if `target` has no state file. Both throw std::runtime_error.
[[nodiscard]] std::optional<BackupState> load_backup_state(const std::filesystem::path& target);
// Replaces the file atomically and durably, after a sync of the whole file system of `target`.
void save_backup_state(const std::filesystem::path& target, const BackupState& state);
// Syncs the file system of `target`, and consumes its report of an earlier failed write. No name of
// the copy depends on such a write, because each file is synced before it gets its name.
void clear_write_error(const std::filesystem::path& target);

}  // namespace tetherfs::cli
