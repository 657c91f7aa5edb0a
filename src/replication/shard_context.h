#pragma once

#include <absl/functional/any_invocable.h>

#include "base/ids.h"
#include "replication/counters.h"
#include "replication/leadership/disk_monitor.h"
#include "replication/leadership/load_meter.h"
#include "replication/leadership/loop_monitor.h"
#include "replication/leadership/request_rates.h"
#include "replication/log/commit_scheduler.h"
#include "replication/moves/transfer_limiter.h"
#include "replication/options.h"
#include "replication/peers/peer_links.h"
#include "runtime/event_loop.h"
#include "storage/log/log_batch.h"
#include "storage/log/write_ahead_log.h"
#include "storage/shard_store.h"

namespace tetherfs::replication {

// What the replicas of one shard share. Their ReplicaHost owns it.
struct ShardContext {
  runtime::EventLoop& loop;
  ServerId server;
  storage::WriteAheadLog& log;
  storage::ShardStore& store;
  SnapshotLimiters& limiters;
  const ReplicationOptions options;
  Counters counters;
  bool is_disk_old;           // While this is set, a replica opens in recovery.
  bool is_suspended = false;  // See ReplicaHost::suspend_replicas.
  // Until then, a replica counts as far behind its leader.
  runtime::MonotonicTime replay_end_time;
  // Until then, the winner of an election on this shard counts as replaying its log.
  runtime::MonotonicTime leader_replay_end_time{};
  DiskMonitor disk_monitor{options, store};
  LoopMonitor loop_monitor{};
  LoadMeter load_meter{};
  RequestRates request_rates{};
  // The host writes and sends what these two have collected when it processes a replica's output.
  storage::LogBatch log_batch;
  PeerLinks links;
  CommitScheduler commits;
  // Has the host process the group's output before the loop polls again.
  absl::AnyInvocable<void(GroupId)> schedule_output;
  // False if the disk is too full to keep entries for an unreachable member.
  absl::AnyInvocable<bool()> has_spare_disk_space = [] { return true; };
  // Returns the bytes that the store can write without waiting, as last measured.
  absl::AnyInvocable<std::uint64_t()> get_store_free_bytes = [] { return UINT64_MAX; };
  // True while the log and the store have only the disk's reserve left.
  absl::AnyInvocable<bool()> is_reserve_in_use = [] { return false; };
  // Returns the CPU time of the thread of `loop`.
  absl::AnyInvocable<runtime::Duration()> get_thread_cpu_time = [] { return runtime::Duration(); };
  // Returns the number of requests that the open replica of a group has received.
  absl::AnyInvocable<std::uint64_t(GroupId)> get_request_count = [](GroupId) { return 0; };
  absl::AnyInvocable<runtime::Duration()> get_busy_time = [this] { return loop.get_busy_time(); };
  absl::AnyInvocable<runtime::MachineLoad()> get_machine_load = [] {
    return runtime::MachineLoad();
  };
  // False if a transfer would cost the clients of a group more than it gains.
  absl::AnyInvocable<bool(GroupId)> can_move_for_load = [](GroupId) { return true; };
};

}  // namespace tetherfs::replication
