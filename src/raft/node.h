#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/units.h"
#include "protocol/raft.pb.h"
#include "raft/log.h"
#include "raft/membership.h"
#include "raft/outbox.h"
#include "raft/progress.h"
#include "tetherfs/result.h"

namespace tetherfs::raft {

struct Options {
  // How long a node waits for the outcome of another node's election or of a leadership transfer.
  std::uint32_t election_timeout_ticks = 8;
  // A leader probes a member whose appends have been unacknowledged for this long.
  std::uint32_t retransmit_ticks = 3;
  // Each limit on bytes may be exceeded by one entry.
  std::uint64_t max_append_bytes = 256 * kKibibyte;
  std::uint64_t max_inflight_bytes = 2 * kMebibyte;  // Per member.
  std::uint64_t max_inflight_entries = 8192;         // Per voter.
  std::uint64_t max_uncommitted_bytes = 8 * kMebibyte;
  // A member with more committed entries than this left to apply is not in sync.
  std::uint64_t max_apply_lag_entries = 8192;
  // A leader sends new entries at once only to the fastest majority. The other members, the spare
  // ones, get them at the next tick or once this many have accumulated. 0 holds nothing back.
  std::uint64_t max_deferred_entries = 0;
};

struct HardState {
  Term term = 0;
  std::optional<ServerId> vote;

  bool operator==(const HardState&) const = default;
};

// The term and the index of a log's last entry. The greater one belongs to the more recent log.
using LogEnd = std::pair<Term, LogIndex>;

// The recovery_term and the move_version of a membership. Both only increase along the log.
using MembershipEpoch = std::pair<Term, std::uint64_t>;

// The work that a Node leaves to its driver. The parts may be done in any order.
struct Output {
  // To be stored after all earlier writes, the hard state first, and reported with
  // Node::on_write_durable.
  struct Write {
    WriteId id = 0;
    std::optional<HardState> hard_state;
    // The log's entries from this index on replace any stored entries from this index on.
    std::optional<LogIndex> first_index;
  };

  // Evicted entries to be read back, at least one, and passed to Node::on_entries_fetched.
  struct Fetch {
    ServerId member;
    LogIndex first_index;
    LogIndex last_index;
    std::uint64_t max_bytes = 0;  // More could not be sent.
  };

  std::optional<Write> write;
  std::vector<OutboundMessage> messages;
  std::vector<Fetch> fetches;
  // Each is to be sent a snapshot while Node::needs_snapshot holds; then Node::on_snapshot_ended.
  ServerList snapshot_receivers;
};

// One member of a Raft group, as a deterministic state machine without I/O. After any calls that
// change it, the driver calls take_output and applies the entries up to get_commit_index.
//
// A follower has no timer for its leader, and a leader sends no periodic heartbeats. The driver
// reports the liveness of peers instead, and ticks the node only while needs_tick holds.
class Node {
 public:
  // `log` and `hard_state` are durable, and the entries up to `commit_index` are applied. All
  // peers start as unreachable.
  Node(ServerId id, Options options, HardState hard_state, Log log, LogIndex commit_index,
       std::uint64_t random_seed, ReplicaId replica_id = 0);

  [[nodiscard]] Term get_term() const { return hard_state_.term; }
  [[nodiscard]] bool is_leader() const { return std::holds_alternative<Leader>(role_); }
  [[nodiscard]] std::optional<ServerId> get_leader() const;
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] const Log& get_log() const { return log_; }
  [[nodiscard]] bool is_reachable(ServerId peer) const;

  // False for a request to another replica of this server, for a response from a replica that is
  // no member, and for the candidacy of such a replica while there is a leader. False for all but
  // recovery messages while is_comparing_logs holds, or if `sender` has missed a forced recovery.
  // A node that learns of one steps down, and does not campaign until its log has that recovery.
  [[nodiscard]] bool admit_message(ServerId sender, const proto::RaftMessage& message);
  // Sets the term, the recovery term and the replica ids of `message`.
  void stamp_message(ServerId receiver, proto::RaftMessage& message) const;

