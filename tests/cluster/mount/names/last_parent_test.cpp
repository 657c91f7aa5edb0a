// Mount b moves and then removes the working directory of a process on mount a.
#include "cluster/mount/support/mount_name_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountLastParentTest : public MountNameTest {
 protected:
  void expect_last_parent_after_removal(const fs::path& removed_path) const {
    create_directories({"old/job", "outer/new"});
    const ino_t parent = get_stat(b / "outer/new").st_ino;
    run_in_directory(a / "old/job", [&] {
      fs::rename(b / "old/job", b / "outer/new/job");
      fs::remove_all(b / removed_path);
      EXPECT_EQ(get_stat("..").st_ino, parent);
      EXPECT_EQ(get_stat("../..").st_ino, get_stat(b / "outer").st_ino);
      EXPECT_EQ(try_open("file", O_CREAT), ENOENT);
      EXPECT_EQ(get_working_directory(), std::generic_category().message(ENOENT));
    });
  }
};

TEST_F(MountLastParentTest, DotDotIsTheLastParent) {
  expect_last_parent_after_removal("outer/new/job");
}

TEST_F(MountLastParentTest, DotDotIsTheLastParentIfThatIsRemovedToo) {
  expect_last_parent_after_removal("outer/new");
}

}  // namespace
}  // namespace tetherfs::cluster_test
