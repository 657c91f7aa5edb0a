#include "rpc/wait_profile.h"

#include <utility>

#include <absl/strings/str_cat.h>

namespace tetherfs::rpc {
namespace {

constexpr std::chrono::milliseconds kResolution{1};

void append_wait(std::string& text, std::string_view cause, runtime::Duration duration) {
  absl::StrAppend(&text, text.empty() ? "" : ", ", duration / kResolution, " ms for ");
  text += cause;
}

}  // namespace

void WaitProfile::record_wait(std::string_view cause, std::uint32_t server) {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const runtime::Duration duration = now - std::exchange(end_time_, now);
  for (Wait& wait : waits_) {
    if (wait.server != server || wait.cause != cause) continue;
    wait.duration += duration;
    return;
  }
  waits_.push_back({cause, server, duration});
}

std::string WaitProfile::describe_waits() const {
  std::string text;
  for (const Wait& wait : waits_) {
    if (wait.duration < kResolution) continue;
    append_wait(text, wait.cause, wait.duration);
    if (wait.server != 0) absl::StrAppend(&text, " ", wait.server);
  }
  return text;
}

void WaitProfile::add_to_report(proto::Response& response) const {
  if (get_duration() < kMinReportedDuration) return;
  absl::StrAppend(response.mutable_wait_report(), response.wait_report().empty() ? "" : ", ",
                  describe_waits());
}

void report_wait(proto::Response& response, std::string_view cause, runtime::Duration duration) {
  if (duration >= kMinReportedDuration)
    append_wait(*response.mutable_wait_report(), cause, duration);
}

}  // namespace tetherfs::rpc
