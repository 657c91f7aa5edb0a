#include "cluster/bench/bench_process.h"

#include <filesystem>
#include <string>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "cluster/support/build_paths.h"

namespace tetherfs::cluster_test {

CommandResult run_bench(const TestCluster& cluster, Arguments arguments,
                        const std::function<void()>& inject_fault) {
  const std::filesystem::path log = cluster.get_scratch_directory() / "bench.log";
  write_text_file(log, "");
  arguments.insert(arguments.begin(),
                   {"sh", "-c", R"(exec "$@" 2>"$0")", log, kTetherfsBinary, "bench", "--config",
                    cluster.get_client_config(), "--clients=8", "--files=300", "--json"});
  Process bench(arguments);
  EXPECT_TRUE(
      wait_until([&] { return read_text_file(log).find("Measuring") != std::string::npos; }));
  inject_fault();
  CommandResult result = bench.wait_for_exit();
  result.error_output = read_text_file(log);
  return result;
}

void expect_correct_run(const CommandResult& result) {
  ASSERT_EQ(result.exit_status, 0) << result;
  const auto report = nlohmann::json::parse(result.output);
  EXPECT_EQ(report.at("violations"), 0);
  EXPECT_GT(report.at("operations"), 0);
  EXPECT_GT(report.at("server_cpu_us_per_op"), 0);
}

}  // namespace tetherfs::cluster_test
