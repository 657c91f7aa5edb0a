#pragma once

#include <cstdint>

#include "cli/backup/backup_job.h"

namespace tetherfs::cli {

enum class FullPassMode : std::uint8_t {
  kFirstCopy,  // Keeps the files that an interrupted pass for this snapshot has completed.
  kRepair,     // Compares everything, and removes or replaces what differs.
  kPrune,      // Only removes the names that the snapshot lacks.
  kVerify,     // Compares everything, reports what differs, and changes nothing.
};

// Walks the whole tree at `top` in `snapshot`, beside TARGET/data. It does not use the diff.
Task<void> run_full_pass(BackupJob& job, const proto::TreeSnapshot& snapshot,
                         const client::ObjectVersion& top, FullPassMode mode);

}  // namespace tetherfs::cli
