#include "bench/merged_report.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <fstream>
#include <map>
#include <set>
#include <string>

#include <fmt/format.h>

#include "bench/report.h"

namespace tetherfs::bench {
namespace {

using Json = nlohmann::ordered_json;

// Fields that a process has divided by its own operations. The last one covers all processes.
constexpr std::array kClientRatios = {"requests_per_op", "renewals_per_op",
                                      "recall_acknowledgements_per_op", "cache_hit_share"};
constexpr const char* kServerRatio = "server_cpu_us_per_op";

runtime::Duration from_milliseconds(double milliseconds) {
  return std::chrono::round<runtime::Duration>(
      std::chrono::duration<double, std::milli>(milliseconds));
}

Statistics parse_statistics(const Json& report) {
  Statistics statistics{.timeline_interval = from_milliseconds(report.value("timeline_ms", 0.0)),
                        .operation_count = report.at("operations"),
                        .unstarted_count = report.at("unstarted_operations"),
                        .renames = {.total = report.at("renames")},
                        .longest_stall = from_milliseconds(report.at("longest_stall_ms")),
                        .elapsed = from_milliseconds(1000 * report.at("seconds").get<double>()),
                        .violation_count = report.at("violations")};
  for (const Json& bucket : report.at("latency_histogram")) {
    statistics.latencies.record(from_milliseconds(std::max(0.0, bucket.at(0).get<double>())),
                                bucket.at(1));
  }
  for (const Json& interval : report.value("timeline", Json::array())) {
    statistics.timeline.push_back(
        {.operation_count = interval.at("operations"),
         .slow_operation_count = interval.at("operations_over_100_ms"),
         .max_latency = from_milliseconds(interval.at("max_ms")),
         .longest_stall = from_milliseconds(interval.at("longest_stall_ms"))});
  }
  return statistics;
}

class ReportMerger {
 public:
  void add_report(const Json& report) {
    for (const char* key : {"workload", "start_time", "timeline_ms"}) {
      const Json value = report.value(key, Json());
      if (*run_.emplace(key, Json(value)).first != value) {
        throw SetupError(fmt::format("{} differs from that of the first report", key));
      }
    }
    if (!directories_.insert(report.at("directory")).second) {
      throw SetupError("the report is given twice");
    }
    const Statistics statistics = parse_statistics(report);
    statistics_.timeline_interval = statistics.timeline_interval;
    statistics_.merge(statistics);
    client_count_ += report.at("clients").get<std::uint64_t>();
    const auto get_total = [&](const char* key) {
      return report.at(key).get<double>() * report.at("operations").get<double>();
    };
    for (const char* key : kClientRatios) {
      if (report.contains(key)) totals_[key] += get_total(key);
    }
    if (report.contains(kServerRatio)) {
      totals_[kServerRatio] = std::max(totals_[kServerRatio], get_total(kServerRatio));
    }
  }

  [[nodiscard]] Json format_report() const {
    Json report = {{"workload", run_.at("workload")},
                   {"processes", directories_.size()},
                   {"clients", client_count_}};
    report.update(format_statistics(statistics_));
    for (const auto& [key, total] : totals_) {
      report[key] = total / static_cast<double>(statistics_.operation_count);
    }
    return report;
  }

 private:
  Json run_ = Json::object();  // The fields that all reports must share.
  std::set<std::string> directories_;
  Statistics statistics_;
  std::uint64_t client_count_ = 0;
  std::map<std::string, double> totals_;  // The dividends of the ratios.
};

}  // namespace

Json merge_reports(std::span<const std::filesystem::path> paths) {
  ReportMerger merger;
  for (const std::filesystem::path& path : paths) {
    try {
      const Json report = Json::parse(std::ifstream(path));
      if (!report.contains("start_time")) throw SetupError("the run had no --start-time");
      merger.add_report(report);
    } catch (const std::exception& error) {
      throw SetupError(fmt::format("{}: {}", path.string(), error.what()));
    }
  }
  return merger.format_report();
}

}  // namespace tetherfs::bench
