#pragma once

#include "chunk/disks/disk_set.h"
#include "protocol/disk.pb.h"
#include "runtime/disk/disk.h"
#include "runtime/event_loop.h"
#include "tetherfs/task.h"

namespace tetherfs::server {

struct ServerRuntime;

// Returns an empty registry if the file is missing or corrupt. The cluster map has a copy.
[[nodiscard]] proto::DiskRegistry read_disk_registry(runtime::Disk& data_directory);

// Drives DiskSet::tick, and stores each change of the registry. Run it on one shard.
Task<void> watch_disks(runtime::EventLoop& loop, chunk::DiskSet& disks,
                       const ServerRuntime& runtime);

}  // namespace tetherfs::server
