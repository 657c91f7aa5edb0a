// The processes of a takeover, and the cases in which there is none.

#include <dlfcn.h>
#include <sys/auxv.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <bit>
#include <future>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/build_paths.h"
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
  pause_daemon(mount_a->get_pid()).Cancel();  // Stays stopped until it is killed.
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

// The daemon's own thread waits for a write-back, which waits for the paused server.
TEST_F(TakeoverCommandTest, SuccessorAnswersTheThreadThatDelaysACoreDump) {
  const rlimit no_core_dumps{};
  ASSERT_EQ(prlimit(mount_a->get_pid(), RLIMIT_CORE, &no_core_dumps, nullptr), 0);
  write_text_file(a / "f", "....");
  const FileDescriptor file = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(file, 4);
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
  mapping.store("kept");
  const ProcessReference daemon(mount_a->get_pid());
  cluster->pause_server(1);
  auto unlock =
      std::async(std::launch::async, [&] { return get_errno(flock(file.get(), LOCK_UN)); });
  EXPECT_TRUE(wait_until([&] { return is_waiting_for_daemon(daemon.get_pid()); }));
  EXPECT_NO_THROW(mount_a->restart_daemon(SIGABRT));
  cluster->resume_server(1);
  EXPECT_EQ(unlock.get(), 0);
  EXPECT_EQ(read_content(b / "f"), "kept");
  EXPECT_TRUE(wait_until([&] { return !daemon.is_running(); }));
}

TEST_F(TakeoverCommandTest, ReaperSendsNoDescriptorToAnotherNamespace) {
  if (geteuid() != 0) GTEST_SKIP() << "a new namespace requires root";
  for (const char* option : {"--mount", "--pid"}) {
    Arguments command =
        make_tetherfs_command({"mount", "--takeover", "--foreground", "--timeout-seconds", "60",
                               "--config", cluster->get_client_config(), a});
    command.insert(command.begin(), {"unshare", option, "--fork"});
    // A command that has received the descriptors names the daemon instead.
    EXPECT_THAT(run_command(command), has_failure(1, "fuse-reaper runs in another PID or mount"));
  }
  mount_a->replace_daemon(*cluster);
}

TEST_F(TakeoverCommandTest, RefusesFilesOnItsOwnMount) {
  const fs::path scratch = cluster->get_scratch_directory();
  const auto has_refusal = has_failure(1, "is on the mount that it would serve");
  fs::create_directory_symlink(cluster->get_directory(), a / "link");
  fs::create_directory_symlink(a / "link", scratch / "link");
  for (const fs::path& config :
       {scratch / "link/client.toml", write_config_for_key(*cluster, a / "link/client.key")}) {
    EXPECT_THAT(run_tetherfs({"mount", "--takeover", "--config", config, a}), has_refusal);
  }
  EXPECT_THAT(
      run_tetherfs({"mount", "--config", cluster->get_client_config(), cluster->get_directory()}),
      has_refusal);
  const Arguments takeover =
      make_tetherfs_command({"mount", "--takeover", "--config", cluster->get_client_config(), a});
  EXPECT_THAT(run_command(redirect_output(takeover, a / "log")), has_exit_status(1));
  EXPECT_THAT(read_content(a / "log"), HasSubstr("standard output is on the mount"));
  EXPECT_TRUE(is_process_running(mount_a->get_pid()));
}

TEST_F(TakeoverCommandTest, SuccessorSearchesNoLibraryOnItsMount) {
  const fs::path link = cluster->get_scratch_directory() / "software";
  fs::create_directory_symlink(a / "software", link);
  Arguments command = make_tetherfs_command({"mount", "--takeover", "--timeout-seconds", "60",
                                             "--config", cluster->get_client_config(), a});
  command.insert(command.begin(),
                 {"env", "--chdir", a, fmt::format("LD_LIBRARY_PATH={}/lib:", link.string())});
  ASSERT_THAT(run_command(command), has_exit_status(0));
  const pid_t daemon = wait_for_daemon(a, mount_a->get_pid());
  const FileDescriptor file = open_file(a / "f", O_WRONLY | O_CREAT);
  ASSERT_EQ(try_write(file, "buffered"), 0);
  kill(daemon, SIGKILL);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(b / "f"), "buffered");
}

