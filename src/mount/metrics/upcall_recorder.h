#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "runtime/latency_histogram.h"

namespace tetherfs::mount {

// The statistics of the answered upcalls. The event loop records, and any thread may read.
struct UpcallRecorder {
  static constexpr std::size_t kOpcodeCount = 64;
  static constexpr std::size_t kErrnoCount = 134;

  // `error_number` is an errno, or 0.
  void record_reply(std::uint32_t opcode, std::size_t error_number,
                    std::chrono::nanoseconds duration) {
    durations[opcode < kOpcodeCount ? opcode : 0].record_duration(duration);
    if (error_number != 0 && error_number < kErrnoCount) error_counts[error_number].add_value(1);
  }

  std::array<runtime::LatencyHistogram, kOpcodeCount> durations;
  std::array<runtime::SingleWriterCounter, kErrnoCount> error_counts;
};

}  // namespace tetherfs::mount
