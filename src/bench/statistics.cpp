#include "bench/statistics.h"

#include <algorithm>
#include <utility>

namespace tetherfs::bench {
namespace {

void add_renames(RenameCounts& sum, const RenameCounts& addend) {
  sum.total += addend.total;
  sum.cross_directory += addend.cross_directory;
  sum.cross_partition += addend.cross_partition;
  sum.directory += addend.directory;
  sum.replacing += addend.replacing;
}

void add_interval(std::vector<TimelineInterval>& timeline, std::size_t index,
                  const TimelineInterval& addend) {
  if (index >= timeline.size()) timeline.resize(index + 1);
  TimelineInterval& sum = timeline[index];
  sum.operation_count += addend.operation_count;
  sum.slow_operation_count += addend.slow_operation_count;
  sum.max_latency = std::max(sum.max_latency, addend.max_latency);
  sum.longest_stall = std::max(sum.longest_stall, addend.longest_stall);
}

void record_answer_time(Statistics& statistics, const OperationTimes& times) {
  statistics.longest_stall = std::max(statistics.longest_stall, times.finished - times.started);
  statistics.elapsed = std::max(statistics.elapsed, times.finished);
}

void add_description(std::vector<std::string>& descriptions, std::string description) {
  if (descriptions.size() < Statistics::kMaxViolationDescriptions) {
    descriptions.push_back(std::move(description));
  }
}

}  // namespace

void Statistics::record_operation(std::string_view name, const std::optional<RenameTraits>& rename,
                                  const OperationTimes& times) {
  const runtime::Duration latency = times.finished - times.scheduled;
  ++operation_count;
  ++counts_by_name[name];
  latencies.record(latency);
  record_answer_time(*this, times);
  if (rename) {
    add_renames(renames, {.total = 1,
                          .cross_directory = rename->is_cross_directory,
                          .cross_partition = rename->is_cross_partition,
                          .directory = rename->moves_directory,
                          .replacing = rename->replaces_target});
  }
  if (timeline_interval > runtime::Duration::zero()) {
    add_interval(timeline, times.finished / timeline_interval,
                 {.operation_count = 1,
                  .slow_operation_count = latency > TimelineInterval::kLatencyTarget,
                  .max_latency = latency,
                  .longest_stall = times.finished - times.started});
  }
}

void Statistics::record_unstarted(runtime::Duration delay) {
  ++unstarted_count;
  latencies.record(delay);
}

void Statistics::record_violation(std::string description, const OperationTimes& times) {
  ++violation_count;
  add_description(violation_descriptions, std::move(description));
  record_answer_time(*this, times);
}

void Statistics::merge(const Statistics& other) {
  operation_count += other.operation_count;
  unstarted_count += other.unstarted_count;
  byte_count += other.byte_count;
  request_count += other.request_count;
  renewal_count += other.renewal_count;
  acknowledgement_count += other.acknowledgement_count;
  cached_operation_count += other.cached_operation_count;
  for (const auto& [name, count] : other.counts_by_name) counts_by_name[name] += count;
  add_renames(renames, other.renames);
  latencies.merge(other.latencies);
  longest_stall = std::max(longest_stall, other.longest_stall);
  elapsed = std::max(elapsed, other.elapsed);
  for (std::size_t index = 0; index < other.timeline.size(); ++index) {
    add_interval(timeline, index, other.timeline[index]);
  }
  violation_count += other.violation_count;
  for (const std::string& description : other.violation_descriptions) {
    add_description(violation_descriptions, description);
  }
}

}  // namespace tetherfs::bench
