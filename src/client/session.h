#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "client/cache/cache_view.h"
#include "client/cache/lease_client.h"
#include "client/cache/pending_misses.h"
#include "client/cache/prefetch_policy.h"
#include "client/cache/size_lease_client.h"
#include "client/cache/size_watch_client.h"
#include "client/config.h"
#include "client/data/transfer_window.h"
#include "client/extended_client.h"
#include "client/fence_release_queue.h"
#include "client/host_epoch.h"
#include "client/mutation_window.h"
#include "client/recovery/operation_log.h"
#include "client/request_sequencer.h"
#include "client/sessions/heartbeat_client.h"
#include "protocol/features.h"
#include "protocol/rpc.pb.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/cluster_chunk_client.h"
#include "rpc/routing/router.h"
#include "runtime/event_loop.h"
#include "runtime/net/network.h"
#include "runtime/threads/notifier.h"
#include "tetherfs/client.h"
#include "tetherfs/client_options.h"

namespace tetherfs::client {

class LapseGuard;

// A Context whose timeout has started. All requests of one operation share it.
struct Call {
  Credentials credentials;
  runtime::MonotonicTime deadline = runtime::kNoDeadline;
  std::uint64_t sequence = 0;      // See LockFence. With 0, the call depends on no lock.
  std::uint64_t operation_id = 0;  // As in Context.
  // If not 0, a successful mutation stores the saved writes of its file up to this number.
  std::uint64_t last_write_number = 0;
  bool includes_trash = false;                     // As in proto::Query.
  std::vector<EntryOperand> prefetched_entries{};  // As in proto::Request.
  bool prefetches_directories = false;             // As in proto::LookupRequest.
};

// Returns a ChunkClient that a session uses instead of its own, which is the argument.
using ChunkClientDecorator =
    std::function<std::unique_ptr<rpc::ChunkClient>(rpc::ClusterChunkClient&)>;

// One client's identity and connections. It sends single requests. A failover only empties part of
// its cache, and nothing has to be rebuilt.
class Session {
 public:
  // Throws SetupError if options.pinned_server is not in config.servers.
  Session(runtime::EventLoop& loop, runtime::Network& network, const ClientConfig& config,
          const ClientOptions& options, const ChunkClientDecorator& decorate_chunks = {});
  ~Session();

  [[nodiscard]] runtime::EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] FileSystemId get_file_system() const { return file_system_; }
  // Returns the directory at which paths start, which depends on the key.
  [[nodiscard]] ObjectId get_root() const { return principal_.root; }
  [[nodiscard]] const runtime::Principal& get_principal() const { return principal_; }
  // Returns the user id by which the servers judge `credentials`, which depends on the key.
  [[nodiscard]] std::uint32_t get_effective_uid(const Credentials& credentials) const;
  [[nodiscard]] std::uint64_t get_client_id() const { return client_id_; }
  // Unlike the client id, this is never that of a predecessor.
  [[nodiscard]] std::uint64_t get_instance_id() const { return instance_id_; }
  [[nodiscard]] const proto::WriterHost& get_host() const { return host_; }

  // Returns the memory in the pages that all DirectoryReaders have fetched and not yet returned.
  [[nodiscard]] std::size_t& get_listing_byte_count() { return listing_byte_count_; }

  [[nodiscard]] Call start_call(Context context) const;

