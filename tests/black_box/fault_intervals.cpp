#include "black_box/fault_intervals.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <ranges>
#include <stdexcept>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

namespace tetherfs::black_box {
namespace {

bool parse_time(const std::string& text, WallTime& time) {
  constexpr double kMaxSeconds = 9e9;  // WallTime ends in the year 2262.
  double seconds = 0;
  if (!absl::SimpleAtod(text, &seconds) || std::isnan(seconds) || seconds < 0) return false;
  time = WallTime(std::chrono::duration_cast<WallTime::duration>(
      std::chrono::duration<double>(std::min(seconds, kMaxSeconds))));
  return true;
}

std::optional<FaultInterval> parse_interval(const std::string& line) {
  const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
  FaultInterval interval;
  if (fields.size() < 3 || !parse_time(fields[0], interval.start) ||
      !parse_time(fields[1], interval.end) || interval.end < interval.start) {
    return std::nullopt;
  }
  interval.kind = fields[2];
  for (const std::string& field : fields | std::views::drop(3)) {
    if (!absl::SimpleAtoi(field, &interval.isolated_servers.emplace_back())) return std::nullopt;
  }
  return interval;
}

}  // namespace

FaultIntervals::Scope::Scope(FaultIntervals& owner, FaultInterval interval) : owner_(owner) {
  const std::scoped_lock lock(owner_.mutex_);
  index_ = owner_.intervals_.size();
  owner_.intervals_.push_back(std::move(interval));
}

FaultIntervals::Scope::~Scope() {
  const std::scoped_lock lock(owner_.mutex_);
  owner_.intervals_[index_].end = std::chrono::system_clock::now();
}

void FaultIntervals::load_file(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) throw std::runtime_error("cannot read " + path.string());
  std::vector<FaultInterval> intervals;
  for (std::string line; std::getline(file, line) && !file.eof();) {
    std::optional<FaultInterval> interval = parse_interval(line);
    if (!interval) {
      throw std::runtime_error(
          fmt::format("{}:{}: expected START END KIND [ISOLATED_SERVER...], got \"{}\"",
                      path.string(), intervals.size() + 1, line));
    }
    intervals.push_back(std::move(*interval));
  }
  const std::scoped_lock lock(mutex_);
  intervals_ = std::move(intervals);
}

std::map<std::string, std::uint64_t> FaultIntervals::count_by_kind() const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, std::uint64_t> counts;
  for (const FaultInterval& interval : intervals_) {
    if (!interval.kind.empty() && interval.start <= std::chrono::system_clock::now())
      ++counts[interval.kind];
  }
  return counts;
}

template <typename Predicate>
bool FaultIntervals::has_overlapping_interval(WallTime start, WallTime end,
                                              Predicate predicate) const {
  const std::scoped_lock lock(mutex_);
  // Most queries match one of the newest intervals.
  return std::ranges::any_of(intervals_ | std::views::reverse, [&](const FaultInterval& interval) {
    return interval.start <= end && start <= interval.end && predicate(interval);
  });
}

bool FaultIntervals::overlaps_fault(WallTime start, WallTime end) const {
  return has_overlapping_interval(start, end, [](const FaultInterval&) { return true; });
}

bool FaultIntervals::has_fault_begun(WallTime start, WallTime end) const {
  return has_overlapping_interval(
      start, end, [&](const FaultInterval& interval) { return start <= interval.start; });
}

bool FaultIntervals::may_have_lost_snapshot(WallTime start) const {
  // A partition stores its last 16,384 changes to large directories, which take the workloads
  // longer.
  constexpr std::chrono::seconds kMinStoredHistory{2};
  if (get_wall_time() - start < kMinStoredHistory) return false;
  // A server catches up, and leads again, some seconds after its fault.
  constexpr std::chrono::seconds kRecoveryTime{10};
  return has_overlapping_interval(start - kRecoveryTime, get_wall_time(),
                                  [](const FaultInterval& interval) {
                                    return !interval.kind.empty() && interval.affects_servers;
                                  });
}

bool FaultIntervals::was_isolated(int server, WallTime start, WallTime end) const {
  return has_overlapping_interval(start, end, [&](const FaultInterval& interval) {
    return interval.start <= start && end <= interval.end &&
           std::ranges::count(interval.isolated_servers, server) > 0;
  });
}

bool FaultIntervals::was_clock_far_off(WallTime start, WallTime end) const {
  return has_overlapping_interval(start, end, [](const FaultInterval& interval) {
    return interval.kind == kLargeClockSkewKind;
  });
}

bool FaultIntervals::may_have_expired_session(WallTime start) const {
  // A leader expires no session in the first 15 minutes of its term.
  constexpr std::chrono::minutes kMinTermAge{14};
  const WallTime now = get_wall_time();
  start -= std::chrono::minutes(1);
  const bool may_have_old_term = !has_overlapping_interval(
      now - kMinTermAge, start,
      [](const FaultInterval& interval) { return interval.ends_all_terms; });
  return may_have_old_term && was_clock_far_off(start, now);
}

bool FaultIntervals::was_mount_killed(std::size_t index, WallTime start, WallTime end) const {
  return has_overlapping_interval(
      start, end, [&](const FaultInterval& interval) { return interval.killed_mount == index; });
}

}  // namespace tetherfs::black_box
