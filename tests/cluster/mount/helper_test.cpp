// mount.tetherfs, its options ro and subdir, and the replacement of a disconnected mount.

#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/statvfs.h>

#include <csignal>

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

constexpr int kExitBadInvocation = 1;
constexpr int kExitMountFailure = 32;

class MountHelperTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "the tests unmount with umount(2)";
    MountTest::SetUp();
    if (IsSkipped()) return;
    helper_path_ = a.parent_path() / "mount.tetherfs";
    fs::create_symlink(kTetherfsBinary, helper_path_);
    source = cluster->get_client_config();
    mountpoint = a.parent_path() / "mount point";
    fs::create_directory(mountpoint);
    fs::create_directories(a / "project/data/raw");
    fs::create_directory(a / "other");
    write_text_file(a / "project/data/file", "inside");
    write_text_file(a / "other/file", "outside");
  }

  void TearDown() override {
    while (!mountpoint.empty() && umount2(mountpoint.c_str(), MNT_DETACH) == 0) {
    }
    for (const pid_t daemon : list_daemons()) kill(daemon, SIGTERM);
    EXPECT_TRUE(wait_until([&] { return list_daemons().empty(); }));
  }

  [[nodiscard]] Arguments make_helper_command(const std::string& options) const {
    return {helper_path_, source, mountpoint, "-o", "timeout_seconds=60," + options};
  }

  CommandResult run_helper(const std::string& options) {
    const CommandResult result = run_command(make_helper_command(options));
    for (const pid_t daemon : list_daemons()) {
      watchdogs_.emplace_back(new Process(start_watchdog(daemon, mountpoint)));
    }
    return result;
  }

  [[nodiscard]] std::vector<pid_t> list_daemons() const {
    std::vector<pid_t> daemons;
    for (const fs::path& process : fs::directory_iterator("/proc")) {
      if (read_text_file(process / "comm") == "mount.tetherfs\n" &&
          read_text_file(process / "cmdline").starts_with(helper_path_.string() + '\0')) {
        daemons.push_back(std::stoi(process.filename()));
      }
    }
    return daemons;
  }

  void kill_daemon() const {
    EXPECT_EQ(try_stat(mountpoint), 0);  // The daemon then has its reaper.
    for (const pid_t daemon : list_daemons()) kill_without_successor(daemon);
    ASSERT_TRUE(wait_until([&] { return try_stat(mountpoint) == ENOTCONN; }));
  }

  [[nodiscard]] std::size_t count_mounts() const {
    const std::vector<std::string> parts =
        absl::StrSplit(read_text_file("/proc/self/mounts"),
                       mountpoint.parent_path().string() + "/mount\\040point ");
    return parts.size() - 1;
  }

  [[nodiscard]] unsigned long get_mount_flags() const {
    struct statvfs status{};
    EXPECT_EQ(statvfs(mountpoint.c_str(), &status), 0);
    return status.f_flag & (ST_RDONLY | ST_NOSUID | ST_NODEV | ST_NOEXEC | ST_NOATIME);
  }

  std::string source;
  fs::path mountpoint;

 private:
  fs::path helper_path_;
  std::vector<std::unique_ptr<Process>> watchdogs_;
};

std::string get_directory_path(const FileDescriptor& directory) {
  return fs::read_symlink(fmt::format("/proc/self/fd/{}", directory.get()));
}

TEST_F(MountHelperTest, AcceptsGenericOptionsAndRemounts) {
  ASSERT_THAT(run_helper("defaults,noauto,nofail,_netdev,x-systemd.automount,X-mount.mkdir,"
                         "x-systemd.idle-timeout=60,comment=\"a,b\",noatime,noexec,ro,rw,dev"),
              has_exit_status(0));
  EXPECT_EQ(get_mount_flags(), ST_NOSUID | ST_NOEXEC | ST_NOATIME);
  write_text_file(mountpoint / "new", "data");
  EXPECT_EQ(read_content(a / "new"), "data");

  ASSERT_THAT(run_helper("remount,ro"), has_exit_status(0));
  EXPECT_EQ(try_open(mountpoint / "new", O_WRONLY), EROFS);
  ASSERT_THAT(run_helper("remount,rw"), has_exit_status(0));
  EXPECT_EQ(try_open(mountpoint / "new", O_WRONLY), 0);

  ASSERT_EQ(umount(mountpoint.c_str()), 0);
  EXPECT_TRUE(wait_until([&] { return list_daemons().empty(); }));
}

