#pragma once

#include "protocol/file_lock.pb.h"

namespace tetherfs::protocol {

// One owner's locks in one file: sorted, disjoint, and none unlocked.
using LockRanges = google::protobuf::RepeatedPtrField<proto::FileLockRange>;

// Returns `ranges` after `change` has been set as by F_SETLK, which splits and merges ranges.
[[nodiscard]] LockRanges set_lock_range(const LockRanges& ranges,
                                        const proto::FileLockRange& change);

// For ranges of different owners.
[[nodiscard]] bool is_lock_conflict(const proto::FileLockRange& held,
                                    const proto::FileLockRange& requested);

}  // namespace tetherfs::protocol
