// Mount a has --cache-directories, and mount b changes the directories that its kernel has cached.
#include <sys/wait.h>

#include <csignal>
#include <cstdio>
#include <future>

#include <gmock/gmock.h>

#include "cli/loopback_ports.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_metrics.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

const fs::path kDeepPath = "d1/d2/d3/d4/d5/d6/d7/d8";

// Few calls then fit in an attribute timeout, so the tests count only the LOOKUPs.
bool is_emulated() { return secure_getenv("TETHERFS_TEST_EMULATED") != nullptr; }

class MountDirectoryCacheTest : public MountNameTest {
 protected:
  void SetUp() override {
    pid_namespace = PidNamespace::kShared;
    MountNameTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    const char* option = caches_only_names ? "--cache-directory-names" : "--cache-directories";
    mount_a.emplace(*cluster, "a", Arguments{option, "--metrics-address", get_address()},
                    pid_namespace);
    fs::create_directories(b / kDeepPath);
    write_text_file(b / kDeepPath / "file", "");
  }

  [[nodiscard]] const std::string& get_address() const { return port_.get_addresses().front(); }

  [[nodiscard]] std::uint64_t read_event_count(const std::string& event) const {
    return read_directory_cache_events(get_address())[event];
  }

  // Omits RELEASEDIR, SYNCFS and the other upcalls for which no caller waits.
  [[nodiscard]] std::uint64_t read_upcall_count() const {
    auto counts =
        read_mount_counters(get_address(), "tetherfs_mount_upcall_duration_seconds_count");
    if (is_emulated() || caches_only_names) return counts["lookup"];
    counts.erase("other");
    std::uint64_t sum = 0;
    for (const auto& [operation, count] : counts) sum += count;
    return sum;
  }

  // Repeats `call` until it takes `expected_count` upcalls on average. Each renewal of a lease and
  // each installation adds a few.
  [[nodiscard]] bool wait_for_upcall_count(double expected_count,
                                           const std::function<void()>& call) const {
    const int call_count = is_emulated() ? 20 : 200;
    if (is_emulated() || caches_only_names) expected_count = expected_count >= 3 ? 1 : 0;
    double average = 0;
    const bool is_reached = wait_until([&] {
      const std::uint64_t initial_count = read_upcall_count();
      for (int count = 0; count < call_count; ++count) call();
      average = static_cast<double>(read_upcall_count() - initial_count) / call_count;
      return initial_count > 0 && average < expected_count + 0.5;
    });
    EXPECT_TRUE(is_reached) << "upcalls per call: " << average;
    return is_reached;
  }

  // Only the GETATTR of the root then remains.
  void cache_directory(const fs::path& path, double expected_count = 1) const {
    ASSERT_TRUE(wait_for_upcall_count(expected_count, [&] { EXPECT_EQ(try_stat(a / path), 0); }));
  }

  void stat_deep_file() const { EXPECT_EQ(try_stat(a / kDeepPath / "file"), 0); }

  // `read_inode` resolves kDeepPath on mount a. Its daemon is stopped while the last directory is
  // replaced, so the call must wait for that daemon.
  void expect_walk_to_wait_for_daemon(const std::function<ino_t()>& read_inode) const {
    fs::create_directory(b / "spare");
    const ino_t expected_inode = get_stat(b / "spare").st_ino;
    std::future<ino_t> inode;
    {
      const auto pause = pause_daemon(mount_a->get_pid());
      inode = std::async(std::launch::async, read_inode);
      ASSERT_TRUE(wait_until([] { return is_waiting_for_daemon(getpid()); }));
      ASSERT_EQ(try_rename(b / "spare", b / kDeepPath, RENAME_EXCHANGE), 0);
    }
    EXPECT_EQ(inode.get(), expected_inode);
  }

  bool caches_only_names = false;  // The tests then count only the LOOKUPs.

 private:
  cli::PortReservation port_{1};
};

ino_t read_inode_at(int directory, const char* path) {
  struct stat status{};
  EXPECT_EQ(get_errno(fstatat(directory, path, &status, /*flag=*/0)), 0);
  return status.st_ino;
}

