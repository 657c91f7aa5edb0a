#include <sys/xattr.h>
#include <unistd.h>

#include <gmock/gmock.h>

#include "base/namespace_limits.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::string_literals;

int try_set(const fs::path& path, const char* name, const std::string& value, int flags = 0) {
  return get_errno(lsetxattr(path.c_str(), name, value.data(), value.size(), flags));
}

int try_get(const fs::path& path, const char* name, std::size_t max_bytes = 0) {
  std::string value(max_bytes, '\0');
  return get_errno(lgetxattr(path.c_str(), name, value.data(), value.size()));
}

// `read_bytes(buffer, size)` is getxattr or listxattr. Asks for the size first.
std::string read_sized(const std::function<ssize_t(char*, std::size_t)>& read_bytes) {
  std::string bytes(std::max<ssize_t>(read_bytes(nullptr, 0), 0), '\0');
  EXPECT_EQ(read_bytes(bytes.data(), bytes.size()), bytes.size());
  return bytes;
}

std::string get_xattr(const fs::path& path, const char* name) {
  return read_sized(
      [&](char* buffer, std::size_t size) { return getxattr(path.c_str(), name, buffer, size); });
}

std::string list_xattrs(const fs::path& path) {
  return read_sized(
      [&](char* buffer, std::size_t size) { return listxattr(path.c_str(), buffer, size); });
}

using MountXattrTest = MountTest;

TEST_F(MountXattrTest, ChangesAreVisibleOnAnotherMount) {
  write_text_file(a / "f", "");
  EXPECT_EQ(try_get(b / "f", "user.x"), ENODATA);
  EXPECT_EQ(try_set(a / "f", "user.x", "v", XATTR_REPLACE), ENODATA);
  EXPECT_EQ(try_set(a / "f", "user.x", "a\0b"s, XATTR_CREATE), 0);
  EXPECT_EQ(try_set(b / "f", "user.x", "v", XATTR_CREATE), EEXIST);
  EXPECT_EQ(try_set(a / "f", "user.y", ""), 0);
  EXPECT_EQ(get_xattr(b / "f", "user.x"), "a\0b"s);
  EXPECT_EQ(get_xattr(b / "f", "user.y"), "");
  EXPECT_EQ(try_get(b / "f", "user.x", 2), ERANGE);
  EXPECT_EQ(list_xattrs(b / "f"), "user.x\0user.y\0"s);

  EXPECT_EQ(get_errno(removexattr((a / "f").c_str(), "user.x")), 0);
  EXPECT_EQ(get_errno(removexattr((b / "f").c_str(), "user.x")), ENODATA);
  EXPECT_EQ(list_xattrs(b / "f"), "user.y\0"s);
}

TEST_F(MountXattrTest, StoresTheLargestValueUntilTheObjectIsFull) {
  const std::string value(kMaxXattrValueBytes, 'v');
  EXPECT_EQ(try_set(a, "user.first", value), 0);
  EXPECT_EQ(try_set(a, "user.second", value), ENOSPC);
  EXPECT_EQ(get_xattr(b, "user.first"), value);
}

TEST_F(MountXattrTest, RefusesOtherNamespacesWithoutAServer) {
  const FileDescriptor file = open_file(a / "f", O_RDWR | O_CREAT);
  cluster->stop();
  for (const char* name : {"security.capability", "security.selinux", "system.nfs4_acl"}) {
    EXPECT_EQ(get_errno(fgetxattr(file.get(), name, nullptr, 0)), EOPNOTSUPP) << name;
  }
  cluster->start();
  EXPECT_EQ(try_set(a / "f", "other.x", "v"), EOPNOTSUPP);
}

}  // namespace
}  // namespace tetherfs::cluster_test