  [[nodiscard]] GrantPins& get_grant_pins() { return leases_.get_grant_pins(); }
  [[nodiscard]] bool is_hot(GroupId partition) const { return router_.is_group_hot(partition); }
  [[nodiscard]] MetadataCache& get_cache() { return leases_.get_cache(); }
  [[nodiscard]] CacheView view_cache(const Call& call) { return {get_cache(), call.credentials}; }
  [[nodiscard]] PrefetchPolicy& get_prefetch_policy() { return prefetch_policy_; }
  [[nodiscard]] PendingMisses& get_pending_misses() { return pending_misses_; }
  // Returns whether to await wait_for_lease before the cache is searched for that item. See
  // MetadataCache::is_suspended.
  [[nodiscard]] bool needs_lease(ObjectId object, std::string_view name = {}) {
    return get_cache().is_suspended(object, name);
  }
  Task<void> wait_for_lease(const Call& call, ObjectId object) {
    return leases_.wait_for_renewal(get_partition(object), call.deadline);
  }
  // Await it for each query that the cache answers. It rarely suspends, so that a caller that polls
  // the cache lets the event loop receive recalls.
  Task<void> record_hit();
  Task<void> wait_for_cancelled_mutations() {
    co_await runtime::sleep_for(loop_,
                                {});  // A cancellation may be pending in a deferred callback.
    const runtime::MonotonicTime now = loop_.get_monotonic_time();
    co_await runtime::sleep_for(loop_, std::max(pool_.get_mutation_expiry_time(), now) - now);
  }
  Task<void> close_cache() {
    co_await leases_.close_sessions();
    co_await size_watches_.wait_for_ended_watches();
  }
  [[nodiscard]] ClientCounters get_counters() const;

  // Fetches the placement map unless the session has one. Concurrent callers share one fetch.
  Task<Result<void>> load_cluster_map(runtime::MonotonicTime deadline);
  // Uses the map of another session, if it is newer.
  void adopt_cluster_map(rpc::SharedClusterMap map);
  // Each requires a successful load_cluster_map.
  [[nodiscard]] rpc::SharedClusterMap get_cluster_map() const { return router_.get_cluster_map(); }
  [[nodiscard]] runtime::Duration get_lock_lease_period() const;
  [[nodiscard]] runtime::Duration get_orphan_grace_period() const;
  [[nodiscard]] bool is_feature_active(protocol::Feature feature) const;
  [[nodiscard]] std::uint64_t get_recovery_version() const {
    return router_.get_cluster_map()->recovery_version();
  }
  [[nodiscard]] ServerId guess_leader(GroupId partition) const {
    return router_.guess_leader(partition);
  }
  // Its calls require a successful load_cluster_map.
  [[nodiscard]] rpc::ChunkClient& get_chunk_client() {
    return decorated_chunks_ ? *decorated_chunks_ : chunks_;
  }
  // Postpones the collection of an uploaded chunk by up to an orphan grace period.
  Task<Result<proto::Response>> retain_chunk(const proto::ChunkId& chunk,
                                             runtime::MonotonicTime deadline);
  // Small chunks have a window of their own, so that they do not wait behind streams.
  [[nodiscard]] TransferWindow& get_upload_window(std::size_t chunk_bytes) {
    return chunk_bytes < rpc::kMinAdmittedChunkBytes ? small_upload_window_ : large_upload_window_;
  }
  // As of the partition's last reply to a mutation. See Response.prefers_inline_writes.
  [[nodiscard]] bool prefers_inline_writes(GroupId partition) const {
    return inline_write_partitions_.contains(partition);
  }
  // Returns the epoch until a server has replied.
  [[nodiscard]] Timestamp estimate_server_time() const {
    return router_.estimate_server_time().value_or(Timestamp{});
  }
  [[nodiscard]] Timestamp estimate_commit_time() const { return router_.estimate_commit_time(); }

  // Each sends its message to the leader of `partition`, and retries until the deadline.
  Task<Result<proto::Response>> send_request(GroupId partition, proto::Request request,
                                             runtime::MonotonicTime deadline);
  Task<Result<proto::Response>> send_to_control_group(proto::Request request,
                                                      runtime::MonotonicTime deadline);
  // For a request that every server answers.
  Task<Result<proto::Response>> send_to_any_server(proto::Request request,
                                                   runtime::MonotonicTime deadline);
  // One attempt, as in ConnectionPool::call.
  Task<Result<proto::Response>> send_to_server(ServerId server, proto::Request& request,
                                               runtime::MonotonicTime deadline);
  Task<Result<proto::QueryReply>> send_query(const Call& call, GroupId partition,
                                             proto::Query query);
  Task<Result<proto::MutationReply>> send_mutation(const Call& call, GroupId partition,
                                                   proto::Mutation mutation);

