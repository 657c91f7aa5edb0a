#include <sched.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/kernel_handle.h"
#include "cluster/mount_calls.h"
#include "cluster/mount_fixture.h"

// Mount b moves directories whose dentries the kernel keeps for mount a.
namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kRoundCount = 40;

// Runs `function` in a loop on another thread until the result is destroyed.
std::jthread start_loop(std::function<void()> function) {
  return std::jthread([function = std::move(function)](const std::stop_token& stop) {
    while (!stop.stop_requested()) function();
  });
}

// Keeps the kernel's lock of `directory` busy.
std::jthread start_file_creation(const fs::path& directory) {
  return start_loop([directory, index = 0]() mutable {
    EXPECT_EQ(try_open(directory / fmt::format("file-{}", ++index), O_CREAT), 0);
  });
}

// Runs `function` on a thread whose working directory is `directory`.
void run_in_directory(const fs::path& directory, const std::function<void()>& function) {
  run_concurrently(1, [&](int /*index*/) {
    ASSERT_EQ(get_errno(unshare(CLONE_FS)), 0);
    fs::current_path(directory);
    function();
  });
}

std::string get_working_directory() {
  std::error_code error;
  const fs::path path = fs::current_path(error);
  return error ? error.message() : path.string();
}

// Returns a path that starts at `directory` without looking up its name.
fs::path make_relative_path(const FileDescriptor& directory, std::string_view path) {
  return fmt::format("/proc/self/fd/{}/{}", directory.get(), path);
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
// new name then creates a second inode of "job". That delays the job that unhashes "step".
TEST_P(MountMovedDirectoryTest, DelayedDentryJobKeepsTheWorkingDirectoryValid) {
  for (const char* name : {"0/job/step", "1"}) fs::create_directories(b / name);
  const std::jthread contention = start_file_creation(a / "0");
  run_in_directory(a / "0/job/step", [&] {
    for (int round = 0; round < kRoundCount; ++round) {
      const fs::path old_path = fmt::format("{}/job", round % 2);
      const fs::path new_path = fmt::format("{}/job", 1 - round % 2);
      fs::rename(b / old_path, b / new_path);
      ASSERT_EQ(try_stat(a / old_path), ENOENT) << "round " << round;
      ASSERT_EQ(try_stat(a / new_path / "step"), 0) << "round " << round;
      ASSERT_EQ(try_stat("../.."), 0) << "round " << round;
      ASSERT_EQ(get_working_directory(), a / new_path / "step") << "round " << round;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));  // Lets a delayed job finish.
      ASSERT_EQ(get_working_directory(), a / new_path / "step") << "round " << round;
    }
  });
}

TEST_P(MountMovedDirectoryTest, CallsInsideADirectorySucceedWhileItKeepsMoving) {
  if (pid_namespace == PidNamespace::kOwn) GTEST_SKIP() << "two moves during one call give ESTALE";
  for (const char* name : {"old/job", "new"}) fs::create_directories(b / name);
  run_in_directory(a / "old/job", [&] {
    const std::jthread moves = start_moves("old/job", "new/job");
    const std::jthread polls = start_loop([this] {
      for (const char* path : {"old/job/.", "new/job/."}) {
        EXPECT_THAT(try_stat(a / path), testing::AnyOf(0, ENOENT));
      }
    });
    for (int round = 0; round < kRoundCount; ++round) {
      ASSERT_EQ(try_open("output.tmp", O_CREAT), 0);
      ASSERT_EQ(try_rename("output.tmp", fmt::format("../output-{}", round)), 0);
    }
  });
  EXPECT_EQ(list_names(b / "old").size() + list_names(b / "new").size(), kRoundCount + 1);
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
