#include "simulation/trace.h"

#include <csignal>
#include <cstdio>

#include <absl/strings/str_join.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "verify/history_format.h"

namespace tetherfs::simulation {

namespace {

constexpr std::size_t kTailLineCount = 15;
constexpr int kFatalSignals[] = {SIGABRT, SIGXCPU};

const Trace* current_trace = nullptr;

// Not async-signal-safe, which is acceptable in a process that is about to end.
void print_tail_and_exit(int signal_number) {
  std::signal(signal_number, SIG_DFL);
  std::fputs(current_trace->format_tail().c_str(), stdout);
  std::raise(signal_number);
}

}  // namespace

class Trace::Sink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit Sink(Trace& trace) : trace_(trace) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    trace_.add_line({message.payload.data(), message.payload.size()});
  }
  void flush_() override {}

  Trace& trace_;
};

Trace::Trace(const Scheduler& scheduler, bool is_verbose)
    : scheduler_(scheduler), is_verbose_(is_verbose) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("trace", std::make_shared<Sink>(*this)));
  spdlog::set_level(is_verbose ? spdlog::level::trace : spdlog::level::info);
  current_trace = this;
  for (const int signal_number : kFatalSignals) std::signal(signal_number, print_tail_and_exit);
}

Trace::~Trace() {
  for (const int signal_number : kFatalSignals) std::signal(signal_number, SIG_DFL);
  spdlog::set_level(spdlog::level::off);
}

std::string Trace::format_tail() const {
  std::string text = "last log lines:\n" + absl::StrJoin(last_lines_, "");
  text += "unfinished and last operations:\n";
  const verify::History history = recorder_.get_history();
  for (std::size_t index = 0; index < history.size(); ++index) {
    if (history[index].returned_at == verify::kNeverReturned ||
        index + kTailLineCount >= history.size()) {
      text += verify::format_operation(history[index]) + '\n';
    }
  }
  return text;
}

// The operation count relates a line to the history.
void Trace::add_line(std::string_view message) {
  if (last_lines_.size() == kTailLineCount) last_lines_.pop_front();
  const std::chrono::duration<double> time = scheduler_.get_time();
  last_lines_.push_back(fmt::format("{:.6f}s, {} operations: {}\n", time.count(),
                                    recorder_.get_operation_count(), message));
  if (is_verbose_) fmt::print("{}", last_lines_.back());
}

}  // namespace tetherfs::simulation