TEST_F(MountHelperTest, EveryMountReportsNoatime) {
  struct statvfs status{};
  ASSERT_EQ(get_errno(statvfs(a.c_str(), &status)), 0);
  EXPECT_EQ(status.f_flag & (ST_NOATIME | ST_RELATIME), ST_NOATIME);
  for (const char* options : {"relatime,atime", "remount,strictatime"}) {
    ASSERT_THAT(run_helper(options), has_exit_status(0));
    EXPECT_EQ(get_mount_flags(), ST_NOSUID | ST_NODEV | ST_NOATIME);
  }
}

TEST_F(MountHelperTest, DaemonWithCapSysResourceIsProtectedFromAMemoryShortage) {
  constexpr unsigned long kNoIoFlag = 0x80000;  // PF_MEMALLOC_NOIO.
  const bool has_capability = prctl(PR_GET_IO_FLUSHER, 0, 0, 0, 0) >= 0;
  const int own_adjustment = std::stoi(read_text_file("/proc/self/oom_score_adj"));
  ASSERT_EQ(try_stat(a), 0);
  const fs::path daemon = fmt::format("/proc/{}", mount_a->get_pid());
  const std::vector<std::string> fields = absl::StrSplit(read_text_file(daemon / "stat"), ' ');
  EXPECT_EQ((std::stoul(fields.at(8)) & kNoIoFlag) != 0, has_capability);
  if (has_capability) {
    EXPECT_EQ(std::stoi(read_text_file(daemon / "oom_score_adj")),
              own_adjustment < 0 ? own_adjustment : -900);
  }
}

TEST_F(MountHelperTest, ErrorNamesTheOption) {
  for (const auto& [options, message] : std::vector<std::pair<std::string, std::string>>{
           {"ro,sudbir=/project", "option sudbir=/project: unknown option"},
           {"subdir", "option subdir: expected subdir=PATH"},
           {"subdir=", "option subdir=: expected subdir=PATH"},
           {"subdir=/project,subdir=.", "the directory is already given as /project"},
           {"project=lab,project=other", "the project is already given as lab"},
           {"ro=1", "option ro=1: expected ro"},
           {"timeout_seconds=soon", "option timeout_seconds=soon: expected 1 to"},
           {"comment=\"a", "no closing quote"}}) {
    EXPECT_THAT(run_helper(options), has_failure(kExitBadInvocation, message));
  }
  for (const auto& [options, message] : std::vector<std::pair<std::string, std::string>>{
           {"subdir=/absent", "subdir /absent: no such"},
           {"subdir=other/file", "subdir /other/file: not a directory"},
           {"subdir=/project/..", "expected a path without \"..\""},
           {"remount", "is not a TetherFS mount"}}) {
    EXPECT_THAT(run_helper(options), has_failure(kExitMountFailure, message));
  }
  EXPECT_EQ(count_mounts(), 0);
}

TEST_F(MountHelperTest, PathInTheSourceAddsNoOption) {
  const std::string name = "run#1,rw,subdir=.:\"";
  fs::create_directories(a / name / "inner");
  source += ":/" + name;
  EXPECT_THAT(run_helper("subdir=/other"), has_failure(kExitBadInvocation, "already given"));
  for (int count = 0; count < 2; ++count) ASSERT_THAT(run_helper("ro"), has_exit_status(0));
  EXPECT_THAT(list_names(mountpoint), ElementsAre("inner"));
  EXPECT_EQ(try_open(mountpoint / "new", O_CREAT), EROFS);
  EXPECT_EQ(count_mounts(), 1);
}

