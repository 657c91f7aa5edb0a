#pragma once

#include <cstddef>
#include <vector>

#include "metadata/partition_monitor.h"

namespace tetherfs::metadata {

// Returns the written files below `directory`, by reading downward. The tree that it reads existed
// at one instant after the start: a second round confirms the version of each directory.
//
// Fails with Error::kConflict if the subtree has changed meanwhile, and with Error::kOverloaded if
// its first round needs more than `max_request_count` requests.
Task<Result<std::vector<ObjectId>>> walk_subtree(runtime::EventLoop& loop,
                                                 PartitionMonitor& partitions, ObjectId directory,
                                                 std::size_t max_request_count);

}  // namespace tetherfs::metadata
