#include "bench/report.h"

#include <algorithm>
#include <variant>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/escape.h"

namespace tetherfs::bench {
namespace {

using Json = nlohmann::ordered_json;

double to_seconds(runtime::Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

double to_milliseconds(runtime::Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// Returns 0 if `divisor` is 0.
template <typename Dividend, typename Divisor>
double get_ratio(Dividend dividend, Divisor divisor) {
  return divisor == 0 ? 0 : static_cast<double>(dividend) / static_cast<double>(divisor);
}

double get_rate(std::uint64_t count, runtime::Duration duration) {
  return get_ratio(count, to_seconds(duration));
}

double get_megabytes_per_second(const Transfer& transfer) {
  return get_rate(transfer.byte_count, transfer.duration) / 1e6;
}

double get_cpu_microseconds_per_operation(const BenchmarkResult& result) {
  return get_ratio(result.server_cpu_time->count(), result.statistics.operation_count);
}

// A description may quote a name that is not UTF-8.
Json format_violations(const Statistics& statistics) {
  Json descriptions = Json::array();
  for (const std::string& description : statistics.violation_descriptions) {
    descriptions.push_back(escape_name(description));
  }
  return descriptions;
}

Json format_timeline(const Statistics& statistics) {
  Json timeline = Json::array();
  runtime::Duration start{};
  for (const TimelineInterval& interval : statistics.timeline) {
    timeline.push_back({{"start_s", to_seconds(start)},
                        {"operations", interval.operation_count},
                        {"operations_over_100_ms", interval.slow_operation_count},
                        {"max_ms", to_milliseconds(interval.max_latency)},
                        {"longest_stall_ms", to_milliseconds(interval.longest_stall)}});
    start += statistics.timeline_interval;
  }
  return timeline;
}

}  // namespace

Json format_statistics(const Statistics& statistics) {
  Json report = {
      {"seconds", to_seconds(statistics.elapsed)},
      {"operations", statistics.operation_count},
      {"unstarted_operations", statistics.unstarted_count},
      {"renames", statistics.renames.total},
      {"ops_per_s", get_rate(statistics.operation_count, statistics.elapsed)},
      {"renames_per_s", get_rate(statistics.renames.total, statistics.elapsed)},
      {"p50_ms", to_milliseconds(statistics.latencies.get_quantile(0.5))},
      {"p99_ms", to_milliseconds(statistics.latencies.get_quantile(0.99))},
      {"p999_ms", to_milliseconds(statistics.latencies.get_quantile(0.999))},
      {"max_ms", to_milliseconds(statistics.latencies.get_max())},
      {"longest_stall_ms", to_milliseconds(statistics.longest_stall)},
      {"violations", statistics.violation_count},
  };
  if (statistics.timeline_interval > runtime::Duration::zero()) {
    report["timeline_ms"] = to_milliseconds(statistics.timeline_interval);
    report["timeline"] = format_timeline(statistics);
  }
  return report;
}

std::string format_json_report(const BenchmarkOptions& options, const BenchmarkResult& result) {
  const Statistics& statistics = result.statistics;
  const RenameCounts& renames = statistics.renames;
  Json report = {
      {"workload", options.workload_type.name},
      {"clients", std::min(options.workload.client_count, options.max_backend_count)},
      {"in_flight", options.workload.client_count},
      {"seed", options.workload.seed},
      {"directory", result.directory},
  };
  report.update(format_statistics(statistics));
  report.update({
      {"violation_descriptions", format_violations(statistics)},
      {"operations_by_name", statistics.counts_by_name},
      {"cross_directory_rename_share", get_ratio(renames.cross_directory, renames.total)},
      {"directory_rename_share", get_ratio(renames.directory, renames.total)},
      {"replacing_rename_share", get_ratio(renames.replacing, renames.total)},
  });
  if (statistics.request_count > 0) {
    const std::uint64_t count = statistics.operation_count;
    report["requests_per_op"] = get_ratio(statistics.request_count, count);
    report["renewals_per_op"] = get_ratio(statistics.renewal_count, count);
    report["recall_acknowledgements_per_op"] = get_ratio(statistics.acknowledgement_count, count);
    report["cache_hit_share"] = get_ratio(statistics.cached_operation_count, count);
  }
  if (result.bandwidth) {
    report["written_bytes"] = result.bandwidth->write.byte_count;
    report["read_bytes"] = result.bandwidth->read.byte_count;
    report["write_mb_per_s"] = get_megabytes_per_second(result.bandwidth->write);
    report["read_mb_per_s"] = get_megabytes_per_second(result.bandwidth->read);
  }
  if (result.server_cpu_time) {
    report["cross_partition_rename_share"] = get_ratio(renames.cross_partition, renames.total);
    report["server_cpu_us_per_op"] = get_cpu_microseconds_per_operation(result);
  }
  for (const Figure& figure : result.figures) {
    std::visit([&](auto value) { report[figure.name] = value; }, figure.value);
  }
  if (!result.warnings.empty()) report["warnings"] = result.warnings;
  if (options.start_time) {
    report["start_time"] = options.start_time->time_since_epoch().count();
    Json& histogram = report["latency_histogram"] = Json::array();
    for (const auto& [latency, count] : statistics.latencies.list_buckets()) {
      histogram.push_back({to_milliseconds(latency), count});
    }
  }
  return report.dump(2) + '\n';
}

std::string format_text_report(const BenchmarkResult& result) {
  const Statistics& statistics = result.statistics;
  const LatencyHistogram& latencies = statistics.latencies;
  std::string report = fmt::format(
      "throughput     {:.0f} operations/s, {:.0f} renames/s\n"
      "latency        p50 {:.2f} ms, p99 {:.2f} ms, max {:.2f} ms\n"
      "longest stall  {:.0f} ms\n"
      "checked        {} operations in {:.1f} s, {} violations\n",
      get_rate(statistics.operation_count, statistics.elapsed),
      get_rate(statistics.renames.total, statistics.elapsed),
      to_milliseconds(latencies.get_quantile(0.5)), to_milliseconds(latencies.get_quantile(0.99)),
      to_milliseconds(latencies.get_max()), to_milliseconds(statistics.longest_stall),
      statistics.operation_count, to_seconds(statistics.elapsed), statistics.violation_count);
  if (result.bandwidth) {
    report += fmt::format("bandwidth      write {:.0f} MB/s, read {:.0f} MB/s\n",
                          get_megabytes_per_second(result.bandwidth->write),
                          get_megabytes_per_second(result.bandwidth->read));
  }
  if (statistics.request_count > 0) {
    report +=
        fmt::format("requests       {:.2f} per operation, none for {:.0f}% of operations\n",
                    get_ratio(statistics.request_count, statistics.operation_count),
                    100 * get_ratio(statistics.cached_operation_count, statistics.operation_count));
  }
  if (statistics.unstarted_count > 0) {
    report += fmt::format("never started  {} scheduled operations\n", statistics.unstarted_count);
  }
  if (result.server_cpu_time) {
    report += fmt::format(
        "servers        {:.1f} us of CPU per operation, {:.0f}% of renames across partitions\n",
        get_cpu_microseconds_per_operation(result),
        100 * get_ratio(statistics.renames.cross_partition, statistics.renames.total));
  }
  for (const Figure& figure : result.figures) {
    std::visit([&](auto value) { report += fmt::format("{:<30} {}\n", figure.name, value); },
               figure.value);
  }
  runtime::Duration start{};
  for (const TimelineInterval& interval : statistics.timeline) {
    report += fmt::format("{:10.3f} s   {} operations, max {:.2f} ms\n", to_seconds(start),
                          interval.operation_count, to_milliseconds(interval.max_latency));
    start += statistics.timeline_interval;
  }
  return report;
}

}  // namespace tetherfs::bench
