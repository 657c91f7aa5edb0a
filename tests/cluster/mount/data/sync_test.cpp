// sync(2) and syncfs(2) on a mount.
#include <linux/capability.h>
#include <linux/major.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <future>
#include <thread>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/expired_lock_fixture.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/cluster_access.h"
#include "mount/kernel_version.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

// A call that does not wait returns long before this.
constexpr std::chrono::milliseconds kBlockedDuration{700};

constexpr std::chrono::seconds kReturnTimeout{20};

bool is_blocked(const std::future<int>& call) {
  return call.wait_for(kBlockedDuration) == std::future_status::timeout;
}

// Returns the link in /proc to the daemon's fuseblk mount and the number of its loop device.
std::pair<fs::path, unsigned> find_sync_device(pid_t daemon) {
  for (const fs::path& link : fs::directory_iterator(fmt::format("/proc/{}/fd", daemon))) {
    struct statx status{};
    if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
        S_ISDIR(status.stx_mode) && status.stx_dev_major == LOOP_MAJOR) {
      return {link, status.stx_dev_minor};
    }
  }
  throw std::runtime_error(fmt::format("daemon {} has no fuseblk mount", daemon));
}

// Returns whether a thread of `daemon` has the dirty marker open.
bool has_open_marker(pid_t daemon) {
  std::error_code error;
  for (const fs::path& thread : fs::directory_iterator(fmt::format("/proc/{}/task", daemon))) {
    for (fs::directory_iterator descriptor(thread / "fdinfo", error);
         descriptor != fs::directory_iterator(); descriptor.increment(error)) {
      const std::string text = read_text_file(descriptor->path());
      if (text.find(fmt::format("ino:\t{}\n", std::uint64_t{1} << 63)) != std::string::npos)
        return true;
    }
  }
  return false;
}

// Writes to `file` need no server. Before Linux 6.6, those to `mappable_file` do.
struct Writer {
  FileDescriptor mappable_file;
  FileDescriptor file;
};

Writer create_writer(const fs::path& path) {
  write_text_file(path, std::string(32, '-'));
  return {open_registered_writer(path), open_file(path, O_WRONLY)};
}

// The child keeps writing, and so keeps its registration.
pid_t fork_writer(const fs::path& path) {
  const pid_t child = fork();
  if (child != 0) return child;
  const int file = open(path.c_str(), O_CREAT | O_TRUNC | O_WRONLY, 0644);
  while (write(file, "data", 4) == 4) usleep(10'000);
  _exit(1);
}

void wait_for_next_write(pid_t writer) {
  const std::string path = fmt::format("/proc/{}/io", writer);
  // The first may have begun before the call.
  for (int count = 0; count < 2; ++count) {
    const std::string counters = read_text_file(path);
    ASSERT_TRUE(wait_until([&] { return read_text_file(path) != counters; }));
  }
}

enum class SyncCall : std::uint8_t { kSyncfs, kSync };

class MountSyncTest : public MountTest, public testing::WithParamInterface<SyncCall> {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only a mount of root buffers writes";
    MountTest::SetUp();
  }

  // sync(2) would also wait for the paused daemons of other tests, so it runs only in a guest.
  // Elsewhere, syncfs(2) sends the same upcall to the superblock for which sync(2) waits.
  [[nodiscard]] std::future<int> start_sync(const FileDescriptor& file) const {
    return start_sync(file, mount_a->get_pid());
  }
  // `process` is the daemon or its reaper.
  [[nodiscard]] static std::future<int> start_sync(const FileDescriptor& file, pid_t process) {
    if (GetParam() == SyncCall::kSync && secure_getenv("TETHERFS_TEST_EMULATED") != nullptr) {
      return std::async(std::launch::async, [] {
        sync();
        return 0;
      });
    }
    if (GetParam() == SyncCall::kSyncfs || mount::is_kernel_older_than("6.18"))
      return std::async(std::launch::async, [&file] { return get_errno(syncfs(file.get())); });
    return std::async(std::launch::async,
                      [root = open_file(find_sync_device(process).first, O_PATH)] {
                        const FileDescriptor directory(openat(root.get(), ".", O_RDONLY));
                        return get_errno(syncfs(directory.get()));
                      });
  }

  void pause_servers() const {
    for (const int server : {1, 2, 3}) cluster->pause_server(server);
  }
  void resume_servers() const {
    for (const int server : {1, 2, 3}) cluster->resume_server(server);
  }

  // The servers must be paused.
  void expect_wait_for_servers(std::future<int> call) const {
    EXPECT_TRUE(is_blocked(call));
    resume_servers();
    EXPECT_EQ(call.get(), 0);
  }
};

