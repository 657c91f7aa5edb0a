#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>

namespace tetherfs::runtime {

// One thread adds, without a locked instruction, and any thread reads.
class SingleWriterCounter {
 public:
  void add_value(std::uint64_t value) {
    value_.store(get_value() + value, std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

// Counts durations in fixed buckets. One thread records, and any thread reads.
class LatencyHistogram {
 public:
  // Inclusive. One more bucket has no bound.
  static constexpr auto kUpperBoundMicroseconds =
      std::to_array<std::int64_t>({25, 100, 250, 500, 1'000, 2'500, 5'000, 10'000, 25'000, 50'000,
                                   100'000, 250'000, 1'000'000, 2'500'000, 10'000'000, 60'000'000});
  static constexpr std::size_t kBucketCount = kUpperBoundMicroseconds.size() + 1;

  struct Totals {
    std::array<std::uint64_t, kBucketCount> bucket_counts{};  // Not cumulative.
    double seconds = 0;
  };

  void record_duration(std::chrono::nanoseconds duration) {
    const std::int64_t microseconds =
        std::chrono::round<std::chrono::microseconds>(duration).count();
    std::size_t index = 0;
    while (index < kUpperBoundMicroseconds.size() && microseconds > kUpperBoundMicroseconds[index])
      ++index;
    bucket_counts_[index].add_value(1);
    microseconds_.add_value(microseconds);
  }

  void add_to_totals(Totals& totals) const {
    for (std::size_t index = 0; index < kBucketCount; ++index) {
      totals.bucket_counts[index] += bucket_counts_[index].get_value();
    }
    totals.seconds += static_cast<double>(microseconds_.get_value()) / 1e6;
  }

 private:
  SingleWriterCounter microseconds_;
  std::array<SingleWriterCounter, kBucketCount> bucket_counts_;
};

}  // namespace tetherfs::runtime
