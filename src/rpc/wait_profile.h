#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include <absl/container/inlined_vector.h>

#include "protocol/rpc.pb.h"
#include "runtime/event_loop.h"

namespace tetherfs::rpc {

// A request that takes this long gets a Response.wait_report.
inline constexpr runtime::Duration kMinReportedDuration = std::chrono::milliseconds(50);
inline constexpr runtime::Duration kSlowCallDuration = std::chrono::milliseconds(250);

// Divides the time since its construction among the things that one request waited for.
class WaitProfile {
 public:
  explicit WaitProfile(const runtime::EventLoop& loop)
      : loop_(loop), start_time_(loop.get_monotonic_time()), end_time_(start_time_) {}

  // Attributes the time since the previous call to `cause`, a string literal. A nonzero `server`
  // completes that text.
  void record_wait(std::string_view cause, std::uint32_t server = 0);

  // Both refer to the last record_wait.
  [[nodiscard]] runtime::MonotonicTime get_end_time() const { return end_time_; }
  [[nodiscard]] runtime::Duration get_duration() const { return end_time_ - start_time_; }

  // Returns a list such as "400 ms for lease recalls, 30 ms for commits".
  [[nodiscard]] std::string describe_waits() const;
  // Appends that to Response.wait_report, if the duration is at least kMinReportedDuration.
  void add_to_report(proto::Response& response) const;

 private:
  struct Wait {
    std::string_view cause;
    std::uint32_t server = 0;
    runtime::Duration duration{};
  };

  const runtime::EventLoop& loop_;
  runtime::MonotonicTime start_time_;
  runtime::MonotonicTime end_time_;
  absl::InlinedVector<Wait, 4> waits_;
};

// Returns false for a request that waits by design, or on which no application waits.
[[nodiscard]] inline bool is_latency_sensitive(const proto::Request& request) {
  if (request.has_query()) return !request.query().test_file_lock().waits();
  return request.has_mutation() || request.has_prepare() || request.has_read_chunk() ||
         request.has_write_chunk();
}

// Appends one wait to Response.wait_report, if `duration` is at least kMinReportedDuration.
void report_wait(proto::Response& response, std::string_view cause, runtime::Duration duration);

}  // namespace tetherfs::rpc
