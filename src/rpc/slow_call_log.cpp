#include "rpc/slow_call_log.h"

#include <chrono>

#include <fmt/core.h>

#include "base/logger.h"
#include "rpc/request_recorder.h"
#include "rpc/wait_profile.h"

namespace tetherfs::rpc {
namespace {

constexpr runtime::Duration kInterval = std::chrono::seconds(5);

}  // namespace

void SlowCallLog::record_call(std::size_t operation, std::uint32_t group,
                              runtime::Duration duration,
                              absl::FunctionRef<std::string()> describe_waits) {
  if (duration < kSlowCallDuration) return;
  ++call_count_;
  if (duration <= max_duration_) return;
  max_duration_ = duration;
  slowest_call_ =
      fmt::format("{} in group {} has taken {} ms: {}", get_operation_names()[operation], group,
                  duration / std::chrono::milliseconds(1), describe_waits());
  if (timer_.is_pending()) {
    slowest_call_ += fmt::format(" (logged up to {} s late)", kInterval / std::chrono::seconds(1));
  } else {
    write_line();
  }
}

void SlowCallLog::write_line() {
  if (call_count_ == 0) return;
  get_logger().warn("slow call{}: {}",
                    call_count_ == 1 ? "" : fmt::format(" (the slowest of {})", call_count_),
                    slowest_call_);
  call_count_ = 0;
  max_duration_ = {};
  timer_.start_after(kInterval, [this] { write_line(); });
}

}  // namespace tetherfs::rpc
