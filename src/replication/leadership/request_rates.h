#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/ids.h"
#include "runtime/event_loop.h"

namespace tetherfs::replication {

// The recent request rates of the groups that one shard leads.
class RequestRates {
 public:
  // `request_count` is the total of `group`. Call periodically while the shard leads it.
  void record_count(GroupId group, std::uint64_t request_count, runtime::MonotonicTime now);
  void remove_group(GroupId group) { groups_.erase(group); }

  // Returns nothing unless the highest rate is enough to load a loop.
  [[nodiscard]] std::optional<GroupId> find_busiest_group() const;
  // Returns the fraction of all requests that went to `group`, or 0 if its rate is negligible.
  [[nodiscard]] double get_request_share(GroupId group) const;

 private:
  struct Group {
    std::uint64_t request_count = 0;
    runtime::MonotonicTime sample_time;
    double requests_per_second = 0;
  };

  std::map<GroupId, Group> groups_;
};

}  // namespace tetherfs::replication
