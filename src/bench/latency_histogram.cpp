#include "bench/latency_histogram.h"

#include <algorithm>
#include <cmath>
#include <cstddef>

namespace tetherfs::bench {
namespace {

// Bucket i holds the latencies t, in nanoseconds, with floor(log2(1 + t) * kBucketsPerOctave) = i.
constexpr double kBucketsPerOctave = 128;

std::size_t get_bucket_index(runtime::Duration latency) {
  return static_cast<std::size_t>(std::log2(1 + latency.count()) * kBucketsPerOctave);
}

runtime::Duration get_upper_bound(std::size_t bucket_index) {
  const double exponent = static_cast<double>(bucket_index + 1) / kBucketsPerOctave;
  return runtime::Duration(static_cast<std::int64_t>(std::exp2(exponent)) - 1);
}

}  // namespace

void LatencyHistogram::record(runtime::Duration latency, std::uint64_t count) {
  const std::size_t index = get_bucket_index(latency);
  if (index >= buckets_.size()) buckets_.resize(index + 1);
  buckets_[index] += count;
  sample_count_ += count;
  max_ = std::max(max_, latency);
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (std::size_t index = 0; index < other.buckets_.size(); ++index) {
    buckets_[index] += other.buckets_[index];
  }
  sample_count_ += other.sample_count_;
  max_ = std::max(max_, other.max_);
}

runtime::Duration LatencyHistogram::get_quantile(double fraction) const {
  const double rank = fraction * static_cast<double>(sample_count_);
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (static_cast<double>(cumulative_count) >= rank) {
      return std::min(get_upper_bound(index), max_);
    }
  }
  return max_;
}

std::vector<std::pair<runtime::Duration, std::uint64_t>> LatencyHistogram::list_buckets() const {
  std::vector<std::pair<runtime::Duration, std::uint64_t>> buckets;
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    if (buckets_[index] == 0) continue;
    // The upper bound of an octave's last bucket belongs to the next one.
    const runtime::Duration bound = get_upper_bound(index);
    const auto latency = get_bucket_index(bound) > index ? bound - runtime::Duration(1) : bound;
    buckets.emplace_back(std::min(latency, max_), buckets_[index]);
  }
  return buckets;
}

}  // namespace tetherfs::bench
