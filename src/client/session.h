#pragma once

#include <cstdint>

#include "client/config.h"
#include "client/request_sequencer.h"
#include "protocol/features.h"
#include "protocol/rpc.pb.h"
#include "rpc/cluster_chunk_client.h"
#include "rpc/connection_pool.h"
#include "rpc/router.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "tetherfs/client.h"
#include "tetherfs/client_options.h"

namespace tetherfs::client {

// A Context whose timeout has started. All requests of one operation share it.
struct Call {
  Credentials credentials;
  runtime::MonotonicTime deadline = runtime::kNoDeadline;
};

// One client's identity and connections. It sends single requests and holds no state that a server
// must know about, so nothing is rebuilt after a failover.
class Session {
 public:
  // Throws SetupError if options.pinned_server is not in config.servers.
  Session(runtime::EventLoop& loop, runtime::Network& network, const ClientConfig& config,
          const ClientOptions& options);

  [[nodiscard]] runtime::EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] FileSystemId get_file_system() const { return file_system_; }
  [[nodiscard]] std::uint64_t get_client_id() const { return client_id_; }

  // Returns the memory in the pages that all DirectoryReaders have fetched and not yet returned.
  [[nodiscard]] std::size_t& get_listing_byte_count() { return listing_byte_count_; }

  [[nodiscard]] Call start_call(Context context) const;

  // Fetches the placement map unless the session has one. Concurrent callers share one fetch.
  Task<Result<void>> load_cluster_map(runtime::MonotonicTime deadline);
  // Each requires a successful load_cluster_map.
  [[nodiscard]] runtime::Duration get_lock_lease_period() const;
  [[nodiscard]] runtime::Duration get_orphan_grace_period() const;
  [[nodiscard]] bool is_feature_active(protocol::Feature feature) const;
  // Its calls require a successful load_cluster_map.
  [[nodiscard]] rpc::ChunkClient& get_chunk_client() { return chunks_; }
  // Returns the epoch until a server has replied.
  [[nodiscard]] Timestamp estimate_server_time() const {
    return router_.estimate_server_time().value_or(Timestamp{});
  }

  // Each sends its message to the leader of `partition`, and retries until the deadline.
  Task<Result<proto::Response>> send_request(GroupId partition, proto::Request request,
                                             runtime::MonotonicTime deadline);
  // For a request that every server answers.
  Task<Result<proto::Response>> send_to_any_server(proto::Request request,
                                                   runtime::MonotonicTime deadline);
  Task<Result<proto::QueryReply>> send_query(const Call& call, GroupId partition,
                                             proto::Query query);
  Task<Result<proto::MutationReply>> send_mutation(const Call& call, GroupId partition,
                                                   proto::Mutation mutation);

 private:
  [[nodiscard]] bool has_cluster_map() const;

  runtime::EventLoop& loop_;
  const FileSystemId file_system_;
  const std::uint64_t client_id_;
  rpc::ConnectionPool pool_;
  rpc::Router router_;
  rpc::ClusterChunkClient chunks_;
  RequestSequencer sequencer_;
  std::size_t listing_byte_count_ = 0;
  bool is_fetching_map_ = false;
};

}  // namespace tetherfs::client
