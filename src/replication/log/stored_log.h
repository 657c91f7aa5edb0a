#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/raft.pb.h"
#include "raft/node.h"
#include "replication/shard_context.h"
#include "storage/group_store.h"
#include "storage/log/log_batch.h"
#include "storage/log/log_types.h"

namespace tetherfs::replication {

// A replica's id is the `extra` of its hard state.
[[nodiscard]] std::string encode_replica_id(ReplicaId id);
[[nodiscard]] ReplicaId decode_replica_id(const storage::HardState& hard_state);

// Rebuilds the Raft state of `group` from the write-ahead log and `store`. `initial_membership`
// applies until an entry or a snapshot replaces it. Calls report_corruption if they contradict each
// other.
[[nodiscard]] raft::Node recover_node(ShardContext& shard, GroupId group, ReplicaId replica_id,
                                      const storage::GroupStore& store,
                                      const proto::Membership& initial_membership);

// Adds the records of `write` to `batch`.
void encode_write(GroupId group, ReplicaId replica_id, const raft::Output::Write& write,
                  const raft::Log& log, storage::LogBatch& batch);

// Throws SetupError for an entry of a newer format.
[[nodiscard]] std::vector<proto::RaftEntry> decode_entries(GroupId group,
                                                           std::vector<storage::LogEntry> entries);

[[nodiscard]] proto::Membership read_applied_membership(
    GroupId group, const storage::GroupStore& store, const proto::Membership& initial_membership);

}  // namespace tetherfs::replication
