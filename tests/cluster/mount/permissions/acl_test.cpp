#include "tetherfs/acl.h"

#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <filesystem>
#include <string>
#include <thread>

#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using enum AclTag;

constexpr std::uint32_t kOwningGid = 3000;
constexpr std::uint32_t kNamedGid = 3001;
const Credentials kOwningMember{.uid = 1001, .gid = 2001, .supplementary_groups = {kOwningGid}};
const Credentials kNamedMember{.uid = 1002, .gid = 2002, .supplementary_groups = {kNamedGid}};

// The mode is 0770 for all arguments.
std::string make_acl(std::uint32_t owning_permissions, std::uint32_t named_permissions) {
  return encode_acl({{kOwner, 0, 7},
                     {kOwningGroup, 0, owning_permissions},
                     {kGroup, kNamedGid, named_permissions},
                     {kMask, 0, 7},
                     {kOther}});
}

int set_acl(const fs::path& path, const std::string& acl, std::string_view name = kAccessAclName) {
  return get_errno(setxattr(path.c_str(), std::string(name).c_str(), acl.data(), acl.size(), 0));
}

std::string get_acl(const fs::path& path, std::string_view name = kAccessAclName) {
  std::string acl(1024, '\0');
  acl.resize(std::max<ssize_t>(
      getxattr(path.c_str(), std::string(name).c_str(), acl.data(), acl.size()), 0));
  return acl;
}

int open_as(const Credentials& user, const fs::path& path, int flags = O_RDONLY) {
  int error = 0;
  run_as(user, [&] { error = try_open(path, flags); });
  return error;
}

class MountAclTest : public MountTest, public testing::WithParamInterface<PidNamespace> {
 protected:
  MountAclTest() { pid_namespace = GetParam(); }

  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped() || geteuid() != 0) GTEST_SKIP() << "changing credentials requires root";
    fs::create_directories(a / "top/shared");
    write_text_file(a / "top/shared/file", "content");
    for (const char* path : {"top/shared", "top/shared/file"}) {
      ASSERT_EQ(get_errno(chown((a / path).c_str(), 0, kOwningGid)), 0);
      ASSERT_EQ(set_acl(a / path, make_acl(0, 7)), 0);
    }
  }

  CommandResult run_as_admin(Arguments arguments) {
    arguments.insert(arguments.end(), {"--config", cluster->get_admin_config()});
    return run_tetherfs(arguments);
  }
};

TEST_P(MountAclTest, ChangeThatKeepsTheModeAppliesAtOnceOnAnotherMountAndInASealedTree) {
  const fs::path file = b / "top/shared/file";
  ASSERT_EQ(set_acl(a / "top/shared", make_acl(0, 6), kDefaultAclName), 0);
  EXPECT_EQ(open_as(kOwningMember, b / "top/shared/new", O_CREAT), EACCES);
  EXPECT_EQ(open_as(kNamedMember, b / "top/shared/new", O_CREAT), 0);
  EXPECT_NE(get_acl(a / "top/shared/new"), "");
  cluster->kill_server(1);
  for (const char* path : {"top/shared", "top/shared/file"}) {
    for (const std::uint32_t permissions : {0, 7, 0, 7}) {
      ASSERT_EQ(set_acl(a / path, make_acl(0, permissions)), 0);
      for (int count = 0; count < 20; ++count) {
        ASSERT_EQ(open_as(kNamedMember, file, O_RDWR), permissions == 0 ? EACCES : 0) << path;
      }
    }
  }

  const FileDescriptor pinned_inode = open_file(file, O_RDONLY);
  ASSERT_EQ(open_as(kNamedMember, file), 0);
  ASSERT_EQ(set_acl(a / "top/shared", make_acl(7, 7)), 0);
  ASSERT_EQ(set_acl(a / "top/shared/file", make_acl(7, 0)), 0);
  fs::rename(a / "top/shared/file", a / "top/shared/renamed");
  ASSERT_THAT(run_as_admin({"fs", "seal", "/top"}), has_exit_status(0));
  for (int count = 0; count < 2; ++count) {
    run_as(kNamedMember,
           [&] { EXPECT_EQ(get_errno(access((b / "top/shared/renamed").c_str(), R_OK)), EACCES); });
    EXPECT_EQ(open_as(kOwningMember, b / "top/shared/renamed"), 0);
  }
}

