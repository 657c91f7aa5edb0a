#pragma once

#include "mount/upcall.h"

namespace tetherfs::mount {

struct RenameOperand {
  NodeEntry entry;
  client::EntryOperand operand;
};

// Sends the rename of a RENAME upcall, and records what its reply does to the kernel's dentries.
Task<Result<void>> rename_and_move_dentries(Upcall upcall, RenameOperand source,
                                            RenameOperand target, RenameMode mode);

}  // namespace tetherfs::mount
