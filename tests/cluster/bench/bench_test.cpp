#include <filesystem>
#include <functional>
#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "base/request_limits.h"
#include "bench/backends/client_pool.h"
#include "bench/backends/library_backend.h"
#include "bench/checks.h"
#include "cluster/bench/bench_process.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {
namespace {

using testing::HasSubstr;

// Runs `arguments` on a healthy cluster, and then once for each server with that server killed.
void expect_correct_runs_through_kills(const TestCluster& cluster, Arguments arguments) {
  arguments.emplace_back("--seconds=1.5");
  expect_correct_run(run_bench(cluster, arguments, [] {}));
  for (int server = 1; server <= cluster.get_server_count(); ++server) {
    cluster.start();
    cluster.wait_until_replicated();
    expect_correct_run(run_bench(cluster, arguments, [&] { cluster.kill_server(server); }));
  }
  const CommandResult fsck = run_tetherfs({"fsck", "--config", cluster.get_admin_config()});
  EXPECT_EQ(fsck.exit_status, 0) << fsck;
}

TEST(BenchLibraryTest, MixIsCorrectThroughKills) {
  expect_correct_runs_through_kills(TestCluster(), {"mix", "--threads=2"});
}

TEST(BenchLibraryTest, OpenLoopMixByPathIsCorrectThroughKills) {
  expect_correct_runs_through_kills(TestCluster(), {"mix", "--threads=2", "--paths", "--rate=500"});
}

TEST(BenchLibraryTest, MixRunsShareADirectoryAndChangeTheRoot) {
  const TestCluster cluster;
  for (int run = 0; run < 2; ++run) {
    const auto report = nlohmann::json::parse(
        run_tetherfs({"bench", "mix", "--config", cluster.get_client_config(), "--paths", "--json",
                      "--clients=2", "--threads=1", "--files=100", "--operations=1000",
                      "--ancestor-rate=10", "--shared-directory=reference"})
            .output);
    EXPECT_EQ(report.at("violations"), 0);
    EXPECT_GT(report.at("operations_by_name").at("ancestor_create"), 0);
  }
}

TEST(BenchLibraryTest, MixByPathSendsAboutOneRequestPerOperationUnlessTheCacheIsOff) {
  const TestCluster cluster;
  Arguments arguments{"bench",        "mix",        "--config",    cluster.get_client_config(),
                      "--paths",      "--json",     "--clients=2", "--threads=1",
                      "--files=1000", "--seconds=2"};
  EXPECT_LE(nlohmann::json::parse(run_tetherfs(arguments).output).at("requests_per_op"), 1.3);
  arguments.emplace_back("--no-cache");
  const auto uncached = nlohmann::json::parse(run_tetherfs(arguments).output);
  EXPECT_GT(uncached.at("requests_per_op"), 1.3);
  EXPECT_EQ(uncached.at("cache_hit_share"), 0);
}

TEST(BenchLibraryTest, MergesTheReportsOfProcessesWithOneStartTime) {
  const TestCluster cluster;
  const auto make_arguments = [&](std::time_t start_time) -> Arguments {
    return {"bench",
            "publish",
            "--config",
            cluster.get_client_config(),
            "--clients=2",
            "--threads=1",
            "--operations=200",
            "--timeline-ms=100",
            "--json",
            "--start-time",
            std::to_string(start_time)};
  };
  EXPECT_THAT(run_tetherfs(make_arguments(1)).error_output, HasSubstr("after --start-time"));
  const std::time_t start_time = std::time(nullptr) + 10;
  const CommandResult result = run_tetherfs(make_arguments(start_time));
  expect_correct_run(result);
  EXPECT_GE(std::chrono::system_clock::now(), std::chrono::system_clock::from_time_t(start_time));

  auto report = nlohmann::json::parse(result.output);
  const auto first_path = cluster.get_scratch_directory() / "first.json";
  const auto second_path = cluster.get_scratch_directory() / "second.json";
  write_text_file(first_path, report.dump());
  report["directory"] = "/other";
  write_text_file(second_path, report.dump());
  const auto merged =
      nlohmann::json::parse(run_tetherfs({"bench-merge", first_path, second_path}).output);
  EXPECT_EQ(merged.at("operations"), 2 * report.at("operations").get<int>());
  for (const char* key : {"p50_ms", "p99_ms", "max_ms"}) EXPECT_EQ(merged.at(key), report.at(key));
  EXPECT_THAT(run_tetherfs({"bench-merge", first_path, first_path}).error_output,
              HasSubstr("given twice"));
}

TEST(BenchLibraryTest, PublishIsCorrectThroughKills) {
  expect_correct_runs_through_kills(TestCluster(), {"publish", "--threads=2"});
}

TEST(BenchLibraryTest, PublishesFilesOfSeveralChunks) {
  expect_correct_run(
      run_bench(TestCluster(),
                {"publish", "--threads=2", "--content-bytes=5000000", "--operations=24"}, [] {}));
}

TEST(BenchLibraryTest, StreamIsCorrectThroughKills) {
  expect_correct_runs_through_kills(TestCluster(),
                                    {"stream", "--threads=2", "--content-bytes=9000000"});
}

TEST(BenchLibraryTest, FailsWithADescriptionWhenTheClusterStops) {
  const TestCluster cluster;

  const CommandResult result = run_bench(
      cluster, {"publish", "--seconds=600", "--timeout-seconds=5"}, [&] { cluster.stop(); });

  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_GT(nlohmann::json::parse(result.output).at("violations"), 0);
  EXPECT_THAT(result.error_output, HasSubstr("violation: client "));
}

Task<void> create_numbered_file(bench::Backend& backend, std::size_t index) {
  const bench::Directory root;
  const bench::Location location{&root, std::to_string(index)};
  bench::expect_success(location, co_await backend.write_file(location, "", {}));
}

Task<void> list_root(bench::Backend& backend, bench::Listing& listing) {
  const bench::Directory root;
  listing = bench::expect_listing(root, co_await backend.list_directory(root));
}

TEST(BenchLibraryTest, ListingOfSeveralPagesIsOneSnapshot) {
  const TestCluster cluster;
  const client::ClientConfig config = client::load_client_config(cluster.get_client_config());
  bench::ClientPool pool(bench::make_library_factory(config, {}), 2, 1);
  pool.run_pipelined(kMaxPageEntries + 10, create_numbered_file);

  bench::Listing listing;
  pool.run_pipelined(1, [&](bench::Backend& backend, std::size_t /*index*/) {
    return list_root(backend, listing);
  });

  EXPECT_THAT(listing.pages, testing::ElementsAre(testing::SizeIs(kMaxPageEntries + 10)));
  EXPECT_TRUE(listing.is_snapshot);
}

TEST(BenchCommandTest, RejectsBadArguments) {
  for (const Arguments& arguments :
       {Arguments{"bench", "mix"},
        {"bench", "unknown", "--config", "client.toml"},
        {"bench", "mix", "--config", "client.toml", "--clients=0"},
        {"bench", "mix", "--config", "client.toml", "--rate=0"},
        {"bench", "publish", "--mount", ".", "--content-bytes=2000000000"},
        {"bench", "rename-race", "--mount", "."},
        {"bench", "mix", "--mount", ".", "--fault-command=true"},
        {"bench", "mix", "--mount", "missing-directory"}}) {
    const CommandResult result = run_tetherfs(arguments);
    EXPECT_EQ(result.exit_status, 2) << result;
  }
}

using BenchMountTest = MountTest;

TEST_F(BenchMountTest, MixIsCorrectThroughKills) {
  expect_correct_runs_through_kills(*cluster, {"mix", "--mount", a, "--mount", b});
}

TEST_F(BenchMountTest, PublishIsCorrectThroughKills) {
  expect_correct_runs_through_kills(*cluster, {"publish", "--mount", a, "--mount", b});
}

TEST_F(BenchMountTest, StreamIsCorrectThroughKillsAndLeavesNoFile) {
  expect_correct_runs_through_kills(
      *cluster, {"stream", "--mount", a, "--mount", b, "--content-bytes=9000000"});
  EXPECT_TRUE(std::filesystem::is_empty(b));
}

}  // namespace
}  // namespace tetherfs::cluster_test
