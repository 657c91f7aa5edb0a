#include "black_box/mount/call_log.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include <fmt/format.h>

namespace tetherfs::black_box::mount {
namespace {

constexpr std::size_t kMaxListedReadsPerMount = 4;
constexpr std::size_t kMaxListedMutationCount = 10;

// Returns whether the paths are equal or one is an ancestor of the other.
bool are_related(std::string_view first, std::string_view second) {
  if (first.size() > second.size()) std::swap(first, second);
  return second.starts_with(first) &&
         (first.size() == second.size() || second[first.size()] == '/');
}

bool has_related_path(const CallDescription& call, std::string_view path) {
  return std::ranges::any_of(call.paths,
                             [path](const std::string& own) { return are_related(own, path); });
}

bool are_conflicting(const CallDescription& first, const CallDescription& second) {
  return (first.is_mutation || second.is_mutation) &&
         std::ranges::any_of(first.paths, [&second](const std::string& path) {
           return has_related_path(second, path);
         });
}

}  // namespace

CallLog::CallLog(WorkloadState& state, std::string round_name, std::string_view promise)
    : state_(state), round_name_(std::move(round_name)), promise_(promise) {}

void CallLog::set_promise(std::string_view promise) {
  const std::scoped_lock lock(mutex_);
  promise_ = promise;
}

std::size_t CallLog::record_invocation(std::size_t mount, CallDescription description) {
  const std::scoped_lock lock(mutex_);
  calls_.push_back({.mount = mount,
                    .description = std::move(description),
                    .invoked_at = next_event_++,
                    .start = WallTime::clock::now()});
  return calls_.size() - 1;
}

void CallLog::record_return(std::size_t index, std::string result, bool is_unknown) {
  const std::scoped_lock lock(mutex_);
  Call& call = calls_[index];
  call.result = std::move(result);
  call.is_unknown = is_unknown;
  call.returned_at = next_event_++;
  call.end = WallTime::clock::now();
}

void CallLog::set_result(std::size_t index, std::string result) {
  const std::scoped_lock lock(mutex_);
  calls_[index].result = std::move(result);
}

void CallLog::report_violation(std::string_view message, std::string_view path) {
  report_violation(promise_, message, path);
}

void CallLog::report_violation(std::string_view promise, std::string_view message,
                               std::string_view path) {
  const std::scoped_lock lock(mutex_);
  state_.report_violation({std::string(promise), fmt::format("In round {}: {}\n{}", round_name_,
                                                             message, format_history(path))});
}

std::string CallLog::format_history(std::string_view path) const {
  std::map<std::size_t, std::size_t> read_counts;  // By mount.
  std::size_t mutation_count = 0;
  std::string history;
  for (const Call& call : calls_ | std::views::reverse) {
    const CallDescription& description = call.description;
    if (!has_related_path(description, path)) continue;
    if (description.is_mutation ? ++mutation_count > kMaxListedMutationCount
                                : ++read_counts[call.mount] > kMaxListedReadsPerMount) {
      continue;
    }
    const std::chrono::duration<double> start = call.start.time_since_epoch();
    history.insert(
        0,
        fmt::format("  {:.3f} [{}, {}] mount {}: {}({}) -> {}\n", start.count(), call.invoked_at,
                    call.returned_at == kNotReturned ? "" : std::to_string(call.returned_at),
                    call.mount, description.name, fmt::join(description.paths, ", "), call.result));
  }
  return history;
}

std::vector<bool> CallLog::find_conflicts() const {
  std::vector<bool> is_conflict(calls_.size());
  for (std::size_t first = 0; first < calls_.size(); ++first) {
    for (std::size_t second = first + 1;
         second < calls_.size() && calls_[second].invoked_at < calls_[first].returned_at;
         ++second) {
      if (calls_[first].mount != calls_[second].mount &&
          are_conflicting(calls_[first].description, calls_[second].description)) {
        is_conflict[first] = is_conflict[second] = true;
      }
    }
  }
  return is_conflict;
}

void CallLog::count_calls(const std::string& scenario_name) {
  const std::vector<bool> is_conflict = find_conflicts();
  std::map<std::string, std::uint64_t> counts;
  for (std::size_t index = 0; index < calls_.size(); ++index) {
    const Call& call = calls_[index];
    const bool overlaps_fault = state_.get_context().faults.overlaps_fault(call.start, call.end);
    const auto count_if = [&](bool condition, const std::string& name) {
      counts[name] += condition ? 1 : 0;
      counts[name + "_during_faults"] += condition && overlaps_fault ? 1 : 0;
    };
    count_if(true, "operations");
    count_if(is_conflict[index], "conflicts");
    count_if(call.description.is_cross_partition, "cross_partition_operations");
    count_if(call.is_unknown && call.description.is_mutation, "unknown_outcomes");
  }
  counts[fmt::format("scenario.{}.operations", scenario_name)] = calls_.size();
  for (const auto& [name, count] : counts) state_.add_count(name, count);
}

}  // namespace tetherfs::black_box::mount
