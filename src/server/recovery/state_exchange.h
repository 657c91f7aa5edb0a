// How a server learns that its map is old or its disk is rolled back, from any other server. Raft
// traffic cannot tell it, because that needs a group that both maps place on both servers.
//
// In an *exchange*, two servers compare their map versions and disk versions. The request has the
// sender's address, so the receiver can fetch a newer map from a server that its own map lacks.
// A server exchanges with all others at its start, with each one to which it opens a connection,
// and with one per second in turn.
#pragma once

#include <cstdint>
#include <set>

#include "base/ids.h"
#include "protocol/rpc.pb.h"
#include "replication/replica_host.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/router.h"
#include "runtime/event_loop.h"
#include "runtime/task_scope.h"
#include "server/disk_state_file.h"
#include "tetherfs/task.h"

namespace tetherfs::server {

// One per shard. Every shard sends, and shard 0 receives.
class StateExchange {
 public:
  // Becomes the connect handler of `pool`, and suspends `replicas`, which must be empty, until
  // the exchanges of the server's start have ended and `stored_map` has their result. Those also
  // cover the servers of `backup_map`, if that is newer. The references must outlive this object.
  StateExchange(runtime::EventLoop& loop, rpc::Endpoint endpoint, rpc::ConnectionPool& pool,
                rpc::Router& router, DiskStateFile& disk_state, replication::ReplicaHost& replicas,
                const proto::ClusterMap& stored_map, const proto::ClusterMap& backup_map);

  Task<proto::Response> handle_request(const proto::ServerState& peer_state);

 private:
  Task<void> verify_start(const proto::ClusterMap& backup_map);
  Task<void> exchange_until(proto::ServerInfo peer, runtime::MonotonicTime deadline);
  Task<void> exchange_periodically();
  Task<void> exchange_after_connect(ServerId peer);
  Task<void> resume_replicas_when_verified(replication::ReplicaHost& replicas);
  // These two return true if they completed, so the Router's map is as new as that of `peer`.
  Task<bool> exchange_state(proto::ServerInfo peer);
  Task<bool> fetch_newer_map(const proto::ServerInfo& peer, std::uint64_t peer_map_version);
  void add_address(const proto::ServerInfo& peer);
  [[nodiscard]] proto::ServerState describe_state(ServerId receiver) const;

  runtime::EventLoop& loop_;
  ServerId server_;
  rpc::ConnectionPool& pool_;
  rpc::Router& router_;
  DiskStateFile& disk_state_;
  const proto::ClusterMap& stored_map_;
  std::multiset<ServerId> called_peers_;  // Of the unfinished calls to exchange_state.
  std::uint32_t fetch_count_ = 0;         // Of the unfinished calls to fetch_newer_map.
  bool is_fetching_ = false;
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::server
