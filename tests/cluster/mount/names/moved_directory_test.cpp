#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <future>
#include <thread>

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <linux/openat2.h>

#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/mount_threads.h"
#include "cluster/mount/support/rename_lock_holder.h"

// Mount b moves directories whose dentries the kernel keeps for mount a.
namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kRoundCount = 40;

// Keeps the kernel's lock of `directory` busy.
std::jthread start_file_creation(const fs::path& directory) {
  return start_loop([directory, index = 0]() mutable {
    EXPECT_EQ(try_open(directory / fmt::format("file-{}", ++index), O_CREAT), 0);
  });
}

// Returns whether a thread of the daemon has a descriptor on its own mount.
bool has_dentry_job(const TestMount& mount) {
  std::error_code error;
  for (const auto& thread : fs::directory_iterator(fmt::format("/proc/{}/task", mount.get_pid()))) {
    for (const auto& link : fs::directory_iterator(thread.path() / "fd", error)) {
      if (fs::read_symlink(link, error).string().starts_with(mount.get_path().string()))
        return true;
    }
  }
  return false;
}

class MountMovedDirectoryTest : public MountTest, public testing::WithParamInterface<PidNamespace> {
 protected:
  MountMovedDirectoryTest() { pid_namespace = GetParam(); }

  // Keeps the lock of `directory` and the rename lock of mount a busy.
  [[nodiscard]] std::vector<std::jthread> start_lock_contention(const fs::path& directory) const {
    for (const char* name : {"left/x", "right/x"}) fs::create_directories(a / name);
    std::vector<std::jthread> threads;
    threads.push_back(start_file_creation(directory));
    for (int count = 0; count < 2; ++count) {
      threads.push_back(start_loop(
          [this] { EXPECT_EQ(try_rename(a / "left/x", a / "right/x", RENAME_EXCHANGE), 0); }));
    }
    return threads;
  }

  // Runs `call` in a directory that has moved from "old" to "new", directly after a lookup in it,
  // so that its first upcall looks like that of a mutation. The rename lock is taken at that time.
  void run_under_rename_lock(const std::function<void()>& call) {
    for (const char* name : {"old/job", "new"}) fs::create_directories(b / name);
    std::optional<RenameLockHolder> lock(std::in_place, *cluster, a);
    run_in_directory(a / "old/job", [&] {
      ASSERT_EQ(try_stat("missing"), ENOENT);
      fs::rename(b / "old/job", b / "new/job");
      const std::jthread release([&] {
        std::this_thread::sleep_for(std::chrono::milliseconds(100));  // Exceeds the lock timeout.
        lock.reset();
      });
      call();
    });
  }

  // Moves a directory between two paths of mount b.
  [[nodiscard]] std::jthread start_moves(const fs::path& first, const fs::path& second) const {
    return start_loop([=, this] {
      EXPECT_EQ(try_rename(b / first, b / second), 0);
      EXPECT_EQ(try_rename(b / second, b / first), 0);
    });
  }
};

INSTANTIATE_TEST_SUITE_P(PidNamespaces, MountMovedDirectoryTest,
                         testing::Values(PidNamespace::kShared, PidNamespace::kOwn));

TEST_P(MountMovedDirectoryTest, RelativeRenamePublishesInTheNewParent) {
  for (const char* name : {"old/job", "new"}) fs::create_directories(b / name);
  run_in_directory(a / "old/job", [&] {
    write_text_file("output.tmp", "data");
    fs::rename(b / "old/job", b / "new/job");
    EXPECT_EQ(try_rename("output.tmp", "../output"), 0);
    EXPECT_EQ(get_working_directory(), a / "new/job");
  });
  EXPECT_THAT(list_names(b / "old"), IsEmpty());
  EXPECT_THAT(list_names(b / "new"), ElementsAre("job", "output"));
}

TEST_P(MountMovedDirectoryTest, WorkingDirectoryIsCurrentAfterAnyCallThatRevealsTheMove) {
  for (const char* name : {"old/job/step", "new"}) fs::create_directories(b / name);
  run_in_directory(a / "old/job/step", [&] {
    fs::rename(b / "old/job/step", b / "new/step");
    EXPECT_EQ(try_stat(a / "old/job/step"), ENOENT);
    EXPECT_EQ(get_working_directory(), a / "new/step");

    fs::rename(b / "new/step", b / "old/job/next");
    EXPECT_EQ(try_stat(a / "old/job/next"), 0);
    EXPECT_EQ(get_working_directory(), a / "old/job/next");

    fs::rename(b / "old", b / "new/older");
    EXPECT_EQ(try_stat("."), 0);
    EXPECT_EQ(get_working_directory(), a / "new/older/job/next");

    fs::rename(b / "new/older/job/next", b / "new/older/job/last");
    EXPECT_EQ(try_stat("missing"), ENOENT);
    EXPECT_EQ(get_working_directory(), a / "new/older/job/last");
  });
}

