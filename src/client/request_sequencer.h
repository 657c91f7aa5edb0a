#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/limits.h"

namespace tetherfs::client {

// Numbers a client's mutations and tracks those in progress. Watermarks are per home partition, so
// a call that waits for one partition does not make the others keep their stored replies.
class RequestSequencer {
  // By partition and sequence number: the number of earlier mutations in that partition.
  using InProgress = absl::btree_map<std::pair<GroupId, std::uint64_t>, std::uint64_t>;

 public:
  // Holds one sequence number in progress until the call finishes or is abandoned.
  class Reservation {
   public:
    Reservation(RequestSequencer& sequencer, GroupId partition)
        : in_progress_(sequencer.in_progress_),
          partition_(partition),
          sequence_(++sequencer.last_sequence_) {
      in_progress_.emplace(std::pair(partition_, sequence_),
                           sequencer.mutation_counts_[partition_]++);
    }
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { in_progress_.erase({partition_, sequence_}); }

    [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }
    // Returns the lowest sequence number in progress in this reservation's partition.
    [[nodiscard]] std::uint64_t get_watermark() const {
      return in_progress_.lower_bound({partition_, 0})->first.second;
    }

   private:
    InProgress& in_progress_;
    GroupId partition_;
    std::uint64_t sequence_;
  };

  // True if another mutation could make `partition` discard the reply to one that is in progress.
  [[nodiscard]] bool is_window_full(GroupId partition) const {
    const auto oldest = in_progress_.lower_bound({partition, 0});
    return oldest != in_progress_.end() && oldest->first.first == partition &&
           mutation_counts_.at(partition) - oldest->second >= kMaxMutationWindow;
  }

 private:
  std::uint64_t last_sequence_ = 0;
  absl::btree_map<GroupId, std::uint64_t> mutation_counts_;
  InProgress in_progress_;
};

}  // namespace tetherfs::client
