// The kernel does not check the permissions of a file that a CREATE returns.
#include <sys/xattr.h>

#include <atomic>
#include <thread>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_threads.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/support/run_as.h"
#include "tetherfs/acl.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountCreateRaceTest : public ProxiedMountTest,
                            public testing::WithParamInterface<PidNamespace> {
 protected:
  MountCreateRaceTest() {
    pid_namespace = GetParam();
    server_count = 1;
  }

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "other users require root";
    ProxiedMountTest::SetUp();
    if (IsSkipped()) return;
    fs::create_directory(b / "shared");
    const std::string acl = encode_acl({{.tag = AclTag::kOwner, .permissions = 7},
                                        {.tag = AclTag::kOwningGroup},
                                        {.tag = AclTag::kGroup, .id = 3001, .permissions = 7},
                                        {.tag = AclTag::kGroup, .id = 3002, .permissions = 7},
                                        {.tag = AclTag::kMask, .permissions = 7},
                                        {.tag = AclTag::kOther}});
    ASSERT_EQ(
        setxattr((b / "shared").c_str(), "system.posix_acl_access", acl.data(), acl.size(), 0), 0);
  }

  // Opens a name with O_CREAT. Between its LOOKUP and its CREATE, the other mount gives that name
  // to a file of the group 3002 with `mode`.
  int open_during_publication(const Credentials& user, mode_t mode, bool has_capabilities = false,
                              int flags = O_RDWR) {
    fs::remove(b / "shared/result");
    write_text_file(b / "tmp", "secret");
    EXPECT_EQ(get_errno(chown((b / "tmp").c_str(), 1002, 3002)), 0);
    EXPECT_EQ(get_errno(chmod((b / "tmp").c_str(), mode)), 0);
    std::atomic<bool> has_create = false;
    proxy->discard_frames([&](const ClusterProxy::Frame& frame) {
      if (!frame.envelope.request().mutation().has_create()) return false;
      has_create = true;
      return true;
    });
    const std::jthread publisher([&] {
      EXPECT_TRUE(wait_until([&] { return has_create.load(); }));
      EXPECT_EQ(try_rename(b / "tmp", b / "shared/result"), 0);
      proxy->heal();
    });
    int error = 0;
    run_as(user, [&] {
      if (!has_capabilities) drop_capabilities();
      error = try_open(a / "shared/result", O_CREAT | flags);
    });
    return error;
  }
};

INSTANTIATE_TEST_SUITE_P(Namespaces, MountCreateRaceTest,
                         testing::Values(PidNamespace::kShared, PidNamespace::kOwn));

TEST_P(MountCreateRaceTest, OnlyTheCallersGroupsCount) {
  const Credentials outsider{.uid = 1001, .gid = 2001, .supplementary_groups = {3001}};
  const Credentials member{.uid = 1001, .gid = 2001, .supplementary_groups = {3002}};
  EXPECT_EQ(open_during_publication(outsider, 0660), EACCES);
  EXPECT_EQ(open_during_publication(member, 0660), 0);
  EXPECT_EQ(open_during_publication(member, 0606), EACCES);
}

TEST_P(MountCreateRaceTest, RootNeedsItsCapabilities) {
  EXPECT_EQ(open_during_publication({}, 0660), EACCES);
  EXPECT_EQ(open_during_publication({}, 0660, /*has_capabilities=*/true), 0);
}

// Its daemons get a mount namespace in which the test can cover a sysctl's file.
class MountStickyCreateRaceTest : public MountCreateRaceTest {
 protected:
  void SetUp() override {
    if (geteuid() == 0) {
      ASSERT_EQ(get_errno(unshare(CLONE_NEWNS)), 0);
      ASSERT_EQ(get_errno(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr)), 0);
    }
    MountCreateRaceTest::SetUp();
  }
};

INSTANTIATE_TEST_SUITE_P(Namespaces, MountStickyCreateRaceTest,
                         testing::Values(PidNamespace::kShared));

TEST_P(MountStickyCreateRaceTest, ProtectedFileIsNotTruncated) {
  const fs::path level_path = cluster->get_scratch_directory() / "protected_regular";
  write_text_file(level_path, "1\n");
  const auto cover = create_bind_mount(level_path, "/proc/sys/fs/protected_regular");
  const auto open_with_truncation = [&] {
    return open_during_publication({}, 0666, /*has_capabilities=*/true, O_WRONLY | O_TRUNC);
  };
  ASSERT_EQ(get_errno(chmod((b / "shared").c_str(), 01777)), 0);
  EXPECT_EQ(open_with_truncation(), EACCES);
  EXPECT_EQ(read_text_file(b / "shared/result"), "secret");
  ASSERT_EQ(get_errno(chmod((b / "shared").c_str(), 0777)), 0);
  EXPECT_EQ(open_with_truncation(), 0);
  EXPECT_EQ(read_text_file(b / "shared/result"), "");
}

}  // namespace
}  // namespace tetherfs::cluster_test