TEST_F(MountHelperTest, RefusesTheMountOfAKeyWithOtherRestrictions) {
  ASSERT_THAT(run_tetherfs({"project", "create", "--config", cluster->get_admin_config(), "--wait",
                            "/project", "lab"}),
              has_exit_status(0));
  const auto issue_config = [&](const std::string& name, const Arguments& options) {
    return write_config_for_key(*cluster, issue_key(*cluster, name, options));
  };
  source = issue_config("first.key", {"--project", "lab"});
  ASSERT_THAT(run_helper("rw"), has_exit_status(0));
  source = issue_config("second.key", {"--project", "lab"});
  EXPECT_THAT(run_helper("rw"), has_exit_status(0));
  for (const fs::path& config :
       {cluster->get_client_config(),
        issue_config("squashed.key", {"--project", "lab", "--root-squash"})}) {
    source = config;
    EXPECT_THAT(run_helper("rw"),
                has_failure(kExitMountFailure, "already mounted with a client key for project"));
  }
  EXPECT_EQ(count_mounts(), 1);
}

TEST_F(MountHelperTest, RepeatedAndConcurrentMountsDoNotStack) {
  run_concurrently(4, [&](int /*index*/) {
    EXPECT_THAT(run_command(make_helper_command("subdir=/project")), has_exit_status(0));
  });
  EXPECT_THAT(run_helper("subdir=project/"), has_exit_status(0));
  EXPECT_THAT(run_helper("subdir=/other"),
              has_failure(kExitMountFailure, ":/project is already mounted rw"));
  EXPECT_THAT(run_helper("subdir=/project,ro"), has_failure(kExitMountFailure, "already mounted"));
  cluster->stop();
  EXPECT_THAT(run_helper("subdir=/project"), has_exit_status(0));
  EXPECT_EQ(count_mounts(), 1);
}

TEST_F(MountHelperTest, MountReplacesADisconnectedMountThatIsInUse) {
  ASSERT_THAT(run_helper("rw"), has_exit_status(0));
  for (int round = 0; round < 3; ++round) {
    const FileDescriptor old_file = open_file(mountpoint / "other/file", O_RDONLY);
    ASSERT_NO_FATAL_FAILURE(kill_daemon());
    ASSERT_THAT(run_helper("rw"), has_exit_status(0));
    EXPECT_EQ(read_content(mountpoint / "other/file"), "outside");
    EXPECT_EQ(count_mounts(), 1);
  }
}

TEST_F(MountHelperTest, FailedMountLeavesADisconnectedMountInPlace) {
  ASSERT_THAT(run_helper("rw"), has_exit_status(0));
  ASSERT_NO_FATAL_FAILURE(kill_daemon());
  EXPECT_THAT(run_helper("subdir=/absent"), has_exit_status(kExitMountFailure));
  EXPECT_EQ(try_open(mountpoint / "output", O_WRONLY | O_CREAT), ENOTCONN);
}

