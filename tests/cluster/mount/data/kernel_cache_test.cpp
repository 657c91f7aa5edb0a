#include <unistd.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <future>
#include <thread>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr int kRoundCount = 30;

// The kernel keeps the dentries and inodes of used paths, and must revalidate each of them.
class MountKernelCacheTest : public MountTest {
 protected:
  static void fill_kernel_cache(const fs::path& path) {
    const auto end = std::chrono::steady_clock::now() + 30ms;
    while (std::chrono::steady_clock::now() < end) ASSERT_EQ(try_stat(path), 0);
  }

  // Creates `path` below a new directory, whose items the servers have no reason to withhold.
  // Returns the name of that directory.
  [[nodiscard]] fs::path create_cached_path(int round, const fs::path& path) const {
    fs::path top = fmt::format("1/round-{}", round);
    fs::create_directories(a / top / path);
    fill_kernel_cache(a / top / path);
    return top;
  }
};

TEST_F(MountKernelCacheTest, StatCostsTwoUpcallsPerComponentAndOneMore) {
  const fs::path path = a / "1/2/3/4/5/6/7/8/file";
  fs::create_directories(path.parent_path());
  write_text_file(path, "");
  const auto count_daemon_writes = [&] {
    const std::string counters = read_text_file(fmt::format("/proc/{}/io", mount_a->get_pid()));
    return std::stol(counters.substr(counters.find(' ', counters.find("syscw"))));
  };
  EXPECT_TRUE(wait_until([&] {
    fill_kernel_cache(path);
    const long write_count = count_daemon_writes();
    return try_stat(path) == 0 && count_daemon_writes() - write_count <= 19;
  }));
}

TEST_F(MountKernelCacheTest, CachedNamesAndAttributesFollowAnotherMountAtOnce) {
  for (int round = 0; round < kRoundCount; ++round) {
    const fs::path top = create_cached_path(round, "job/step");
    if (round % 3 == 0) {
      fs::rename(b / top / "job", b / top / "moved");
      ASSERT_EQ(try_open(a / top / "job/step", O_PATH), ENOENT);
      ASSERT_EQ(try_stat(a / top / "moved/step"), 0);
    } else if (round % 3 == 1) {
      fs::remove(b / top / "job/step");
      ASSERT_EQ(try_open(a / top / "job/step", O_PATH), ENOENT);
    } else {
      fs::permissions(b / top / "job", fs::perms::owner_all);
      ASSERT_EQ(get_stat(a / top / "job").st_mode, S_IFDIR | S_IRWXU);
    }
  }
}

TEST_F(MountKernelCacheTest, CachedAttributesOfAFileFollowEachWriteAtOnce) {
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string name = fmt::format("file-{}", round);
    write_text_file(a / name, "old");
    const FileDescriptor file = open_file(a / name, O_PATH);
    fill_kernel_cache(a / name);
    write_text_file((round % 2 == 0 ? a : b) / name, "longer");
    struct stat values{};
    ASSERT_EQ(get_errno(fstat(file.get(), &values)), 0);
    ASSERT_EQ(values.st_size, 6);
    ASSERT_EQ(values.st_ctim.tv_nsec, get_stat(b / name).st_ctim.tv_nsec);
  }
}

TEST_F(MountKernelCacheTest, CallInACachedDirectoryRevealsTheMoveOfItsAncestor) {
  for (int round = 0; round < kRoundCount; ++round) {
    const fs::path top = create_cached_path(round, "old/job/step");
    const FileDescriptor step = open_file(a / top / "old/job/step", O_PATH);
    const fs::path link = fmt::format("/proc/self/fd/{}", step.get());
    fs::rename(b / top / "old", b / top / "new");
    ASSERT_EQ(try_stat(link / "."), 0);
    ASSERT_EQ(fs::read_symlink(link), a / top / "new/job/step");
  }
}

TEST_F(MountKernelCacheTest, ChmodAndRenameOfACachedDirectoryCauseNoDeadlock) {
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string name = fmt::format("job-{}", round);
    fs::create_directory(b / name);
    run_concurrently(4, [&](int index) {
      if (index == 0) {
        fill_kernel_cache(a / name);
        fs::permissions(b / name, fs::perms::owner_all);
        fs::rename(b / name, b / (name + "-moved"));
      }
      while (try_open(a / name, O_PATH) == 0) std::this_thread::yield();
    });
    ASSERT_EQ(get_stat(a / (name + "-moved")).st_mode, S_IFDIR | S_IRWXU);
  }
}

TEST_F(MountKernelCacheTest, KernelGivesNoOldNameWhileTheDaemonIsStopped) {
  for (int round = 0; round < 3; ++round) {
    const fs::path top = create_cached_path(round, "job/step");
    std::atomic<bool> is_moved = false;
    auto result = std::async(std::launch::async, [&] {
      while (!is_moved) std::ignore = try_open(a / top / "job/step", O_PATH);
      return try_open(a / top / "job/step", O_PATH);
    });
    kill(mount_a->get_pid(), SIGSTOP);
    EXPECT_EQ(try_rename(b / top / "job", b / top / "moved"), 0);
    is_moved = true;
    auto later_result = std::async(std::launch::async, try_open, a / top / "job/step", O_PATH);
    later_result.wait_for(20ms);
    kill(mount_a->get_pid(), SIGCONT);
    EXPECT_EQ(result.get(), ENOENT);
    EXPECT_EQ(later_result.get(), ENOENT);
  }
}