TEST_P(MountMovedDirectoryTest, ParentIsCurrentAfterTheOldOneIsRemoved) {
  for (const char* name : {"old/job", "new"}) fs::create_directories(b / name);
  const FileDescriptor job = open_file(a / "old/job", O_PATH);
  fs::rename(b / "old/job", b / "new/job");
  fs::remove(b / "old");
  EXPECT_EQ(try_stat(a / "old"), ENOENT);
  EXPECT_EQ(get_stat(make_relative_path(job, "..")).st_ino, get_stat(b / "new").st_ino);
}

TEST_P(MountMovedDirectoryTest, FormerAncestorCanBeLookedUpInItsFormerDescendant) {
  fs::create_directories(b / "outer/middle/inner");
  const FileDescriptor inner = open_file(a / "outer/middle/inner", O_PATH);
  fs::rename(b / "outer/middle", b / "middle");
  fs::rename(b / "outer", b / "middle/inner/outer");
  EXPECT_EQ(try_stat(make_relative_path(inner, "outer")), 0);
}

TEST_P(MountMovedDirectoryTest, FormerAncestorCanBeMovedIntoItsFormerDescendant) {
  fs::create_directories(b / "outer/middle/inner");
  const FileDescriptor inner = open_file(a / "outer/middle/inner", O_PATH);
  EXPECT_EQ(try_rename(a / "outer", make_relative_path(inner, "outer")), EINVAL);
  fs::rename(b / "outer/middle", b / "middle");
  EXPECT_EQ(try_rename(a / "outer", make_relative_path(inner, "outer")), 0);
  EXPECT_EQ(try_stat(b / "middle/inner/outer"), 0);
}

TEST_P(MountMovedDirectoryTest, CachedFormerAncestorCanBeMovedWhileTheRenameLockIsBusy) {
  fs::create_directories(b / "outer/middle/inner");
  const FileDescriptor inner = open_file(a / "outer/middle/inner", O_PATH);
  std::optional<RenameLockHolder> lock(std::in_place, *cluster, a);
  fs::rename(b / "outer/middle", b / "locked/middle");  // The daemon cannot queue for the lock.
  const auto end = std::chrono::steady_clock::now() + std::chrono::milliseconds(400);
  while (std::chrono::steady_clock::now() < end) ASSERT_EQ(try_stat(a / "outer/missing"), ENOENT);
  const std::jthread release([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    lock.reset();
  });
  EXPECT_THAT(try_rename(a / "outer", make_relative_path(inner, "outer")),
              testing::AnyOf(0, pid_namespace == PidNamespace::kOwn ? ESTALE : 0));
}

TEST_P(MountMovedDirectoryTest, NewPathResolvesWhileKernelLocksAreBusy) {
  for (const char* name : {"work", "done"}) fs::create_directory(b / name);
  const auto contention = start_lock_contention(a / "work");
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string name = std::to_string(round);
    fs::create_directories(b / "work" / name / "result");
    FileDescriptor job = open_file(a / "work" / name, O_PATH);
    if (round % 2 == 0) job = {};
    fs::rename(b / "work" / name, b / "done" / name);
    if (round % 4 < 2) {
      ASSERT_EQ(try_stat(a / "done" / name / "result"), 0) << "round " << round;
    }
    ASSERT_EQ(try_rename(a / "done" / name, a / name), 0) << "round " << round;
  }
}

TEST_P(MountMovedDirectoryTest, ParentIsCurrentWhileKernelLocksAreBusy) {
  for (const char* name : {"0/job", "1"}) fs::create_directories(b / name);
  const FileDescriptor job = open_file(a / "0/job", O_PATH);
  const auto contention = start_lock_contention(a / "0");
  for (int round = 0; round < kRoundCount; ++round) {
    const fs::path parent = b / std::to_string(1 - round % 2);
    // After a lookup, the next GETATTR looks like that of a mutation, which holds a lock.
    if (round % 4 < 2) {
      ASSERT_EQ(try_stat(make_relative_path(job, "missing")), ENOENT);
    }
    fs::rename(b / std::to_string(round % 2) / "job", parent / "job");
    ASSERT_EQ(get_stat(make_relative_path(job, "..")).st_ino, get_stat(parent).st_ino)
        << "round " << round;
  }
}

