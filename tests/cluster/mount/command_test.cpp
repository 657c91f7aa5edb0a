#include <csignal>

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::optional<pid_t> find_daemon(const fs::path& mountpoint) {
  for (const fs::path& process : fs::directory_iterator("/proc")) {
    if (read_text_file(process / "comm") != "tetherfs\n") continue;
    const std::string command_line = read_text_file(process / "cmdline");
    if (command_line.ends_with(mountpoint.string() + '\0')) return std::stoi(process.filename());
  }
  return std::nullopt;
}

class MountCommandTest : public MountTest {
 protected:
  [[nodiscard]] Arguments make_mount_command(const fs::path& mountpoint) const {
    return make_tetherfs_command({"mount", "--config", cluster->get_client_config(), mountpoint});
  }
};

TEST_F(MountCommandTest, DaemonKeepsNoPipeAndExitsAtUnmount) {
  const fs::path path = a.parent_path() / "daemon";
  fs::create_directory(path);
  const absl::Cleanup unmount = [&] { run_command({"fusermount3", "-uzq", path}); };
  Arguments command = make_mount_command(path);
  command.insert(command.begin(), {"sh", "-c", R"(exec "$@" 5>&1)", "mount"});
  const CommandResult result = run_command(command);
  ASSERT_EQ(result.exit_status, 0) << result;
  ASSERT_TRUE(is_mounted(path));
  const std::optional<pid_t> daemon = find_daemon(path);
  ASSERT_TRUE(daemon);
  const Process watchdog = start_watchdog(*daemon, path);

  write_text_file(a / "f", "data");
  EXPECT_EQ(read_content(path / "f"), "data");
  EXPECT_EQ(run_command({"fusermount3", "-u", path}).exit_status, 0);
  EXPECT_TRUE(wait_until([&] { return !is_process_running(*daemon); }));
}

TEST_F(MountCommandTest, TerminationSignalUnmounts) {
  kill(mount_b->get_pid(), SIGTERM);
  EXPECT_TRUE(wait_until([&] { return !is_process_running(mount_b->get_pid()); }));
  EXPECT_FALSE(is_mounted(b));
}

TEST_F(MountCommandTest, ErrorNamesTheCause) {
  const fs::path path = a.parent_path() / "mountpoint";
  EXPECT_THAT(run_command(make_mount_command(path)).error_output,
              HasSubstr("mountpoint " + path.string() + ": No such file or directory"));
  EXPECT_THAT(run_command(make_mount_command(cluster->get_client_config())).error_output,
              HasSubstr("client.toml: Not a directory"));

  fs::create_directory(path);
  cluster->stop();
  Arguments command = make_mount_command(path);
  command.insert(command.end(), {"--timeout-seconds", "1"});
  const CommandResult result = run_command(command);
  EXPECT_EQ(result.exit_status, 4);
  EXPECT_THAT(result.error_output, HasSubstr("client.toml: the cluster is unavailable"));
  EXPECT_FALSE(is_mounted(path));
}

}  // namespace
}  // namespace tetherfs::cluster_test