  // `message` satisfies is_well_formed. Snapshot messages are the driver's and are ignored.
  void receive(ServerId sender, proto::RaftMessage message);
  void tick();
  [[nodiscard]] bool needs_tick() const;
  [[nodiscard]] Output take_output();
  // All writes up to `write` are durable.
  void on_write_durable(WriteId write);
  void set_applied_index(LogIndex index) { applied_index_ = index; }
  void set_chunk_status(ChunkStatus status) { chunk_status_ = status; }

  // Sets whether messages pass in both directions. A leader sends nothing to an unreachable member,
  // and steps down once a majority is unreachable.
  void set_reachable(ServerId peer, bool is_reachable);
  // If `peer` is the leader, stops waiting for it and starts or permits an election.
  void suspect_peer(ServerId peer);
  // `peer` lost its volatile state, and counts toward a majority only once it acknowledges again.
  void on_peer_restarted(ServerId peer);

  // Call before any other method if the stored state may lack votes or entries. `nonce` is random.
  //
  // The node first compares logs, and meanwhile ignores all other messages. It needs the responses
  // of all other voters, with one that is not recovering in every quorum, or, in a new term, those
  // of a majority that is not recovering. From then on it follows a leader, but votes as if it had
  // the newest of those logs. It does not campaign until its own log is as recent, which ends the
  // recovery with the write of that Output.
  //
  // PlantedBug::kVoteAfterDataLoss is implemented here.
  void start_recovery(std::uint64_t nonce);
  // For a node that compares logs. The next Output has its hard state, to be stored with `id`.
  void set_replica_id(ReplicaId id) {
    replica_id_ = id;
    is_hard_state_unwritten_ = true;
  }
  // For a node whose log is from a discarded group with the same id.
  void set_initial_membership(const proto::Membership& membership);
  // A membership of `epoch` is known to be committed. The comparison continues until a log has one,
  // because the members of an older membership may all have been removed.
  void set_committed_epoch(MembershipEpoch epoch) { committed_epoch_ = epoch; }
  // The last move up to membership.move_version has finished, with the voters and the recovery term
  // of `membership`. A restart forgets the commit index, so the log alone may not show that.
  void set_finished_membership(proto::Membership membership) {
    finished_membership_ = std::move(membership);
  }
  // Makes this node the only voter, which commits its whole log and loses every entry that it
  // lacks. Appends `commands` and `membership` in membership.recovery_term,
  // which must exceed every term of the group. Fails with Error::kInvalidArgument, or with
  // Error::kConflict if the node follows a leader or leads a majority.
  Result<void> force_recovery(proto::Membership membership, std::vector<std::string> commands);
  [[nodiscard]] bool is_recovering() const { return comparison_ || required_log_end_; }
  [[nodiscard]] bool is_comparing_logs() const { return comparison_.has_value(); }
  // Returns the members whose responses the comparison lacks.
  [[nodiscard]] ServerList list_awaited_members() const;
  // True once a leader has contradicted a committed entry, which the group therefore has lost. The
  // node accepts no further entry, and its replica must be replaced.
  [[nodiscard]] bool has_diverged() const { return has_diverged_; }

  // Starts a pre-vote, if this node is a voter without a leader.
  void campaign();
  // While this is set, the node campaigns only after the other voters have had time to win.
  void set_yields_elections(bool yields_elections);
  // `term` increases with the wall clock, faster than elections can occur. A peer that restarts or
  // reconnects may have lost terms to a rolled-back disk, so the next election starts above `term`.
  void set_term_floor(Term term) { term_floor_ = term; }

  // Returns the index of the new entry. Fails with Error::kNotLeader, or with Error::kOverloaded
  // at Options::max_uncommitted_bytes and during a leadership transfer.
  Result<LogIndex> propose(std::string command);
  Result<LogIndex> propose_scrub(proto::ScrubEntry scrub);
  Result<LogIndex> propose_empty_entry();
  // Also fails with Error::kOverloaded until the previous change and an entry of this term are
  // committed, and with Error::kInvalidArgument unless is_single_step holds and the leader remains
  // a voter.
  Result<LogIndex> propose_membership(proto::Membership membership);
  // Refuses proposals until the voter `target` has the whole log and has taken over, or until
  // Options::election_timeout_ticks have passed.
  Result<void> transfer_leadership(ServerId target);
  [[nodiscard]] bool is_transferring_leadership() const;
  // Makes a leader a candidate for the next term.
  void renew_term();