INSTANTIATE_TEST_SUITE_P(Calls, MountSyncTest, testing::Values(SyncCall::kSyncfs, SyncCall::kSync),
                         [](const auto& call) {
                           return call.param == SyncCall::kSync ? "Sync" : "Syncfs";
                         });

TEST_P(MountSyncTest, EachCallWaitsForTheBufferedWrites) {
  const auto [mappable_file, file] = create_writer(a / "f");
  for (const char* data : {"first;", "second;", "third;"}) {
    pause_servers();
    EXPECT_EQ(try_write(file, data), 0);
    expect_wait_for_servers(start_sync(file));
  }
  mount_a->kill_daemon();
  EXPECT_THAT(read_content(b / "f"), testing::StartsWith("first;second;third;"));
}

TEST_P(MountSyncTest, CallWaitsForStoresToAMapping) {
  const auto [mappable_file, file] = create_writer(a / "f");
  const SharedMapping mapping(mappable_file, 1);
  mapping.store("a");
  pause_servers();
  expect_wait_for_servers(start_sync(file));
  mount_a->kill_daemon();
  EXPECT_THAT(read_content(b / "f"), testing::StartsWith("a"));
}

TEST_P(MountSyncTest, CallInProgressContinuesToWaitAfterACrash) {
  const auto [mappable_file, file] = create_writer(a / "f");
  pause_servers();
  EXPECT_EQ(try_write(file, "data"), 0);
  std::future<int> call = start_sync(file);
  EXPECT_TRUE(is_blocked(call));
  mount_a->restart_daemon();
  expect_wait_for_servers(std::move(call));
  mount_a->kill_daemon();
  EXPECT_THAT(read_content(b / "f"), testing::StartsWith("data"));
}

TEST_P(MountSyncTest, CallWaitsForTheWritesThatASuccessorHasInherited) {
  const auto [mappable_file, file] = create_writer(a / "f");
  pause_servers();
  EXPECT_EQ(try_write(file, "data"), 0);
  mount_a->restart_daemon();
  expect_wait_for_servers(start_sync(file));
  mount_a->kill_daemon();
  EXPECT_THAT(read_content(b / "f"), testing::StartsWith("data"));
}

TEST_P(MountSyncTest, CallWaitsWhileNoSuccessorHasStarted) {
  const auto [mappable_file, file] = create_writer(a / "f");
  const pid_t daemon = mount_a->get_pid();
  const pid_t reaper =
      std::stoi(read_text_file(fmt::format("/proc/{0}/task/{0}/children", daemon)));
  pause_servers();
  EXPECT_EQ(try_write(file, "data"), 0);
  kill(reaper, SIGSTOP);
  auto restart = std::async(std::launch::async, [&] {
    mount_a->restart_daemon();
    return 0;
  });
  EXPECT_TRUE(wait_until([&] { return !fs::exists(fmt::format("/proc/{}/exe", daemon)); }));
  std::future<int> call = start_sync(file, reaper);
  EXPECT_TRUE(is_blocked(call));
  kill(reaper, SIGCONT);
  restart.get();
  expect_wait_for_servers(std::move(call));
}

TEST_P(MountSyncTest, EachConcurrentCallFollowsTheEarlierWrites) {
  constexpr int kThreadCount = 4;
  run_concurrently(kThreadCount, [&](int index) {
    const std::string name = std::to_string(index);
    const FileDescriptor file = open_file(a / name, O_CREAT | O_WRONLY);
    const FileDescriptor reader = open_file(b / name, O_RDONLY | O_DIRECT);
    for (std::size_t size = 1; size <= 50; ++size) {
      ASSERT_EQ(try_write(file, "x"), 0);
      ASSERT_EQ(start_sync(file).get(), 0);
      ASSERT_EQ(read_content(reader).size(), size);
    }
  });
}

// syncfs(2) needs a descriptor, which would keep the file system mounted.
using MountUnmountedSyncTest = MountSyncTest;
INSTANTIATE_TEST_SUITE_P(Calls, MountUnmountedSyncTest, testing::Values(SyncCall::kSync));

