#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "chunk/coding/cluster_disks.h"
#include "chunk/disks/chunk_queue.h"
#include "chunk/disks/disk_set.h"
#include "chunk/full_servers.h"
#include "chunk/memory_budget.h"
#include "chunk/options.h"
#include "chunk/owner_queries.h"
#include "chunk/read_history.h"
#include "chunk/repair/fetch_window.h"
#include "chunk/write_admission.h"
#include "protocol/cluster.pb.h"
#include "replication/moves/transfer_limiter.h"
#include "rpc/routing/caller.h"
#include "rpc/routing/cluster_chunk_client.h"
#include "runtime/event_loop.h"

namespace tetherfs::chunk {

// Totals of one shard since it started.
struct Counters {
  std::uint64_t chunks_written = 0;    // Logged as the leader.
  std::uint64_t chunks_confirmed = 0;  // Found referenced as the leader.
  std::uint64_t chunks_collected = 0;  // Found unreferenced as the leader.
  std::uint64_t chunks_refused = 0;    // Received as the leader, but above the memory budget.
  std::uint64_t chunk_reads = 0;
  std::uint64_t chunks_corrupt = 0;
  std::uint64_t chunks_scrubbed = 0;
  std::uint64_t chunk_scrub_defects = 0;  // Corrupt or absent files that a scrub found.
  std::uint64_t chunks_fetched = 0;
  std::uint64_t chunks_rebalanced = 0;
  std::uint64_t chunk_files_removed = 0;
  std::uint64_t stripes_written = 0;
  std::uint64_t stripe_bytes_converted = 0;
  std::uint64_t stripe_bytes_repacked = 0;
  std::uint64_t degraded_reads = 0;
  std::uint64_t fragments_scrubbed = 0;
  std::uint64_t fragments_corrupt = 0;
  std::uint64_t fragments_replaced = 0;
  std::uint64_t fragment_reads = 0;
  std::uint64_t fragment_files_removed = 0;

  [[nodiscard]] std::map<std::string, std::uint64_t> to_map() const {
    return {{"chunks_written", chunks_written},
            {"chunks_confirmed", chunks_confirmed},
            {"chunks_collected", chunks_collected},
            {"chunk_reads", chunk_reads},
            {"chunks_damaged", chunks_corrupt},
            {"chunks_rebalanced", chunks_rebalanced},
            {"chunks_fetched", chunks_fetched},
            {"chunks_scrubbed", chunks_scrubbed},
            {"chunk_scrub_defects", chunk_scrub_defects},
            {"chunk_files_removed", chunk_files_removed},
            {"chunks_refused", chunks_refused},
            {"stripes_written", stripes_written},
            {"stripe_bytes_converted", stripe_bytes_converted},
            {"stripe_bytes_repacked", stripe_bytes_repacked},
            {"degraded_reads", degraded_reads},
            {"fragments_scrubbed", fragments_scrubbed},
            {"fragments_damaged", fragments_corrupt},
            {"fragments_replaced", fragments_replaced},
            {"fragment_reads", fragment_reads},
            {"fragment_files_removed", fragment_files_removed}};
  }
};

// What the chunk groups of one shard share. The referenced objects must outlive it.
struct ShardContext {
  runtime::EventLoop& loop;
  ServerId server;
  std::uint32_t shard_count;
  DiskSet& disks;
  rpc::Caller& caller;
  rpc::ClusterChunkClient& chunk_client;
  const proto::ClusterMap& cluster_map;  // The owner may update it in place.
  ServiceOptions options;
  // Fetches wait while the server receives snapshots, so that metadata is replicated first.
  const replication::TransferLimiter& inbound_snapshots;
  FetchWindow& fetch_window;
  // Like chunk_client.call_replica, but may send `request` from another thread.
  ServerCaller call_server;
  std::function<bool()> is_data_directory_stalled;
  std::function<bool()> is_recovering;         // As ShardStatus.is_recovering.
  bool is_data_directory_replacement = false;  // As DiskStatus.is_replacement.

  WriteAdmission write_admission{
      loop,
      std::max(options.write_window_bytes / shard_count, options.min_shard_write_window_bytes),
      options.max_write_bytes};
  MemoryBudget store_budget{options.max_store_bytes};
  MemoryBudget read_budget{options.max_read_bytes};
  // For the fetches beyond the first of each group.
  MemoryBudget fetch_budget{options.max_fetch_bytes};
  MemoryBudget conversion_budget{options.max_conversion_bytes / shard_count};
  MemoryBudget stripe_repair_budget{options.max_stripe_repair_bytes / shard_count};
  MemoryBudget decode_budget{options.max_decode_bytes};
  ClusterDisks cluster_disks{loop, cluster_map, options, call_server};
  FullServers full_servers;
  ChunkQueue chunk_queue{loop};
  ReadHistory read_history;
  OwnerQueries owner_queries{loop, caller};
  Counters counters;
};

}  // namespace tetherfs::chunk
