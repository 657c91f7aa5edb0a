#pragma once

#include "base/ids.h"
#include "raft/node.h"
#include "replication/moves/replica_placement.h"
#include "replication/shard_context.h"
#include "storage/group_store.h"

namespace tetherfs::replication {

// The parts of a GroupReplica that its components work on.
struct ReplicaParts {
  ShardContext& shard;
  GroupId group;
  raft::Node& node;
  storage::GroupStore& store;
  const ReplicaPlacement& placement;

  // Sends a message that the node did not produce, in the node's term.
  void send(ServerId receiver, proto::RaftMessage message) const {
    node.stamp_message(receiver, message);
    shard.links.send(receiver, group, std::move(message));
    shard.schedule_output(group);
  }
};

}  // namespace tetherfs::replication