TEST_F(MountDirectoryCacheTest, DeepStatTakesThreeUpcallsAlsoAfterATakeover) {
  ASSERT_TRUE(wait_for_upcall_count(3, [this] { stat_deep_file(); }));
  mount_a->restart_daemon();
  EXPECT_TRUE(wait_for_upcall_count(3, [this] { stat_deep_file(); }));
}

// The kernel forgets the ACL of the root with each GETATTR.
TEST_F(MountDirectoryCacheTest, DeepStatOfAnotherUserTakesOneMoreUpcall) {
  fs::permissions(cluster->get_scratch_directory(), fs::perms::others_exec, fs::perm_options::add);
  const FileDescriptor root = open_file(a, O_PATH);
  EXPECT_TRUE(wait_for_upcall_count(4, [&] {
    run_as({.uid = 1234, .gid = 1234},
           [&] { read_inode_at(root.get(), (kDeepPath / "file").c_str()); });
  }));
}

TEST_F(MountDirectoryCacheTest, ChdirCancelsNoEntryAndAnAbandonedDirectoryIsCachedAgain) {
  cache_directory(kDeepPath);
  run_in_directory("/", [this] {
    for (fs::path path = a; const fs::path& name : kDeepPath) fs::current_path(path /= name);
    EXPECT_TRUE(wait_for_upcall_count(4, [this] { stat_deep_file(); }));
  });
  EXPECT_TRUE(wait_for_upcall_count(3, [this] { stat_deep_file(); }));
}

TEST_F(MountDirectoryCacheTest, AbsolutePathWaitsForAStoppedDaemon) {
  cache_directory(kDeepPath);
  expect_walk_to_wait_for_daemon([this] { return get_stat(a / kDeepPath).st_ino; });
}

TEST_F(MountDirectoryCacheTest, PathFromAWorkingDirectoryWaitsForAStoppedDaemon) {
  cache_directory(kDeepPath);
  run_in_directory(a / "d1/d2/d3/d4/d5/d6/d7/..", [this] {
    mount_a->restart_daemon();
    cache_directory(kDeepPath, /*expected_count=*/2);
    expect_walk_to_wait_for_daemon([] { return get_stat("d7/d8").st_ino; });
  });
}

TEST_F(MountDirectoryCacheTest, PathFromADescriptorWaitsForAStoppedDaemon) {
  for (const int flags : {O_RDONLY, O_PATH}) {
    cache_directory(kDeepPath);
    const FileDescriptor directory = open_file(a / "d1/d2/d3/d4/d5", flags);
    // The open with O_PATH may also have ended in the two directories above.
    cache_directory(kDeepPath, /*expected_count=*/4);
    expect_walk_to_wait_for_daemon([&] { return read_inode_at(directory.get(), "d6/d7/d8"); });
    fs::remove_all(b / "spare");
  }
}

TEST_F(MountDirectoryCacheTest, PathFromAnInnerMountWaitsForAStoppedDaemon) {
  const fs::path volume = cluster->get_scratch_directory() / "volume";
  fs::create_directory(volume);
  fs::create_directory(b / "d1/d2/d3/d4/d5/d6/scratch");
  const auto inner_mount = create_bind_mount(volume, a / "d1/d2/d3/d4/d5/d6/scratch");
  const FileDescriptor directory = open_file(a / "d1/d2/d3/d4/d5/d6/scratch", O_RDONLY);
  cache_directory(kDeepPath, /*expected_count=*/2);
  expect_walk_to_wait_for_daemon([&] { return read_inode_at(directory.get(), "../d7/d8"); });
}

TEST_F(MountDirectoryCacheTest, SuccessorCancelsAnInheritedEntry) {
  fs::create_directory(b / "spare");
  const ino_t expected_inode = get_stat(b / "spare").st_ino;
  cache_directory(kDeepPath);
  kill(mount_a->get_pid(), SIGSTOP);
  ASSERT_EQ(try_rename(b / "spare", b / kDeepPath, RENAME_EXCHANGE), 0);
  mount_a->restart_daemon();
  EXPECT_EQ(get_stat(a / kDeepPath).st_ino, expected_inode);
}

