#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <filesystem>
#include <string>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/random_bytes.h"
#include "cluster/support/run_as.h"
#include "tetherfs/acl.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class MountSnapshotTest : public MountTest {
 protected:
  void run_as_admin(Arguments arguments) {
    arguments.insert(arguments.end(), {"--config", cluster->get_admin_config()});
    ASSERT_THAT(run_tetherfs(arguments), has_exit_status(0));
  }

  // Returns its path on the mount `b`.
  fs::path create_snapshot(const std::string& name) {
    run_as_admin({"snapshot", "create", name, "--timeout-seconds", "80"});
    return b / ".snapshots" / name;
  }
};

TEST_F(MountSnapshotTest, RemovedTreeIsCopiedBackWithItsLinksHolesAndAttributes) {
  const std::string content = make_random_bytes(20 * kMebibyte, 1);
  fs::create_directories(a / "lab/run/many");
  write_text_file(a / "lab/run/output", content);
  fs::create_hard_link(a / "lab/run/output", a / "lab/link");
  fs::create_symlink("run/output", a / "lab/symlink");
  write_text_file(a / "lab/sparse", "data");
  fs::resize_file(a / "lab/sparse", 1024 * kMebibyte);
  ASSERT_EQ(get_errno(setxattr((a / "lab/link").c_str(), "user.sample", "NA12878", 7, 0)), 0);
  for (int index = 0; index < 300; ++index)
    write_text_file(a / "lab/run/many" / fmt::format("{:040}", index), "");
  const struct stat original = get_stat(a / "lab/run/output");
  EXPECT_THAT(list_names(b / ".snapshots"), IsEmpty());
  EXPECT_EQ(try_stat(b / ".snapshots/first"), ENOENT);

  const fs::path snapshot = create_snapshot("first");
  write_text_file(a / "lab/run/output", "overwritten");
  fs::remove_all(a / "lab");
  EXPECT_THAT(list_names(b), IsEmpty());
  EXPECT_THAT(list_names(b / ".snapshots"), ElementsAre("first"));
  ASSERT_THAT(run_command({"cp", "-a", snapshot / "lab", b}), has_exit_status(0));

  EXPECT_TRUE(compare_bytes(read_content(a / "lab/symlink"), content));
  const struct stat copy = get_stat(a / "lab/link");
  EXPECT_EQ(copy.st_nlink, 2);
  EXPECT_EQ(copy.st_mtim.tv_nsec, original.st_mtim.tv_nsec);
  EXPECT_EQ(getxattr((a / "lab/link").c_str(), "user.sample", nullptr, 0), 7);
  EXPECT_LT(get_stat(a / "lab/sparse").st_blocks, 100);
  EXPECT_EQ(list_names(a / "lab/run/many").size(), 300);
  run_as_admin({"fsck", "--snapshot", "first"});
}

