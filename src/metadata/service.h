#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/units.h"
#include "metadata/state/entries/entry_history.h"
#include "protocol/rpc.pb.h"
#include "replication/replica.h"
#include "rpc/notification.h"
#include "rpc/routing/caller.h"
#include "rpc/routing/chunk_client.h"
#include "runtime/event_loop.h"

namespace tetherfs::metadata {

// One replica of a metadata partition: its state machine, and the request handling of its leader.
class Partition : public replication::StateMachine {
 public:
  // Answers a mutation, query, report_open, renew_lease, scan or server-to-server request addressed
  // to this partition. Returns Error::kNotLeader, with no effect, unless this replica leads. Sets
  // every field of the response except call_id and leader_hint. `request` is untrusted.
  virtual Task<proto::Response> handle_request(const proto::Request& request) = 0;

  [[nodiscard]] virtual std::uint64_t get_object_count() const = 0;
  // True if this replica leads, and ServiceOptions::hot_session_count clients use its cached items.
  [[nodiscard]] virtual bool is_hot() const = 0;
  // Sets the fields of `status` that describe snapshots of the tree.
  virtual void fill_snapshot_status(proto::ReplicaStatus& status) const = 0;
};

struct ServiceOptions {
  // A partition forgets the stored replies of a client that has been idle for this long.
  runtime::Duration session_timeout = std::chrono::hours(1);
  // A participant asks the home partition about an intent that is older than this.
  runtime::Duration intent_timeout = std::chrono::milliseconds(100);
  // A mutation that spans partitions commits in one round instead of two. Turn this off if the
  // servers are short of CPU time and round trips are short: two rounds then gave 9% more renames.
  // See journal/parallel-commit.md.
  bool commits_in_parallel = true;
  // The resolution of a commit waits this long for a command to carry it into the log.
  runtime::Duration max_resolution_delay = std::chrono::milliseconds(10);
  // A received timestamp that is further ahead of the local clock is ignored.
  runtime::Duration max_clock_skew = std::chrono::minutes(1);
  // A part of a file is compacted once it has not been written for this long.
  runtime::Duration compaction_delay = std::chrono::seconds(5);
  // Per partition. Clients upload each write above kMaxInlineBytes as a chunk while this many bytes
  // of such writes await compaction. See journal/medium-files.md.
  std::size_t max_inline_backlog_bytes = 128 * kMebibyte;
  // Per partition. Further watches are refused.
  std::size_t max_size_watch_count = std::size_t{1} << 20;
  // Bounds the time for which one page of a scan occupies the event loop.
  std::size_t max_scan_page_cells = 2048;
  // The same for one command that erases the locks of an expired lease.
  std::uint32_t max_locks_per_expiry = 256;
  // The same for one command that merges the cells of a deleted snapshot.
  std::uint32_t max_merged_cells = 256;
  // A leader proposes nothing for at most this long while it awaits the cut of a snapshot.
  runtime::Duration max_hold_duration = std::chrono::milliseconds(80);
  // The directory moves that a shard coordinates at a time. Others queue by age.
  std::size_t max_directory_moves = 128;
  // The grants of a shard, at about 50 bytes each. The leader with the most loses some first.
  std::size_t max_grant_count = std::size_t{1} << 20;
  // A partition becomes hot when this many clients use its cached items, or proportionally more
  // beyond 16 servers. They then use relays. See journal/relay-cache.md.
  std::size_t hot_session_count = 128;
  // It stays hot until it has had under a quarter of them for this long.
  runtime::Duration cooling_duration = std::chrono::seconds(30);
  // New directories up to this depth are spread over all partitions: /project and /project/run.
  // More balances a few large projects, but turns most mkdir calls and renames into transactions.
  // See journal/partitioning.md.
  std::uint32_t directory_spread_depth = 2;
  EntryHistoryOptions entry_history;
  // While this returns true, the partition refuses mutations that would make it grow.
  std::function<bool(GroupId)> is_out_of_space = [](GroupId) { return false; };
  // See replication/leadership/load_meter.h.
  std::function<std::uint32_t()> get_utilization_percent = [] { return 0; };
};

struct ShardContext;

// The metadata service of one shard. It must outlive its partitions.
class Service {
 public:
  virtual ~Service() = default;

  // `replica` must outlive the result.
  [[nodiscard]] virtual std::unique_ptr<Partition> create_partition(
      replication::Replica& replica) = 0;

  // Answers a resolve_paths request, on any server.
  virtual Task<proto::Response> resolve_paths(const proto::Request& request) = 0;

  // The shard's relays share its budget of grants and its counters.
  [[nodiscard]] virtual ShardContext& get_context() = 0;

  // Returns the shard's hybrid logical clock, for Response.time.
  [[nodiscard]] virtual Timestamp get_time() = 0;
  // Sets the clock to the present wall time plus `correction`.
  virtual void set_clock_correction(runtime::Duration correction) = 0;
  // `time` is the latest that the clock of another server shows now.
  virtual void set_latest_peer_time(Timestamp time) = 0;
  [[nodiscard]] virtual std::map<std::string, std::uint64_t> get_counters() const = 0;
};

// The references must outlive the result. The owner may update `cluster_map` in place.
[[nodiscard]] std::unique_ptr<Service> create_service(runtime::EventLoop& loop, rpc::Caller& caller,
                                                      rpc::ChunkClient& chunk_client,
                                                      rpc::NotificationSender& notification_sender,
                                                      const proto::ClusterMap& cluster_map,
                                                      const ServiceOptions& options);

}  // namespace tetherfs::metadata
