// chown(path, -1, -1), which the kernel sends as a SETATTR without fields.
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

using MountEmptyChownTest = MountNameTest;

TEST_F(MountEmptyChownTest, NonOwnerIsRefusedOnlyIfTheModeWouldChange) {
  const Credentials member{.uid = 1001, .gid = 0};
  const Credentials non_member{.uid = 1001, .gid = 2001};
  write_text_file(b / "file", "");
  create_directories({"directory"});
  const auto try_chown = [&](const char* name, mode_t mode, const Credentials& caller) {
    EXPECT_EQ(get_errno(chmod((b / name).c_str(), mode)), 0);
    int error = 0;
    run_as(caller, [&] { error = get_errno(chown((a / name).c_str(), -1, -1)); });
    EXPECT_EQ(get_stat(b / name).st_mode & ALLPERMS, mode);
    return error;
  };
  EXPECT_EQ(try_chown("file", 04777, member), EPERM);
  EXPECT_EQ(try_chown("file", 02755, member), EPERM);
  EXPECT_EQ(try_chown("file", 02644, non_member), EPERM);
  EXPECT_EQ(try_chown("file", 02644, member), 0);
  EXPECT_EQ(try_chown("file", 0755, non_member), 0);
  EXPECT_EQ(try_chown("directory", 02755, non_member), 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
