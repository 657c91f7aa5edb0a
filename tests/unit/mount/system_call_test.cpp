#include "mount/cache/system_call.h"

#include <sys/syscall.h>

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace tetherfs::mount {
namespace {

SystemCall parse_call(long number) {
  return parse_system_call(
      fmt::format("{} 0xffffff9c 0x1234 0x0 0x0 0x0 0x0 0x7f0000000000 0x7f01", number));
}

TEST(SystemCallTest, OnlyListedCallsReturnNoAttributes) {
  EXPECT_FALSE(parse_call(SYS_openat).may_return_attributes);
  EXPECT_TRUE(parse_call(SYS_fstat).may_return_attributes);
  EXPECT_TRUE(parse_call(SYS_io_uring_enter).may_return_attributes);
  for (const char* line : {"", "running", "-1 0x7f00 0x7f01"}) {
    EXPECT_TRUE(parse_system_call(line).may_return_attributes);
  }
}

TEST(SystemCallTest, RegistersOfAnIoUringWorkerAreIgnored) {
  const SystemCall call =
      parse_system_call(fmt::format("{} 0xffffff9c 0x1234 0x0 0x0 0x0 0x0 0x0 0x0\n", SYS_openat));
  EXPECT_TRUE(call.may_return_attributes);
  EXPECT_FALSE(call.is_lock_free);
  EXPECT_FALSE(call.checks_last_directory);
}

TEST(SystemCallTest, CallsWithHiddenOpenFlagsMayEndWithoutAnUpcall) {
  EXPECT_TRUE(parse_call(SYS_mkdirat).checks_last_directory);
  EXPECT_FALSE(parse_call(SYS_openat2).checks_last_directory);
  EXPECT_FALSE(parse_call(SYS_io_uring_enter).checks_last_directory);
}

TEST(SystemCallTest, KernelStackSeparatesAPathWalkFromTheEndOfAStat) {
  EXPECT_EQ(parse_permission_check("[<0>] fuse_permission+0x1/0x2\n[<0>] vfs_statx+0x1/0x2"), true);
  EXPECT_EQ(parse_permission_check("[<0>] fuse_getattr+0x1/0x2 [fuse]"), false);
  EXPECT_EQ(
      parse_permission_check("[<0>] fuse_do_getattr+0x1/0x2\n[<0>] vfs_getattr_nosec+0x1/0x2"),
      false);
  EXPECT_EQ(parse_permission_check("[<0>] fuse_do_getattr+0x1/0x2"), std::nullopt);
}

TEST(SystemCallTest, NumberOfA32BitProcessIsUnknown) {
  const SystemCall call = parse_system_call(
      fmt::format("{} 0x3 0x1234 0x0 0x0 0x0 0x0 0xffd00000 0xf7f00000", SYS_fanotify_mark));
  EXPECT_EQ(call.number, std::nullopt);
  EXPECT_FALSE(call.is_lock_free);
  EXPECT_NE(call.signature, kUnknownSignature);
  EXPECT_TRUE(parse_call(SYS_fanotify_mark).is_lock_free);
}

#ifdef __x86_64__
TEST(SystemCallTest, UnambiguousNumberOfA32BitProcessIsTranslated) {
  const SystemCall call =
      parse_system_call("379 0x3 0x1234 0x1 0x0 0x0 0x10 0xffd00000 0xf7f00000");
  EXPECT_EQ(call.number, SYS_pwritev2);
  EXPECT_EQ(call.arguments.back(), 0x10);
  EXPECT_EQ(parse_system_call("342 0x3 0x1234 0x0 0x0 0x0 0x0 0xffd00000 0xf7f00000").number,
            SYS_open_by_handle_at);
}
#endif

TEST(SystemCallTest, SignatureChangesWithTheRegisters) {
  EXPECT_EQ(parse_call(SYS_linkat).signature, parse_call(SYS_linkat).signature);
  EXPECT_NE(parse_call(SYS_linkat).signature, parse_call(SYS_openat).signature);
  EXPECT_EQ(parse_system_call("").signature, kUnknownSignature);
}

TEST(SystemCallTest, OnlyAStatHasAPathAddress) {
  EXPECT_EQ(parse_call(SYS_statx).stat_path_address, 0x1234);
  EXPECT_EQ(parse_call(SYS_fstat).stat_path_address, 0);
}

TEST(SystemCallTest, PathBelowADirectoryCannotNameIt) {
  EXPECT_TRUE(is_path_below("/mnt/d/x//y/", "/mnt/d"));
  for (const char* path : {"/mnt/d", "/mnt/d//", "/mnt/d/.", "/mnt/d/x/..", "/mnt/dd/x", "d/x"}) {
    EXPECT_FALSE(is_path_below(path, "/mnt/d")) << path;
  }
}

TEST(SystemCallTest, GroupsNeedTheirWholeLine) {
  EXPECT_EQ(parse_groups("Name:\tjob\nGroups:\t5 60 4294967294 \nNStgid:\t7\n"),
            (std::vector<gid_t>{5, 60, 4'294'967'294}));
  EXPECT_EQ(parse_groups("Name:\tGroups: 1\nGroups:\t \n"), std::vector<gid_t>());
  EXPECT_EQ(parse_groups("Name:\tjob\nGroups:\t5 6"), std::nullopt);
  EXPECT_EQ(parse_groups(""), std::nullopt);
}

}  // namespace
}  // namespace tetherfs::mount
