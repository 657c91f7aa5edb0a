#pragma once

#include "protocol/scan.pb.h"
#include "verify/fsck.h"
#include "verify/fsck/cluster_reader.h"

namespace tetherfs::verify {

// Looks up each chunk that the extents of `page` reference, and adds a defect to `report` if its
// group does not list it with that owner and length.
//
// A chunk is listed before its file references it, and is never referenced again once it is not.
// So a chunk that the file references both before and after the lookup must have been listed,
// whatever else changes in the file.
Task<void> check_chunk_references(ClusterReader& reader, const proto::ScanReply& page,
                                  FsckReport& report);

}  // namespace tetherfs::verify
