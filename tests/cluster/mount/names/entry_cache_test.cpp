// Calls on mount a use directories that its kernel has often looked up.
#include <sys/xattr.h>

#include <csignal>
#include <cstdio>
#include <future>
#include <latch>
#include <random>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

class MountEntryCacheTest : public MountNameTest {
 protected:
  void SetUp() override {
    MountNameTest::SetUp();
    if (!IsSkipped() && !HasFatalFailure()) create_directories({"current", "other"});
  }

  void cache_entry(const std::string& name = "current") const {
    for (int count = 0; count < 20; ++count) EXPECT_EQ(try_stat(a / name), 0);
  }

  void exchange_remotely() const {
    ASSERT_EQ(get_errno(renameat2(AT_FDCWD, (b / "current").c_str(), AT_FDCWD,
                                  (b / "other").c_str(), RENAME_EXCHANGE)),
              0);
  }

  // The open ends without an upcall for the directory.
  [[nodiscard]] ino_t resolve_current() const {
    struct statx status{};
    EXPECT_EQ(get_errno(statx(open_file(a / "current", O_PATH).get(), "",
                              AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status)),
              0);
    return status.stx_ino;
  }
};

// name_to_handle_at(2) ends with the LOOKUP of "current".
TEST_F(MountEntryCacheTest, HandleOpensAfterTheRemoteRenameOfABusyParent) {
  create_directories({"current/results"});
  KernelHandle handle(b / "current/results");
  const FileDescriptor root = open_file(a, O_RDONLY);
  cache_entry();
  std::this_thread::sleep_for(1s);
  const KernelHandle parent_handle(a / "current");
  fs::rename(b / "current", b / "published");
  EXPECT_EQ(try_fstat(handle.open_on(root)), 0);
}

TEST_F(MountEntryCacheTest, LookupOnAStoppedMountBlocksNoOtherThread) {
  const TestMount stopped_mount(*cluster, "stopped");
  const FileDescriptor stopped_root = open_file(stopped_mount.get_path(), O_RDONLY);
  KernelHandle handle(b / "other");
  cache_entry();
  std::this_thread::sleep_for(1s);
  std::jthread blocked_thread;
  std::future<void> user;
  const auto pause = pause_daemon(stopped_mount.get_pid());
  std::latch has_looked_up(1);
  blocked_thread = std::jthread([&] {
    const KernelHandle current_handle(a / "current");
    has_looked_up.count_down();
    EXPECT_TRUE(handle.open_on(stopped_root).is_open());
  });
  has_looked_up.wait();
  ASSERT_TRUE(wait_until([] { return is_waiting_for_daemon(getpid()); }));
  user = std::async(std::launch::async, [&] {
    exchange_remotely();
    EXPECT_EQ(try_stat(a / "other"), 0);
  });
  EXPECT_EQ(user.wait_for(kDefaultTimeout), std::future_status::ready);
}

TEST_F(MountEntryCacheTest, OpenDirectoryAcceptsAnAttributeAfterTheRenameOfABusyChild) {
  write_text_file(b / "file", "");
  const FileDescriptor root = open_file(a, O_RDONLY);
  cache_entry();
  ASSERT_EQ(try_open(a / "file", O_PATH), 0);
  fs::rename(b / "current", b / "renamed");
  EXPECT_EQ(get_errno(fsetxattr(root.get(), "user.state", "1", 1, /*flags=*/0)), 0);
}

TEST_F(MountEntryCacheTest, RemoteExchangeIsVisibleAtOnce) {
  for (int round = 0; round < 6; ++round) {
    const ino_t expected_inode = get_stat(b / "other").st_ino;
    cache_entry();
    exchange_remotely();
    ASSERT_EQ(resolve_current(), expected_inode) << "outdated entry";
  }
}

// The last upcall of each thread is a LOOKUP.
TEST_F(MountEntryCacheTest, ExchangeIsVisibleIfTheCallerOfALookupSendsNoFurtherUpcall) {
  const std::array<std::function<void(const std::stop_token&)>, 3> continuations{
      [](const std::stop_token&) {},
      [](const std::stop_token& stop) {
        while (!stop.stop_requested()) std::this_thread::sleep_for(50ms);
      },
      [](const std::stop_token& stop) {
        while (!stop.stop_requested()) std::this_thread::yield();
      }};
  for (const auto& continuation : continuations) {
    const ino_t expected_inode = get_stat(b / "other").st_ino;
    cache_entry();
    std::this_thread::sleep_for(500ms);
    std::latch has_looked_up(1);
    const std::jthread caller([&](const std::stop_token& stop) {
      EXPECT_NE(resolve_current(), expected_inode);
      has_looked_up.count_down();
      continuation(stop);
    });
    has_looked_up.wait();
    exchange_remotely();
    EXPECT_EQ(resolve_current(), expected_inode);
  }
}