TEST_F(MountSnapshotTest, NoChangeSucceedsAndNoIdentityIsThatOfAnotherVersion) {
  fs::create_directory(a / "run");
  write_text_file(a / "run/output", "first");
  const fs::path file = create_snapshot("first") / "run/output";
  const fs::path second_file = create_snapshot("second") / "run/output";
  EXPECT_EQ(try_open(file, O_WRONLY), EROFS);
  EXPECT_EQ(try_open(file, O_RDONLY | O_TRUNC), EROFS);
  EXPECT_EQ(try_open(file.parent_path() / "new", O_CREAT | O_WRONLY), EROFS);
  EXPECT_EQ(get_errno(unlink(file.c_str())), EROFS);
  EXPECT_EQ(get_errno(chmod(file.c_str(), 0600)), EROFS);
  EXPECT_EQ(get_errno(setxattr(file.c_str(), "user.a", "", 0, 0)), EROFS);
  EXPECT_EQ(get_errno(mkdir((b / ".snapshots/third").c_str(), 0755)), EROFS);
  EXPECT_EQ(get_errno(rmdir((b / ".snapshots/first").c_str())), EROFS);
  EXPECT_EQ(try_rename(file, b / "moved"), EROFS);
  EXPECT_EQ(try_rename(b / "run/output", file), EROFS);
  EXPECT_EQ(get_errno(link(file.c_str(), (b / "link").c_str())), EXDEV);
  EXPECT_EQ(read_content(file), "first");
  EXPECT_EQ(read_content(b / "run/output"), "first");

  EXPECT_NE(get_stat(file).st_ino, get_stat(b / "run/output").st_ino);
  EXPECT_NE(get_stat(file).st_ino, get_stat(second_file).st_ino);
  EXPECT_EQ(get_stat(file).st_ino, get_stat(a / ".snapshots/first/run/output").st_ino);
  struct statvfs space{};
  EXPECT_EQ(get_errno(statvfs(file.c_str(), &space)), 0);

  const FileDescriptor reader = open_file(file, O_RDONLY);
  EXPECT_EQ(get_errno(flock(reader.get(), LOCK_SH)), 0);
  EXPECT_EQ(get_errno(flock(reader.get(), LOCK_EX)), ENOLCK);
  void* const mapping = mmap(nullptr, 5, PROT_READ, MAP_SHARED, reader.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_EQ(std::string(static_cast<const char*>(mapping), 5), "first");
  munmap(mapping, 5);
  if (geteuid() != 0) return;
  EXPECT_EQ(get_errno(KernelHandle(file).open_on(a).get()), ESTALE);
}

TEST_F(MountSnapshotTest, OpenFileAndDirectorySurviveATakeoverButNotTheDeletion) {
  const std::string content = make_random_bytes(2 * kMebibyte, 1);
  fs::create_directory(a / "run");
  for (const char* name : {"first", "second", "third"}) write_text_file(a / "run" / name, content);
  const fs::path snapshot = create_snapshot("first");
  fs::remove_all(a / "run");
  const FileDescriptor directory = open_file(snapshot / "run", O_RDONLY | O_DIRECTORY);
  const FileDescriptor first = open_file(snapshot / "run/first", O_RDONLY);
  const FileDescriptor third = open_file(snapshot / "run/third", O_RDONLY);

  mount_b->restart_daemon();
  EXPECT_TRUE(compare_bytes(read_content(first), content));
  mount_b->replace_daemon(*cluster);
  const FileDescriptor second(openat(directory.get(), "second", O_RDONLY | O_CLOEXEC));
  EXPECT_TRUE(compare_bytes(read_content(second), content));

  run_as_admin({"snapshot", "delete", "first"});
  EXPECT_EQ(try_stat(snapshot), ENOENT);
  EXPECT_TRUE(wait_until([&] { return get_errno(lseek(third.get(), 0, SEEK_DATA)) == ESTALE; }));
  // The name now has another snapshot, in which the descriptor reaches nothing.
  std::ignore = create_snapshot("first");
  char byte = 0;
  EXPECT_EQ(get_errno(pread(third.get(), &byte, 1, 0)), ESTALE);
  EXPECT_THAT(list_names(snapshot), IsEmpty());
}

TEST_F(MountSnapshotTest, PermissionsAclsAndKeysApply) {
  if (geteuid() != 0) GTEST_SKIP() << "other users and a subdirectory require root";
  run_as_admin({"configure", "--acls", "on"});
  fs::create_directories(a / "labs/one");
  std::ignore = create_snapshot("before-project");
  run_as_admin({"project", "create", "/labs/one", "lab", "--wait"});
  const std::string content = make_random_bytes(2 * kMebibyte, 1);
  for (const char* name : {"private", "group", "acl"})
    write_text_file(a / "labs/one" / name, content);
  fs::copy_file("/bin/true", a / "labs/one/program");
  fs::copy_file("/bin/true", a / "labs/one/setuid");
  ASSERT_EQ(get_errno(chmod((a / "labs/one/setuid").c_str(), 04755)), 0);
  ASSERT_EQ(get_errno(chmod((a / "labs/one/private").c_str(), 0600)), 0);
  ASSERT_EQ(get_errno(chmod((a / "labs/one/group").c_str(), 0640)), 0);
  ASSERT_EQ(get_errno(chown((a / "labs/one/group").c_str(), 7, 77)), 0);
  const auto client = create_client(*cluster);
  const Acl acl{{AclTag::kOwner, 0, 6},
                {AclTag::kUser, 1000, 4},
                {AclTag::kOwningGroup},
                {AclTag::kMask, 0, 4},
                {AclTag::kOther}};
  ASSERT_TRUE(client->set_xattr(get_value(client->lookup_path("/labs/one/acl")).id,
                                std::string(kAccessAclName), encode_acl(acl)));
  std::ignore = create_snapshot("first");
  for (const auto& entry : fs::directory_iterator(a / "labs/one")) fs::remove(entry);

  const fs::path config =
      write_config_for_key(*cluster, issue_key(*cluster, "lab.key", {"--project", "lab"}));
  const TestMount member(*cluster, "member", {"--config", config});
  EXPECT_THAT(list_names(member.get_path() / ".snapshots"), ElementsAre("first"));
  const fs::path snapshot = member.get_path() / ".snapshots/first";
  EXPECT_THAT(list_names(snapshot), ElementsAre("acl", "group", "private", "program", "setuid"));
  const FileDescriptor directory = open_file(snapshot, O_RDONLY);
  const auto read_as = [&](const Credentials& user, const char* name) {
    int error = 0;
    run_as(user, [&] {
      const FileDescriptor file(openat(directory.get(), name, O_RDONLY | O_CLOEXEC));
      error = get_errno(file.get());
      if (error == 0) EXPECT_TRUE(compare_bytes(read_content(file), content));
    });
    return error;
  };
  EXPECT_EQ(read_as({1000, 1000, {77}}, "private"), EACCES);
  EXPECT_EQ(read_as({1000, 1000, {77}}, "group"), 0);
  EXPECT_EQ(read_as({1000, 1000, {}}, "group"), EACCES);
  EXPECT_EQ(read_as({1000, 1000, {}}, "acl"), 0);
  EXPECT_EQ(read_as({1001, 1001, {}}, "acl"), EACCES);
  EXPECT_THAT(run_command({"env", snapshot / "program"}), has_exit_status(0));
  EXPECT_THAT(run_command({"env", snapshot / "setuid"}), has_failure(126, "Permission denied"));
}

TEST_F(MountSnapshotTest, RealEntryOfThatNameWins) {
  std::ignore = create_snapshot("first");
  ASSERT_THAT(list_names(a / ".snapshots"), ElementsAre("first"));
  const auto client = create_client(*cluster);
  const ObjectId real = get_value(client->create_directory(kRootId, ".snapshots")).id;
  ASSERT_TRUE(client->create_file(real, "own"));
  EXPECT_THAT(list_names(a / ".snapshots"), ElementsAre("own"));
  fs::rename(a / ".snapshots", a / "renamed");
  EXPECT_THAT(list_names(a / ".snapshots"), ElementsAre("first"));
}

TEST_F(MountSnapshotTest, ReaderThatWaitsForTheClusterCanBeKilled) {
  write_text_file(a / "output", "content");
  const FileDescriptor file = open_file(create_snapshot("first") / "output", O_RDONLY);
  for (int server = 1; server <= server_count; ++server) cluster->pause_server(server);
  const pid_t child = fork();
  if (child == 0) _exit(get_errno(lseek(file.get(), 0, SEEK_DATA)));
  EXPECT_TRUE(wait_until([&] {
    return read_text_file(fmt::format("/proc/{}/wchan", child)) == "request_wait_answer";
  }));
  kill(child, SIGKILL);
  EXPECT_TRUE(wait_until([&] { return !is_process_running(child); }));
  for (int server = 1; server <= server_count; ++server) cluster->resume_server(server);
  waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
