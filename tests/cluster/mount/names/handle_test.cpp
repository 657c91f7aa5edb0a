#include <unistd.h>

#include <set>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStaleContent = "error: Stale file handle";

class MountHandleTest : public MountTest {
 protected:
  MountHandleTest() : MountTest({"--object-number-bits", "6", "--orphan-grace-seconds", "1"}) {}

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "open_by_handle_at requires root";
    MountTest::SetUp();
  }
};

TEST_F(MountHandleTest, ResolvesOnAnotherMountAfterRenamesAndARemount) {
  fs::create_directories(a / "x/y/z");
  write_text_file(a / "x/y/z/f", "data");
  KernelHandle file(a / "x/y/z/f");
  KernelHandle directory(a / "x/y/z");
  fs::rename(a / "x/y", a / "moved");
  EXPECT_EQ(read_content(file.open_on(b)), "data");

  remount_b();
  const FileDescriptor opened = directory.open_on(b);
  EXPECT_EQ(fs::read_symlink(fmt::format("/proc/self/fd/{}", opened.get())), b / "moved/z");
  EXPECT_EQ(read_content(file.open_on(b)), "data");
}

TEST_F(MountHandleTest, IsStaleAtOnceAfterDeletionEvenIfTheInodeIsCached) {
  for (int round = 0; round < 3; ++round) {
    write_text_file(a / "f", "old");
    KernelHandle handle(b / "f");
    fs::remove(a / "f");
    write_text_file(a / "f", "new");
    EXPECT_EQ(read_content(handle.open_on(a)), kStaleContent);
    EXPECT_EQ(read_content(handle.open_on(b)), kStaleContent);
  }
}

TEST_F(MountHandleTest, IsStaleOnAnotherFileSystem) {
  const TestCluster other_cluster(1);
  const TestMount other_mount(other_cluster, "other");
  write_text_file(a / "f", "first");
  write_text_file(other_mount.get_path() / "f", "second");
  KernelHandle handle(a / "f");
  handle.copy_node_id(KernelHandle(other_mount.get_path() / "f"));
  EXPECT_EQ(read_content(handle.open_on(other_mount.get_path())), kStaleContent);
}

TEST_F(MountHandleTest, NoIdentityRepeatsAfterAllServersCrash) {
  constexpr int kFileCount = 40;
  std::vector<KernelHandle> handles;
  std::set<ino_t> inodes;
  for (int index = 0; index < kFileCount; ++index) {
    const fs::path path = a / std::to_string(index);
    write_text_file(path, std::to_string(index));
    handles.emplace_back(path);
    inodes.insert(get_stat(path).st_ino);
    if (index % 2 == 1) fs::remove(path);
  }
  for (int server = 1; server <= cluster->get_server_count(); ++server)
    cluster->kill_server(server);
  cluster->start();

  // With 64 object numbers, the last of these files reuse those of the deleted files.
  for (int index = 0; index < kFileCount; ++index) {
    const fs::path path = a / fmt::format("new-{}", index);
    ASSERT_TRUE(wait_until([&] { return try_open(path, O_CREAT) != ENOSPC; }));
    EXPECT_TRUE(inodes.insert(get_stat(path).st_ino).second);
  }
  for (int index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(read_content(handles[index].open_on(b)),
              index % 2 == 1 ? kStaleContent : std::to_string(index));
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
