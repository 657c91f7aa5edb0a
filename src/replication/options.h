#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>

#include "base/units.h"
#include "raft/node.h"
#include "replication/log/commit_policy.h"
#include "runtime/event_loop.h"

namespace tetherfs::replication {

// Every count and size is at least 1. Any such value is correct, and small ones force compaction,
// log reads and snapshots.
struct ReplicationOptions {
  // The unit of all timeouts. A stalled loop counts one tick however long it stalls, so it reads
  // its input before it judges a peer.
  runtime::Duration tick_interval = std::chrono::milliseconds(25);
  // A remote shard that is silent for longer than this is considered dead.
  std::uint32_t peer_timeout_ticks = 9;
  raft::Options raft{.max_deferred_entries = 256};
  CommitOptions commits;

  // Leadership returns to the preferred leader once it has been in sync for this long.
  runtime::Duration preferred_leader_delay = std::chrono::seconds(3);
  // The delay doubles, up to 32-fold, each time that it loses the leadership again this soon.
  runtime::Duration flapping_window = std::chrono::minutes(1);

  // See DiskMonitor. Leadership moves from a stalled disk only to a majority that is not slow. The
  // gap between the two thresholds keeps it in place when all disks are slow or full.
  std::uint32_t slow_disk_ticks = 10;
  std::uint32_t stalled_disk_ticks = 30;
  std::uint32_t disk_recovery_ticks = 120;
  // Added to both thresholds for the snapshot thread, on which a scrub opens the whole store.
  std::uint32_t snapshot_read_grace_ticks = 2400;

  // Each group compares the digests of its stores once in this period.
  runtime::Duration scrub_period = std::chrono::weeks(1);
  std::size_t digest_bytes_per_second = 32 * kMebibyte;  // For a whole server.

  // Per group. Older applied entries are read back from the write-ahead log when they are needed.
  std::uint64_t cached_entry_bytes = 2 * kMebibyte;
  // A group's log is compacted to this many applied entries when it has twice as many, and sooner
  // if the write-ahead log exceeds its budget.
  std::uint64_t retained_entry_count = 500'000;
  // A leader postpones compaction for at most this long for a live member that needs the entries.
  // A snapshot extends that by twice its own duration.
  runtime::Duration max_compaction_delay = std::chrono::minutes(1);
  // Every replica postpones compaction for this long after a member has become unreachable, so that
  // a reboot needs no snapshot, unless WriteAheadLog::can_retain_entries is false. It may be 0.
  runtime::Duration absent_member_retention = std::chrono::minutes(5);
  // Entries per group and loop iteration, so that a replay does not delay liveness messages. Groups
  // that replay at the same time divide it among themselves.
  std::uint32_t max_apply_batch = 512;
  // A partition's follower waits for this many committed entries, or for the next tick.
  std::uint32_t follower_apply_batch = 64;

  // Leaders send the effects of their commands, which followers apply in their place. That saves
  // about 2% of the CPU time of `mix` and costs 3% of that of `publish`, so turn it on only if few
  // files have inline content. See journal/follower-effects.md.
  bool sends_effects = false;

  // Each transfer has one chunk in flight, which is smaller than this on a slow link.
  std::size_t snapshot_chunk_bytes = 512 * kKibibyte;
  // Both apply to a whole server, for sending and again for receiving.
  std::uint32_t max_concurrent_snapshots = 4;
  std::size_t snapshot_bytes_per_second = 128 * kMebibyte;
  // Either side abandons a transfer that makes no progress for this long.
  runtime::Duration snapshot_timeout = std::chrono::seconds(10);

  // A chunk group refuses writes for at most this long at a time, so that its voters can change.
  runtime::Duration max_write_pause = std::chrono::seconds(1);

  // If set, runs on the winner's event loop before it sends anything as the leader.
  std::function<void(GroupId, Term)> on_election_won;
};

}  // namespace tetherfs::replication