TEST_P(MountAclTest, ImportAndRestoreKeepAclsAndAddNone) {
  ASSERT_EQ(set_acl(a / "top", make_acl(7, 7), kDefaultAclName), 0);
  write_text_file(a / "top/shared/plain", "");
  ASSERT_EQ(set_acl(a / "top/shared", make_acl(1, 2), kDefaultAclName), 0);
  const auto expect_acls = [&] {
    EXPECT_EQ(get_acl(b / "top/copy"), make_acl(0, 7));
    EXPECT_EQ(get_acl(b / "top/copy", kDefaultAclName), make_acl(1, 2));
    EXPECT_EQ(get_acl(b / "top/copy/file"), make_acl(0, 7));
    EXPECT_EQ(listxattr((b / "top/copy/plain").c_str(), nullptr, 0), 0);
  };
  ASSERT_THAT(run_as_admin({"fs", "import", a / "top/shared", "/top/copy"}), has_exit_status(0));
  expect_acls();
  ASSERT_THAT(run_as_admin({"configure", "--trash-purge-percent", "100"}), has_exit_status(0));
  ASSERT_THAT(run_as_admin({"project", "create", "/top", "top", "--wait"}), has_exit_status(0));
  fs::remove_all(a / "top/copy");
  ASSERT_THAT(run_as_admin({"trash", "restore", "/top", "--since", "1d"}), has_exit_status(0));
  expect_acls();
  EXPECT_THAT(run_as_admin({"fsck"}), has_exit_status(0));
}

// The kernel reads the mode and the ACL in two upcalls, and its threads share both results.
TEST_P(MountAclTest, RemovalNeverGivesTheOwningGroupTheOldMask) {
  const std::string private_acl = encode_acl({{kOwner, 0, 7}, {kOwningGroup}, {kOther}});
  std::atomic<bool> is_finished = false;
  const std::jthread changer([&] {
    for (int count = 0; count < 200; ++count) {
      EXPECT_EQ(set_acl(a / "top/shared", count % 2 == 0 ? private_acl : make_acl(0, 7)), 0);
    }
    is_finished = true;
  });
  run_concurrently(4, [&](int /*thread*/) {
    run_as(kOwningMember, [&] {
      while (!is_finished) ASSERT_EQ(get_errno(access((b / "top/shared").c_str(), R_OK)), EACCES);
    });
  });
  ASSERT_EQ(set_acl(b / "top/shared/file", private_acl), 0);
  EXPECT_EQ(get_acl(b / "top/shared/file"), "");
}

TEST_P(MountAclTest, ServersEnforceExistingAclsAndRefuseNewOnesWhileTheyAreOff) {
  ASSERT_THAT(run_as_admin({"configure", "--acls", "off"}), has_exit_status(0));
  EXPECT_EQ(set_acl(a / "top/shared", make_acl(7, 7)), EOPNOTSUPP);
  remount_b();
  EXPECT_EQ(read_content(b / "top/shared/file"), "content");
  EXPECT_EQ(get_acl(b / "top/shared"), make_acl(0, 7));
  EXPECT_EQ(open_as(kOwningMember, b / "top/shared/file"), EACCES);
  if (GetParam() == PidNamespace::kShared) mount_a->restart_daemon();
  EXPECT_EQ(open_as(kNamedMember, a / "top/shared/file"), 0);
}

TEST_P(MountAclTest, DeniedGroupResolvesNoNameWhileAclsAreOff) {
  fs::create_directories(a / "top/shared/inner");
  ASSERT_EQ(set_acl(a / "top/shared", make_acl(0, 7)), 0);
  ASSERT_THAT(run_as_admin({"configure", "--acls", "off"}), has_exit_status(0));
  remount_b();
  const auto expect_refusal_after_use = [&] {
    for (int count = 0; count < 20; ++count) {
      ASSERT_EQ(try_stat(b / "top/shared/inner"), 0);
      ASSERT_EQ(open_as(kOwningMember, b / "top/shared/inner", O_PATH), EACCES);
    }
  };
  expect_refusal_after_use();
  ASSERT_THAT(run_as_admin({"fs", "seal", "/top"}), has_exit_status(0));
  expect_refusal_after_use();
}

// No server checks the open of a FIFO.
TEST_P(MountAclTest, OwningGroupLacksTheMaskOfAFifoWhileAclsAreOff) {
  ASSERT_EQ(get_errno(mkfifo((a / "fifo").c_str(), S_IRUSR)), 0);
  ASSERT_EQ(get_errno(chown((a / "fifo").c_str(), 0, kOwningGid)), 0);
  ASSERT_EQ(set_acl(a / "fifo", make_acl(0, 7)), 0);
  ASSERT_THAT(run_as_admin({"configure", "--acls", "off"}), has_exit_status(0));
  remount_b();
  EXPECT_EQ(open_as(kOwningMember, b / "fifo", O_RDWR), EACCES);
  EXPECT_EQ(open_as(kNamedMember, b / "fifo", O_RDWR), 0);
}

INSTANTIATE_TEST_SUITE_P(Namespaces, MountAclTest,
                         testing::Values(PidNamespace::kShared, PidNamespace::kOwn),
                         [](const auto& test) {
                           return test.param == PidNamespace::kOwn ? "Own" : "Shared";
                         });

}  // namespace
}  // namespace tetherfs::cluster_test
