// Mount b changes ACLs that mount a has read.
#include <sys/xattr.h>

#include <atomic>
#include <string>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/run_as.h"
#include "tetherfs/acl.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

std::string make_user_acl(std::uint32_t uid) {
  using enum AclTag;
  return encode_acl({{kOwner, 0, 7}, {kUser, uid, 7}, {kOwningGroup}, {kMask, 0, 7}, {kOther}});
}

void set_user_acl(const fs::path& path, const std::string& name, std::uint32_t uid) {
  const std::string acl = make_user_acl(uid);
  ASSERT_EQ(get_errno(setxattr(path.c_str(), name.c_str(), acl.data(), acl.size(), 0)), 0);
}

// Returns an empty string if there is none.
std::string read_acl(const fs::path& path, const std::string& name) {
  std::string acl(1024, '\0');
  acl.resize(std::max<ssize_t>(getxattr(path.c_str(), name.c_str(), acl.data(), acl.size()), 0));
  return acl;
}

using MountAclCacheTest = MountNameTest;

TEST_F(MountAclCacheTest, DescriptorGivesEachRemoteChange) {
  create_directories({"access", "default"});
  write_text_file(b / "file", "");
  for (const auto& [path, acl_name] : {std::pair("file", kAccessAclName),
                                       {"access", kAccessAclName},
                                       {"default", kDefaultAclName}}) {
    const std::string name(acl_name);
    const FileDescriptor object = open_file(a / path, O_RDONLY);
    const fs::path descriptor_path = fmt::format("/proc/self/fd/{}", object.get());
    EXPECT_EQ(read_acl(descriptor_path, name), "");
    for (const std::uint32_t uid : {1001, 1002}) {
      set_user_acl(b / path, name, uid);
      EXPECT_EQ(read_acl(descriptor_path, name), make_user_acl(uid)) << path;
    }
  }
}

TEST_F(MountAclCacheTest, NewNameGivesTheCurrentAcl) {
  const std::string name(kAccessAclName);
  write_text_file(b / "output.tmp", "");
  set_user_acl(b / "output.tmp", name, 1001);
  ASSERT_EQ(read_acl(a / "output.tmp", name), make_user_acl(1001));
  set_user_acl(b / "output.tmp", name, 1002);
  fs::rename(b / "output.tmp", b / "output");
  EXPECT_EQ(read_acl(a / "output", name), make_user_acl(1002));
}

// The user is in the first group, which the owning group's entry admits only in the second state.
TEST_F(MountAclCacheTest, AccessCheckCombinesNoGroupWithTheAclOfAnotherState) {
  using enum AclTag;
  const Credentials user{.uid = 1001, .gid = 2001};
  const fs::path path = b / "file";
  const auto set_state = [&](gid_t group, std::uint32_t group_permissions) {
    const std::string acl = encode_acl({{kOwner, 0, 6},
                                        {kUser, 1002, 4},
                                        {kOwningGroup, 0, group_permissions},
                                        {kMask, 0, 4},
                                        {kOther}});
    ASSERT_EQ(get_errno(chown(path.c_str(), 0, group)), 0);
    ASSERT_EQ(
        get_errno(setxattr(path.c_str(), "system.posix_acl_access", acl.data(), acl.size(), 0)), 0);
  };
  write_text_file(path, "");
  set_state(user.gid, 0);
  const FileDescriptor file = open_file(a / "file", O_PATH);
  const auto check_access = [&] {
    return get_errno(syscall(SYS_faccessat2, file.get(), "", R_OK, AT_EMPTY_PATH));
  };
  std::atomic<int> check_count = 0;
  const std::jthread checker([&](const std::stop_token& stop) {
    run_as(user, [&] {
      for (; !stop.stop_requested(); ++check_count) EXPECT_EQ(check_access(), EACCES);
    });
  });
  const auto wait_for_checks = [&] {
    const int initial_count = check_count;
    ASSERT_TRUE(wait_until([&] { return check_count > initial_count + 2; }));
  };
  for (int round = 0; round < 12; ++round) {
    wait_for_checks();
    {
      const auto pause = pause_daemon(mount_a->get_pid());
      set_state(user.gid + 1, 4);
    }
    wait_for_checks();
    set_state(user.gid + 1, 0);
    set_state(user.gid, 0);
  }
  run_as({.uid = 1002, .gid = 2002}, [&] { EXPECT_EQ(check_access(), 0); });
}

// Each of those reads makes the kernel discard the replies to concurrent GETATTRs.
TEST_F(MountAclCacheTest, RemoteTruncationAndChmodArriveDuringALoopOfAclReads) {
  write_text_file(b / "file", std::string(100'000, 'x'));
  const FileDescriptor file = open_file(a / "file", O_RDONLY);
  std::array<std::jthread, 4> readers;
  for (std::jthread& reader : readers) {
    reader = start_loop([&] { fgetxattr(file.get(), "system.posix_acl_access", nullptr, 0); });
  }
  for (int round = 1; round <= 10; ++round) {
    const off_t size = 100'000 - round * 5000;
    fs::resize_file(b / "file", size);
    ASSERT_EQ(lseek(file.get(), 0, SEEK_END), size);
    const bool is_executable = round % 2 == 0;
    ASSERT_EQ(get_errno(chmod((b / "file").c_str(), is_executable ? 0755 : 0644)), 0);
    ASSERT_EQ(get_errno(access((a / "file").c_str(), X_OK)), is_executable ? 0 : EACCES);
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
