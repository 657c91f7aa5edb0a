#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "chunk/memory_budget.h"
#include "chunk/options.h"
#include "protocol/cluster.pb.h"
#include "replication/transfer_limiter.h"
#include "rpc/caller.h"
#include "rpc/cluster_chunk_client.h"
#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "runtime/rate_limiter.h"

namespace tetherfs::chunk {

// Totals of one shard since it started.
struct Counters {
  std::uint64_t chunks_written = 0;    // Logged as the leader.
  std::uint64_t chunks_confirmed = 0;  // Found referenced as the leader.
  std::uint64_t chunks_collected = 0;  // Found unreferenced as the leader.
  std::uint64_t chunk_reads = 0;
  std::uint64_t chunks_damaged = 0;
  std::uint64_t chunks_scrubbed = 0;
  std::uint64_t chunk_scrub_defects = 0;  // Damaged or absent files that a scrub found.
  std::uint64_t chunks_fetched = 0;
  std::uint64_t chunk_files_removed = 0;

  [[nodiscard]] std::map<std::string, std::uint64_t> to_map() const {
    return {
        {"chunks_written", chunks_written},          {"chunks_confirmed", chunks_confirmed},
        {"chunks_collected", chunks_collected},      {"chunk_reads", chunk_reads},
        {"chunks_damaged", chunks_damaged},          {"chunks_fetched", chunks_fetched},
        {"chunks_scrubbed", chunks_scrubbed},        {"chunk_scrub_defects", chunk_scrub_defects},
        {"chunk_files_removed", chunk_files_removed}};
  }
};

// What the chunk groups of one shard share. The referenced objects must outlive it.
struct ShardContext {
  runtime::EventLoop& loop;
  ServerId server;
  std::uint32_t shard_count;
  runtime::Disk& disk;  // Has one subdirectory per group.
  const Executors& executors;
  rpc::Caller& caller;
  rpc::ClusterChunkClient& chunk_client;
  const proto::ClusterMap& cluster_map;  // The owner may update it in place.
  ServiceOptions options;
  // Fetches wait while the server receives snapshots, so that metadata is replicated first.
  const replication::TransferLimiter& inbound_snapshots;

  MemoryBudget write_budget{options.max_write_bytes};
  MemoryBudget store_budget{options.max_store_bytes};
  MemoryBudget read_budget{options.max_read_bytes};
  runtime::RateLimiter fetch_rate{options.fetch_bytes_per_second / shard_count + 1};
  runtime::RateLimiter scrub_rate{options.scrub_bytes_per_second / shard_count + 1};
  Counters counters;
};

}  // namespace tetherfs::chunk