// The lookup of the old name starts a move that outlasts its lock timeout, and the lookup of the
// new name then creates a second inode of "job".
TEST_P(MountMovedDirectoryTest, DelayedDentryJobKeepsTheWorkingDirectoryValid) {
  for (const char* name : {"old/job", "new"}) fs::create_directories(b / name);
  const FileDescriptor first_inode = open_file(a / "old/job", O_PATH);
  std::optional<RenameLockHolder> lock(std::in_place, *cluster, a);
  fs::rename(b / "old/job", b / "new/job");
  ASSERT_EQ(try_stat(a / "old/job"), ENOENT);
  run_in_directory(a / "new/job", [&] {
    ASSERT_EQ(try_stat(".."), 0);
    lock.reset();
    while (has_dentry_job(*mount_a)) std::this_thread::yield();
    EXPECT_EQ(get_working_directory(), a / "new/job");
  });
}

// The second inode of "job" also delays the jobs that move or unhash the dentry of "step".
TEST_P(MountMovedDirectoryTest, DelayedDentryJobKeepsANestedWorkingDirectoryValid) {
  for (const char* name : {"old/job/step", "new"}) fs::create_directories(b / name);
  run_in_directory(a / "old/job/step", [&] {
    {
      const RenameLockHolder lock(*cluster, a);
      fs::rename(b / "old/job", b / "new/job");
      ASSERT_EQ(try_stat(a / "old/job"), ENOENT);
      ASSERT_EQ(try_stat(a / "new/job/step"), 0);
    }
    ASSERT_EQ(try_stat("../.."), 0);
    EXPECT_EQ(get_working_directory(), a / "new/job/step");
    while (has_dentry_job(*mount_a)) std::this_thread::yield();
    EXPECT_EQ(get_working_directory(), a / "new/job/step");
  });
}

TEST_P(MountMovedDirectoryTest, EachOfTwoInodesHasThePathAfterACallInIt) {
  for (const char* name : {"old/job", "new"}) fs::create_directories(b / name);
  std::array<FileDescriptor, 2> inodes{open_file(a / "old/job", O_PATH)};
  {
    const RenameLockHolder lock(*cluster, a);
    fs::rename(b / "old/job", b / "new/job");
    inodes[1] = open_file(a / "new/job", O_PATH);
  }
  run_in_directory(a, [&] {
    for (int round = 0; round < kRoundCount; ++round) {
      ASSERT_EQ(get_errno(fchdir(inodes.at(round % 2).get())), 0);
      ASSERT_EQ(get_working_directory(), a / "new/job") << "round " << round;
    }
  });
}

// A revalidation that starts before a move and fails after it unhashes the dentry at its new entry.
TEST_P(MountMovedDirectoryTest, WorkingDirectoryIsValidAfterLookupsHaveRacedItsMove) {
  fs::create_directory(b / "0");
  run_in_directory(a / "0", [&] {
    for (int round = 0; round < kRoundCount; ++round) {
      const std::string old_name = std::to_string(round);
      const std::string new_name = std::to_string(round + 1);
      {
        std::array<std::jthread, 3> polls;
        for (auto& poll : polls) poll = start_loop([&] { std::ignore = try_stat(a / old_name); });
        const fs::path& root = round % 2 == 0 ? a : b;
        fs::rename(root / old_name, root / new_name);
        ASSERT_EQ(try_stat("."), 0);
      }
      ASSERT_EQ(try_stat("."), 0);
      ASSERT_EQ(get_working_directory(), a / new_name) << "round " << round;
    }
  });
}

// The kernel sends no GETATTR of the parent for these two calls. A caller without a thread id gets
// ESTALE if the lock is taken for 1 s.
TEST_P(MountMovedDirectoryTest, Openat2NeverOpensTheOldParent) {
  run_under_rename_lock([&] {
    open_how options{.flags = O_PATH};
    const FileDescriptor parent(
        static_cast<int>(syscall(SYS_openat2, AT_FDCWD, "..", &options, sizeof options)));
    if (pid_namespace == PidNamespace::kOwn && get_errno(parent.get()) == ESTALE) return;
    EXPECT_EQ(get_stat(make_relative_path(parent, ".")).st_ino, get_stat(b / "new").st_ino);
  });
}

TEST_P(MountMovedDirectoryTest, ChmodNeverChangesTheOldParent) {
  run_under_rename_lock([&] {
    const int error = get_errno(chmod("..", S_IRWXU));
    EXPECT_NE(fs::status(b / "old").permissions(), fs::perms::owner_all);
    if (pid_namespace == PidNamespace::kOwn && error == ESTALE) return;
    EXPECT_EQ(fs::status(b / "new").permissions(), fs::perms::owner_all);
  });
}

