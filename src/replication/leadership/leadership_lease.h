#pragma once

#include <deque>
#include <optional>

#include "protocol/raft.pb.h"
#include "replication/replica.h"
#include "replication/replica_parts.h"
#include "runtime/event_loop.h"

namespace tetherfs::replication {

// Adds time to the read rounds of a partition, in every role of its replica.
//
// A replica that sends or receives a round assumes that leases rest on it, and reports with each
// vote how long they may still last. Any majority of voters has a member of the last confirmed
// round, or of a later one that committed a change of membership. The winner of an election
// therefore knows when all earlier leases have ended. Elections themselves never wait.
//
// PlantedBug::kNoLeaseWait and PlantedBug::kReadLeaseNeverExpires are implemented here.
class LeadershipLease {
 public:
  explicit LeadershipLease(ReplicaParts replica) : replica_(replica) { assume_new_leases(); }

  // Assumes that leases have just begun, as a replica must after it has forgotten its rounds.
  void assume_new_leases();
  // Call with each admitted message before the node receives it.
  void observe_message(const proto::RaftMessage& message);
  // Call when the node has won an election, before record_round.
  void begin_term();
  // Call before StateMachine::on_leadership_gained.
  void begin_serving() { is_serving_ = true; }
  // Call after each Node::take_output, and then stamp_message with each of its messages.
  void record_round();
  void stamp_message(proto::RaftMessage& message) const;

  // The remaining methods require that the node leads.

  // As in Replica.
  [[nodiscard]] runtime::MonotonicTime get_proof_time();
  [[nodiscard]] runtime::MonotonicTime get_earlier_lease_expiry() const;
  // Returns the time until which an earlier leader may answer reads.
  [[nodiscard]] runtime::MonotonicTime get_earlier_read_lease_expiry() const;
  // True if no later leader can have answered anything yet. Renews a read lease that is half over.
  [[nodiscard]] bool use_read_lease();

  // Stops the leases of this term for good. Returns true once those of `state_machine` have ended
  // or can be handed over, which a leadership transfer requires.
  [[nodiscard]] bool end_leases(StateMachine& state_machine);
  // Returns the time of the first call of end_leases in this term.
  [[nodiscard]] std::optional<runtime::MonotonicTime> get_end_time() const { return end_time_; }
  // Returns whether this term began with a leadership transfer.
  [[nodiscard]] bool is_handed_over() const { return is_handed_over_; }
  [[nodiscard]] bool is_enabled() const;

 private:
  struct SentRound {
    raft::ReadRound round = 0;
    runtime::MonotonicTime monotonic_time;
    Timestamp wall_time;
  };

  // The leader of the term before `term` has stopped its leases, and no read lease is valid. Those
  // of clients end at `expiry`.
  struct Handover {
    Term term = 0;
    runtime::MonotonicTime expiry;
  };

  [[nodiscard]] runtime::MonotonicTime get_time() const {
    return replica_.shard.loop.get_monotonic_time();
  }
  void collect_confirmed_rounds();

  ReplicaParts replica_;
  // No lease that this replica has supported or heard of lasts longer.
  runtime::MonotonicTime known_lease_expiry_;
  Handover handover_;

  // These belong to the latest term that the node has won.
  runtime::MonotonicTime earlier_lease_expiry_;
  runtime::MonotonicTime successor_lease_expiry_;  // The Handover::expiry of a transfer.
  bool is_serving_ = false;
  bool is_handed_over_ = false;
  std::optional<runtime::MonotonicTime> end_time_;
  raft::ReadRound last_round_ = 0;
  std::deque<SentRound> unconfirmed_rounds_;
  std::optional<SentRound> confirmed_round_;
};

}  // namespace tetherfs::replication
