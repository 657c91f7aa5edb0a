#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/units.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/chunk_client.h"
#include "rpc/routing/router.h"

namespace tetherfs::rpc {

// For connections that carry chunks. The silence timeout outlasts a TCP retransmission on a
// saturated link, and a request is not sent again merely because it waits for that link or a disk.
inline constexpr PoolOptions kBulkPoolOptions{.silence_timeout = std::chrono::milliseconds(600),
                                              .close_timeout = std::chrono::seconds(3),
                                              .retransmit_interval = std::chrono::seconds(10),
                                              .stall_timeout = std::chrono::seconds(30),
                                              .max_queued_bytes = 160 * kMebibyte,
                                              .idle_timeout = kIdleTimeout};

// The ChunkClient of a client or of a server's shard. It has connections of its own, so that no
// other message waits behind a chunk, and it goes straight to the replicas even if `router` is
// pinned to a server. Any number of calls may run at once; the caller bounds their memory.
class ClusterChunkClient final : public ChunkClient {
 public:
  // `router` only maintains the cluster map, which must be loaded before the first call. The
  // references must outlive the client. No Task of the client may resume after its destruction.
  ClusterChunkClient(runtime::EventLoop& loop, runtime::Network& network, Identity identity,
                     Router& router, PoolOptions options = kBulkPoolOptions);

  // Successive chunks go to groups with different leaders. With erasure coding, as many as fill a
  // stripe go to one group, so that the deletion of the file leaves no garbage in that stripe.
  Task<Result<proto::ChunkReference>> write_chunk(ObjectId owner, std::uint64_t file_offset,
                                                  SharedBytes data,
                                                  runtime::MonotonicTime deadline) override;
  // Succeeds if each block of the range is intact on some reachable replica.
  Task<Result<std::string>> read_chunk(proto::ChunkReference chunk, std::uint32_t offset,
                                       std::uint32_t length,
                                       runtime::MonotonicTime deadline) override;
  // As above, but retries until `deadline`, and an unavailable replica on a server of
  // `abandoned_servers` counts as defective.
  Task<Result<std::string>> read_chunk(proto::ChunkReference chunk, std::uint32_t offset,
                                       std::uint32_t length, runtime::MonotonicTime deadline,
                                       std::vector<ServerId> abandoned_servers);

  // Makes one attempt at the replica of request.group() on `server`, and returns a nonzero
  // Response.error as the Error. Concurrent calls may share `request`, which must outlive the Task.
  Task<Result<proto::Response>> call_replica(ServerId server, proto::Request& request,
                                             runtime::MonotonicTime deadline);

  [[nodiscard]] const SharedClusterMap& get_cluster_map() const {
    return router_.get_cluster_map();
  }
  // Returns for how long every call to `server` has failed as unavailable.
  [[nodiscard]] runtime::Duration get_unavailable_duration(ServerId server) const;

 private:
  [[nodiscard]] SharedClusterMap update_cluster_map();
  [[nodiscard]] const proto::GroupPlacement& choose_group(const proto::ClusterMap& map);
  Task<Result<proto::Response>> call_leader(const proto::ClusterMap& map,
                                            const proto::GroupPlacement& group,
                                            proto::Request& request, std::string_view data,
                                            runtime::MonotonicTime deadline);
  Task<Result<proto::Response>> send_write(ServerId server, proto::Request& request,
                                           std::string_view data, runtime::MonotonicTime deadline);
  void adapt_timeouts(const Result<proto::Response>& response, runtime::MonotonicTime start_time,
                      ServerId server);
  [[nodiscard]] Endpoint get_transfer_endpoint(ServerId server, GroupId group) const;
  Task<Result<std::string>> read_with_retries(proto::ChunkReference chunk, std::uint32_t offset,
                                              std::uint32_t length, runtime::MonotonicTime deadline,
                                              runtime::MonotonicTime retry_deadline,
                                              std::vector<ServerId> abandoned_servers);
  Task<Result<void>> read_from_replicas(proto::Request& request, std::string& data,
                                        runtime::MonotonicTime deadline,
                                        const std::vector<ServerId>& abandoned_servers);
  Task<Result<proto::Response>> read_from_replica(ServerId server, proto::Request& request,
                                                  runtime::MonotonicTime deadline);

  runtime::EventLoop& loop_;
  Router& router_;
  std::optional<Endpoint> own_endpoint_;  // Empty for a client.
  ConnectionPool pool_;
  // The next write goes to the group of the last one, whose server has many connections.
  bool keeps_group_ = false;
  SharedClusterMap cluster_map_;  // The map whose addresses `pool_` has.
  absl::flat_hash_map<GroupId, ServerId> leaders_;
  absl::flat_hash_map<ServerId, runtime::MonotonicTime> first_failure_times_;
  // The servers at which a transfer was interrupted since the last success or change of the
  // timeouts.
  std::vector<ServerId> interrupted_servers_;
  runtime::MonotonicTime interruption_time_;  // Of the last of those.
  std::uint64_t newest_map_version_ = 0;      // Of any response.
  std::size_t group_stride_ = 1;
  std::size_t group_index_ = 0;
  // Spreads the clients that read one chunk over its replicas.
  std::size_t replica_offset_ = 0;
};

}  // namespace tetherfs::rpc
