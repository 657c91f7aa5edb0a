#pragma once

#include <vector>

#include "verify/fsck.h"
#include "verify/fsck/cluster_reader.h"

namespace tetherfs::verify {

// A scan mixes instants and shows half-applied transactions, so it yields only suspects. These
// functions judge each suspect over an interval in which its change time, or the version of its
// parent link, stayed the same. They add the defects to `report`, and count the suspects that
// changed. After a failed request they add nothing.

// `suspects` must be in ascending order.
Task<void> confirm_object_defects(ClusterReader& reader, std::vector<ObjectId> suspects,
                                  FsckReport& report);

// Follows the parent links from each of `suspects`.
Task<void> confirm_unreachable_directories(ClusterReader& reader, std::vector<ObjectId> suspects,
                                           FsckReport& report);

// Reports each of `objects` that has a name and is not sealed.
Task<void> confirm_seals(ClusterReader& reader, std::vector<ObjectId> objects, FsckReport& report);

// Reports each of `objects` that lacks the project of its parent, unless a retag is pending.
Task<void> confirm_projects(ClusterReader& reader, std::vector<ObjectId> objects,
                            FsckReport& report);

}  // namespace tetherfs::verify
