#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

#include "protocol/rpc.pb.h"
#include "protocol/session.h"
#include "runtime/event_loop.h"

namespace tetherfs::server {

// The latest period in which no client could have had an answer. Responses report it, so that a
// client does not take its wait for a lapse.
class LastOutage {
 public:
  // The first period starts at `last_run_time`, or includes all earlier time if that is unknown.
  LastOutage(std::optional<runtime::MonotonicTime> last_run_time, runtime::MonotonicTime now)
      : start_time_(last_run_time.value_or(now - kMaxAge)), end_time_(now) {}

  // A period that closely follows the previous one extends it.
  void record_period(runtime::MonotonicTime start_time, runtime::MonotonicTime end_time) {
    if (start_time - end_time_ >= protocol::kLapseTimeout) start_time_ = start_time;
    end_time_ = end_time;
  }

  void add_to_response(runtime::MonotonicTime now, proto::Response& response) const {
    if (now - end_time_ >= kReportDuration) return;
    constexpr std::chrono::milliseconds kUnit{1};
    response.set_outage_start_milliseconds(std::min<runtime::Duration>(now - start_time_, kMaxAge) /
                                           kUnit);
    response.set_outage_end_milliseconds((now - end_time_) / kUnit);
  }

 private:
  static constexpr std::chrono::hours kMaxAge{24};
  // The backlog of an outage may delay a client's first answer for this long.
  static constexpr std::chrono::seconds kReportDuration{30};

  runtime::MonotonicTime start_time_;
  runtime::MonotonicTime end_time_;
};

}  // namespace tetherfs::server
