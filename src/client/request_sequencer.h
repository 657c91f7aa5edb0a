#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/btree_set.h>

#include "base/ids.h"

namespace tetherfs::client {

// Numbers a client's mutations and tracks those in progress. Watermarks are per home partition, so
// a call that waits for one partition does not make the others keep their stored replies.
class RequestSequencer {
 public:
  // Holds one sequence number in progress until the call finishes or is abandoned.
  class Reservation {
   public:
    Reservation(RequestSequencer& sequencer, GroupId partition)
        : in_progress_(sequencer.in_progress_),
          partition_(partition),
          sequence_(++sequencer.last_sequence_) {
      in_progress_.emplace(partition_, sequence_);
    }
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { in_progress_.erase({partition_, sequence_}); }

    [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }
    // Returns the lowest sequence number in progress in this reservation's partition.
    [[nodiscard]] std::uint64_t get_watermark() const {
      return in_progress_.lower_bound({partition_, 0})->second;
    }

   private:
    absl::btree_set<std::pair<GroupId, std::uint64_t>>& in_progress_;
    GroupId partition_;
    std::uint64_t sequence_;
  };

 private:
  std::uint64_t last_sequence_ = 0;
  absl::btree_set<std::pair<GroupId, std::uint64_t>> in_progress_;
};

}  // namespace tetherfs::client
