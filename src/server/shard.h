#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string_view>

#include "chunk/chunk_group.h"
#include "chunk/coding/fragment_service.h"
#include "chunk/disk_maintenance.h"
#include "chunk/retired_groups.h"
#include "control/controller.h"
#include "metadata/service.h"
#include "protocol/rpc.pb.h"
#include "replication/peers/pool_transport.h"
#include "replication/replica_host.h"
#include "replication/replica_manager.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/cluster_chunk_client.h"
#include "rpc/routing/router.h"
#include "rpc/rpc_server.h"
#include "rpc/shard_relay.h"
#include "runtime/task_scope.h"
#include "server/dispatcher.h"
#include "server/duplicating_caller.h"
#include "server/map_distribution.h"
#include "server/options.h"
#include "server/recovery/state_exchange.h"
#include "server/relay/notification_router.h"
#include "server/relay/relay_service.h"
#include "server/server.h"
#include "server/sessions/heartbeat_relay.h"
#include "server/space/space_tracker.h"
#include "server/transfer_loop.h"
#include "storage/shard_store.h"

namespace tetherfs::server {

// What the shards of a server share. The referenced objects must outlive them.
struct SharedServices {
  storage::WriteAheadLog& log;
  storage::StoreWriter& store_writer;
  chunk::DiskSet& disks;
  replication::ServerLiveness& liveness;
  replication::CommitPolicy& commit_policy;
  std::span<ShardRequestCount> request_counts;
  replication::SnapshotLimiters& snapshot_limiters;
  chunk::FetchWindow& fetch_window;
  DiskStateFile& disk_state;
  const DiskExecutors& executors;
  TrustLease& trust_lease;
  NotificationRouter::ShardSender send_notifications;
  rpc::ShardRelay::RelayFinder find_relay;
  // Stores a map that a shard has learned and passes it to every shard, if it is the newest.
  std::function<void(rpc::SharedClusterMap)> adopt_cluster_map;
};

// Everything that runs on one event loop of a server: its connections, its replicas and their
// services.
class Shard final : public rpc::InboundHandler, private replication::ReplicaOwner {
 public:
  // Opens the replicas that `cluster_map` places on this shard. `runtime` must outlive the shard.
  Shard(const ServerRuntime& runtime, const rpc::ServerIdentity& identity,
        const SharedServices& shared, rpc::SharedClusterMap cluster_map,
        const ServerOptions& options);

  Task<proto::Response> handle_request(proto::Request& request) override;
  [[nodiscard]] bool handle_peer_batch(rpc::Endpoint sender, std::string_view payload) override;
  [[nodiscard]] bool is_server_removed(ServerId server) const override;
  [[nodiscard]] bool is_trust_current(runtime::MonotonicTime now) const override {
    return shared_.trust_lease.is_valid(now);
  }
  [[nodiscard]] std::vector<ServerId> list_silent_servers() const override {
    return pool_.list_silent_servers();
  }
  [[nodiscard]] std::uint64_t get_map_version() const override { return cluster_map_.version(); }

  // `cluster_map` is durable, and newer than that of the previous call.
  void set_cluster_map(rpc::SharedClusterMap cluster_map);

  [[nodiscard]] rpc::ShardRelay& get_relay() { return relay_; }
  [[nodiscard]] RelayService& get_relay_service() { return relay_service_; }
  [[nodiscard]] rpc::RpcServer& get_rpc_server() { return rpc_server_; }
  // The next two are thread-safe.
  [[nodiscard]] runtime::EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] std::vector<rpc::RequestRecorder*> list_recorders();

  [[nodiscard]] const proto::ClusterMap& get_cluster_map() const { return cluster_map_; }
  [[nodiscard]] proto::ShardStatus get_status() const;
  [[nodiscard]] storage::GroupStore& get_store(GroupId group);

 private:
  [[nodiscard]] std::unique_ptr<replication::StateMachine> create_state_machine(
      replication::Replica& replica);
  // Returns ServerRuntime::last_run_time on the monotonic clock. Uses only the first two members.
  [[nodiscard]] std::optional<runtime::MonotonicTime> get_last_run_time() const;
  [[nodiscard]] rpc::Caller& get_metadata_caller();
  [[nodiscard]] metadata::ServiceOptions add_callbacks(metadata::ServiceOptions options);
  [[nodiscard]] bool needs_confirmation(const proto::ClusterMap& map) const;
  [[nodiscard]] Result<void> force_recovery(GroupId group,
                                            const proto::ForceRecoveryRequest& request);
  Task<void> release_state_machine(GroupId group) override;
  void release_files(GroupId group) override;
  void resume_file_removals();
  // Call after each change of `cluster_map_`, with the list_removed_servers of the previous map.
  void record_server_removals(const std::vector<ServerId>& known_removals);
  [[nodiscard]] proto::Space get_own_space() const;
  Task<Result<proto::Response>> send_bulk_request(ServerId server,
                                                  std::shared_ptr<proto::Request> request);
  void offer_applied_map(const proto::ClusterMap& cluster_map);
  Task<proto::Response> start_scrub(GroupId group);
  Task<proto::Response> answer_locally(const proto::Request& request);

  const ServerRuntime& runtime_;
  runtime::EventLoop& loop_;
  rpc::ServerIdentity identity_;
  SharedServices shared_;
  proto::ClusterMap cluster_map_;  // The stored one. That of `router_` may be newer.
  MapPublisher map_publisher_{loop_, cluster_map_};
  std::uint64_t request_count_ = 0;
  std::uint64_t start_id_ = loop_.generate_random();
  // Until then, a server that `cluster_map_` no longer lists may have a trust lease.
  runtime::MonotonicTime removed_server_lease_end_time_ = runtime::MonotonicTime::min();
  std::uint32_t feature_version_;

  rpc::ConnectionPool pool_;
  rpc::Router router_;
  rpc::ClusterChunkClient chunk_client_;
  std::unique_ptr<TransferLoop> transfer_loop_;  // May be null.
  Dispatcher dispatcher_;
  NotificationRouter notifications_{loop_, pool_, identity_, shared_.send_notifications};
  SpaceTracker space_tracker_;
  std::unique_ptr<DuplicatingCaller> duplicating_caller_;  // Null except in fault tests.
  std::unique_ptr<metadata::Service> metadata_;
  std::map<GroupId, const metadata::Partition*> partitions_;  // Owned by their replicas.
  chunk::ShardContext chunk_context_;
  std::map<GroupId, chunk::ChunkGroup*> chunk_groups_;  // Owned by their replicas.
  chunk::RetiredGroups retired_groups_{chunk_context_};
  chunk::FragmentService fragments_{chunk_context_, start_id_};
  control::ShardContext control_context_;
  storage::ShardStore store_;
  replication::PoolTransport transport_{pool_, rpc_server_};
  replication::ReplicaHost replicas_;
  StateExchange state_exchange_;
  replication::ReplicaManager replica_manager_;
  chunk::DiskMaintenance disk_maintenance_;
  runtime::TaskScope tasks_;
  runtime::TaskScope local_requests_;  // Requests of `router_` that this shard answers itself.
  RelayService relay_service_{*metadata_, dispatcher_, identity_.endpoint.server};
  HeartbeatRelay heartbeats_{
      loop_, pool_, router_, *this, identity_.endpoint.server, get_last_run_time()};
  rpc::ShardRelay relay_;
  rpc::RpcServer rpc_server_;
};

}  // namespace tetherfs::server
