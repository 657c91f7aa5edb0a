#pragma once

#include "protocol/cluster.pb.h"
#include "replication/replica_manager.h"
#include "rpc/routing/router.h"
#include "runtime/event_loop.h"
#include "server/disk_state_file.h"
#include "tetherfs/task.h"

namespace tetherfs::server {

// Runs on each shard of a server whose disk is old, and tells `disk_state` when it has recovered.
// The server's map may be old too, so the shard first has to follow one that the control group
// confirms: only then has it opened every replica that it may have had. `stored_map` is the map
// that `replicas` follows.
//
// If the control group was restored too, it first gets the revocations and server ids of `backup`.
// It passes the map that the control group has confirmed to `store_map`, also if that is of a
// sibling history.
Task<void> recover_shard(runtime::EventLoop& loop, rpc::ConnectionPool& pool, rpc::Router& router,
                         const proto::ClusterMap& stored_map, const proto::ServerBackup& backup,
                         replication::ReplicaManager& replicas, DiskStateFile& disk_state,
                         rpc::Router::MapHandler store_map);

}  // namespace tetherfs::server
