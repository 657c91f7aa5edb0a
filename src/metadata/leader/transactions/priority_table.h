#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include <absl/container/btree_map.h>

#include "metadata/state/transactions/lock.h"
#include "protocol/namespace.pb.h"

namespace tetherfs::metadata {

// Gives every retry of a mutation the age of its first transmission, without which wait-die cannot
// guarantee progress. That age is normally the client's stamp. A stamp in the future is replaced by
// the arrival time, which is remembered if the mutation has to be retried.
class PriorityTable {
 public:
  // `arrival` is the priority of a request that starts now.
  [[nodiscard]] Priority get_priority(const proto::RequestId& id, Priority arrival) const {
    const auto earlier = arrival_times_.find(get_key(id));
    if (earlier != arrival_times_.end()) arrival.time = earlier->second;
    return {std::min(arrival.time, id.first_send_time()), arrival.tiebreaker};
  }

  // The mutation ran with `priority` and has no answer yet.
  void expect_retry(const proto::RequestId& id, Priority priority) {
    if (priority.time == id.first_send_time()) return;
    // Entries of abandoned mutations accumulate. Losing the others only costs them their age once.
    if (arrival_times_.size() == kMaxEntryCount) arrival_times_.clear();
    arrival_times_.try_emplace(get_key(id), priority.time);
  }

  void forget_mutation(const proto::RequestId& id) { arrival_times_.erase(get_key(id)); }

 private:
  using Key = std::pair<std::uint64_t, std::uint64_t>;

  static constexpr std::size_t kMaxEntryCount = 1 << 18;

  static Key get_key(const proto::RequestId& id) { return {id.client(), id.sequence()}; }

  absl::btree_map<Key, std::int64_t> arrival_times_;
};

}  // namespace tetherfs::metadata
