#include <gmock/gmock.h>

#include "cluster/kernel_handle.h"
#include "cluster/mount_name_fixture.h"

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

}  // namespace
}  // namespace tetherfs::cluster_test
