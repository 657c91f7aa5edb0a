#pragma once

#include "metadata/operations/mutations.h"
#include "protocol/rpc.pb.h"

namespace tetherfs::metadata {

class LeaderTerm;

// Answers query.list_trash. The pages include every removal that was acknowledged before the first.
// The arguments must outlive the Task.
Task<Result<void>> serve_trash_listing(LeaderTerm& term, const proto::Query& query,
                                       proto::Response& response);

MutationResult apply_purge_trash(const proto::PurgeTrashRequest& request,
                                 const LocalMutation& mutation);

}  // namespace tetherfs::metadata
