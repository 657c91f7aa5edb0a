// Local evidence that the files of a data directory were copied or restored. A change of their
// owner or mode is no evidence, although it sets their change times as a restore does.
//
// The *stamp* is a file that each start creates. A copy of the directory, or a restore from before
// that start, gives it another inode number or birth time.
//
// The *witness* reveals a restore that overwrites the files in place. It has blocks allocated
// beyond its end, which no tool copies and which a truncation frees. A running server keeps
// advancing its modification time, so that a tool that skips unchanged files does not skip it.
#pragma once

#include <filesystem>
#include <string>

#include "protocol/cluster.pb.h"
#include "runtime/disk.h"

namespace tetherfs::server {

// Creates a new stamp and, if necessary, the witness, and describes both in `identity`. The caller
// stores `identity` and then removes the previous stamp.
void create_restore_markers(runtime::Disk& disk, proto::DataDirectoryIdentity& identity);

// Call periodically while the server runs.
void touch_restore_witness(const std::filesystem::path& directory);

// `newest_log_name` names the newest log segment in `directory`.
[[nodiscard]] bool is_copied_or_restored(const std::filesystem::path& directory,
                                         const proto::DataDirectoryIdentity& identity,
                                         const std::string& newest_log_name);

}  // namespace tetherfs::server