TEST_F(TakeoverCommandTest, SuccessorOpensNoLibrarySettingsOnItsMount) {
  const fs::path link = cluster->get_scratch_directory() / "home";
  fs::create_directory_symlink(a, link);
  write_text_file(a / "settings", "");
  pid_t daemon = mount_a->get_pid();
  for (const char* variable : {"OPENSSL_CONF", "TZ"}) {
    Arguments command = make_tetherfs_command({"mount", "--takeover", "--timeout-seconds", "60",
                                               "--config", cluster->get_client_config(), a});
    command.insert(command.begin(),
                   {"env", fmt::format("{}={}/settings", variable, link.string())});
    ASSERT_THAT(run_command(command), has_exit_status(0)) << variable;
    daemon = wait_for_daemon(a, daemon);
    kill(daemon, SIGKILL);
    daemon = wait_for_daemon(a, daemon);
    EXPECT_THAT(list_names(a), testing::ElementsAre("settings")) << variable;
  }
}

// The command is that of packaging/archive/launcher.sh.
TEST_F(TakeoverCommandTest, SuccessorsStartFromARenamedOrDeletedArchive) {
  const fs::path root = cluster->get_scratch_directory() / "release";
  for (const char* name : {"lib", "libexec"}) fs::create_directories(root / name);
  Dl_info loader{};
  ASSERT_NE(dladdr(std::bit_cast<void*>(getauxval(AT_BASE)), &loader), 0);
  fs::copy_file(loader.dli_fname, root / "lib/tetherfs");
  fs::create_symlink(kTetherfsBinary, root / "libexec/tetherfs");
  // The host's copy of this library would hide a successor that searches for it again.
  Dl_info c_library{};
  ASSERT_NE(dladdr(dlsym(RTLD_DEFAULT, "gnu_get_libc_version"), &c_library), 0);
  fs::copy_file(c_library.dli_fname, root / "lib/libc.so.6");
  ASSERT_THAT(run_command({root / "lib/tetherfs", "--library-path", root / "lib", "--argv0",
                           root / "bin/tetherfs", root / "libexec/tetherfs", "mount", "--takeover",
                           "--timeout-seconds", "60", "--config", cluster->get_client_config(), a}),
              has_exit_status(0));
  pid_t daemon = wait_for_daemon(a, mount_a->get_pid());
  const FileDescriptor file = open_file(a / "f", O_WRONLY | O_CREAT);
  const fs::path renamed_root = cluster->get_scratch_directory() / "previous release";
  fs::rename(root, renamed_root);
  for (int count = 0; count < 4; ++count) {
    if (count == 2) fs::remove_all(renamed_root);
    ASSERT_EQ(try_write(file, "x"), 0);
    kill(daemon, SIGKILL);
    ASSERT_EQ(get_errno(fsync(file.get())), 0);
    daemon = wait_for_daemon(a, daemon);
  }
  EXPECT_EQ(read_content(b / "f"), "xxxx");
  EXPECT_THAT(read_text_file(fmt::format("/proc/{}/maps", daemon)),
              testing::HasSubstr(renamed_root / "lib/libc.so.6 (deleted)"));
}

TEST_F(TakeoverCommandTest, IgnoresABlockedMountInItsEnvironment) {
  const auto pause = pause_daemon(mount_b->get_pid());
  Arguments command = make_tetherfs_command({"mount", "--takeover", "--timeout-seconds", "60",
                                             "--config", cluster->get_client_config(), a});
  command.insert(command.begin(), {"env", "HOME=" + (b / "user").string()});
  EXPECT_THAT(run_command(command), has_exit_status(0));
}

}  // namespace
}  // namespace tetherfs::cluster_test
