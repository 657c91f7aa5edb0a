#include "simulation/trace.h"

#include <csignal>
#include <cstdio>

#include <absl/strings/str_join.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "verify/history_format.h"

namespace tetherfs::simulation {

namespace {

constexpr std::size_t kTailLineCount = 15;
constexpr int kFatalSignals[] = {SIGABRT, SIGXCPU};

const Trace* current_trace = nullptr;

// Formats the virtual time and the length of the history, which relates a line to the operations.
class PositionFormatter final : public spdlog::custom_flag_formatter {
 public:
  PositionFormatter(const Scheduler& scheduler, const verify::HistoryRecorder& recorder)
      : scheduler_(scheduler), recorder_(recorder) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:.6f}s, {} operations:",
                   std::chrono::duration<double>(scheduler_.get_time()).count(),
                   recorder_.get_operation_count());
  }

  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<PositionFormatter>(scheduler_, recorder_);
  }

 private:
  const Scheduler& scheduler_;
  const verify::HistoryRecorder& recorder_;
};

// Not async-signal-safe, which is acceptable in a process that is about to end.
void print_tail_and_exit(int signal_number) {
  std::signal(signal_number, SIG_DFL);
  std::fputs(current_trace->format_tail().c_str(), stdout);
  std::raise(signal_number);
}

}  // namespace

Trace::Trace(const Scheduler& scheduler, bool is_verbose)
    : last_lines_(std::make_shared<spdlog::sinks::ringbuffer_sink_st>(kTailLineCount)) {
  const auto logger = std::make_shared<spdlog::logger>("simulator", last_lines_);
  if (is_verbose) logger->sinks().push_back(std::make_shared<spdlog::sinks::stdout_sink_st>());
  logger->set_level(is_verbose ? spdlog::level::trace : spdlog::level::info);
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<PositionFormatter>('*', scheduler, recorder_).set_pattern("%* %v");
  logger->set_formatter(std::move(formatter));
  spdlog::set_default_logger(logger);

  current_trace = this;
  for (const int signal_number : kFatalSignals) std::signal(signal_number, print_tail_and_exit);
}

Trace::~Trace() {
  for (const int signal_number : kFatalSignals) std::signal(signal_number, SIG_DFL);
  spdlog::set_level(spdlog::level::off);
}

std::string Trace::format_tail() const {
  std::string text = "last log lines:\n" + absl::StrJoin(last_lines_->last_formatted(), "");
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

}  // namespace tetherfs::simulation
