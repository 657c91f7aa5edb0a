#pragma once

#include <cstdint>
#include <vector>

#include "metrics/loop_query.h"
#include "metrics/metric_set.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::rpc {
class RequestRecorder;
}

namespace tetherfs::server {

class Server;

// Computes the metrics of docs/monitoring.md from this server's own state, without a request. No
// label depends on the number of files, groups or clients.
class ServerMetrics {
 public:
  // `server` must outlive this object and the event loops' callbacks.
  explicit ServerMetrics(const Server& server);

  // Call outside the server's threads, on one thread at a time.
  void collect_metrics(metrics::MetricSet& metrics);

 private:
  struct ShardSnapshot {
    proto::ShardStatus status;
    std::size_t group_count = 0;
    std::uint32_t group_size = 0;
    std::uint32_t active_feature_version = 0;
    std::size_t client_connection_count = 0;
    runtime::Duration busy_time{};
  };

  static void add_shard_metrics(const ShardSnapshot& shard, metrics::MetricSet& metrics);
  static void add_server_metrics(const ShardSnapshot& shard, metrics::MetricSet& metrics);

  std::vector<metrics::LoopQuery<ShardSnapshot>> queries_;
  std::vector<const rpc::RequestRecorder*> recorders_;
};

}  // namespace tetherfs::server
