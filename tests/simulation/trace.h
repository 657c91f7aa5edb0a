#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "simulation/runtime/scheduler.h"
#include "verify/history_recorder.h"

namespace tetherfs::simulation {

// While it exists, receives the log of the simulator and of the production code, and stamps each
// line with the virtual time. A fatal signal prints the end of the trace. At most one exists at a
// time.
class Trace {
 public:
  // With `is_verbose`, every line also goes to standard output. `scheduler` must outlive the trace.
  Trace(const Scheduler& scheduler, bool is_verbose);
  Trace(const Trace&) = delete;
  Trace& operator=(const Trace&) = delete;
  ~Trace();

  // The recorder is part of the trace, so that a fatal signal can print it.
  [[nodiscard]] verify::HistoryRecorder& get_recorder() { return recorder_; }
  [[nodiscard]] Duration get_event_time(verify::EventIndex event) const {
    return event_times_.at(event);
  }

  // Returns the last log lines, the operations in progress and the last operations.
  [[nodiscard]] std::string format_tail() const;

 private:
  class Sink;

  void add_line(std::string_view message);

  const Scheduler& scheduler_;
  bool is_verbose_;
  std::deque<std::string> last_lines_;
  std::deque<Duration> event_times_;
  verify::HistoryRecorder recorder_{
      [this](const verify::Operation&) { event_times_.push_back(scheduler_.get_time()); }};
};

}  // namespace tetherfs::simulation
