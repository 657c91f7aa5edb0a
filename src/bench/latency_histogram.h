#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "runtime/event_loop.h"

namespace tetherfs::bench {

// Counts latencies in buckets that are less than 1% wide.
class LatencyHistogram {
 public:
  void record(runtime::Duration latency, std::uint64_t count = 1);
  void merge(const LatencyHistogram& other);

  // Returns a latency that at least `fraction` of the samples do not exceed: the exact quantile,
  // rounded up by less than 1%. Returns zero if there are no samples.
  [[nodiscard]] runtime::Duration get_quantile(double fraction) const;
  [[nodiscard]] runtime::Duration get_max() const { return max_; }
  // Returns a latency in each bucket that has samples, and their count. Recording these in an empty
  // histogram reproduces this one.
  [[nodiscard]] std::vector<std::pair<runtime::Duration, std::uint64_t>> list_buckets() const;

 private:
  std::vector<std::uint64_t> buckets_;
  std::uint64_t sample_count_ = 0;
  runtime::Duration max_{};
};

}  // namespace tetherfs::bench