TEST_F(MountDirectoryCacheTest, RemoteChangeOfPermissionsAppliesAtOnce) {
  const FileDescriptor root = open_file(a, O_PATH);
  const auto try_stat_as_user = [&] {
    int error = 0;
    run_as({.uid = 1234, .gid = 1234}, [&] {
      struct stat status{};
      error = get_errno(fstatat(root.get(), kDeepPath.c_str(), &status, /*flag=*/0));
    });
    return error;
  };
  ASSERT_TRUE(wait_for_upcall_count(2, [&] { EXPECT_EQ(try_stat_as_user(), 0); }));
  fs::permissions(b / "d1/d2/d3", fs::perms::owner_all);
  EXPECT_EQ(try_stat_as_user(), EACCES);
}

// The kernel moves the dentry with its timeout.
TEST_F(MountDirectoryCacheTest, RenamedCachedDirectoryFollowsALaterRemoteMove) {
  for (const unsigned flags : {0U, unsigned{RENAME_EXCHANGE}}) {
    fs::create_directories(b / "source/job");
    fs::create_directories(b / "target/job");
    cache_directory("source/job");
    cache_directory("target/job");
    const ino_t expected_inode = get_stat(b / "source/job").st_ino;
    ASSERT_EQ(try_rename(a / "source/job", a / "target/job", flags), 0);
    EXPECT_EQ(get_stat(a / "target/job").st_ino, expected_inode);
    fs::remove_all(b / "source/job");
    fs::remove_all(b / "target/job");
    EXPECT_EQ(try_open(a / "source/job", O_RDONLY), ENOENT);
    EXPECT_EQ(try_open(a / "target/job", O_RDONLY), ENOENT);
  }
}

TEST_F(MountDirectoryCacheTest, RmdirOfACachedDirectoryMarksItAsDeleted) {
  ASSERT_TRUE(wait_until([this] {
    fs::create_directory(b / "job");
    const FileDescriptor job = open_file(a / "job", O_RDONLY);
    cache_directory("job", /*expected_count=*/2);
    EXPECT_EQ(get_errno(rmdir((a / "job").c_str())), 0);
    EXPECT_THAT(fs::read_symlink(fmt::format("/proc/self/fd/{}", job.get())).string(),
                testing::EndsWith("/job (deleted)"));
    EXPECT_EQ(try_stat(a / "job"), ENOENT);
    return read_event_count("operand_cached") > 0;
  }));
}

class MountDirectoryNameCacheTest : public MountDirectoryCacheTest {
 protected:
  MountDirectoryNameCacheTest() { caches_only_names = true; }
};

TEST_F(MountDirectoryNameCacheTest, DeepStatTakesOneLookupAlsoAfterATakeover) {
  ASSERT_TRUE(wait_for_upcall_count(3, [this] { stat_deep_file(); }));
  mount_a->restart_daemon();
  EXPECT_TRUE(wait_for_upcall_count(3, [this] { stat_deep_file(); }));
  EXPECT_EQ(read_event_count("attributes_cached"), 0);
}

// The daemon reuses its check of the parent's entries for a few milliseconds.
TEST_F(MountDirectoryNameCacheTest, RemoteMoveAppliesAtOnceAfterAWalk) {
  constexpr int kRoundCount = 8;
  for (int round = 0; round < kRoundCount; ++round) {
    const fs::path parent = std::to_string(round);
    fs::create_directories(b / parent / "job");
    cache_directory(parent / "job");
    const std::jthread reader = start_loop([&] { EXPECT_EQ(try_stat(a / parent / "."), 0); });
    fs::rename(b / parent / "job", b / parent / "done");
    EXPECT_EQ(try_open(a / parent / "job", O_PATH), ENOENT);
  }
}

// The daemon gets no upcall for the second open.
TEST_F(MountDirectoryNameCacheTest, PathFromAnUnknownDescriptorWaitsForAStoppedDaemon) {
  FileDescriptor directory = open_file(a / "d1/d2/d3/d4/d5", O_RDONLY);
  directory = open_file(fmt::format("/proc/self/fd/{}", directory.get()), O_PATH);
  cache_directory(kDeepPath);
  expect_walk_to_wait_for_daemon([&] { return read_inode_at(directory.get(), "d6/d7/d8"); });
}