TEST_P(MountUnmountedSyncTest, CallEndsDuringAnOutageAndTheWritesAreStoredLater) {
  if (mount::is_kernel_older_than("6.18") && secure_getenv("TETHERFS_TEST_EMULATED") == nullptr)
    GTEST_SKIP() << "the daemon needs no loop device";
  for (const int flags : {0, static_cast<int>(MNT_FORCE)}) {
    a = mount_a.emplace(*cluster, fmt::format("a{}", flags)).get_path();
    const pid_t writer = fork_writer(a / "f");
    wait_for_next_write(writer);
    pause_servers();
    wait_for_next_write(writer);
    kill(writer, SIGKILL);  // Its close then does not wait for the servers.
    ASSERT_EQ(waitpid(writer, nullptr, /*options=*/0), writer);
    const std::future<int> call = start_sync(FileDescriptor());
    EXPECT_TRUE(is_blocked(call));
    EXPECT_EQ(get_errno(umount2(a.c_str(), flags)), 0);
    EXPECT_EQ(call.wait_for(kReturnTimeout), std::future_status::ready);
    resume_servers();
    EXPECT_TRUE(wait_until([&] { return !is_process_running(mount_a->get_pid()); }));
    EXPECT_THAT(read_content(b / "f"), testing::StartsWith("data"));
  }
}

class MountSyncSetupTest : public MountExpiredLockTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only a mount of root buffers writes";
    MountExpiredLockTest::SetUp();
  }

  void remount_b_without_handles(const Arguments& options = {}) {
    std::thread([&] {
      ASSERT_EQ(prctl(PR_CAPBSET_DROP, CAP_DAC_READ_SEARCH), 0);
      b = mount_b.emplace(*cluster, "b", options).get_path();
    }).join();
  }

  // Returns whether a write returns while the servers are paused.
  [[nodiscard]] bool is_write_buffered(const FileDescriptor& file) const {
    for (const int server : {1, 2, 3}) cluster->pause_server(server);
    auto call = std::async(std::launch::async, [&] { return try_write(file, "data"); });
    const bool has_returned = call.wait_for(kReturnTimeout) == std::future_status::ready;
    for (const int server : {1, 2, 3}) cluster->resume_server(server);
    EXPECT_EQ(call.get(), 0);
    return has_returned;
  }
};

TEST_F(MountSyncSetupTest, SyncfsReportsALostWriteOnce) {
  const FileDescriptor directory = open_file(a, O_RDONLY);
  const FileDescriptor file = open_file(a / "f", O_CREAT | O_RDWR);
  ASSERT_EQ(try_write(file, "-"), 0);
  ASSERT_EQ(get_errno(set_flock_lock(file.get())), 0);
  ASSERT_EQ(get_errno(syncfs(directory.get())), 0);
  // Before Linux 6.16, this open would store the page.
  const FileDescriptor remote_file = open_file(b / "f", O_RDONLY);
  const SharedMapping mapping(file, 1);
  ASSERT_EQ(get_errno(mlock(mapping.get_address(), 1)), 0);  // The store must send no upcall.
  {
    // A write-back can outlast the first syncfs(2), and would store a page that was modified
    // earlier.
    const auto pause = pause_daemon(mount_a->get_pid());
    mapping.store("a");
    EXPECT_EQ(get_errno(set_flock_lock(remote_file.get())), 0);
  }
  EXPECT_EQ(get_errno(syncfs(directory.get())), EIO);
  EXPECT_EQ(get_errno(syncfs(directory.get())), 0);
  // A successor must not report it again.
  mount_a->restart_daemon();
  const FileDescriptor other_file = open_file(a / "other", O_CREAT | O_WRONLY);
  EXPECT_EQ(get_errno(syncfs(directory.get())), 0);
}

TEST_F(MountSyncSetupTest, DaemonThatCannotOpenItsMarkerStoresEachWrite) {
  remount_b_without_handles();
  const FileDescriptor file = open_file(b / "f", O_CREAT | O_WRONLY);
  ASSERT_EQ(try_write(file, "data"), 0);
  mount_b->kill_daemon();
  EXPECT_EQ(read_content(a / "f"), "data");
}

TEST_F(MountSyncSetupTest, OptionBuffersWritesWithoutAMarkerAlsoInASuccessor) {
  remount_b_without_handles({"--buffer-without-sync"});
  mount_b->restart_daemon();
  const auto [mappable_file, file] = create_writer(b / "f");
  EXPECT_TRUE(is_write_buffered(file));
}

