#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/build_paths.h"

namespace tetherfs::cluster_test {
namespace {

class MountRootHandleTest : public MountNameTest {};

TEST_F(MountRootHandleTest, IsStaleOnAnotherFileSystem) {
  const TestCluster other_cluster(1);
  const TestMount other_mount(other_cluster, "other");
  const FileDescriptor other_root = open_file(other_mount.get_path(), O_RDONLY);
  for (const int flags : {O_RDONLY, O_PATH}) {
    EXPECT_EQ(get_errno(KernelHandle(a).open_on(other_root, flags).get()), ESTALE);
  }
}

TEST_F(MountRootHandleTest, OpensTheRootOnEveryMountOfItsFileSystem) {
  create_directories({"child"});
  KernelHandle handle(b);
  remount_b();
  for (const std::filesystem::path& mountpoint : {a, b}) {
    EXPECT_THAT(list_names(make_relative_path(handle.open_on(mountpoint), ".")),
                testing::ElementsAre("child"));
  }
}

using KnownIssueRootHandleTest = MountRootHandleTest;

TEST_F(KnownIssueRootHandleTest, OpensAnotherFileSystemIfTheDaemonsLackCapSysAdmin) {
  const TestCluster other_cluster(1);
  std::string preload_variable = make_preload_variable("no_sys_admin");
  putenv(preload_variable.data());
  absl::Cleanup remove_variable = [] { unsetenv("LD_PRELOAD"); };
  const TestMount first_mount(*cluster, "first");
  const TestMount other_mount(other_cluster, "other");
  std::move(remove_variable).Invoke();
  write_text_file(other_mount.get_path() / "file", "other");
  const FileDescriptor root = KernelHandle(first_mount.get_path()).open_on(other_mount.get_path());
  expect_known_issue(read_content(make_relative_path(root, "file")) == "other",
                     "the root's handle opens the root of another file system");
}

}  // namespace
}  // namespace tetherfs::cluster_test