  [[nodiscard]] HeartbeatClient& get_heartbeats() { return heartbeats_; }
  [[nodiscard]] LapseGuard& get_lapse_guard() { return *lapse_guard_; }
  [[nodiscard]] SizeLeaseClient& get_size_leases() { return size_leases_; }
  [[nodiscard]] SizeWatchClient& get_size_watches() { return size_watches_; }
  [[nodiscard]] LockLeases& get_lock_leases() { return lock_leases_; }
  [[nodiscard]] LockFence& get_lock_fence() { return fence_; }
  [[nodiscard]] FenceReleaseQueue& get_fence_releases() { return fence_releases_; }
  [[nodiscard]] HostEpoch& get_host_epoch() { return host_epoch_; }

  // While the result exists, other clients wait for the changes of `file`, so no queue delays them.
  [[nodiscard]] auto prioritize_file(ObjectId file) {
    return absl::Cleanup(
        [this, entry = urgent_files_.insert(file)] { urgent_files_.erase(entry); });
  }

  // For Recovery

  // Call before the first request. Later sequence numbers exceed `first_number`.
  void set_identity(std::uint64_t client_id, std::uint64_t first_number);
  // Call before the first request. Adds those of `servers` whose ids the config file lacks.
  void add_seed_servers(std::vector<SeedServer> servers);
  void set_map_handler(rpc::Router::MapHandler handler) { map_handler_ = std::move(handler); }
  [[nodiscard]] OperationLog& get_operations() { return operations_; }
  // Sets the result of `inherited`. Waits without limit.
  Task<void> resend_mutation(OperationLog::InheritedMutation& inherited);
  void finish_operation(std::uint64_t operation_id);

 private:
  Task<Result<proto::Response>> send_fenced_mutation(const Call& call, proto::Request request);
  // Returns the outcome of `original` if it was applied, and otherwise Error::kLockLost.
  Task<Result<proto::Response>> cancel_mutation(const proto::Request& original,
                                                runtime::MonotonicTime deadline);
  void handle_cluster_map(const rpc::SharedClusterMap& map);
  [[nodiscard]] bool has_cluster_map() const;
  [[nodiscard]] bool is_urgent(const proto::Mutation& mutation) const;
  // Counts a request, and loads the map that it needs.
  Task<Result<void>> start_request(GroupId partition, runtime::MonotonicTime deadline);

  runtime::EventLoop& loop_;
  const FileSystemId file_system_;
  const runtime::Principal principal_;
  const std::uint64_t instance_id_;
  std::uint64_t client_id_ = instance_id_;
  const proto::WriterHost host_;
  rpc::ConnectionPool pool_;
  rpc::Router router_;
  LeaseClient leases_;
  HeartbeatClient heartbeats_{loop_, pool_, router_};
  std::unique_ptr<LapseGuard> lapse_guard_;
  PrefetchPolicy prefetch_policy_;
  PendingMisses pending_misses_{loop_, router_};
  ClientCounters counters_;  // Without those of `leases_`.
  rpc::ClusterChunkClient chunks_;
  std::unique_ptr<rpc::ChunkClient> decorated_chunks_;
  TransferWindow small_upload_window_{loop_};
  TransferWindow large_upload_window_{loop_};
  RequestSequencer sequencer_;
  mutable OperationLog operations_{sequencer_};  // start_call saves a sequence number.
  LockLeases lock_leases_{loop_};
  mutable LockFence fence_{lock_leases_};  // start_call allocates a sequence number.
  HostEpoch host_epoch_;
  FenceReleaseQueue fence_releases_{loop_};
  rpc::Router::MapHandler map_handler_;
  std::map<GroupId, MutationWindow> mutation_windows_;
  std::multiset<ObjectId> urgent_files_;
  std::set<GroupId> inline_write_partitions_;
  runtime::Notifier window_opened_{loop_};  // That of `sequencer_`, in any partition.
  runtime::Notifier map_fetch_ended_{loop_};
  std::size_t listing_byte_count_ = 0;
  bool is_fetching_map_ = false;
  SizeLeaseClient size_leases_{*this};
  SizeWatchClient size_watches_{*this, leases_, heartbeats_};
};

}  // namespace tetherfs::client
