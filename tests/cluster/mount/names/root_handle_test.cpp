#include <gmock/gmock.h>

#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/build_paths.h"
#include "mount/kernel_version.h"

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

TEST_F(MountRootHandleTest, IsRefusedIfTheDaemonLacksCapSysAdmin) {
  if (mount::is_kernel_older_than("6.9")) GTEST_SKIP() << "requires FUSE_NO_EXPORT_SUPPORT";
  std::string preload_variable = make_preload_variable("no_sys_admin");
  putenv(preload_variable.data());
  absl::Cleanup remove_variable = [] { unsetenv("LD_PRELOAD"); };
  const TestMount unbound_mount(*cluster, "unbound");
  std::move(remove_variable).Invoke();
  file_handle header{};
  int mount_id = 0;
  EXPECT_EQ(get_errno(name_to_handle_at(AT_FDCWD, unbound_mount.get_path().c_str(), &header,
                                        &mount_id, /*flags=*/0)),
            EOPNOTSUPP);
  // That of the root of any other FUSE file system.
  KernelHandle handle(a);
  handle.set_identity(/*node=*/1, /*generation=*/0);
  const FileDescriptor root = open_file(unbound_mount.get_path(), O_RDONLY);
  for (const int flags : {O_RDONLY, O_PATH})
    EXPECT_EQ(get_errno(handle.open_on(root, flags).get()), ESTALE);
}

}  // namespace
}  // namespace tetherfs::cluster_test
