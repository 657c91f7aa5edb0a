#pragma once

#include "mount/upcall.h"

namespace tetherfs::mount {

struct RenameOperand {
  NodeEntry entry;
  client::EntryOperand operand;
  fuse_ino_t cached_node = 0;  // See DirectoryCache::Operands.
};

// Sends the rename of a RENAME upcall, and records what its reply does to the kernel's dentries.
// After Error::kWouldBlock the kernel must repeat the call.
Task<Result<void>> rename_and_move_dentries(Upcall upcall, RenameOperand source,
                                            RenameOperand target, RenameMode mode);

// During a RENAME the kernel holds the locks of both parents, and for two directories that of all
// such renames on the mount. One that must wait for other writers is therefore refused. Await this
// in the first GETATTR of its repetition, which holds no lock, if CallState::has_blocked_rename.
Task<void> wait_for_blocked_rename(Upcall upcall);

}  // namespace tetherfs::mount