// The first lock makes the daemon connect the handle at its old entry. The kernel then sends a
// GETATTR that it does not repeat after ESTALE, and the second lock delays that.
TEST_P(MountMovedDirectoryTest, HandleOpensAfterALongWaitForAKernelLock) {
  if (geteuid() != 0) GTEST_SKIP() << "open_by_handle_at requires root";
  for (const char* name : {"first/job", "new"}) fs::create_directories(b / name);
  KernelHandle handle(b / "first/job");
  std::optional<RenameLockHolder> first_lock(std::in_place, *cluster, a, "first");
  std::optional<RenameLockHolder> second_lock(std::in_place, *cluster, a, "second");
  auto result = std::async(std::launch::async, [&] { return get_errno(handle.open_on(a).get()); });
  if (pid_namespace == PidNamespace::kShared) {
    while (!has_dentry_job(*mount_a)) std::this_thread::yield();
  }
  fs::rename(b / "first/job", b / "new/job");
  first_lock.reset();
  result.wait_for(std::chrono::seconds(2));
  second_lock.reset();
  EXPECT_THAT(result.get(), testing::AnyOf(0, pid_namespace == PidNamespace::kOwn ? ESTALE : 0));
}

class MountMovingDirectoryTest : public MountMovedDirectoryTest {
 protected:
  // Returns the errno value of the first publication that fails, or else ESTALE if a concurrent
  // stat(2) of the directory gave that, or else 0.
  int publish_from_moving_directory() {
    int error = 0;
    bool is_poll_stale = false;  // Read after the polling thread has been joined.
    int round = 0;
    for (const char* name : {"old/job", "new"}) fs::create_directories(b / name);
    run_in_directory(a / "old/job", [&] {
      const std::jthread moves = start_moves("old/job", "new/job");
      const std::jthread polls = start_loop([&] {
        for (const char* path : {"old/job/.", "new/job/."}) {
          const int poll_error = try_stat(a / path);
          EXPECT_THAT(poll_error, testing::AnyOf(0, ENOENT, ESTALE));
          is_poll_stale |= poll_error == ESTALE;
        }
      });
      for (; round < kRoundCount; ++round) {
        error = try_open("output.tmp", O_CREAT);
        if (error == 0) error = try_rename("output.tmp", fmt::format("../output-{}", round));
        if (error != 0) break;
      }
    });
    EXPECT_EQ(list_names(b / "old").size() + list_names(b / "new").size(), round + 1);
    return error == 0 && is_poll_stale ? ESTALE : error;
  }
};

INSTANTIATE_TEST_SUITE_P(, MountMovingDirectoryTest, testing::Values(PidNamespace::kShared));

TEST_P(MountMovingDirectoryTest, CallsInsideADirectorySucceedWhileItKeepsMoving) {
  EXPECT_EQ(publish_from_moving_directory(), 0);
}

class MountUnidentifiedMovingDirectoryTest : public MountMovingDirectoryTest {};

INSTANTIATE_TEST_SUITE_P(, MountUnidentifiedMovingDirectoryTest,
                         testing::Values(PidNamespace::kOwn));

TEST_P(MountUnidentifiedMovingDirectoryTest, CallSucceedsOrIsStaleWhileItsDirectoryKeepsMoving) {
  EXPECT_THAT(publish_from_moving_directory(), testing::AnyOf(0, ESTALE));
}

TEST_P(MountMovedDirectoryTest, HandleOpensWhileItsDirectoryKeepsMoving) {
  if (geteuid() != 0) GTEST_SKIP() << "open_by_handle_at requires root";
  for (int round = 0; round < kRoundCount; ++round) {
    const fs::path top = std::to_string(round);
    for (const char* name : {"old/job/step", "new/deep"}) fs::create_directories(b / top / name);
    const fs::path path = b / top / (round % 2 == 0 ? "old/job" : "old/job/step");
    KernelHandle handle(path);
    const ino_t inode = get_stat(path).st_ino;
    const std::jthread moves =
        start_moves(top / "old/job", top / (round % 4 < 2 ? "new/deep/job" : "old/renamed"));
    const FileDescriptor directory = handle.open_on(a);
    ASSERT_EQ(get_errno(directory.get()), 0) << "round " << round;
    EXPECT_EQ(get_stat(make_relative_path(directory, ".")).st_ino, inode);
  }
}

TEST_P(MountMovedDirectoryTest, HandleOfASecondInodeOpensOnEveryMount) {
  if (geteuid() != 0) GTEST_SKIP() << "open_by_handle_at requires root";
  for (const char* name : {"old/job/step", "new"}) fs::create_directories(b / name);
  const FileDescriptor job = open_file(a / "old/job", O_PATH);
  fs::rename(b / "old/job", b / "new/job");
  // The rename holds the locks that the kernel needs to move the open dentry.
  ASSERT_EQ(try_rename(a / "new/job", a / "job"), 0);
  KernelHandle handle(a / "job");
  for (const fs::path& root : {a, b}) {
    EXPECT_EQ(try_stat(make_relative_path(handle.open_on(root), "step")), 0);
  }
  EXPECT_EQ(get_stat(make_relative_path(job, "..")).st_ino, get_stat(a).st_ino);
}

}  // namespace
}  // namespace tetherfs::cluster_test
