#pragma once

#include <any>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include <absl/functional/any_invocable.h>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "protocol/raft.pb.h"
#include "raft/node.h"
#include "replication/leadership/leadership_lease.h"
#include "replication/leadership/leadership_policy.h"
#include "replication/log/entry_preloader.h"
#include "replication/log/log_compactor.h"
#include "replication/moves/move_executor.h"
#include "replication/moves/snapshot_receiver.h"
#include "replication/moves/snapshot_sender.h"
#include "replication/peers/effect_channel.h"
#include "replication/peers/hedge_policy.h"
#include "replication/replica.h"
#include "replication/shard_context.h"
#include "replication/store_scrubber.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"
#include "storage/group_store.h"

namespace tetherfs::replication {

// The result may keep the reference, but must not use the replica before StateMachine::load.
using StateMachineFactory = absl::AnyInvocable<std::unique_ptr<StateMachine>(Replica&)>;

// Connects one raft::Node to its log, store, peers and state machine. After each event the host
// calls write_output, then apply_committed_entries.
class GroupReplica final : public Replica {
 public:
  // `placement` lists a replica for this server, and any data of the group on disk is that one's.
  GroupReplica(ShardContext& shard, ReplicaPlacement placement,
               StateMachineFactory& create_state_machine);

  [[nodiscard]] GroupId get_group() const override { return group_; }
  [[nodiscard]] storage::GroupStore& get_store() override { return store_; }
  [[nodiscard]] Term get_applying_term() const override {
    return node_.get_log().get_entry(get_applied_index() + 1).term();
  }
  [[nodiscard]] LogIndex get_fully_replicated_index() const override;
  [[nodiscard]] LogIndex get_applied_index() const override {
    return store_.get_applied_position().index;
  }
  [[nodiscard]] proto::Membership get_applied_membership() const override;
  [[nodiscard]] std::optional<ServerId> get_leader() const override { return node_.get_leader(); }
  [[nodiscard]] std::optional<Term> get_leader_term() const override { return leader_term_; }
  Task<Result<std::any>> propose(Term term, std::string command) override;
  Task<Result<void>> wait_for_read_barrier() override;
  [[nodiscard]] runtime::MonotonicTime get_leadership_proof_time() override {
    return is_leading() ? lease_.get_proof_time() : runtime::MonotonicTime::min();
  }
  [[nodiscard]] runtime::MonotonicTime get_earlier_lease_expiry() const override {
    return lease_.get_earlier_lease_expiry();
  }

  // Has every replica compute its digest and verify its chunks. Returns the index of the entry
  // once this replica has applied it, or fails like propose.
  Task<Result<LogIndex>> request_scrub();
  // As in raft::Node, with the state machine's recovery command.
  Result<void> force_recovery(const proto::ForceRecoveryRequest& request);

  [[nodiscard]] bool is_recovering() const { return node_.is_recovering(); }
  [[nodiscard]] bool is_comparing_logs() const { return node_.is_comparing_logs(); }
  [[nodiscard]] bool has_diverged() const { return node_.has_diverged(); }
  // Sets the fields that do not depend on the state machine.
  [[nodiscard]] proto::ReplicaStatus get_status() const;

  // Ends the leadership and all activity. Afterwards only the methods of Replica may be called.
  void close();

  // Events.
  void set_placement(ReplicaPlacement placement);  // It lists the same replica for this server.
  void receive(ServerId sender, proto::RaftMessage message);
  void handle_link_event(ServerId peer, LinkEvent event);
  void on_write_durable(raft::WriteId write) { node_.on_write_durable(write); }
  void request_compaction(LogIndex index);
  void update_election_priority();  // DiskMonitor::is_stalled has changed.
  void campaign_if_preferred();
  // Returns null unless this replica leads.
  [[nodiscard]] LeadershipPolicy* find_leadership_policy() {
    return is_leading() ? &leadership_policy_ : nullptr;
  }
  void tick();
  [[nodiscard]] bool needs_tick() const;

  // Returns true if a proposal or a read round is late, so that the node has new output.
  [[nodiscard]] bool hedge_if_late(runtime::MonotonicTime now);
  [[nodiscard]] bool has_unsent_proposals() const { return has_unsent_proposals_ && is_leading(); }
  // Adds the node's output to the shard's batches. Returns the write to report once it is
  // durable.
  [[nodiscard]] std::optional<raft::WriteId> write_output();
  // Also completes proposals and barriers. Returns false if committed entries remain.
  [[nodiscard]] bool apply_committed_entries(std::uint64_t max_count);
  // As in MoveExecutor. Call after apply_committed_entries.
  void complete_replacement() {
    if (is_leading() && !shard_.is_suspended) move_executor_.complete_replacement(*state_machine_);
  }

 private:
  struct Proposal {
    LogIndex index;
    runtime::MonotonicTime start_time;
    runtime::Promise<Result<std::any>> result;
  };

  struct Barrier {
    raft::ReadRound round;
    LogIndex commit_index;
    runtime::MonotonicTime start_time;
    runtime::Promise<Result<void>> result;
  };

  [[nodiscard]] ReplicaParts get_parts() { return {shard_, group_, node_, store_, placement_}; }
  [[nodiscard]] bool is_leading() const;
  [[nodiscard]] bool can_hand_over() const;
  [[nodiscard]] bool is_backlogged() const;
  [[nodiscard]] bool is_collecting_batch() const;
  [[nodiscard]] bool has_apply_backlog() const;
  [[nodiscard]] bool yields_to_leader_replay() const;
  void track_peers();
  void update_term_floor();
  void report_committed_membership();
  void record_election();
  void set_tracked_peers(raft::ServerList peers);
  void add_member_progress(ServerId member, proto::ReplicaStatus& status) const;
  runtime::Future<Result<std::any>> await_entry(LogIndex index);
  Task<void> fetch_entries(raft::Output::Fetch fetch);
  [[nodiscard]] bool try_apply_entry(LogIndex index);
  std::any run_command(LogIndex index, const proto::RaftEntry& entry);
  void apply_entry(LogIndex index, std::string_view effects);
  void evict_entries();
  void complete_barriers();
  void begin_leadership_when_due();
  void end_leadership();

  ShardContext& shard_;
  GroupId group_;
  ReplicaPlacement placement_;
  ReplicaId replica_id_;
  proto::Membership initial_membership_;
  storage::GroupStore store_;
  raft::Node node_;
  raft::ServerList tracked_peers_;

  bool is_yielding_ = false;   // The next tick applies the committed entries.
  bool is_batch_due_ = false;  // Until every committed entry is applied.
  Term won_term_ = 0;
  // The proposals and barriers belong to this term and are in order.
  std::optional<Term> leader_term_;
  std::deque<Proposal> proposals_;
  std::deque<Barrier> barriers_;
  HedgePolicy hedge_policy_;
  bool has_unsent_proposals_ = false;

  LeadershipLease lease_{get_parts()};
  runtime::Timer leadership_timer_{shard_.loop};
  MoveExecutor move_executor_;
  LeadershipPolicy leadership_policy_;
  std::map<ServerId, SnapshotSender> snapshot_senders_;
  LogCompactor compactor_;
  SnapshotReceiver snapshot_receiver_;
  EntryPreloader preloader_{get_parts()};
  EffectChannel effect_channel_{get_parts()};
  std::string recorded_effects_;
  StoreScrubber scrubber_{get_parts()};
  runtime::TaskScope fetches_;
  std::unique_ptr<StateMachine> state_machine_;
};

}  // namespace tetherfs::replication
