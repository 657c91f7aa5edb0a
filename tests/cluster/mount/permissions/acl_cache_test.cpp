// Mount b changes ACLs that mount a has read.
#include <sys/xattr.h>

#include <string>

#include "cluster/mount/support/mount_name_fixture.h"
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
