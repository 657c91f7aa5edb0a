// The effects of fallocate(2) on a file's mode and times.
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

const Credentials kUser{.uid = 1001, .gid = 2001};

using MountFallocateTest = MountNameTest;

TEST_F(MountFallocateTest, KeepSizeAdvancesTheModificationTimeAndClearsSetuid) {
  write_text_file(b / "file", "data");
  ASSERT_EQ(get_errno(chmod((b / "file").c_str(), 06777)), 0);
  const auto initial_time = fs::last_write_time(b / "file");
  run_as(kUser, [&] {
    const FileDescriptor file = open_file(a / "file", O_WRONLY);
    EXPECT_EQ(get_errno(fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, 100)), 0);
  });
  EXPECT_GT(fs::last_write_time(b / "file"), initial_time);
  EXPECT_EQ(get_stat(b / "file").st_mode & ALLPERMS, 0777);
  EXPECT_EQ(read_content(b / "file"), "data");
}

TEST_F(MountFallocateTest, RootKeepsSetuidThroughAnotherUsersEarlierDescriptor) {
  write_text_file(b / "file", "");
  fs::permissions(b / "file", fs::perms::all);
  FileDescriptor file;
  run_as(kUser, [&] { file = open_file(a / "file", O_WRONLY); });
  ASSERT_EQ(get_errno(fchmod(file.get(), 04777)), 0);
  ASSERT_EQ(get_errno(fallocate(file.get(), 0, 0, 1)), 0);
  EXPECT_EQ(get_stat(b / "file").st_mode & ALLPERMS, 04777);
  ASSERT_EQ(write(file.get(), "x", 1), 1);
  ASSERT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(get_stat(b / "file").st_mode & ALLPERMS, 04777);
  run_as(kUser, [&] { ASSERT_EQ(write(file.get(), "y", 1), 1); });
  ASSERT_EQ(write(file.get(), "z", 1), 1);
  ASSERT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(get_stat(b / "file").st_mode & ALLPERMS, 0777);
}

}  // namespace
}  // namespace tetherfs::cluster_test