TEST_F(MountSyncSetupTest, KernelWithAnOldReleaseNumberBuffersWrites) {
  std::thread([&] {
    ASSERT_NE(personality(UNAME26), -1);
    remount_b();
  }).join();
  const auto [mappable_file, file] = create_writer(b / "f");
  EXPECT_TRUE(is_write_buffered(file));
}

TEST_F(MountSyncSetupTest, BarrierStaysArmedBetweenFilesAndEndsWithTheMount) {
  write_text_file(a / "f", "data");
  std::this_thread::sleep_for(std::chrono::seconds(2));
  EXPECT_TRUE(has_open_marker(mount_a->get_pid()));
  EXPECT_EQ(get_errno(umount2(a.c_str(), /*flags=*/0)), 0);
  EXPECT_TRUE(wait_until([&] { return !is_process_running(mount_a->get_pid()); }, kReturnTimeout));
}

TEST_F(MountSyncSetupTest, ReadOnlyRemountAndUnmountSucceedRightAfterAClose) {
  write_text_file(a / "f", "data");
  EXPECT_EQ(get_errno(::mount(nullptr, a.c_str(), nullptr, MS_REMOUNT | MS_RDONLY, nullptr)), 0);
  EXPECT_EQ(get_errno(umount2(a.c_str(), /*flags=*/0)), 0);
  EXPECT_TRUE(wait_until([&] { return !is_process_running(mount_a->get_pid()); }));
}

TEST_F(MountSyncSetupTest, LoopDeviceIsFreedAfterAKill) {
  if (mount::is_kernel_older_than("6.18")) GTEST_SKIP() << "the daemon needs no loop device";
  const FileDescriptor file = open_file(a / "f", O_CREAT | O_WRONLY);
  // Another mount may take the device at once, which also changes this number.
  const std::string path = fmt::format("/sys/dev/block/{}:{}/diskseq", LOOP_MAJOR,
                                       find_sync_device(mount_a->get_pid()).second);
  const std::string sequence_number = read_text_file(path);
  ASSERT_FALSE(sequence_number.empty());
  mount_a->kill_daemon();
  EXPECT_TRUE(wait_until([&] { return read_text_file(path) != sequence_number; }));
}

class MountSyncLayoutTest : public MountSyncSetupTest {
 protected:
  // `path` is on the mount `a`.
  void expect_syncfs_waits_for_mapping(const fs::path& path) const {
    const auto [mappable_file, file] = create_writer(path);
    const SharedMapping mapping(mappable_file, 1);
    mapping.store("a");
    for (const int server : {1, 2, 3}) cluster->pause_server(server);
    auto call = std::async(std::launch::async,
                           [descriptor = file.get()] { return get_errno(syncfs(descriptor)); });
    EXPECT_TRUE(is_blocked(call));
    for (const int server : {1, 2, 3}) cluster->resume_server(server);
    EXPECT_EQ(call.get(), 0);
  }

  void change_mount_of_a(unsigned long flags) const {
    ASSERT_EQ(get_errno(::mount(nullptr, a.c_str(), nullptr, flags, nullptr)), 0);
  }
};

TEST_F(MountSyncLayoutTest, SyncfsWaitsOnAnUnbindableMount) {
  change_mount_of_a(MS_UNBINDABLE);
  expect_syncfs_waits_for_mapping(a / "f");
}

TEST_F(MountSyncLayoutTest, SyncfsWaitsOnAWritableBindMountOfAReadOnlyOne) {
  const fs::path target = cluster->get_scratch_directory() / "writable";
  fs::create_directory(target);
  ASSERT_EQ(get_errno(::mount(a.c_str(), target.c_str(), nullptr, MS_BIND, nullptr)), 0);
  change_mount_of_a(MS_REMOUNT | MS_BIND | MS_RDONLY);
  expect_syncfs_waits_for_mapping(target / "f");
  EXPECT_EQ(get_errno(umount2(target.c_str(), MNT_DETACH)), 0);
}

