#pragma once

#include <chrono>
#include <cstddef>

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "runtime/event_loop.h"

namespace tetherfs::client {

// Finds the hot partitions in which the client keeps opening files that few others open. A relay
// could only forward those lookups, so the client has its session with the leader meanwhile.
class RelayBypass {
 public:
  // Call for each lookup that has asked for a watch and found a file. A relay's cache starts no
  // watch, and neither does a hot partition's leader for a file that many clients cache.
  void record_lookup(GroupId partition, bool has_started_watch, runtime::MonotonicTime now) {
    Streak& streak = streaks_[partition];
    if (now >= streak.end_time) streak.lookup_count = 0;
    streak.lookup_count = has_started_watch ? streak.lookup_count + 1 : 0;
    streak.end_time = now + kMaxLookupInterval;
  }

  [[nodiscard]] bool is_bypassed(GroupId partition, runtime::MonotonicTime now) const {
    const auto streak = streaks_.find(partition);
    return streak != streaks_.end() && streak->second.lookup_count >= kMinLookupCount &&
           now < streak->second.end_time;
  }

 private:
  static constexpr std::size_t kMinLookupCount = 8;
  static constexpr std::chrono::seconds kMaxLookupInterval{3};

  struct Streak {
    std::size_t lookup_count = 0;
    runtime::MonotonicTime end_time = runtime::MonotonicTime::min();
  };

  absl::flat_hash_map<GroupId, Streak> streaks_;
};

}  // namespace tetherfs::client
