#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <vector>

#include "metadata/hybrid_clock.h"
#include "metadata/partition_monitor.h"
#include "metadata/paths/ancestor_search.h"
#include "metadata/paths/move_admission.h"
#include "metadata/read_scheduler.h"
#include "metadata/service.h"
#include "metadata/state/transactions/lock.h"
#include "metadata/writers/writer_scanner.h"
#include "protocol/conversions.h"
#include "runtime/task_scope.h"

namespace tetherfs::metadata {

struct Counters {
  std::uint64_t mutations = 0;
  std::uint64_t queries = 0;
  std::uint64_t snapshot_queries = 0;
  std::uint64_t name_lookups = 0;
  std::uint64_t handle_lookups = 0;
  std::uint64_t parent_link_reads = 0;
  std::uint64_t cross_partition_commits = 0;
  std::uint64_t parallel_commits = 0;
  std::uint64_t transaction_restarts = 0;
  std::uint64_t cycles_refused = 0;
  std::uint64_t lock_waits = 0;
  std::uint64_t lock_waiters_examined = 0;
  std::uint64_t intent_inquiries = 0;
  std::uint64_t orphans_collected = 0;
  std::uint64_t retags = 0;
  std::uint64_t trash_entries_expired = 0;
  std::uint64_t trash_entries_evicted = 0;
  std::uint64_t numbers_recycled = 0;
  std::uint64_t sessions_expired = 0;
  std::uint64_t leases_expired = 0;
  std::uint64_t writes_of_collected_chunks = 0;
  std::uint64_t windows_compacted = 0;
  std::uint64_t chunks_released = 0;
  std::uint64_t writer_callbacks = 0;
  std::uint64_t writer_scans = 0;
  std::uint64_t writers_revoked = 0;
  std::uint64_t lease_sessions_opened = 0;
  std::uint64_t lease_renewals = 0;
  std::uint64_t relay_updates = 0;
  std::uint64_t grants_issued = 0;
  std::uint64_t grants_withheld = 0;
  std::uint64_t grants_recalled = 0;
  std::uint64_t grants_evicted = 0;
  std::uint64_t recall_notifications = 0;
  std::uint64_t recall_acknowledgements = 0;
  std::uint64_t recall_waits = 0;
  std::uint64_t recall_timeouts = 0;
};

class GrantTable;

// What the leaders of one shard use of ServiceOptions::max_grant_count.
struct LeaseUsage {
  std::vector<GrantTable*> tables;
  std::size_t grant_count = 0;   // Without those that have been recalled.
  std::size_t recall_count = 0;  // Without those that have been acknowledged.
};

// What the partitions of one shard share.
struct ShardContext {
  [[nodiscard]] runtime::MonotonicTime make_deadline() const {
    return loop.get_monotonic_time() + partition_monitor.get_request_timeout();
  }

  [[nodiscard]] runtime::Duration get_orphan_grace_period() const {
    return std::chrono::milliseconds(cluster_map.parameters().orphan_grace_milliseconds());
  }

  // Returns how often a leader looks for something to free.
  [[nodiscard]] runtime::Duration get_collection_interval() const {
    return std::clamp<runtime::Duration>(get_orphan_grace_period() / 8,
                                         std::chrono::milliseconds(10), std::chrono::seconds(1));
  }

  // Returns the priority of a request that starts now.
  [[nodiscard]] Priority make_priority() {
    return {protocol::encode_time(clock.get_time()), loop.generate_random()};
  }

  runtime::EventLoop& loop;
  rpc::Caller& caller;
  rpc::ChunkClient& chunk_client;
  rpc::NotificationSender& notification_sender;
  const proto::ClusterMap& cluster_map;
  ServiceOptions options;
  HybridClock clock;
  EntryHistory entry_history;
  Counters counters;
  // They outlast the term and the replica of the attempt.
  runtime::TaskScope abort_deliveries;
  LeaseUsage lease_usage{};
  ReadScheduler read_scheduler{loop};
  PartitionMonitor partition_monitor{loop, caller};
  AncestorSearch ancestor_search{loop, partition_monitor};
  MoveAdmission move_admission{loop, options.max_directory_moves};
  WriterScanner writer_scanner{*this};
};

[[nodiscard]] inline proto::Request make_request(GroupId partition) {
  proto::Request request;
  request.set_group(to_underlying(partition));
  return request;
}

}  // namespace tetherfs::metadata
