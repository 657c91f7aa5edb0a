// For a caller outside the daemon's PID namespace, each name of a file has its own inode.
#include <sys/ioctl.h>
#include <sys/uio.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

class MountFileAliasTest : public MountNameTest {
 protected:
  MountFileAliasTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(MountFileAliasTest, HandleOfASecondNameOpensOnAnotherMountUntilTheRemoval) {
  write_text_file(b / "first", "old");
  const FileDescriptor cached_inode = open_file(a / "first", O_PATH);
  std::filesystem::rename(b / "first", b / "second");
  KernelHandle handle(a / "second");
  remount_b();
  EXPECT_EQ(read_content(b / "second"), "old");
  ASSERT_EQ(write(handle.open_on(open_file(b, O_RDONLY), O_WRONLY).get(), "newer", 5), 5);
  for (const auto& mountpoint : {a, b}) EXPECT_EQ(read_content(mountpoint / "second"), "newer");
  std::filesystem::remove(a / "second");
  EXPECT_EQ(get_errno(handle.open_on(b).get()), ESTALE);
}

// Mount a has two names of a file of 3 bytes.
class MountAliasSizeTest : public MountFileAliasTest {
 protected:
  MountAliasSizeTest() { server_count = 1; }

  FileDescriptor open_first_name(int flags) const {
    write_text_file(b / "first", "aaa");
    std::filesystem::create_hard_link(b / "first", b / "second");
    return open_file(a / "first", flags);
  }
};

TEST_F(MountAliasSizeTest, KernelSizeFollowsEachChangeThroughAnotherName) {
  const FileDescriptor reader = open_first_name(O_RDONLY);
  // FIONREAD sends no upcall. Like sendfile(2), it uses i_size.
  const auto get_kernel_size = [&] {
    int byte_count = -1;
    EXPECT_EQ(get_errno(ioctl(reader.get(), FIONREAD, &byte_count)), 0);
    return byte_count;
  };
  ASSERT_EQ(try_write(open_file(a / "second", O_WRONLY | O_APPEND), "b"), 0);
  EXPECT_EQ(get_kernel_size(), 4);
  const FileDescriptor writer = open_file(a / "second", O_RDWR);
  ASSERT_EQ(pwrite(writer.get(), "c", 1, 9), 1);
  EXPECT_EQ(get_kernel_size(), 10);
  ASSERT_EQ(get_errno(fallocate(writer.get(), 0, 0, 20)), 0);
  EXPECT_EQ(get_kernel_size(), 20);
  std::filesystem::resize_file(a / "second", 2);
  EXPECT_EQ(get_kernel_size(), 2);
  ASSERT_EQ(try_open(a / "second", O_WRONLY | O_TRUNC), 0);
  EXPECT_EQ(get_kernel_size(), 0);
}

TEST_F(MountAliasSizeTest, WriteAtTheOldEndSucceedsAfterATruncationThroughAnotherName) {
  const FileDescriptor file = open_first_name(O_WRONLY);
  std::filesystem::resize_file(a / "second", 1);
  ASSERT_EQ(get_errno(pwrite(file.get(), "b", 1, 3)), 0);
  EXPECT_EQ(read_content(a / "first"), std::string("a\0\0b", 4));
}

TEST_F(MountAliasSizeTest, AppendFlagFollowsAWriteThroughAnotherName) {
  const FileDescriptor file = open_first_name(O_WRONLY);
  ASSERT_EQ(pwrite(open_file(a / "second", O_WRONLY).get(), "b", 1, 4), 1);
  std::string data = "c";
  const iovec part{data.data(), data.size()};
  ASSERT_EQ(get_errno(pwritev2(file.get(), &part, 1, 0, RWF_APPEND)), 0);
  EXPECT_EQ(read_content(a / "first"), std::string("aaa\0bc", 6));
}

using KnownIssueFileAliasTest = MountFileAliasTest;

TEST_F(KnownIssueFileAliasTest, MappingThroughTheHandleOfASecondLinkIsNotCoherent) {
  // The kernel may write back and drop both pages at any time.
  expect_known_issue_in_any_round(
      "a mapping misses a store on the same mount", [&](const std::string& name) {
        const std::string link = name + "-link";
        write_text_file(b / name, "old");
        std::filesystem::create_hard_link(b / name, b / link);
        const SharedMapping first(open_file(a / name, O_RDWR), 3);
        const SharedMapping second(KernelHandle(a / link).open_on(open_file(a, O_RDONLY), O_RDWR),
                                   3);
        EXPECT_EQ(second.get_bytes(), "old");
        first.store("new");
        return second.get_bytes() == "old";
      });
}

}  // namespace
}  // namespace tetherfs::cluster_test
