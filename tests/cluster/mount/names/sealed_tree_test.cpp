// `tetherfs fs seal`, as mounts see it.
#include <sys/file.h>

#include <gmock/gmock.h>

#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/mount/support/reply_count.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class MountSealedTreeTest : public MountNameTest {
 protected:
  void SetUp() override {
    MountNameTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    create_directories({"top/inner"});
    write_text_file(b / "top/inner/file", "content");
  }

  [[nodiscard]] CommandResult run_fs_command(Arguments arguments) const {
    arguments.insert(arguments.begin(), "fs");
    arguments.insert(arguments.end(), {"--config", cluster->get_client_config()});
    return run_tetherfs(arguments);
  }
};

TEST_F(MountSealedTreeTest, ChangesFailAndReadsAndLocksWork) {
  const FileDescriptor earlier_descriptor = open_file(a / "top/inner/file", O_WRONLY);
  ASSERT_EQ(run_fs_command({"seal", "/top"}).output, "3 objects sealed\n");
  EXPECT_EQ(run_fs_command({"seal", "/top"}).output, "0 objects sealed\n");
  EXPECT_EQ(get_errno(write(earlier_descriptor.get(), "x", 1)), EROFS);
  EXPECT_EQ(try_open(a / "top/inner/file", O_RDWR), EROFS);
  EXPECT_EQ(try_open(a / "top/inner/new", O_CREAT), EROFS);
  EXPECT_EQ(get_errno(chmod((a / "top").c_str(), 0)), EROFS);
  EXPECT_EQ(get_errno(unlink((a / "top/inner/file").c_str())), EROFS);
  EXPECT_EQ(try_rename(a / "top/inner", a / "moved"), EROFS);
  EXPECT_EQ(try_link(a / "top/inner/file", a / "link"), EXDEV);
  EXPECT_EQ(read_content(a / "top/inner/file"), "content");
  const FileDescriptor holder = open_file(a / "top/inner/file", O_RDONLY);
  ASSERT_EQ(get_errno(flock(holder.get(), LOCK_EX)), 0);
  EXPECT_EQ(get_errno(flock(open_file(b / "top/inner/file", O_RDONLY).get(), LOCK_SH | LOCK_NB)),
            EAGAIN);
}

TEST_F(MountSealedTreeTest, WritableDescriptorFromBeforeTheSealAffectsNoReader) {
  const FileDescriptor earlier_descriptor = open_file(a / "top/inner/file", O_RDWR);
  ASSERT_EQ(run_fs_command({"seal", "/top"}).exit_status, 0);
  const SharedMapping mapping(earlier_descriptor, 1);
  EXPECT_EQ(read_content(a / "top/inner/file"), "content");
  const FileDescriptor zeros = open_file("/dev/zero", O_RDONLY);
  EXPECT_EQ(get_errno(read(zeros.get(), mapping.get_address(), 1)), EFAULT);
  EXPECT_EQ(read_content(a / "top/inner/file"), "content");
}

TEST_F(MountSealedTreeTest, WarmStatOnItsOwnMountSendsNoUpcall) {
  ASSERT_EQ(run_fs_command({"seal", "/top"}).exit_status, 0);
  const TestMount mount(*cluster, "sealed", {"--read-only", "--subdir", "/top"});
  EXPECT_TRUE(repeat_until_cached(mount.get_pid(), 0, [&] {
    EXPECT_EQ(get_stat(mount.get_path() / "inner/file").st_size, 7);
    EXPECT_EQ(try_stat(mount.get_path() / "inner/absent"), ENOENT);
  }));
}

TEST_F(MountSealedTreeTest, StateFromBeforeTheSealIsNotCached) {
  const FileDescriptor earlier_descriptor = open_file(a / "top/inner/file", O_RDONLY);
  ASSERT_EQ(try_stat(a / "top/inner/new"), ENOENT);
  write_text_file(b / "top/inner/file", "longer content");
  write_text_file(b / "top/inner/new", "");
  fs::permissions(b / "top/inner/file", fs::perms::owner_read);
  ASSERT_EQ(run_fs_command({"seal", "/top"}).exit_status, 0);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(get_stat(a / "top/inner/file").st_size, 14);
    EXPECT_EQ(get_stat(a / "top/inner/file").st_mode, S_IFREG | S_IRUSR);
    EXPECT_EQ(read_content(a / "top/inner/file"), "longer content");
    EXPECT_THAT(list_names(a / "top/inner"), testing::UnorderedElementsAre("file", "new"));
    if (round == 1) mount_a->restart_daemon();
  }
}

TEST_F(MountSealedTreeTest, ErrorNamesTheFileWithALinkFromOutside) {
  fs::create_hard_link(b / "top/inner/file", b / "link");
  const CommandResult result = run_fs_command({"seal", "/top"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("/top/inner/file: it has a hard link outside"));
  EXPECT_EQ(try_open(a / "top/inner/file", O_RDWR), 0);
}

TEST_F(MountSealedTreeTest, RenameAndRemovalOfTheTopAreVisibleAtOnce) {
  ASSERT_EQ(run_fs_command({"seal", "/top"}).exit_status, 0);
  ASSERT_EQ(read_content(a / "top/inner/file"), "content");
  fs::rename(b / "top", b / "moved");
  EXPECT_EQ(try_stat(a / "top/inner/file"), ENOENT);
  EXPECT_EQ(read_content(a / "moved/inner/file"), "content");
  EXPECT_EQ(get_errno(rmdir((a / "moved").c_str())), ENOTEMPTY);
  EXPECT_THAT(run_fs_command({"rm", "/moved"}).error_output, HasSubstr("--sealed-tree"));
  ASSERT_EQ(run_fs_command({"rm", "--sealed-tree", "/moved"}).exit_status, 0);
  EXPECT_EQ(try_stat(a / "moved/inner/file"), ENOENT);
  EXPECT_EQ(run_tetherfs({"fsck", "--config", cluster->get_admin_config()}).exit_status, 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
