#pragma once

#include <chrono>
#include <optional>

#include "chunk/options.h"
#include "control/options.h"
#include "metadata/service.h"
#include "protocol/features.h"
#include "replication/options.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/cluster_chunk_client.h"
#include "rpc/rpc_server.h"
#include "runtime/event_loop.h"
#include "storage/log/write_ahead_log.h"
#include "storage/shard_store.h"

namespace tetherfs::server {

struct ServerOptions {
  rpc::PoolOptions pool = rpc::kServerPoolOptions;
  rpc::PoolOptions bulk_pool = rpc::kBulkPoolOptions;
  rpc::RpcServerOptions rpc_server;
  storage::LogOptions log;
  storage::StoreOptions store;
  replication::ReplicationOptions replication;
  metadata::ServiceOptions metadata;
  chunk::ServiceOptions chunk;
  control::ControlOptions control;

  // The server reports this version, so a lower value keeps newer features inactive.
  std::uint32_t feature_version = protocol::kMaxFeatureVersion;

  // See OffloadPolicy. 100 turns it off.
  std::uint32_t offload_busy_percent = 80;

  // A forwarded request that is unanswered for this long gets Error::kInterrupted.
  runtime::Duration forward_timeout = std::chrono::seconds(10);

  // For fault tests. If set, the partitions send each request to another group twice, this far
  // apart.
  std::optional<runtime::Duration> duplicate_request_delay;
};

}  // namespace tetherfs::server
