#include <gmock/gmock.h>

#include "base/ids.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr int kSkewedServer = 1;
constexpr int kDirectoryCount = 6;

// The parameter is the skew of kSkewedServer in seconds. Directory i is in partition i.
class MountClockSkewTest : public MountTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    cluster->kill_server(kSkewedServer);
    Arguments command = make_tetherfs_command({"cluster", "start", cluster->get_directory()});
    const fs::path skew_path = cluster->get_scratch_directory() / "clock-skew";
    set_clock_skew(skew_path, std::chrono::seconds(GetParam()));
    command.insert(command.begin(), {"env", make_preload_variable("skewed_clock"),
                                     "CLOCK_SKEW_FILE=" + skew_path.string()});
    const CommandResult result = run_command(command);
    ASSERT_EQ(result.exit_status, 0) << result;
    cluster->wait_until_replicated();
    const auto client = create_client(*cluster);
    for (int index = 0; index < kDirectoryCount; ++index)
      create_top_directory(*client, std::to_string(index), index);
    ASSERT_TRUE(wait_until([&] {
      for (int index = 0; index < kDirectoryCount; ++index) {
        if (find_leader(*cluster, index) == kSkewedServer) return true;
      }
      return false;
    }));
  }

  // B reads a new file of A and writes another. Returns their modification times.
  std::pair<fs::file_time_type, fs::file_time_type> run_job(int input_directory,
                                                            int output_directory) {
    const std::string input = fmt::format("{}/in-{}", input_directory, output_directory);
    const std::string output = fmt::format("{}/out-{}", output_directory, input_directory);
    write_text_file(a / input, "data");
    write_text_file(b / output, read_content(b / input));
    EXPECT_EQ(read_content(a / output), "data");
    return {fs::last_write_time(a / input), fs::last_write_time(a / output)};
  }
};

INSTANTIATE_TEST_SUITE_P(, MountClockSkewTest, testing::Values(-7200, -10, 10, 7200));

TEST_P(MountClockSkewTest, OutputIsNotOlderThanItsInput) {
  for (int pair = 0; pair < kDirectoryCount * kDirectoryCount; ++pair) {
    const auto [input_time, output_time] = run_job(pair / kDirectoryCount, pair % kDirectoryCount);
    EXPECT_GE(output_time, input_time) << pair;
    EXPECT_LT(std::chrono::abs(output_time - fs::file_time_type::clock::now()), 10min) << pair;
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
