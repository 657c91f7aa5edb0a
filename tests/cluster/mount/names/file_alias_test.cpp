// For a caller outside the daemon's PID namespace, each name of a file has its own inode.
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