TEST_F(MountKernelCacheTest, KernelGivesNoOldNameAfterTheDaemonIsKilled) {
  const fs::path top = create_cached_path(0, "job/step");
  mount_a->kill_daemon();
  fs::rename(b / top / "job", b / top / "moved");
  EXPECT_EQ(try_open(a / top / "job/step", O_PATH), ENOTCONN);
}

TEST_F(MountKernelCacheTest, ExactlyOneMountClaimsADirectoryWithACachedName) {
  for (int round = 0; round < kRoundCount; ++round) {
    const fs::path top = create_cached_path(round, "job");
    std::array<int, 2> results{};
    run_concurrently(2, [&](int index) {
      const fs::path parent = (index == 0 ? a : b) / top;
      fill_kernel_cache(parent);
      for (int count = 0; count < 3; ++count) std::ignore = try_stat(parent / "job");
      if (index == 0) usleep(round * 50);
      results.at(index) = try_rename(parent / "job", parent / "claimed");
    });
    ASSERT_THAT(results, testing::UnorderedElementsAre(0, ENOENT)) << "round " << round;
  }
}

TEST_F(MountKernelCacheTest, DentryThatALocalRenameMovedHidesNoChange) {
  for (int round = 0; round < kRoundCount; ++round) {
    const fs::path top = create_cached_path(round, "old/job");
    fs::rename(a / top / "old/job", a / top / "job");
    fs::remove(b / top / "job");
    ASSERT_EQ(try_open(a / top / "job", O_PATH), ENOENT) << "round " << round;
  }
}

TEST_F(MountKernelCacheTest, ParentOfACachedDirectoryFollowsItsMove) {
  for (int round = 0; round < kRoundCount; ++round) {
    const fs::path top = create_cached_path(round, "old/job");
    const FileDescriptor job = open_file(a / top / "old/job", O_PATH);
    fs::rename(b / top / "old/job", b / top / "job");
    ASSERT_EQ(get_stat(fmt::format("/proc/self/fd/{}/..", job.get())).st_ino,
              get_stat(b / top).st_ino);
  }
}

TEST_F(MountKernelCacheTest, DirectoryTakesTheNameOfARemovedOneThatIsStillOpen) {
  for (int round = 0; round < 10; ++round) {
    const fs::path parent = a / create_cached_path(round, "out");
    fs::create_directory(parent / "out.tmp");
    const FileDescriptor removed = open_file(parent / "out", O_RDONLY);
    fill_kernel_cache(parent / "out");
    ASSERT_EQ(get_errno(rmdir((parent / "out").c_str())), 0);
    ASSERT_EQ(try_rename(parent / "out.tmp", parent / "out"), 0) << "round " << round;
  }
}

// The thread that calls rmdir(2) has last looked the name up when it was absent. The creation of
// "log" holds the parent's lock, so that the exchange can overtake rmdir(2) after its path walk.
TEST_F(MountKernelCacheTest, RmdirOfAFrequentlyUsedNameMarksNoOtherDirectoryAsDeleted) {
  for (int round = 0; round < 2 * kRoundCount; ++round) {
    const std::string top = std::to_string(round);
    fs::create_directories(b / top / "second");
    const FileDescriptor parent = open_file(a / top, O_PATH);
    ASSERT_EQ(get_errno(mkdirat(parent.get(), "first", S_IRWXU)), 0);
    write_text_file(b / top / "first/data", "");
    FileDescriptor directory;
    run_concurrently(1, [&](int /*index*/) {
      directory = open_file(a / top / "first", O_RDONLY);
      fill_kernel_cache(a / top / "first/data");
    });
    {
      const std::jthread creator([&] { EXPECT_EQ(mknodat(parent.get(), "log", S_IFREG, 0), 0); });
      const std::jthread exchanger([&] {
        EXPECT_EQ(try_rename(b / top / "first", b / top / "second", RENAME_EXCHANGE), 0);
      });
      std::this_thread::sleep_for(round * 25us);
      ASSERT_THAT(get_errno(unlinkat(parent.get(), "first", AT_REMOVEDIR)),
                  testing::AnyOf(0, ENOTEMPTY));
    }
    ASSERT_EQ(try_stat(a / top / "second/data"), 0) << "round " << round;
  }
}

TEST_F(MountKernelCacheTest, EveryStatOfAChangingDirectoryIsCurrent) {
  fs::create_directories(b / "busy/inner");
  fs::create_directory_symlink("..", b / "busy/inner/up");
  const fs::path outside_link = cluster->get_scratch_directory() / "link";
  fs::create_directory_symlink(a / "busy", outside_link);
  const FileDescriptor busy = open_file(a / "busy", O_RDONLY);
  const std::vector<fs::path> paths{a / "busy",          a / "busy/.", a / "busy/inner/..",
                                    a / "busy/inner/up", outside_link, ""};
  for (int round = 0; round < 2 * kRoundCount; ++round) {
    write_text_file(b / "busy" / std::to_string(round), "");
    ASSERT_EQ(try_stat(a / "busy/inner"), 0);
    const fs::path& path = paths[round % paths.size()];
    struct stat values{};
    ASSERT_EQ(get_errno(fstatat(busy.get(), path.c_str(), &values, AT_EMPTY_PATH)), 0);
    ASSERT_EQ(values.st_size, round + 2) << path;
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
