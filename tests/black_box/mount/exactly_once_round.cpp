// Each worker makes calls that would fail or leave a trace if they were applied twice. It creates,
// links, renames and removes names of its own, and appends numbered lines to a shared file.

#include <algorithm>
#include <cstdio>
#include <deque>

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kLinesPerWorker = 12;

// Some lines cross a page boundary.
std::string make_line(std::size_t worker, int number) {
  return fmt::format("{} {} {}", worker, number, std::string(number * 37 % 500, 'x'));
}

class ExactlyOnceRound final : public Round {
 public:
  explicit ExactlyOnceRound(const RoundParameters& parameters)
      : Round(parameters), line_counts_(get_mount_count() + 1) {}

  void set_up(MountCaller& caller) override {
    first_directory_ = create_top_directory(caller);
    second_directory_ = create_top_directory(caller);
    log_path_ = first_directory_ + "/log";
    caller.create_file({caller.get_top(), log_path_});
  }

  void run() override {
    run_workers(line_counts_.size(), [this](const Worker& worker) {
      MountCaller& caller = worker.caller;
      const OpenObject first = caller.open_directory(first_directory_);
      const OpenObject second = caller.open_directory(second_directory_);
      const OpenObject log = *caller.open({first, "log"}, O_WRONLY | O_APPEND);
      const std::string name = fmt::format("worker-{}", worker.index);
      VersionBounds& line_count = line_counts_[worker.index];
      for (int count = 0; count < kLinesPerWorker; ++count) {
        const int number = line_count.begin_write();
        caller.write(log, make_line(worker.index, number) + "\n", 0);
        line_count.raise_minimum(number);
        if (worker.random.draw_one_in(4)) audit(caller);
        cycle_names(worker, {first, name}, {second, name});
        worker.random.sleep_up_to(60ms);
      }
    });
  }

  void audit(MountCaller& caller) override {
    std::vector<int> minimums(line_counts_.size());
    std::ranges::transform(line_counts_, minimums.begin(), &VersionBounds::get_minimum);
    const std::string content = caller.read_file({caller.get_top(), log_path_});
    std::vector<int> counts(line_counts_.size());
    const std::vector<std::string> lines = absl::StrSplit(content, '\n', absl::SkipEmpty());
    for (const std::string& line : lines) {
      const auto worker = static_cast<std::size_t>(parse_leading_number(line));
      if (worker >= counts.size() || line != make_line(worker, ++counts[worker])) {
        get_log().report_violation(
            fmt::format("the line {:.16}... of {} bytes is torn, repeated or out of order", line,
                        line.size()),
            log_path_);
      }
    }
    for (std::size_t worker = 0; worker < counts.size(); ++worker) {
      check_version(line_counts_[worker], minimums[worker], counts[worker], log_path_);
    }
  }

 private:
  // Leaves both names unused again. No call may fail.
  static void cycle_names(const Worker& worker, const Entry& first, const Entry& second) {
    MountCaller& caller = worker.caller;
    if (worker.random.draw_one_in(2)) {
      caller.mkdir(first);
      caller.rename(first, second, RENAME_NOREPLACE);
      caller.rmdir(second);
    } else {
      caller.create_file(first);
      caller.link(first, second);
      caller.unlink(first);
      caller.unlink(second);
    }
  }

  std::string first_directory_;
  std::string second_directory_;
  std::string log_path_;
  std::deque<VersionBounds> line_counts_;  // By worker.
};

}  // namespace

std::unique_ptr<Round> make_exactly_once_round(const RoundParameters& parameters) {
  return std::make_unique<ExactlyOnceRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
