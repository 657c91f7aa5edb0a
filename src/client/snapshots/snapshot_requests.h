#pragma once

#include <functional>
#include <string>

#include "protocol/tree_snapshot.pb.h"
#include "rpc/routing/caller.h"
#include "runtime/event_loop.h"

namespace tetherfs::client {

// Sends `request` to the control group, once.
Task<Result<proto::TreeSnapshotReply>> send_snapshot_request(rpc::Caller& caller,
                                                             proto::TreeSnapshotRequest request,
                                                             runtime::MonotonicTime deadline);

// Repeats attempts until the snapshot `name` is ready, a refusal is final, or `deadline` passes.
// Without a refusal, the reply's catalog has that snapshot, which shows one instant of this call.
// If `on_retry` is set, it gets the reason of each failed attempt. Only a forced deletion removes a
// pinned snapshot.
//
// After an error or a transient refusal, a running attempt may still create the snapshot.
Task<Result<proto::TreeSnapshotReply>> create_snapshot(
    runtime::EventLoop& loop, rpc::Caller& caller, std::string name,
    runtime::MonotonicTime deadline, std::function<void(const std::string&)> on_retry = {},
    bool is_pinned = false);

// Deletes a snapshot from a listing.
Task<Result<proto::TreeSnapshotReply>> delete_snapshot(rpc::Caller& caller,
                                                       const proto::TreeSnapshot& snapshot,
                                                       bool is_forced,
                                                       runtime::MonotonicTime deadline);

Task<Result<proto::TreeSnapshotReply>> list_snapshots(rpc::Caller& caller, bool includes_usage,
                                                      runtime::MonotonicTime deadline);

}  // namespace tetherfs::client
