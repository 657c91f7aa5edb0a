#pragma once

#include <cstdint>
#include <vector>

#include "runtime/event_loop.h"

namespace tetherfs::bench {

// Counts latencies in buckets that are less than 1% wide.
class LatencyHistogram {
 public:
  void record(runtime::Duration latency);
  void merge(const LatencyHistogram& other);

  // Returns a latency that at least `fraction` of the samples do not exceed: the exact quantile,
  // rounded up by less than 1%. Returns zero if there are no samples.
  [[nodiscard]] runtime::Duration get_quantile(double fraction) const;
  [[nodiscard]] runtime::Duration get_max() const { return max_; }

 private:
  std::vector<std::uint64_t> buckets_;
  std::uint64_t sample_count_ = 0;
  runtime::Duration max_{};
};

}  // namespace tetherfs::bench
