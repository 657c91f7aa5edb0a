#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/request_limits.h"

namespace tetherfs::client {

// Numbers a client's mutations and tracks those in progress. Watermarks are per home partition, so
// a call that waits for one partition does not make the others keep their stored replies.
//
// A partition stores replies by RequestId.client, which is the client's id plus a session index.
// Session 0 is for mutations that the partition must attribute to the client's locks.
class RequestSequencer {
  using SessionKey = std::pair<GroupId, std::uint64_t>;
  // By session and sequence number: the number of earlier mutations in that session.
  using InProgress = absl::btree_map<std::pair<SessionKey, std::uint64_t>, std::uint64_t>;

 public:
  // Holds one sequence number in progress until the call finishes or is abandoned.
  class Reservation {
   public:
    Reservation(RequestSequencer& sequencer, GroupId partition, std::uint64_t session_index = 0)
        : Reservation(sequencer, partition, session_index, ++sequencer.last_sequence_) {}
    // For the mutations of a predecessor, in ascending order of `sequence`.
    Reservation(RequestSequencer& sequencer, GroupId partition, std::uint64_t session_index,
                std::uint64_t sequence)
        : in_progress_(sequencer.in_progress_),
          session_(partition, session_index),
          sequence_(sequence) {
      in_progress_.emplace(std::pair(session_, sequence_), sequencer.mutation_counts_[session_]++);
    }
    Reservation(Reservation&& other) noexcept
        : in_progress_(other.in_progress_),
          session_(std::move(other.session_)),
          sequence_(std::exchange(other.sequence_, 0)) {}
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { in_progress_.erase({session_, sequence_}); }

    [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }
    // Returns the lowest sequence number in progress in this reservation's session.
    [[nodiscard]] std::uint64_t get_watermark() const {
      return in_progress_.lower_bound({session_, 0})->first.second;
    }

   private:
    InProgress& in_progress_;
    SessionKey session_;
    std::uint64_t sequence_;
  };

  void set_last_sequence(std::uint64_t sequence) { last_sequence_ = sequence; }

  // True if another mutation could make `partition` discard the reply to one that is in progress.
  [[nodiscard]] bool is_window_full(GroupId partition, std::uint64_t session_index = 0) const {
    const SessionKey session(partition, session_index);
    const auto oldest = in_progress_.lower_bound({session, 0});
    return oldest != in_progress_.end() && oldest->first.first == session &&
           mutation_counts_.at(session) - oldest->second >= kMaxMutationWindow;
  }

  // Returns an index above 0. Leaves a session whose window is full because some of its mutations
  // are blocked, unless the client has very many in progress.
  [[nodiscard]] std::uint64_t choose_session_index(GroupId partition) {
    std::uint64_t& index = session_indexes_.try_emplace(partition, 1).first->second;
    if (is_window_full(partition, index) && in_progress_.size() < kMaxMutationWindow / 2) {
      ++index;
    }
    return index;
  }

 private:
  std::uint64_t last_sequence_ = 0;
  absl::btree_map<GroupId, std::uint64_t> session_indexes_;
  absl::btree_map<SessionKey, std::uint64_t> mutation_counts_;
  InProgress in_progress_;
};

}  // namespace tetherfs::client
