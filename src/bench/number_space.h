#pragma once

#include <chrono>
#include <cstdint>

#include "base/ids.h"
#include "bench/backends/backend.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::bench {

// What decides when a cluster recycles object numbers. A partition issues all its numbers before it
// repeats one, and the number of a deleted file is free only after the grace period.
struct NumberSpace {
  // A workload does not wait for numbers to become free if the grace period is longer.
  static constexpr std::chrono::seconds kMaxAwaitedGracePeriod{60};

  explicit NumberSpace(const proto::ClusterMap& map)
      : partition_count(map.partitions_size()),
        number_bits(map.parameters().object_number_bits()),
        grace_period(map.parameters().orphan_grace_milliseconds()) {}

  [[nodiscard]] std::uint64_t get_numbers_per_partition() const {
    return std::uint64_t{1} << number_bits;
  }

  // Returns a dense index that two ids share if and only if they differ only in their generation.
  [[nodiscard]] std::uint64_t get_number(ObjectId id) const {
    return std::uint64_t{to_underlying(get_partition(id))} << number_bits |
           to_underlying(id) % get_numbers_per_partition();
  }

  // Returns once the number of the deleted file `id` is free. Throws Violation after a timeout.
  Task<void> wait_until_collected(Backend& backend, ObjectId id) const;

  std::uint64_t partition_count;
  unsigned number_bits;
  std::chrono::milliseconds grace_period;
};

}  // namespace tetherfs::bench
