// The *mount record* is a file beside the config with the mount point of the data directory's disk.
// A server that started before that disk is mounted would take its mount point for a new disk, and
// store fragments that the disk later hides.
#pragma once

#include "server/config.h"

namespace tetherfs::server {

// Throws SetupError if `config.data_directory` is below the recorded mount point, and nothing is
// mounted there, or if it is empty and its path may have lost a link to that disk. Otherwise
// updates the record, and ignores errors in writing it. A data directory on the root file system or
// on that of the config has no record.
void check_and_record_mount_point(const ServerConfig& config);

}  // namespace tetherfs::server