TEST_F(MountSyncLayoutTest, SyncfsWaitsIfAllMountsAreUnbindableAndOnlyABindMountIsWritable) {
  const fs::path target = cluster->get_scratch_directory() / "writable";
  fs::create_directory(target);
  ASSERT_EQ(get_errno(::mount(a.c_str(), target.c_str(), nullptr, MS_BIND, nullptr)), 0);
  ASSERT_EQ(get_errno(::mount(nullptr, target.c_str(), nullptr, MS_UNBINDABLE, nullptr)), 0);
  change_mount_of_a(MS_REMOUNT | MS_BIND | MS_RDONLY);
  change_mount_of_a(MS_UNBINDABLE);
  expect_syncfs_waits_for_mapping(target / "f");
  EXPECT_EQ(get_errno(umount2(target.c_str(), MNT_DETACH)), 0);
}

TEST_F(MountSyncLayoutTest, SyncfsWaitsAndUnmountSucceedsIfOnlyAnotherNamespaceHasTheMount) {
  const Process container({"unshare", "--mount", "--propagation", "private", "sleep", "600"});
  const fs::path process = fmt::format("/proc/{}", container.get_pid());
  ASSERT_TRUE(wait_until([&] { return read_text_file(process / "comm") == "sleep\n"; }));
  ASSERT_EQ(get_errno(umount2(a.c_str(), MNT_DETACH)), 0);
  expect_syncfs_waits_for_mapping(process / "root" / a.relative_path() / "f");
  // The markers are still open.
  std::thread([&] {
    ASSERT_EQ(get_errno(unshare(CLONE_FS)), 0);
    ASSERT_EQ(get_errno(setns(open_file(process / "ns/mnt", O_RDONLY).get(), CLONE_NEWNS)), 0);
    EXPECT_EQ(get_errno(umount2(a.c_str(), /*flags=*/0)), 0);
  }).join();
}

using KnownIssueSyncTest = MountSyncSetupTest;

TEST_F(KnownIssueSyncTest, DaemonThatCannotOpenItsMarkerMissesStoresToAMapping) {
  remount_b_without_handles();
  const auto [mappable_file, file] = create_writer(b / "f");
  const SharedMapping mapping(mappable_file, 1);
  mapping.store("a");
  for (const int server : {1, 2, 3}) cluster->pause_server(server);
  auto call = std::async(std::launch::async,
                         [descriptor = file.get()] { return get_errno(syncfs(descriptor)); });
  const bool has_returned = call.wait_for(std::chrono::seconds(20)) == std::future_status::ready;
  for (const int server : {1, 2, 3}) cluster->resume_server(server);
  expect_known_issue(call.get() == 0 && has_returned, "syncfs returns before a page is stored");
}

TEST_F(KnownIssueSyncTest, SyncfsSucceedsAfterTheConnectionHasEnded) {
  const auto [mappable_file, file] = create_writer(a / "f");
  for (const int server : {1, 2, 3}) cluster->kill_server(server);
  EXPECT_EQ(try_write(file, "data"), 0);
  mount_a->kill_daemon();
  expect_known_issue(syncfs(file.get()) == 0, "syncfs returns 0 after a write was lost");
  cluster->start();
}

class MountSyncOutageTest : public MountTest {
 protected:
  MountSyncOutageTest() : MountTest({"--replicas", "1", "--partitions", "2"}) { server_count = 2; }
};

TEST_F(MountSyncOutageTest, BlockedSyncfsDoesNotStopTheWriteBackOfAnotherPartition) {
  if (geteuid() != 0) GTEST_SKIP() << "only a mount of root buffers writes";
  const int root_server = find_leader(*cluster, 0);
  ASSERT_NE(find_leader(*cluster, 1), root_server);
  create_top_directory(*create_client(*cluster), "directory", /*partition=*/1);
  write_text_file(a / "directory/mapped", "-");
  const SharedMapping mapping(open_file(a / "directory/mapped", O_RDWR), 1);
  mapping.store("a");
  const FileDescriptor reader = open_file(b / "directory/mapped", O_RDONLY | O_DIRECT);
  const auto [mappable_file, file] = create_writer(a / "blocked");
  cluster->pause_server(root_server);
  EXPECT_EQ(try_write(file, "data"), 0);
  auto call = std::async(std::launch::async,
                         [descriptor = file.get()] { return get_errno(syncfs(descriptor)); });
  EXPECT_TRUE(wait_until([&] { return read_content(reader) == "a"; }));
  EXPECT_TRUE(is_blocked(call));
  mapping.store("b");
  EXPECT_TRUE(wait_until([&] { return read_content(reader) == "b"; }));
  cluster->resume_server(root_server);
  EXPECT_EQ(call.get(), 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
