// For a caller outside the daemon's PID namespace, each name of a file has its own inode.
#include "cluster/kernel_handle.h"
#include "cluster/mount_name_fixture.h"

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

}  // namespace
}  // namespace tetherfs::cluster_test