  // Makes the next Output send to the spare members too, because the others are late.
  void release_deferred_messages();

  // ReadIndex. Once get_confirmed_read_round reaches the result in the same term, the commit index
  // covers every entry that any leader had committed before this call.
  Result<ReadRound> request_read_round();
  [[nodiscard]] ReadRound get_confirmed_read_round() const;
  // Each Output with new entries also starts a round, which their acknowledgements confirm.
  [[nodiscard]] ReadRound get_sent_read_round() const;

  // Returns null unless this node leads and `member` is another member.
  [[nodiscard]] const Progress* find_progress(ServerId member) const;
  // True if this node leads, and `member` is reachable, lacks no committed entry but those in
  // flight, and could take over without a long replay.
  [[nodiscard]] bool is_in_sync(ServerId member) const;
  // Returns the last index that has been sent to every member to which appends are flowing.
  [[nodiscard]] LogIndex get_sent_index() const;
  [[nodiscard]] bool needs_snapshot(ServerId member) const;
  void on_snapshot_ended(ServerId member);
  // `entries` start at fetch.first_index. They may be none, or since overwritten.
  void on_entries_fetched(const Output::Fetch& fetch, std::vector<proto::RaftEntry> entries);

  // Handles the term of a message that only a leader sends. Returns false if it is outdated.
  bool accept_leader(ServerId sender, Term term);
  // Returns true, and commits the prefix, if the log already covers it. No snapshot is needed then.
  bool commit_if_present(const proto::SnapshotMetadata& prefix);
  // Replaces the log by an empty one after a durable snapshot that commit_if_present refused.
  void restore_snapshot(const proto::SnapshotMetadata& snapshot);

  // As in Log. The entries up to `max_index` and `index` are applied and were handed out to write.
  void evict_entries(LogIndex max_index, std::uint64_t max_bytes);
  void compact_log(LogIndex index);

 private:
  struct Follower {
    std::optional<ServerId> leader;
  };

  // The pre-vote for the next term runs alongside the vote for this term, so an election that is
  // slower than the retry timer is not abandoned.
  struct Candidate {
    ServerList pre_votes;
    std::optional<ServerList> votes;  // Has a value if this candidacy began the current term.
  };

  struct Transfer {
    ServerId target;
    std::uint32_t remaining_ticks;
    bool is_timeout_sent = false;
  };

  struct Leader {
    absl::btree_map<ServerId, Progress> members;
    LogIndex durable_index = 0;
    bool was_sync_late = false;  // The entries of its latest sync had been committed without it.
    ReadRound sent_read_round = 0;
    ReadRound requested_read_round = 0;  // The latest result of request_read_round.
    std::optional<Transfer> transfer;
    bool releases_deferred_messages = false;
  };

  struct LogComparison {
    std::uint64_t nonce;
    bool has_started_term = false;
    std::uint32_t tick_count = 0;
    absl::btree_map<ServerId, proto::RaftMessage> responses;
  };

  // node.cpp
  [[nodiscard]] LogEnd get_log_end() const { return {log_.get_last_term(), log_.get_last_index()}; }
  [[nodiscard]] bool is_from_current_peer(ServerId sender, const proto::RaftMessage& message) const;
  bool accept_term(ServerId sender, const proto::RaftMessage& message);
  void send_refusal(ServerId receiver);
  void dispatch(ServerId sender, proto::RaftMessage& message);
  void set_hard_state(HardState hard_state);
  void append_entry(proto::RaftEntry entry);
  void become_follower(std::optional<ServerId> leader);
  [[nodiscard]] bool has_unwritten_state() const;
  void send(ServerId receiver, proto::RaftMessage message);
  void send_when_durable(ServerId receiver, proto::RaftMessage message);

  // election.cpp
  [[nodiscard]] bool is_current_voter() const;
  [[nodiscard]] bool can_campaign() const;
  [[nodiscard]] std::uint32_t get_yield_ticks() const;
  void tick_election();
  void wait_for_other_election();
  void schedule_election_retry();
  void start_election();
  void skip_to_term_floor();
  void request_votes(bool is_pre_vote);
  void handle_vote_request(ServerId sender, const proto::VoteRequest& request);
  void handle_vote_response(ServerId sender, const proto::VoteResponse& response);