// In these, the call has resolved its parents and waits for a lock when the other mount changes its
// operand. The kernel then takes the outdated entry from its cache.
class MountCachedOperandTest : public MountDirectoryCacheTest,
                               public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    caches_only_names = GetParam();
    MountDirectoryCacheTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    create_directories({"locked/job", "spare"});
  }

  // No other call may check the parent meanwhile, because that would cancel the entry.
  int run_overtaken_call(const std::function<int()>& call,
                         const std::function<void()>& change) const {
    int error = 0;
    run_with_overtaking_change([&] { error = call(); }, change, /*starts_rename=*/false);
    return error;
  }

  int rename_job_after(const std::function<void()>& change) const {
    cache_directory("locked/job");
    return run_overtaken_call([this] { return try_rename(a / "locked/job", a / "locked/done"); },
                              change);
  }
};

INSTANTIATE_TEST_SUITE_P(OnlyNames, MountCachedOperandTest, testing::Bool());

TEST_P(MountCachedOperandTest, OnlyOneOfTwoEqualRenamesSucceeds) {
  EXPECT_EQ(rename_job_after([this] { fs::rename(b / "locked/job", b / "locked/done"); }), ENOENT);
}

TEST_P(MountCachedOperandTest, RenameOfARemovedDirectoryOntoALaterFileGivesEnoent) {
  const int error = rename_job_after([this] {
    fs::remove(b / "locked/job");
    write_text_file(b / "locked/done", "");
  });
  EXPECT_EQ(error, ENOENT);
}

TEST_P(MountCachedOperandTest, RenameMovesTheDirectoryThatHasReplacedItsSource) {
  const ino_t earlier_inode = get_stat(b / "locked/job").st_ino;
  const ino_t expected_inode = get_stat(b / "spare").st_ino;
  const int error = rename_job_after(
      [this] { EXPECT_EQ(try_rename(b / "spare", b / "locked/job", RENAME_EXCHANGE), 0); });
  EXPECT_EQ(error, 0);
  EXPECT_EQ(get_stat(a / "locked/done").st_ino, expected_inode);
  EXPECT_EQ(get_stat(a / "spare").st_ino, earlier_inode);
}

// The kernel would mark the directory that it has cached as deleted.
TEST_P(MountCachedOperandTest, RmdirSparesTheDirectoryThatHasLeftItsEntry) {
  const FileDescriptor job = open_file(a / "locked/job", O_RDONLY);
  cache_directory("locked/job", /*expected_count=*/2);
  const int error = run_overtaken_call(
      [this] { return get_errno(rmdir((a / "locked/job").c_str())); },
      [this] { EXPECT_EQ(try_rename(b / "spare", b / "locked/job", RENAME_EXCHANGE), 0); });
  EXPECT_EQ(error, 0);
  EXPECT_EQ(try_stat(b / "locked/job"), ENOENT);
  EXPECT_EQ(get_errno(mkdirat(job.get(), "child", S_IRWXU)), 0);
  EXPECT_EQ(try_stat(b / "spare/child"), 0);
}

// The child is in execve(2), whose lock excludes a read of /proc/PID/syscall, during its FLUSH.
TEST_F(MountDirectoryCacheTest, ChdirAndExecWithAnOpenFileDoNotBlockTheDaemon) {
  const FileDescriptor file = open_file(a / "log", O_WRONLY | O_CREAT | O_CLOEXEC);
  const fs::path directory = a / kDeepPath;
  const std::jthread reader = start_loop([this] { stat_deep_file(); });
  for (int count = 0; count < 100; ++count) {
    const pid_t child = fork();
    if (child == 0) {
      if (chdir(directory.c_str()) == 0) execl("/bin/true", "true", nullptr);
      _exit(EXIT_FAILURE);
    }
    int status = -1;
    ASSERT_EQ(waitpid(child, &status, /*options=*/0), child);
    ASSERT_EQ(status, 0);
  }
}

TEST_F(MountDirectoryCacheTest, LogSaysWhetherDirectoriesAreCached) {
  EXPECT_THAT(mount_a->stop_daemon(), testing::HasSubstr("the kernel caches the directories"));
  TestMount isolated_mount(*cluster, "isolated", {"--cache-directories"}, PidNamespace::kOwn);
  EXPECT_EQ(try_stat(isolated_mount.get_path() / kDeepPath / "file"), 0);
  EXPECT_THAT(isolated_mount.stop_daemon(),
              testing::HasSubstr("the directory cache is off, so each component of a path costs "
                                 "upcalls: /proc belongs to another PID namespace"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
