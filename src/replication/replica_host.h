#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "protocol/raft.pb.h"
#include "replication/group_replica.h"
#include "replication/options.h"
#include "replication/peers/peer_transport.h"
#include "replication/replica.h"
#include "replication/shard_context.h"
#include "rpc/endpoint.h"
#include "runtime/event_loop.h"
#include "runtime/log_throttle.h"
#include "runtime/timer.h"
#include "storage/log/write_ahead_log.h"
#include "storage/shard_store.h"

namespace tetherfs::replication {

// The replicas of one shard. Per loop iteration it writes one batch to the write-ahead log and
// sends one batch to each remote shard, for all groups together. A group without work is not
// visited.
//
// Belongs to `loop`, and is destroyed only after `loop` has stopped.
class ReplicaHost {
 public:
  // The references must outlive the host, which takes over the drain callback of `store`.
  ReplicaHost(runtime::EventLoop& loop, rpc::Endpoint endpoint, std::uint32_t shard_count,
              storage::WriteAheadLog& log, storage::ShardStore& store, PeerTransport& transport,
              ServerLiveness& liveness, CommitPolicy& commit_policy, SnapshotLimiters& limiters,
              DiskStateOwner& disk_state, const ReplicationOptions& options,
              StateMachineFactory create_state_machine);
  ReplicaHost(const ReplicaHost&) = delete;
  ReplicaHost& operator=(const ReplicaHost&) = delete;

  [[nodiscard]] bool is_on_shard(GroupId group) const {
    return get_shard(group, shard_count_) == endpoint_.shard;
  }
  [[nodiscard]] ShardContext& get_context() { return shard_; }

  // These two are for the ReplicaManager, and must not be called from a state machine.

  // Passes `placement` to the replica of its group. If that is not open, opens it with whatever
  // state the disk holds and loads its state machine. Throws SetupError for unusable state.
  void place_replica(ReplicaPlacement placement);
  // Returns the closed replica, which writes and sends nothing more, or null if it was not open.
  [[nodiscard]] std::unique_ptr<GroupReplica> close_replica(GroupId group);

  // Until resume_replicas, no replica campaigns or receives a message. Call before the first
  // place_replica.
  void suspend_replicas() { shard_.is_suspended = true; }
  void resume_replicas();

  // Returns null unless the replica is open.
  [[nodiscard]] GroupReplica* find_replica(GroupId group);

  // Returns false, with no effect, if `payload` is not a well-formed proto::PeerBatch.
  [[nodiscard]] bool deliver_batch(rpc::Endpoint sender, std::string_view payload);
  // A hint that lets followers replace a killed leader before it times out.
  void on_connection_closed(rpc::Endpoint endpoint);

  // True if this shard and a shard of `server` hear each other. They do only if they share a group.
  [[nodiscard]] bool is_peer_alive(ServerId server) const;
  // One element per replica, in group order, without object_count.
  [[nodiscard]] std::vector<proto::ReplicaStatus> get_replica_statuses() const;
  [[nodiscard]] const Counters& get_counters() const { return shard_.counters; }
  [[nodiscard]] const storage::ShardStore& get_shard_store() const { return shard_.store; }
  [[nodiscard]] const DiskMonitor& get_disk_monitor() const { return shard_.disk_monitor; }
  [[nodiscard]] const proto::LoopLoad& get_load() const { return shard_.load_meter.get_load(); }
  [[nodiscard]] const LoopMonitor& get_loop_monitor() const { return shard_.loop_monitor; }

 private:
  struct Slot {
    std::unique_ptr<GroupReplica> replica;
    // Whether the slot is in the vector of the same name.
    bool is_scheduled = false;
    bool is_ticking = false;
    bool is_unapplied = false;
    bool is_held = false;
  };

  using GroupWrites = std::vector<std::pair<GroupId, raft::WriteId>>;

  [[nodiscard]] Slot* find_slot(GroupId group);
  void handle_link_event(rpc::Endpoint endpoint, LinkEvent event);
  void tick();
  void schedule_tick(std::uint32_t skipped_count);
  void adjust_tick_rate(runtime::MonotonicTime now);
  void tick_disk_monitor();
  void sample_request_counts();
  void sample_load();
  void move_leadership();
  void tick_loop_monitor(runtime::Duration interval, runtime::Duration lateness,
                         runtime::Duration cpu_time);
  [[nodiscard]] bool is_catching_up() const;
  void schedule_output(Slot& slot);
  void schedule_flush();
  void flush();
  void release_proposals();
  void apply_entries(const std::vector<Slot*>& slots);
  void write_log_batch(GroupWrites writes);
  void resume_applying();

  rpc::Endpoint endpoint_;
  std::uint32_t shard_count_;
  StateMachineFactory create_state_machine_;
  ShardContext shard_;
  std::map<GroupId, Slot> slots_;
  std::vector<Slot*> scheduled_slots_;
  std::vector<Slot*> ticking_slots_;
  std::vector<Slot*> unapplied_slots_;
  std::vector<Slot*> held_slots_;    // Their output waits for the end of the commit interval.
  std::size_t replaying_count_ = 0;  // The slots that resume_applying scheduled for the next flush.
  bool is_flush_scheduled_ = false;
  proto::PeerBatch inbound_batch_;
  runtime::LogThrottle old_peer_log_throttle_;
  runtime::MonotonicTime last_tick_time_;
  runtime::Duration last_tick_cpu_time_{};
  runtime::MonotonicTime next_load_sample_time_;
  LoadBalancer load_balancer_;
  std::uint32_t skipped_tick_count_ = 0;  // Before the tick of `tick_timer_`.
  bool has_ticked_since_flush_ = false;
  runtime::LogThrottle lateness_log_;
  runtime::LogThrottle slowdown_log_;
  runtime::Timer tick_timer_;
  runtime::Timer apply_timer_;
};

}  // namespace tetherfs::replication
