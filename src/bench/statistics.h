#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/btree_map.h>

#include "bench/latency_histogram.h"
#include "bench/workload.h"

namespace tetherfs::bench {

// Offsets from the start of the measurement.
struct OperationTimes {
  runtime::Duration scheduled{};
  runtime::Duration started{};
  runtime::Duration finished{};
};

struct RenameCounts {
  std::uint64_t total = 0;
  std::uint64_t cross_directory = 0;
  std::uint64_t cross_partition = 0;
  std::uint64_t directory = 0;
  std::uint64_t replacing = 0;
};

// The operations that finished in one interval of the timeline.
struct TimelineInterval {
  static constexpr std::chrono::milliseconds kLatencyTarget{100};

  std::uint64_t operation_count = 0;
  std::uint64_t slow_operation_count = 0;  // With a latency above kLatencyTarget.
  runtime::Duration max_latency{};
  runtime::Duration longest_stall{};
};

// What one thread, or after merging a whole run, has measured.
struct Statistics {
  static constexpr std::size_t kMaxViolationDescriptions = 10;

  // Records an operation whose answer was correct.
  void record_operation(std::string_view name, const std::optional<RenameTraits>& rename,
                        const OperationTimes& times);
  // Records an operation that was still waiting for its client, `delay` after its scheduled start,
  // when the run ended.
  void record_unstarted(runtime::Duration delay);
  void record_violation(std::string description, const OperationTimes& times);
  void merge(const Statistics& other);

  runtime::Duration timeline_interval{};  // Zero disables the timeline.

  std::uint64_t operation_count = 0;
  std::uint64_t unstarted_count = 0;
  std::uint64_t byte_count = 0;
  // Of library clients: their ClientCounters, and the operations that sent no request.
  std::uint64_t request_count = 0;
  std::uint64_t renewal_count = 0;
  std::uint64_t acknowledgement_count = 0;
  std::uint64_t cached_operation_count = 0;
  absl::btree_map<std::string_view, std::uint64_t> counts_by_name;
  RenameCounts renames;
  LatencyHistogram latencies;         // From the scheduled start. Includes unstarted operations.
  runtime::Duration longest_stall{};  // The longest time from an actual start to its answer.
  runtime::Duration elapsed{};        // Until the last answer.
  std::vector<TimelineInterval> timeline;
  std::uint64_t violation_count = 0;
  std::vector<std::string> violation_descriptions;
};

}  // namespace tetherfs::bench
