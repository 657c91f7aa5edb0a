#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/ids.h"
#include "chunk/disks/disk_set.h"
#include "chunk/repair/fetch_window.h"
#include "protocol/cluster.pb.h"
#include "protocol/space.pb.h"
#include "replication/log/commit_policy.h"
#include "replication/moves/transfer_limiter.h"
#include "replication/peers/server_liveness.h"
#include "runtime/disk/disk.h"
#include "runtime/event_loop.h"
#include "runtime/net/network.h"
#include "runtime/threads/machine_load.h"
#include "server/disk_state_file.h"
#include "server/options.h"
#include "server/relay/offload_policy.h"
#include "server/space/disk_executors.h"
#include "server/trust_lease.h"
#include "storage/log/write_ahead_log.h"
#include "storage/row_store.h"
#include "storage/store/key_value_store.h"
#include "storage/store/store_writer.h"

namespace tetherfs::server {

class Shard;

inline constexpr const char* kChunkDirectoryName = "chunks";

struct ShardRuntime {
  runtime::EventLoop& loop;
  runtime::Network& network;
  // Both or neither. Without them, `loop` also transfers the chunks.
  runtime::EventLoop* transfer_loop = nullptr;
  runtime::Network* transfer_network = nullptr;
};

// Everything that a server uses of its machine. The referenced objects must outlive the server.
struct ServerRuntime {
  std::vector<ShardRuntime> shards;
  runtime::Disk& disk;  // Holds the write-ahead log, the newest cluster map and the chunks.
  storage::KeyValueStore& store;
  // In production each executor is a thread of its own. They may be the same executor.
  runtime::Executor& log_executor;
  runtime::Executor& store_write_executor;
  runtime::Executor& store_sync_executor;
  std::vector<runtime::Executor*> store_read_executors;  // If empty, store_write_executor reads.
  runtime::Executor* store_snapshot_executor = nullptr;  // Likewise.
  chunk::Executors chunk_executors;
  // Returns the CPU time of the process, for ShardStatus. Must be thread-safe.
  std::function<runtime::Duration()> get_cpu_time = [] { return runtime::Duration::zero(); };
  // The same for the calling thread.
  std::function<runtime::Duration()> get_thread_cpu_time = [] { return runtime::Duration::zero(); };
  // Must be thread-safe.
  std::function<runtime::MachineLoad()> get_machine_load = [] { return runtime::MachineLoad(); };
  // Both describe `disk`, and must be thread-safe. The first must not block.
  std::function<proto::Space()> get_disk_space = [] { return proto::Space(); };
  std::function<proto::Space()> measure_disk_space = [] { return proto::Space(); };
  // Returns the bytes that the store can write without waiting. Thread-safe, and must not block.
  std::function<std::uint64_t()> get_store_free_bytes = [] { return UINT64_MAX; };
  // The end of the last protocol::kLapseTimeout in which an earlier process of this server ran
  // without a pause. If it is unknown, all time before this start counts as an outage.
  std::optional<Timestamp> last_run_time;
  // Why the disk or the store may lack something that the server has acknowledged. Empty if the
  // machine shows no such sign. The server then still learns of a rollback from its peers.
  std::string old_disk_evidence;
  // A log that ends before this position is such evidence too.
  std::uint64_t min_log_position = 0;
  std::function<void(std::uint64_t)> on_log_position_durable;  // See storage::WriteAheadLog.
  // The newest version of `disk` that is known outside it. An earlier one is such evidence too.
  std::optional<proto::DiskVersion> recorded_version;
  // Called on any thread before the server first votes or acknowledges, and possibly again.
  std::function<void(const proto::DiskVersion&)> on_disk_current = [](const proto::DiskVersion&) {};
  // What the server had stored outside `disk` before this start. It may be empty.
  proto::ServerBackup backup;
  // Called on `log_executor` after a peer has reported a rollback, and after discard_storage. Ends
  // the server as a crash does, and starts it again.
  std::function<void()> restart_server = [] { abort_process("the server must restart"); };
  // True if `store` verifies its files, and so can call report_latent_corruption.
  bool is_store_verifiable = false;
  // Deletes the corrupt logs and stores of earlier starts. Called on a shard. May be null.
  std::function<void()> remove_quarantine;
  // Called on `log_executor` with each map that the server has stored.
  std::function<void(const proto::ClusterMap&)> on_map_stored = [](const proto::ClusterMap&) {};
  // Called on `log_executor` before restart_server, if the logs are of a discarded history. Durably
  // makes the next start set the log and the store aside, and treat the disk as old.
  std::function<void()> discard_storage = [] { abort_process("the storage must be discarded"); };
};

// A whole server. It serves as soon as its event loops run. Construct and destroy it while none of
// them runs; callbacks that are pending at its destruction must never run.
class Server {
 public:
  // `cluster_map` is the one in kClusterMapFileName, which the server replaces by each newer one.
  // Recovers the replicas that it places on server `id`, and deletes any others. An empty disk and
  // store start them as new, unless there is ServerRuntime::old_disk_evidence. Throws SetupError
  // for incompatible data, and calls report_corruption for corrupt data.
  Server(ServerRuntime runtime, ServerId id, const proto::ClusterMap& cluster_map,
         const ServerOptions& options);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  // Use each on its own event loop.
  [[nodiscard]] const std::vector<std::unique_ptr<Shard>>& get_shards() const { return shards_; }
  // For attaching data disks, at any time and on any thread.
  [[nodiscard]] chunk::DiskSet& get_disks() { return disks_; }

  // The inspection methods read every shard, so no event loop may run concurrently with them.

  // Returns the status of each replica, ordered by shard and then by group.
  [[nodiscard]] std::vector<proto::ReplicaStatus> get_replica_statuses() const;
  // Replicas of one group at the same applied index have equal digests. The server must have a
  // replica of `group`.
  [[nodiscard]] std::uint64_t compute_store_digest(GroupId group) const;
  // Returns the applied state of a replica, for reading. The server must have a replica of `group`.
  [[nodiscard]] storage::RowStore& get_store(GroupId group) const;
  // Returns the replicas and counters of one shard, as a get_shard_status request does.
  [[nodiscard]] proto::ShardStatus get_shard_status(ShardIndex shard) const;

 private:
  void send_notifications(ShardIndex shard, proto::NotifyClientsRequest batch);
  void adopt_cluster_map(std::shared_ptr<const proto::ClusterMap> cluster_map);
  void store_cluster_map(const proto::ClusterMap& map);
  void switch_to_sibling_history(const proto::ClusterMap& map);

  ServerRuntime runtime_;
  DiskStateFile disk_state_{runtime_};
  DiskExecutors executors_{runtime_.log_executor, runtime_.store_write_executor,
                           runtime_.store_read_executors, runtime_.store_snapshot_executor,
                           runtime_.chunk_executors};
  chunk::DiskSet disks_;
  storage::WriteAheadLog log_;
  storage::StoreWriter store_writer_;
  replication::ServerLiveness liveness_;
  replication::CommitPolicy commit_policy_;
  std::vector<ShardRequestCount> request_counts_{runtime_.shards.size()};
  replication::SnapshotLimiters snapshot_limiters_;
  chunk::FetchWindow fetch_window_;
  TrustLease trust_lease_;
  // These two are used only on the log's executor.
  std::uint64_t stored_map_version_;
  proto::History stored_history_;
  std::uint32_t feature_version_;
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace tetherfs::server
