// Expected failures in which a fault fails or blocks calls that do not depend on it.
#include <sys/mman.h>

#include <future>
#include <memory>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/expired_lock_fixture.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class KnownIssueLockFenceTest : public MountExpiredLockTest {};

TEST_F(KnownIssueLockFenceTest, IdleHolderFailsTheChangesOfAnotherUser) {
  if (geteuid() != 0) GTEST_SKIP() << "another user requires root";
  const Credentials user{.uid = 1001, .gid = 2001};
  const auto create_as_user = [&](const char* name) {
    int error = -1;
    run_as(user, [&] { error = get_errno(mkdir((a / "home" / name).c_str(), S_IRWXU)); });
    return error;
  };
  fs::create_directory(a / "home");
  ASSERT_EQ(get_errno(chown((a / "home").c_str(), user.uid, user.gid)), 0);
  const auto holder = std::async(std::launch::async, [&] {
    return run_command({"flock", a / "lock", "bash", "-c",
                        R"(mkdir "$1/locked"; until [ -d "$1/done" ]; do sleep 0.05; done)",
                        "holder", b});
  });
  const absl::Cleanup stop_holder = [&] {
    fs::create_directory(b / "done");
    holder.wait();
  };
  ASSERT_TRUE(wait_until([&] { return fs::exists(b / "locked"); }));
  ASSERT_EQ(create_as_user("before"), 0);
  expire_lock_of_a("lock");
  expect_known_issue(create_as_user("after") == EIO, "mkdir gives EIO");
}

class KnownIssueFalseErrorTest : public MountNameTest {
 protected:
  KnownIssueFalseErrorTest() : MountNameTest({"--partitions", "1"}) {}
};

TEST_F(KnownIssueFalseErrorTest, CrashOfAReaderWithAMappingFailsARenameAboveItsFile) {
  create_directories({"current"});
  write_text_file(b / "current/database", "x");
  const FileDescriptor file = open_file(a / "current/database", O_RDWR);
  void* address = mmap(nullptr, 1, PROT_READ, MAP_SHARED, file.get(), 0);
  ASSERT_NE(address, MAP_FAILED);
  const absl::Cleanup unmap_file = [&] { munmap(address, 1); };
  ASSERT_EQ(*static_cast<const char*>(address), 'x');
  mount_a->kill_daemon();
  expect_known_issue(try_rename(b / "current", b / "previous") == EIO, "rename gives EIO");
}

class KnownIssueSealedOutageTest : public KnownIssueFalseErrorTest {
 protected:
  KnownIssueSealedOutageTest() { server_count = 3; }
};

TEST_F(KnownIssueSealedOutageTest, PathThroughTheTopDirectoryWaitsForALeader) {
  create_directories({"top/inner"});
  write_text_file(b / "top/inner/file", "content");
  ASSERT_THAT(run_tetherfs({"fs", "seal", "--config", cluster->get_client_config(), "/top"}),
              has_exit_status(0));
  const TestMount mount(*cluster, "sealed", {"--read-only", "--subdir", "/top"});
  const fs::path path = mount.get_path() / "inner/file";
  const FileDescriptor directory = open_file(path.parent_path(), O_RDONLY);
  ASSERT_EQ(try_stat(path), 0);
  cluster->kill_server(1);
  cluster->kill_server(2);
  std::future<int> error;
  // Calls succeed until the cached attributes of the top directory expire.
  expect_known_issue_in_any_round("stat blocks", [&](const std::string& /*name*/) {
    error = std::async(std::launch::async, try_stat, path);
    return error.wait_for(std::chrono::seconds(3)) == std::future_status::timeout;
  });
  EXPECT_EQ(try_fstat(directory), 0);
  cluster->start();
  EXPECT_EQ(error.get(), 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
