#pragma once

#include "metadata/state/partition_state.h"
#include "protocol/subtree.pb.h"

// One partition's part in a search for the written files below a directory. Call these behind a
// read barrier. They wait for no intent, so a search never delays a rename.
namespace tetherfs::metadata {

[[nodiscard]] proto::ReadSubtreeReply read_subtree(const proto::ReadSubtreeRequest& request,
                                                   const PartitionState& state);

// Fails with Error::kUnavailable until the partition's writer index is complete.
Result<proto::ListWrittenFilesReply> list_written_files(
    const proto::ListWrittenFilesRequest& request, const PartitionState& state);

// Starts to load the first entries after `position`. Returns true if they are cached.
bool prefetch_entries(const PartitionState& state, const proto::DirectoryPosition& position);

}  // namespace tetherfs::metadata
