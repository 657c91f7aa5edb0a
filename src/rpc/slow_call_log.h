#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include <absl/functional/function_ref.h>

#include "runtime/timer.h"

namespace tetherfs::rpc {

// Logs the first slow call at once, and then the slowest of each interval with their number.
class SlowCallLog {
 public:
  explicit SlowCallLog(runtime::EventLoop& loop) : timer_(loop) {}

  // Ignores a `duration` below kSlowCallDuration. `operation` indexes get_operation_names.
  void record_call(std::size_t operation, std::uint32_t group, runtime::Duration duration,
                   absl::FunctionRef<std::string()> describe_waits);

 private:
  void write_line();

  runtime::Timer timer_;  // Pending until the end of the interval.
  std::uint64_t call_count_ = 0;
  runtime::Duration max_duration_{};
  std::string slowest_call_;
};

}  // namespace tetherfs::rpc
