#pragma once

#include <cstddef>
#include <vector>

#include "metadata/partition_monitor.h"

namespace tetherfs::metadata {

// Returns the written files below `directory`, by reading downward. The tree that it reads existed
// at one instant after the start: a second round confirms the version of each directory.
//
// It reads the directories that have changed meanwhile again, and repeats the confirmation of all,
// up to `max_repetition_count` times. Fails with Error::kConflict after that, and with
// Error::kOverloaded if its reads need more than `max_request_count` requests.
Task<Result<std::vector<ObjectId>>> walk_subtree(runtime::EventLoop& loop,
                                                 PartitionMonitor& partitions, ObjectId directory,
                                                 std::size_t max_request_count,
                                                 int max_repetition_count);

}  // namespace tetherfs::metadata
