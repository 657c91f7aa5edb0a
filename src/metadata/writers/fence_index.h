#pragma once

#include "metadata/state/tables.h"

namespace tetherfs::metadata {

// By object id: the files that have a fence and have not left the orphan queue. Only a forced
// recovery and a guarded publication read it, so it is not mirrored in memory.
inline constexpr storage::RowKey kFenceIndexRow{kPartitionTable, 21};

}  // namespace tetherfs::metadata
