#include <sys/ioctl.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string>

#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountKeyScopeTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "mounting a subdirectory requires root";
    MountTest::SetUp();
    if (IsSkipped()) return;
    fs::create_directories(a / "labs/one/run");
    ASSERT_THAT(run_tetherfs({"project", "create", "/labs/one", "lab", "--wait", "--config",
                              cluster->get_admin_config()}),
                has_exit_status(0));
  }

  fs::path write_config(const std::string& name, const Arguments& options) {
    return write_config_for_key(*cluster, issue_key(*cluster, name, options));
  }

  void lose_write_outside_project(const TestMount& writer) {
    const FileDescriptor file = open_file(writer.get_path() / "run/output", O_CREAT | O_WRONLY);
    ASSERT_EQ(try_write(file, "first run"), 0);
    ASSERT_EQ(get_errno(fsync(file.get())), 0);
    {
      // The truncation revokes the mount, and the rename ends its failure mark.
      const auto client = create_client(*cluster);
      const ObjectId run = get_value(client->lookup_path("/labs/one/run")).id;
      const ObjectId output = get_value(client->lookup_path("/labs/one/run/output")).id;
      const auto pause = pause_daemon(writer.get_pid());
      ASSERT_TRUE(client->set_attributes(output, {.size = 0}));
      ASSERT_TRUE(client->rename(run, "output", kRootId, "moved"));
    }
    ASSERT_TRUE(try_write(file, "lost") != 0 || get_errno(fsync(file.get())) != 0);
  }
};

TEST_F(MountKeyScopeTest, ProjectMountPublishesThroughAServerKill) {
  const TestMount writer(*cluster, "writer",
                         {"--config", write_config("1.key", {"--project", "lab"})});
  const TestMount reader(*cluster, "reader",
                         {"--project", "lab", "--config", write_config("2.key", {"--read-only"})});
  const std::string content(kMebibyte, 'c');
  write_text_file(a / "labs/one/input", content);
  cluster->kill_server(1);
  fs::copy_file(writer.get_path() / "input", writer.get_path() / "run/output");
  ASSERT_EQ(try_rename(writer.get_path() / "run", writer.get_path() / "done"), 0);
  EXPECT_TRUE(read_content(reader.get_path() / "done/output") == content);
  EXPECT_THAT(list_names(writer.get_path()), testing::ElementsAre("done", "input"));
  EXPECT_EQ(try_open(reader.get_path() / "input", O_WRONLY), EROFS);
}

TEST_F(MountKeyScopeTest, MountWithAReadOnlyKeyHasTheSizeAfterEachAppend) {
  const TestMount reader(*cluster, "reader", {"--config", write_config("1.key", {"--read-only"})});
  const FileDescriptor appender = open_file(a / "f", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(reader.get_path() / "f", O_RDONLY);
  // An election would end the watch.
  EXPECT_TRUE(wait_until([&, size = 0]() mutable {
    bool is_current = true;
    for (int count = 0; count < 5; ++count) {
      int byte_count = 0;
      EXPECT_EQ(try_write(appender, "x"), 0);
      EXPECT_EQ(get_errno(ioctl(file.get(), FIONREAD, &byte_count)), 0);
      is_current &= byte_count == ++size;
      EXPECT_EQ(try_stat(reader.get_path() / "f"), 0);  // Keeps the watch active.
    }
    return is_current;
  }));
}

TEST_F(MountKeyScopeTest, WriteToAFileThatLeftTheProjectFailsAndIsNotPublished) {
  TestMount writer(*cluster, "writer", {"--config", write_config("1.key", {"--project", "lab"})});
  {
    const FileDescriptor file = open_file(writer.get_path() / "run/output", O_CREAT | O_WRONLY);
    ASSERT_EQ(try_write(file, "inside"), 0);
    ASSERT_EQ(try_rename(a / "labs/one/run/output", a / "moved"), 0);
    const int error = try_write(file, "outside");
    EXPECT_EQ(error != 0 ? error : get_errno(fsync(file.get())), EACCES);
  }
  EXPECT_EQ(read_content(b / "moved"), "inside");
  EXPECT_EQ(try_rename(b / "moved", b / "published"), EIO);
}

TEST_F(MountKeyScopeTest, LostWriteOutsideTheProjectFailsNoUnrelatedDirectoryRename) {
  TestMount writer(*cluster, "writer", {"--config", write_config("1.key", {"--project", "lab"})});
  ASSERT_NO_FATAL_FAILURE(lose_write_outside_project(writer));
  fs::create_directory(writer.get_path() / "staging");
  EXPECT_EQ(try_rename(writer.get_path() / "staging", writer.get_path() / "done"), 0);
}

TEST_F(MountKeyScopeTest, LostWriteOutsideASquashedProjectFailsNoRenameOfAPrivateDirectory) {
  for (const char* path : {"labs/one", "labs/one/run"}) fs::permissions(a / path, fs::perms::all);
  TestMount writer(*cluster, "writer",
                   {"--config", write_config("1.key", {"--project", "lab", "--root-squash"})});
  ASSERT_NO_FATAL_FAILURE(lose_write_outside_project(writer));
  run_as({.uid = 1001, .gid = 1001}, [&] {
    ASSERT_EQ(get_errno(mkdir((writer.get_path() / "staging").c_str(), 0700)), 0);
    EXPECT_EQ(try_rename(writer.get_path() / "staging", writer.get_path() / "done"), 0);
  });
}

using KnownIssueKeyScopeTest = MountKeyScopeTest;

TEST_F(KnownIssueKeyScopeTest, LostWriteOutsideTheProjectFailsTheRenameOfAnUnlistableTree) {
  for (const char* path : {"labs/one", "labs/one/run"}) fs::permissions(a / path, fs::perms::all);
  const TestMount writer(
      *cluster, "writer",
      {"--config", write_config("1.key", {"--project", "lab", "--root-squash"})});
  const fs::path& root = writer.get_path();
  const Credentials user{.uid = 1001, .gid = 1001};
  run_as(user, [&] {
    ASSERT_EQ(get_errno(mkdir((root / "control").c_str(), 0700)), 0);
    ASSERT_EQ(get_errno(mkdir((root / "control/unlistable").c_str(), 0300)), 0);
    ASSERT_EQ(try_rename(root / "control", root / "staging"), 0);
  });
  ASSERT_NO_FATAL_FAILURE(lose_write_outside_project(writer));
  run_as(user, [&] {
    expect_known_issue(try_rename(root / "staging", root / "done") == EACCES,
                       "rename gives EACCES");
  });
}

TEST_F(MountKeyScopeTest, SquashedDescriptorHasTheOpenersGroups) {
  const TestMount squashed(*cluster, "squashed",
                           {"--config", write_config("1.key", {"--root-squash"})},
                           PidNamespace::kShared);
  write_text_file(a / "file", "old");
  fs::permissions(a / "file", fs::perms{0666});
  const Credentials user{.uid = 1001, .gid = 1001, .supplementary_groups = {2001}};
  FileDescriptor file;
  run_as(user, [&] { file = open_file(squashed.get_path() / "file", O_RDWR | O_SYNC); });
  ASSERT_EQ(get_errno(chown((a / "file").c_str(), 0, 2001)), 0);
  fs::permissions(a / "file", fs::perms{0660});
  run_as(user, [&] {
    EXPECT_EQ(read_content(file), "old");
    EXPECT_EQ(try_write(file, "new"), 0);
  });
}

}  // namespace
}  // namespace tetherfs::cluster_test
