#pragma once

#include <vector>

#include "protocol/chunk.pb.h"
#include "verify/fsck.h"
#include "verify/fsck/cluster_reader.h"

namespace tetherfs::verify {

// Checks the locations of the chunks of `stripe`, and that its fragments are spread over enough
// servers and failure domains. The records of one stripe are from one instant.
//
// Returns the indexes of the chunks that depend on corrupt fragments. They are still readable if
// the corruption is in different blocks.
std::vector<int> check_stripe(const proto::LookupChunksReply::Stripe& stripe,
                              const proto::ClusterMap& map, FsckReport& report);

// Adds the totals of every chunk group to `report`, and checks its stripes.
Task<void> check_chunk_groups(ClusterReader& reader, const proto::ClusterMap& map,
                              FsckReport& report);

}  // namespace tetherfs::verify
