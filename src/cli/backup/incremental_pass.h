#pragma once

#include <vector>

#include "cli/backup/backup_job.h"
#include "client/snapshots/tree_diff.h"

// Turns TARGET/data from a copy of one snapshot into a copy of the next. `objects` are their diff.
// Each function may be interrupted and repeated, but none may run after a later one has
// started: an old path may then have another object.
//
// At each instant, a path of both snapshots has one whole version in TARGET/data or
// TARGET/previous.
namespace tetherfs::cli {

// Links each old object into TARGET/previous if another object gets its path, and one of the two is
// a directory: no rename can replace it atomically. Does not change TARGET/data.
Task<void> preserve_replaced_trees(BackupJob& job,
                                   const std::vector<client::ComparedObject>& objects);

// Takes each removed or moved name out of TARGET/data, deepest first, so that its old path is still
// valid. An object that stays in the tree waits in TARGET/staging, and is not copied again. A file
// that another file replaces keeps its name until the new copy is renamed over it.
Task<void> detach_old_names(BackupJob& job, const std::vector<client::ComparedObject>& objects);

// Creates or moves back the directories, shallowest first. Then updates the files, and last the
// attributes of the directories. `is_repeated` if an interrupted run may have done some of that.
Task<void> apply_changes(BackupJob& job, const proto::TreeSnapshot& snapshot,
                         const std::vector<client::ComparedObject>& objects, bool is_repeated);

}  // namespace tetherfs::cli
