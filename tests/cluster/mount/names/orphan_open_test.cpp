// A caller outside the daemon's PID namespace opens a file that another client removes.
#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

class MountOrphanOpenTest : public MountNameTest {
 protected:
  MountOrphanOpenTest() { pid_namespace = PidNamespace::kOwn; }

  [[nodiscard]] int try_open_removed_file(const char* name) const {
    write_text_file(b / name, "data");
    const FileDescriptor cached_inode = open_file(a / name, O_PATH);
    KernelHandle handle(a / name);
    std::filesystem::remove(b / name);
    return get_errno(handle.open_on(a).get());
  }
};

TEST_F(MountOrphanOpenTest, HandleOfARemovedFileIsStale) {
  for (const char* name : {"first", "second"}) EXPECT_EQ(try_open_removed_file(name), ESTALE);
}

TEST_F(MountOrphanOpenTest, HandleIsStaleAfterAnotherUsersRefusalForTheSameName) {
  write_text_file(b / "file", "");
  const FileDescriptor removed_file = open_file(a / "file", O_PATH);
  std::filesystem::remove(b / "file");
  run_as({.uid = 1001, .gid = 2001}, [&] {
    ASSERT_EQ(try_open(fmt::format("/proc/self/fd/{}", removed_file.get()), O_RDONLY), ESTALE);
  });
  EXPECT_EQ(try_open_removed_file("file"), ESTALE);
}

TEST_F(MountOrphanOpenTest, ConcurrentOpensSucceedWhileTheNameIsReplaced) {
  const auto client = create_client(*cluster);
  write_text_file(b / "result", "");
  const auto start_replacements = [&](const char* name) {
    return start_loop([&client, name] {
      ASSERT_TRUE(client->create_file(kRootId, name));
      ASSERT_TRUE(client->rename(kRootId, name, kRootId, "result"));
    });
  };
  const std::jthread first_writer = start_replacements("first");
  const std::jthread second_writer = start_replacements("second");
  run_concurrently(4, [&](int /*index*/) {
    for (int round = 0; round < 300; ++round) ASSERT_EQ(try_open(a / "result", O_RDONLY), 0);
  });
}

using KnownIssueOrphanOpenTest = MountOrphanOpenTest;

TEST_F(KnownIssueOrphanOpenTest, HandleOpensARemovedFileAfterARefusalForTheSameName) {
  expect_known_issue_in_any_round("the handle opens the removed file",
                                  [&](const std::string& name) {
                                    EXPECT_EQ(try_open_removed_file(name.c_str()), ESTALE);
                                    return try_open_removed_file(name.c_str()) == 0;
                                  });
}

}  // namespace
}  // namespace tetherfs::cluster_test
