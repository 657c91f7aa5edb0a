#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "base/content_limits.h"
#include "control/digest_comparison.h"
#include "control/missing_chunks.h"
#include "protocol/cluster.pb.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/router.h"
#include "runtime/event_loop.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"

namespace tetherfs::control {

// True if `space` may have no space for another chunk.
[[nodiscard]] inline bool is_full(const proto::Space& space) {
  return space.total_bytes() > 0 && space.available_bytes() <= kMaxChunkBytes;
}

struct ServerHealth {
  proto::ServerInfo info;
  std::optional<Error> error;  // Empty if every shard answered.
  // The replicas of all shards, the sums of their counters, and the lowest map version.
  proto::ShardStatus status;
  std::uint32_t leader_count = 0;
  std::uint64_t missing_chunk_count = 0;
  std::uint64_t lost_chunk_count = 0;
  // The server's map is not of the polled map's history or of an ancestor. `status` then has no
  // replicas.
  bool follows_other_history = false;

  [[nodiscard]] const proto::Space& get_chunk_space() const {
    return status.has_chunk_space() ? status.chunk_space() : status.disk_space();
  }
  // True if the server refuses chunks, or the growth of metadata.
  [[nodiscard]] bool is_disk_full() const {
    return is_full(get_chunk_space()) || status.disk_space().is_full();
  }
};

struct GroupHealth {
  proto::GroupPlacement placement;
  int required_replica_count = 0;
  // The status of the serving leader with the highest term.
  std::optional<proto::ReplicaStatus> leader;
  // The voters that the leader reports as caught up, of those whose servers answered.
  std::vector<std::uint32_t> caught_up_servers;
  // Those of them that also hold every chunk, and whose servers are not recovering.
  std::vector<std::uint32_t> in_sync_servers;
  MissingChunksByServer missing_chunks;
  int answering_replica_count = 0;  // Among those of `placement.servers`.
  // No majority of the voters in the newest log answers. A move adds a voter to
  // `placement.servers`.
  bool lacks_answering_voters = false;
  // The servers whose logs a recovering replica has yet to see.
  std::set<std::uint32_t> awaited_servers;
  // A recovering replica has seen all logs, and too few of them are intact to cover every commit.
  bool has_lost_majority = false;
  DigestComparison digests;

  [[nodiscard]] bool is_available() const {
    return leader && 2 * std::ssize(caught_up_servers) > leader->membership().voters_size();
  }
  // True if an election can make the group available without any server returning.
  [[nodiscard]] bool has_answering_majority() const {
    return 2 * answering_replica_count > placement.servers_size() && awaited_servers.empty() &&
           !has_lost_majority && !lacks_answering_voters;
  }
  [[nodiscard]] bool lacks_fragments() const {
    return leader &&
           leader->coding().missing_fragment_count() + leader->coding().offline_fragment_count() >
               0;
  }
  [[nodiscard]] bool is_fully_replicated() const {
    return !lacks_fragments() && std::ssize(in_sync_servers) >= required_replica_count &&
           digests.diverged_servers.empty() && !digests.has_conflict;
  }
};

struct ClusterHealth {
  rpc::SharedClusterMap map;
  std::vector<ServerHealth> servers;
  // In ascending order. Empty if the map has version 0.
  std::vector<GroupHealth> groups;
  // Removed servers that still run. query_cluster_health leaves this empty.
  std::vector<ServerHealth> removed_servers;

  [[nodiscard]] bool has_pending_feature_version() const;
  [[nodiscard]] bool is_available() const;
  [[nodiscard]] bool is_fully_replicated() const;
  // True if some group is unavailable although it has an answering majority.
  [[nodiscard]] bool is_awaiting_election() const;
  // Gives each such group its state of the `earlier` poll, if it was available then.
  void keep_recent_leaders(const ClusterHealth& earlier);
  // Returns null if the map has no such server.
  // True until the leader has compared its catalog with the current files of each server that
  // answers. Until then, lacks_fragments may be false although a disk is empty.
  [[nodiscard]] bool awaits_fragment_listing(const GroupHealth& group) const;
  [[nodiscard]] const ServerHealth* find_server(ServerId id) const;
};

[[nodiscard]] inline const proto::Membership& get_newest_membership(
    const proto::ReplicaStatus& replica) {
  return replica.has_unapplied_membership() ? replica.unapplied_membership() : replica.membership();
}

// Sets ServerHealth::follows_other_history by `history`.
void exclude_other_histories(const proto::History& history, std::vector<ServerHealth>& servers);

enum class Counters : std::uint8_t { kInclude, kOmit };

// Asks every shard of every server of `map` once, in two round trips.
Task<ClusterHealth> query_cluster_health(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                                         rpc::SharedClusterMap map, runtime::MonotonicTime deadline,
                                         Counters counters = Counters::kInclude);

}  // namespace tetherfs::control
