#include "bench/benchmark.h"

#include <filesystem>
#include <iterator>
#include <map>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "bench/report.h"
#include "tetherfs/result.h"
#include "unit/bench/local_benchmark.h"

namespace tetherfs::bench {
namespace {

using testing::IsEmpty;

double get_percentage(std::uint64_t count, std::uint64_t total) {
  return 100.0 * static_cast<double>(count) / static_cast<double>(total);
}

std::ptrdiff_t count_entries(const std::filesystem::path& directory) {
  return std::distance(std::filesystem::recursive_directory_iterator(directory), {});
}

TEST(MixTest, HasTheSpecifiedOperationsAndAStationaryTree) {
  constexpr std::size_t kClientCount = 4;
  constexpr std::size_t kOperationCount = 100'000;
  LocalBenchmark benchmark("mix", kClientCount, kOperationCount);
  std::ptrdiff_t initial_entry_count = 0;
  benchmark.options.on_preloaded = [&](const std::string& /*directory*/) {
    initial_entry_count = count_entries(benchmark.directory);
  };

  Statistics statistics = run_benchmark(benchmark.options).statistics;

  EXPECT_THAT(statistics.violation_descriptions, IsEmpty());
  EXPECT_EQ(statistics.operation_count, kOperationCount);
  const std::map<std::vector<std::string_view>, double> expected_percentages = {
      {{"stat", "stat_missing"}, 38},
      {{"stat_missing"}, 9.5},
      {{"read"}, 24},
      {{"create", "overwrite"}, 10},
      {{"unlink"}, 9},
      {{"rename"}, 6.7},
      {{"readdir"}, 4},
      {{"symlink", "link", "readlink"}, 4},
      {{"mkdir", "rmdir"}, 2.3},
      {{"setattr"}, 2}};
  for (const auto& [names, expected] : expected_percentages) {
    std::uint64_t count = 0;
    for (const std::string_view name : names) count += statistics.counts_by_name[name];
    EXPECT_NEAR(get_percentage(count, kOperationCount), expected, 0.5) << names.front();
  }
  const RenameCounts& renames = statistics.renames;
  EXPECT_NEAR(get_percentage(renames.cross_directory, renames.total), 50, 0.5);
  EXPECT_NEAR(get_percentage(renames.directory, renames.total), 5, 1);
  EXPECT_NEAR(get_percentage(renames.replacing, renames.total), 10, 1.5);
  EXPECT_LE(std::abs(count_entries(benchmark.directory) - initial_entry_count), 25 * kClientCount);
}

TEST(MixTest, AcceptsACorrectFileSystemWithSeveralProjectsAndEmptyFiles) {
  LocalBenchmark benchmark("mix", 60, 12'000);
  benchmark.options.workload.content_bytes = 0;

  EXPECT_THAT(run_benchmark(benchmark.options).statistics.violation_descriptions, IsEmpty());
}

TEST(PublishTest, ReadsEveryResultAndRemovesOldOnes) {
  constexpr std::size_t kClientCount = 8;
  LocalBenchmark benchmark("publish", kClientCount, 2000);

  Statistics statistics = run_benchmark(benchmark.options).statistics;

  EXPECT_THAT(statistics.violation_descriptions, IsEmpty());
  EXPECT_GT(statistics.renames.total, 400);
  EXPECT_GE(statistics.counts_by_name["read"], statistics.renames.total - kClientCount);
  EXPECT_GT(statistics.counts_by_name["readdir"], 100);
  EXPECT_LE(count_entries(benchmark.directory), 2 + 4 * kClientCount);
}

TEST(StreamTest, WritesSyncsReadsAndRemovesEachFile) {
  constexpr std::size_t kClientCount = 3;
  constexpr std::size_t kFileBytes = 2 * kMebibyte + 3;
  LocalBenchmark benchmark("stream", kClientCount, 1000);
  benchmark.options.workload.content_bytes = kFileBytes;

  const BenchmarkResult result = run_benchmark(benchmark.options);

  const auto report = nlohmann::json::parse(format_json_report(benchmark.options, result));
  EXPECT_THAT(result.statistics.violation_descriptions, IsEmpty());
  EXPECT_EQ(report.at("written_bytes"), kClientCount * kFileBytes);
  EXPECT_EQ(report.at("read_bytes"), kClientCount * kFileBytes);
  EXPECT_EQ(report.at("operations_by_name").at("fsync"), kClientCount);
  const double megabytes = kClientCount * kFileBytes / 1e6;
  EXPECT_NEAR(megabytes / report.at("write_mb_per_s").get<double>() +
                  megabytes / report.at("read_mb_per_s").get<double>(),
              report.at("seconds"), 1e-6);
  EXPECT_EQ(count_entries(benchmark.directory), 0);
}

TEST(StreamTest, SyncsAndReadsAFileThatTheScheduleCutShort) {
  const LocalBenchmark benchmark("stream", 1, 3);

  BenchmarkResult result = run_benchmark(benchmark.options);

  EXPECT_THAT(result.statistics.violation_descriptions, IsEmpty());
  EXPECT_EQ(result.statistics.counts_by_name["fsync"], 1);
  EXPECT_EQ(result.bandwidth.value_or(Bandwidth{}).read.byte_count, 2 * kMebibyte);
}

TEST(StreamTest, ReadsThroughTheNextMount) {
  LocalBenchmark benchmark("stream", 1, 2);
  const LocalBenchmark other("stream", 1, 2);
  benchmark.options.create_backend = make_posix_factory({benchmark.directory, other.directory});

  EXPECT_THAT(run_benchmark(benchmark.options).statistics.violation_descriptions,
              testing::ElementsAre(testing::HasSubstr("open /bench-stream-")));
}

TEST(BenchmarkTest, RepeatsWithTheSameSeedInANewDirectory) {
  const LocalBenchmark benchmark("mix", 2, 1000);

  const BenchmarkResult first = run_benchmark(benchmark.options);
  const BenchmarkResult second = run_benchmark(benchmark.options);

  EXPECT_NE(first.directory, second.directory);
  EXPECT_THAT(second.statistics.violation_descriptions, IsEmpty());
  EXPECT_EQ(first.statistics.counts_by_name, second.statistics.counts_by_name);
}

TEST(BenchmarkTest, FailsIfTheMountsShowDifferentTrees) {
  LocalBenchmark benchmark("publish", 1, 10);
  const LocalBenchmark other("publish", 1, 10);
  benchmark.options.create_backend = make_posix_factory({benchmark.directory, other.directory});

  EXPECT_GT(run_benchmark(benchmark.options).statistics.violation_count, 0);
}

TEST(BenchmarkTest, ReportsAFailedPreload) {
  LocalBenchmark benchmark("mix", 2, 10);
  benchmark.options.create_backend = make_posix_factory({benchmark.directory + "/missing"});

  EXPECT_THAT([&] { (void)run_benchmark(benchmark.options); },
              testing::ThrowsMessage<SetupError>(testing::HasSubstr("No such file")));
}

TEST(ReportTest, JsonHasRatesLatenciesAndServerFigures) {
  using std::chrono::milliseconds;
  const LocalBenchmark benchmark("mix", 1, 1);
  BenchmarkResult result{.statistics = {.timeline_interval = milliseconds(400)},
                         .server_cpu_time = milliseconds(3)};
  result.statistics.record_operation("stat", {}, {{}, {}, milliseconds(2)});
  result.statistics.record_operation("rename", RenameTraits{.is_cross_partition = true},
                                     {milliseconds(400), milliseconds(470), milliseconds(500)});
  result.statistics.record_violation("name \xff", {});

  const auto report = nlohmann::json::parse(format_json_report(benchmark.options, result));

  EXPECT_EQ(report.at("operations"), 2);
  EXPECT_EQ(report.at("ops_per_s"), 4);
  EXPECT_EQ(report.at("renames_per_s"), 2);
  EXPECT_NEAR(report.at("p50_ms"), 2, 0.02);
  EXPECT_EQ(report.at("p99_ms"), 100);
  EXPECT_EQ(report.at("max_ms"), 100);
  EXPECT_EQ(report.at("longest_stall_ms"), 30);
  EXPECT_EQ(report.at("violations"), 1);
  EXPECT_EQ(report.at("violation_descriptions").at(0), R"(name \xff)");
  EXPECT_EQ(report.at("cross_partition_rename_share"), 1);
  EXPECT_EQ(report.at("server_cpu_us_per_op"), 1500);
  EXPECT_EQ(report.at("timeline").at(1).at("max_ms"), 100);
}

TEST(ReportTest, TimelineSeparatesTheStallFromTheLatency) {
  using std::chrono::milliseconds;
  const LocalBenchmark benchmark("mix", 1, 1);
  BenchmarkResult result{.statistics = {.timeline_interval = milliseconds(400)}};
  result.statistics.record_operation("stat", {}, {{}, milliseconds(70), milliseconds(100)});
  result.statistics.record_operation("stat", {}, {{}, milliseconds(100), milliseconds(101)});

  const auto report = nlohmann::json::parse(format_json_report(benchmark.options, result));

  EXPECT_EQ(report.at("timeline").at(0).at("operations_over_100_ms"), 1);
  EXPECT_EQ(report.at("timeline").at(0).at("longest_stall_ms"), 30);
}

}  // namespace
}  // namespace tetherfs::bench
