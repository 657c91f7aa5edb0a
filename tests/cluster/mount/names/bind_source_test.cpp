// Bind mounts of files that lose their last name, as container runtimes make them.
#include <sys/mount.h>

#include <gmock/gmock.h>

#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountBindSourceTest : public MountNameTest {
 protected:
  MountBindSourceTest() : MountNameTest({"--orphan-grace-seconds", "3"}) {}

  // Returns a file outside the mounts.
  [[nodiscard]] fs::path create_target() const {
    const fs::path target = a.parent_path() / "target";
    write_text_file(target, "covered");
    return target;
  }

  // Nothing retains this orphan, so it shows when the collector has passed all earlier ones.
  void wait_for_collection() const {
    write_text_file(a / "unopened", "");
    const FileDescriptor unopened = open_file(a / "unopened", O_PATH);
    fs::remove(a / "unopened");
    ASSERT_TRUE(wait_until([&] { return try_fstat(unopened) == ESTALE; }));
  }
};

TEST_F(MountBindSourceTest, RemovedOrReplacedSourceKeepsItsContent) {
  const fs::path target = create_target();
  for (const fs::path& changer : {a, b}) {
    for (const bool is_replaced : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, is_replaced {}", changer.string(), is_replaced));
      write_text_file(a / "new", "new");
      fs::remove(a / "source");
      write_text_file(a / "source", "old");
      const auto bind_mount = create_bind_mount(a / "source", target);
      if (is_replaced) {
        fs::rename(changer / "new", changer / "source");
      } else {
        fs::remove(changer / "source");
      }
      EXPECT_EQ(read_content(target), "old");
      EXPECT_EQ(fs::exists(a / "source"), is_replaced);
      write_text_file(target, "rewritten");
      EXPECT_EQ(read_content(target), "rewritten");
    }
  }
}

TEST_F(MountBindSourceTest, SourceInAnotherMountNamespaceOutlivesTheGracePeriod) {
  const fs::path target = create_target();
  write_text_file(a / "source", "old");
  const FileDescriptor source = open_file(a / "source", O_PATH);
  run_concurrently(1, [&](int /*index*/) {
    ASSERT_EQ(get_errno(unshare(CLONE_NEWNS)), 0);
    ASSERT_EQ(get_errno(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr)), 0);
    const auto bind_mount = create_bind_mount(a / "source", target);
    const Process container({"sleep", "300"});
    fs::remove(b / "source");
    wait_for_collection();
    EXPECT_EQ(read_content(target), "old");
  });

  EXPECT_TRUE(wait_until([&] { return try_fstat(source) == ESTALE; }));
}

TEST_F(MountBindSourceTest, HandleOfARemovedSourceIsStale) {
  const fs::path target = create_target();
  write_text_file(a / "source", "old");
  KernelHandle handle(a / "source");
  const auto bind_mount = create_bind_mount(a / "source", target);
  fs::remove(b / "source");

  EXPECT_EQ(read_content(target), "old");
  EXPECT_EQ(get_errno(handle.open_on(open_file(a, O_RDONLY)).get()), ESTALE);
}

}  // namespace
}  // namespace tetherfs::cluster_test