TEST_F(MountEntryCacheTest, ParentOfAnOpenDirectoryFollowsItsMoveBetweenCachedNames) {
  create_directories({"current/job"});
  const FileDescriptor job = open_file(a / "current/job", O_PATH);
  cache_entry("current/job");
  cache_entry("other");
  fs::rename(b / "current/job", b / "other/job");

  struct stat parent{};
  ASSERT_EQ(get_errno(fstatat(job.get(), "..", &parent, /*flag=*/0)), 0);
  EXPECT_EQ(parent.st_ino, get_stat(b / "other").st_ino);
  fs::remove(b / "other/job");
  for (const char* path : {"current/job", "other/job"})
    EXPECT_EQ(try_open(a / path, O_PATH), ENOENT);
}

TEST_F(MountEntryCacheTest, ExchangeIsVisibleAfterTheDaemonWasStoppedAtARandomPoint) {
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  for (int round = 0; round < 10; ++round) {
    const ino_t expected_inode = get_stat(b / "other").st_ino;
    cache_entry();
    const std::jthread user = start_loop([&] { std::ignore = try_stat(a / "current"); });
    std::this_thread::sleep_for(1us * (random() % 300'000));
    kill(mount_a->get_pid(), SIGSTOP);
    exchange_remotely();
    const std::jthread reader([&] { EXPECT_EQ(resolve_current(), expected_inode); });
    std::this_thread::sleep_for(10ms);
    kill(mount_a->get_pid(), SIGCONT);
    for (int count = 0; count < 20; ++count) EXPECT_EQ(resolve_current(), expected_inode);
  }
}

TEST_F(MountEntryCacheTest, ExchangeIsVisibleAfterARestartOfTheDaemon) {
  const ino_t expected_inode = get_stat(b / "other").st_ino;
  cache_entry();
  mount_a->restart_daemon();
  exchange_remotely();
  EXPECT_EQ(resolve_current(), expected_inode);
}

TEST_F(MountEntryCacheTest, NewOwnerCanChmodAtOnce) {
  cache_entry();
  ASSERT_EQ(get_errno(chown((b / "current").c_str(), 1001, 2001)), 0);
  run_as({.uid = 1001, .gid = 2001},
         [&] { EXPECT_EQ(get_errno(chmod((a / "current").c_str(), 0700)), 0); });
}

TEST_F(MountEntryCacheTest, TimeoutDoesNotFollowALocalRename) {
  cache_entry();
  fs::rename(a / "current", a / "renamed");
  fs::remove(b / "renamed");
  EXPECT_EQ(try_open(a / "renamed", O_PATH), ENOENT);
}

TEST_F(MountEntryCacheTest, OneOfTwoMountsWinsTheRenameOfACachedName) {
  for (int round = 0; round < 10; ++round) {
    cache_entry();
    std::array<int, 2> errors{};
    run_concurrently(2, [&](int index) {
      const fs::path& root = index == 0 ? a : b;
      if (index == 0) std::this_thread::sleep_for(round * 100us);
      errors.at(index) = try_rename(root / "current", root / "claimed");
    });
    EXPECT_EQ(errors[0] + errors[1], ENOENT);
    fs::rename(a / "claimed", a / "current");
  }
}

TEST_F(MountEntryCacheTest, RmdirOfACachedNameMarksNoOtherDirectoryAsDeleted) {
  for (int round = 0; round < 10; ++round) {
    create_directories({"current", "other"});
    const FileDescriptor inode = open_file(a / "current", O_PATH);
    cache_entry();
    run_concurrently(2, [&](int index) {
      if (index == 0) {
        EXPECT_EQ(get_errno(rmdir((a / "current").c_str())), 0);
      } else {
        renameat2(AT_FDCWD, (b / "current").c_str(), AT_FDCWD, (b / "other").c_str(),
                  RENAME_EXCHANGE);
      }
    });
    ASSERT_EQ(try_open(a / "other/file", O_CREAT), 0);
    fs::remove(a / "other/file");
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