  // recovery.cpp
  [[nodiscard]] Term get_recovery_term() const;
  [[nodiscard]] proto::RecoveryResponse describe_log() const;
  [[nodiscard]] proto::RecoveryResponse find_newest_log() const;
  [[nodiscard]] bool is_intact(const proto::Membership& membership, ServerId member) const;
  [[nodiscard]] bool has_intact_majority(const proto::Membership& membership) const;
  [[nodiscard]] bool has_intact_member_in_every_quorum(const proto::Membership& membership) const;
  [[nodiscard]] bool may_be_discarded_log(const proto::RecoveryResponse& log) const;
  void tick_comparison();
  void handle_recovery_message(ServerId sender, proto::RaftMessage message);
  void advance_comparison();
  void start_comparison_in_new_term();

  // follower.cpp
  bool follow(ServerId leader);
  bool detect_divergence(LogIndex index, Term term);
  void handle_append_request(ServerId leader, proto::AppendRequest& request);
  void reject_append(ServerId leader, const proto::AppendRequest& request);
  void handle_heartbeat_request(ServerId leader, const proto::HeartbeatRequest& request);

  // leader.cpp
  void become_leader();
  void synchronize_members(Leader& leader);
  [[nodiscard]] Result<void> check_accepts_proposals() const;
  Result<LogIndex> propose_entry(proto::RaftEntry entry);
  [[nodiscard]] bool is_majority_reachable() const;
  [[nodiscard]] bool has_committed_in_term() const;
  [[nodiscard]] bool has_apply_lag(const Progress& progress) const;
  [[nodiscard]] bool needs_read_round(const Leader& leader, const Progress& progress) const;
  [[nodiscard]] bool needs_heartbeat(const Leader& leader, const Progress& progress) const;
  [[nodiscard]] bool leader_needs_tick(const Leader& leader) const;
  void tick_leader(Leader& leader);
  void flush_leader(Leader& leader, Output& output);
  void send_heartbeat(const Leader& leader, ServerId member, const Progress& progress);
  void handle_heartbeat_response(ServerId sender, const proto::HeartbeatResponse& response);

  // log_replication.cpp
  [[nodiscard]] Progress* find_mutable_progress(ServerId member);
  void restart_replication(ServerId member);
  void choose_spare_members(Leader& leader) const;
  [[nodiscard]] bool can_defer(const Leader& leader, const Progress& progress) const;
  void replicate(ServerId member, Progress& progress, Output& output);
  [[nodiscard]] std::uint64_t get_window_bytes(const Progress& progress) const;
  [[nodiscard]] bool has_window(const Progress& progress, std::uint64_t entry_count,
                                std::uint64_t byte_count) const;
  void send_append(ServerId member, Progress& progress, LogIndex last_index,
                   absl::FunctionRef<proto::RaftEntry(LogIndex)> get_entry);
  void handle_append_accepted(ServerId sender, const proto::AppendAccepted& response);
  void handle_append_rejected(ServerId sender, const proto::AppendRejected& response);
  void advance_commit_index(const Leader& leader);

  ServerId id_;
  ReplicaId replica_id_;
  Options options_;
  HardState hard_state_;
  Log log_;
  LogIndex commit_index_;
  LogIndex applied_index_;
  ChunkStatus chunk_status_;
  std::variant<Follower, Candidate, Leader> role_;
  ServerList reachable_peers_;

  // The two phases of a recovery.
  std::optional<LogComparison> comparison_;
  std::optional<LogEnd> required_log_end_;
  MembershipEpoch committed_epoch_;
  proto::Membership finished_membership_;
  Term reported_recovery_term_ = 0;  // The highest in a message, if the log lacked that recovery.
  bool has_diverged_ = false;
  Term term_floor_ = 0;
  bool may_have_lost_terms_ = true;

  // Counts down while there is no leader.
  std::uint32_t election_ticks_ = 0;
  std::uint32_t election_attempt_count_ = 0;
  bool yields_elections_ = false;
  std::minstd_rand random_;

  bool is_hard_state_unwritten_ = false;
  std::optional<LogIndex> first_unwritten_index_;
  WriteId last_write_ = 0;
  WriteId vote_write_ = 0;  // Stores the newest vote.
  Outbox outbox_;
};

}  // namespace tetherfs::raft
