// The processes of a takeover, and the cases in which there is none.

#include <sys/resource.h>
#include <unistd.h>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

pid_t find_reaper(pid_t daemon) {
  return std::stoi(read_text_file(fmt::format("/proc/{0}/task/{0}/children", daemon)));
}

class TakeoverCommandTest : public MountTest {
 protected:
  TakeoverCommandTest() {
    pid_namespace = PidNamespace::kShared;
    server_count = 1;
  }

  [[nodiscard]] CommandResult run_takeover(Arguments arguments) const {
    arguments.insert(arguments.begin(), {"mount", "--takeover", "--timeout-seconds", "60",
                                         "--config", cluster->get_client_config()});
    return run_tetherfs(arguments);
  }
};

TEST_F(TakeoverCommandTest, RefusalLeavesTheDaemonRunning) {
  const TestCluster other(1);
  EXPECT_THAT(run_tetherfs({"mount", "--takeover", "--config", other.get_client_config(), a}),
              has_failure(1, "but the mount is of"));
  EXPECT_THAT(run_takeover({cluster->get_scratch_directory()}),
              has_failure(1, "is not a TetherFS mount"));
  EXPECT_THAT(run_takeover({"--read-only", a}), has_failure(1, "the mount is writable"));
  EXPECT_THAT(run_takeover({"--subdir", "/d", a}), has_failure(1, "the mount is of /"));
  EXPECT_THAT(run_takeover({"--readdirplus", a}), has_failure(1, "only a new mount"));
  EXPECT_THAT(run_takeover({"--metrics-address", "x", a}), has_failure(1, "--metrics-address"));
  const fs::path key = issue_key(*cluster, "squashed.key", {"--root-squash"});
  EXPECT_THAT(
      run_tetherfs({"mount", "--takeover", "--config", write_config_for_key(*cluster, key), a}),
      has_failure(1, "has a client key that squashes root, but the mount has a client key;"));
  for (const char* name : {"client.toml", "client.key"})
    fs::copy_file(cluster->get_directory() / name, a / name);
  EXPECT_THAT(run_tetherfs({"mount", "--takeover", "--config", a / "client.toml", a}),
              has_failure(1, "is on the mount that it would serve"));
  EXPECT_EQ(try_stat(a / "absent"), ENOENT);
  EXPECT_TRUE(is_process_running(mount_a->get_pid()));
}

TEST_F(TakeoverCommandTest, ReplacesAStoppedDaemonAndUnmountsOnTermination) {
  kill(mount_a->get_pid(), SIGSTOP);
  mount_a->set_expected_exit_status(128 + SIGKILL);
  mount_a->replace_daemon(*cluster);
  const FileDescriptor file = open_file(a / "f", O_WRONLY | O_CREAT);
  ASSERT_EQ(try_write(file, "buffered"), 0);
  const pid_t reaper = find_reaper(mount_a->get_pid());
  kill(mount_a->get_pid(), SIGTERM);
  EXPECT_TRUE(wait_until([&] { return !is_mounted(a) && !is_process_running(reaper); }));
  EXPECT_EQ(read_content(b / "f"), "buffered");
}

TEST_F(TakeoverCommandTest, DaemonReplacesAKilledReaper) {
  const FileDescriptor file = open_file(a / "f", O_WRONLY | O_CREAT);
  const pid_t reaper = find_reaper(mount_a->get_pid());
  kill(reaper, SIGKILL);
  ASSERT_TRUE(wait_until([&] { return kill(reaper, 0) != 0; }));
  ASSERT_EQ(wait_for_daemon(a), mount_a->get_pid());
  ASSERT_EQ(try_write(file, "buffered"), 0);
  mount_a->restart_daemon();
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(b / "f"), "buffered");
}

TEST_F(TakeoverCommandTest, MountsAgainIfBothProcessesAreDead) {
  write_text_file(a / "f", "content");
  TestMount mount(*cluster, "c", {"--read-only"}, pid_namespace);
  mount.kill_daemon();
  ASSERT_TRUE(wait_until([&] { return try_stat(mount.get_path()) == ENOTCONN; }));
  mount.replace_daemon(*cluster);
  EXPECT_EQ(read_content(mount.get_path() / "f"), "content");
  EXPECT_EQ(try_open(mount.get_path() / "f", O_WRONLY), EROFS);
}

TEST_F(TakeoverCommandTest, RepeatedCrashesEndTheConnection) {
  const rlimit no_core_dumps{};
  ASSERT_EQ(prlimit(mount_a->get_pid(), RLIMIT_CORE, &no_core_dumps, nullptr), 0);
  ASSERT_EQ(prlimit(find_reaper(mount_a->get_pid()), RLIMIT_CORE, &no_core_dumps, nullptr), 0);
  for (int count = 0; count < 2; ++count) {
    mount_a->restart_daemon(SIGABRT);
    ASSERT_EQ(try_stat(a / "absent"), ENOENT);
  }
  kill(mount_a->get_pid(), SIGABRT);
  EXPECT_TRUE(wait_until([&] { return try_stat(a) == ENOTCONN; }));
  EXPECT_THAT(mount_a->stop_daemon(), HasSubstr("its last 3 daemons have crashed"));
}

TEST_F(TakeoverCommandTest, FailedSuccessorsLeaveAPartialFileUnpublishable) {
  const fs::path config = cluster->get_directory() / "removed.toml";
  fs::copy_file(cluster->get_client_config(), config);
  TestMount mount(*cluster, "c", {"--config", config}, pid_namespace);
  fs::remove(config);
  write_text_file(b / "tmp", "....");
  const SharedMapping mapping(open_file(mount.get_path() / "tmp", O_RDWR), 4);
  mapping.store("lost");
  mount.set_expected_exit_status(128 + SIGKILL);
  kill(mount.get_pid(), SIGKILL);
  EXPECT_NE(mapping.sync(), 0);
  EXPECT_EQ(try_rename(b / "tmp", b / "out"), EIO);
  EXPECT_THAT(mount.stop_daemon(), HasSubstr("no daemon takes over"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