TEST_F(MountHelperTest, ReadOnlyMountRefusesChangesAndFollowsOtherMounts) {
  ASSERT_THAT(run_helper("ro"), has_exit_status(0));
  const fs::path path = mountpoint / "project/data/file";
  EXPECT_EQ(try_open(path, O_WRONLY), EROFS);
  EXPECT_EQ(try_rename(path, mountpoint / "file"), EROFS);
  EXPECT_EQ(get_errno(chmod(path.c_str(), 0600)), EROFS);

  // The daemon's own system calls change the kernel's size, permissions and dentries.
  const FileDescriptor file = open_file(path, O_RDONLY);
  const FileDescriptor directory = open_file(mountpoint / "project/data/raw", O_RDONLY);
  for (const std::string& content : {std::string(100'000, 'x'), std::string("y")}) {
    write_text_file(a / "project/data/file", content);
    EXPECT_EQ(read_content(path), content);
    EXPECT_EQ(read_content(file), content);
  }
  fs::permissions(a / "project/data/file", fs::perms::owner_read);
  EXPECT_EQ(get_stat(path).st_mode & ALLPERMS, S_IRUSR);
  ASSERT_EQ(try_rename(a / "project/data/raw", a / "other/moved"), 0);
  EXPECT_EQ(read_content(FileDescriptor(openat(directory.get(), "../file", O_RDONLY))), "outside");
  EXPECT_EQ(get_directory_path(directory), mountpoint / "other/moved");
}

TEST_F(MountHelperTest, SubdirectoryIsTheRootAlsoAfterItsRename) {
  ASSERT_THAT(run_helper("subdir=/project"), has_exit_status(0));
  EXPECT_THAT(list_names(mountpoint), ElementsAre("data"));
  EXPECT_EQ(get_stat(mountpoint).st_ino, get_stat(a / "project").st_ino);
  EXPECT_EQ(get_stat(mountpoint / "data/../..").st_ino, get_stat(a.parent_path()).st_ino);
  const FileDescriptor directory = open_file(mountpoint / "data/raw", O_RDONLY);

  ASSERT_EQ(try_rename(a / "project", a / "other/renamed"), 0);
  ASSERT_EQ(try_rename(mountpoint / "data/file", mountpoint / "file"), 0);
  EXPECT_EQ(read_content(a / "other/renamed/file"), "inside");
  ASSERT_EQ(try_rename(a / "other/renamed/data/raw", a / "other/renamed/raw"), 0);
  EXPECT_EQ(read_content(FileDescriptor(openat(directory.get(), "../file", O_RDONLY))), "inside");
  EXPECT_EQ(get_directory_path(directory), mountpoint / "raw");
  fs::permissions(a / "other/renamed", fs::perms::owner_all);
  EXPECT_EQ(get_stat(mountpoint).st_mode & ALLPERMS, S_IRWXU);
}

TEST_F(MountHelperTest, ParentOfADirectoryOutsideTheSubdirectoryIsStale) {
  ASSERT_THAT(run_helper("subdir=/project"), has_exit_status(0));
  const FileDescriptor directory = open_file(mountpoint / "data/raw", O_RDONLY);
  const auto open_sibling = [&] {
    return FileDescriptor(openat(directory.get(), "../file", O_RDONLY));
  };
  for (const fs::path& outside_path : {a / "other/raw", a / "raw"}) {
    ASSERT_EQ(try_rename(a / "project/data/raw", outside_path), 0);
    for (int attempt = 0; attempt < 3; ++attempt) {
      EXPECT_EQ(get_errno(open_sibling().get()), ESTALE);
      struct stat parent{};
      EXPECT_EQ(get_errno(fstatat(directory.get(), "..", &parent, 0)), ESTALE);
    }
    ASSERT_EQ(try_rename(outside_path, a / "project/data/raw"), 0);
    EXPECT_EQ(read_content(open_sibling()), "inside");
  }
}

TEST_F(MountHelperTest, HandlesOpenTheSameObjectOrAreStale) {
  ASSERT_THAT(run_helper("subdir=/project,ro"), has_exit_status(0));
  const FileDescriptor root = open_file(mountpoint, O_RDONLY);
  EXPECT_EQ(get_directory_path(KernelHandle(a / "project/data/raw").open_on(root)),
            mountpoint / "data/raw");
  EXPECT_EQ(get_directory_path(KernelHandle(a / "project").open_on(root)), mountpoint);
  EXPECT_EQ(get_directory_path(KernelHandle(mountpoint).open_on(b)), b / "project");
  EXPECT_EQ(read_content(KernelHandle(mountpoint / "data/file").open_on(b)), "inside");
  EXPECT_EQ(read_content(KernelHandle(a / "project/data/file").open_on(root)), "inside");
  fs::create_directory(a / "other/nested");
  for (const fs::path& path : {a, a / "other", a / "other/nested"}) {
    KernelHandle handle(path);
    EXPECT_EQ(get_errno(handle.open_on(root).get()), ESTALE) << path;
  }
}

TEST_F(MountHelperTest, RemovedSubdirectoryDoesNotShowItsSuccessor) {
  ASSERT_THAT(run_helper("subdir=/other"), has_exit_status(0));
  fs::remove_all(a / "other");
  fs::create_directory(a / "other");
  write_text_file(a / "other/file", "successor");
  EXPECT_NE(try_stat(mountpoint / "file"), 0);
  EXPECT_NE(try_open(mountpoint / "new", O_WRONLY | O_CREAT), 0);
  EXPECT_EQ(umount(mountpoint.c_str()), 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
