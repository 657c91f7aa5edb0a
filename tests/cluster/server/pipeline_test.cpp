#include <chrono>
#include <filesystem>
#include <string>
#include <thread>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/build_paths.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

using PipelineTest = MountTest;

constexpr std::chrono::seconds kPipelineTimeout(240);

Arguments make_snakemake_command(const fs::path& directory, const Arguments& options) {
  Arguments command = {
      "snakemake",   "--snakefile",     fmt::format("{}/alignment/Snakefile", kExamplesDirectory),
      "--directory", directory,         "--config",
      "samples=4",   "read_pairs=20000"};
  command.insert(command.end(), options.begin(), options.end());
  return command;
}

TEST_F(PipelineTest, JobsOnDifferentMountsGiveTheLocalResultsThroughAServerKill) {
  const TestMount mount_c(*cluster, "c");
  const std::string scheduler =
      fmt::format("{}/alignment/run_on_mount.sh {} {} {} {{jobid}}", kExamplesDirectory, a.string(),
                  b.string(), mount_c.get_path().string());
  Process pipeline(make_snakemake_command(
      a / "run", {"--jobs", "4", "--latency-wait", "0", "--cluster-sync", scheduler}));
  std::jthread killer([&] {
    EXPECT_TRUE(wait_until([&] { return fs::exists(a / "run/reads/sample-1_1.fq"); }));
    cluster->kill_server(1);
    EXPECT_FALSE(fs::exists(a / "run/results/merged.bam"));
  });
  const CommandResult distributed = pipeline.wait_for_exit(kPipelineTimeout);
  ASSERT_EQ(distributed.exit_status, 0) << distributed;
  EXPECT_THAT(distributed.error_output, testing::HasSubstr("runs on " + b.string()));
  EXPECT_THAT(distributed.error_output,
              testing::HasSubstr("runs on " + mount_c.get_path().string()));

  const fs::path local_directory = cluster->get_scratch_directory() / "local";
  const CommandResult local =
      run_command(make_snakemake_command(local_directory, {"--cores", "2"}));
  ASSERT_EQ(local.exit_status, 0) << local;
  EXPECT_GT(fs::file_size(local_directory / "results/merged.bam"), 1'000'000);
  const CommandResult difference =
      run_command({"diff", "-r", local_directory / "results", b / "run/results"});
  EXPECT_EQ(difference.exit_status, 0) << difference;
}

}  // namespace
}  // namespace tetherfs::cluster_test
