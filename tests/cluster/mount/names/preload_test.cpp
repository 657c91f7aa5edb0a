#include <dlfcn.h>
#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/mount.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/run_as.h"
#include "preload/ioctls.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

// Only the mount `a` serves the library.
class MountPreloadTest : public MountTest {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    a = mount_a.emplace(*cluster, "a", Arguments{"--allow-preload"}).get_path();
    const fs::path path = fs::path(kTetherfsBinary).replace_filename("libtetherfs_preload.so");
    library_ = dlopen(path.c_str(), RTLD_NOW);
    ASSERT_NE(library_, nullptr) << path;
    fs::create_directory(a / "output");
    write_text_file(b / "file", "result");
  }

  [[nodiscard]] int rename_with_library(const fs::path& source, const fs::path& target,
                                        unsigned flags = 0) const {
    const auto function = reinterpret_cast<decltype(&renameat2)>(dlsym(library_, "renameat2"));
    return get_errno(function(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags));
  }

  [[nodiscard]] int unlink_with_library(const fs::path& path) const {
    return get_errno(reinterpret_cast<decltype(&unlink)>(dlsym(library_, "unlink"))(path.c_str()));
  }

  void* library_ = nullptr;
};

TEST_F(MountPreloadTest, FilesBypassTheKernelAndDirectoriesDoNot) {
  const FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(events.get(), a.c_str(), IN_MOVE | IN_DELETE), 0);
  const auto has_event = [&] {
    int byte_count = 0;
    return ioctl(events.get(), FIONREAD, &byte_count) != 0 || byte_count > 0;
  };
  const FileDescriptor file = open_file(b / "file", O_WRONLY | O_APPEND);
  ASSERT_EQ(try_write(file, "s"), 0);
  ASSERT_EQ(try_stat(a / "file"), 0);
  ASSERT_EQ(rename_with_library(a / "file", a / "output/file"), 0);
  for (const fs::path& mount : {a, b}) {
    EXPECT_EQ(try_stat(mount / "file"), ENOENT);
    EXPECT_EQ(read_content(mount / "output/file"), "results");
  }
  ASSERT_EQ(rename_with_library(a / "output/file", a / "old"), 0);
  ASSERT_EQ(rename_with_library(a / "old", a / "older"), 0);
  const FileDescriptor reader = open_file(a / "older", O_RDONLY);
  ASSERT_EQ(unlink_with_library(a / "older"), 0);
  EXPECT_EQ(read_content(reader), "results");
  EXPECT_FALSE(has_event());

  ASSERT_EQ(rename_with_library(a / "output", a / "done"), 0);
  EXPECT_TRUE(has_event());
  for (const fs::path& mount : {a, b}) EXPECT_THAT(list_names(mount), ElementsAre("done"));
}

TEST_F(MountPreloadTest, DescriptorHasThePathAfterItsRename) {
  const FileDescriptor file = open_file(a / "file", O_WRONLY | O_APPEND);
  ASSERT_EQ(try_write(file, "s"), 0);
  ASSERT_EQ(rename_with_library(a / "file", a / "output/file"), 0);
  EXPECT_EQ(fs::read_symlink("/proc/self/fd/" + std::to_string(file.get())), a / "output/file");
  for (const fs::path& mount : {a, b}) {
    EXPECT_EQ(try_stat(mount / "file"), ENOENT);
    EXPECT_EQ(read_content(mount / "output/file"), "results");
  }
}

TEST_F(MountPreloadTest, PathDescriptorHasThePathAfterItsRename) {
  const FileDescriptor file = open_file(a / "file", O_PATH);
  ASSERT_EQ(rename_with_library(a / "file", a / "output/file"), 0);
  EXPECT_EQ(fs::read_symlink("/proc/self/fd/" + std::to_string(file.get())), a / "output/file");
}

using KnownIssuePreloadTest = MountPreloadTest;

TEST_F(KnownIssuePreloadTest, PathDescriptorWithoutALookupHasThePathAfterItsRename) {
  const auto get_link = [](const FileDescriptor& file) {
    return fs::path("/proc/self/fd") / std::to_string(file.get());
  };
  const FileDescriptor file = open_file(get_link(open_file(a / "file", O_RDONLY)), O_PATH);
  // The RELEASE of the first descriptor is asynchronous, and the kernel renames an open file.
  fs::path name = a / "file";
  expect_known_issue_in_any_round(
      "an O_PATH descriptor keeps the name from before a rename", [&](const std::string& new_name) {
        EXPECT_EQ(rename_with_library(name, a / new_name), 0);
        const std::string old_name = std::exchange(name, a / new_name);
        return fs::read_symlink(get_link(file)).string().starts_with(old_name);
      });
}

TEST_F(MountPreloadTest, RenameFromOrToAClosedDescriptorChangesNothing) {
  const auto function = reinterpret_cast<decltype(&renameat)>(dlsym(library_, "renameat"));
  write_text_file(b / "other", "unrelated");
  const int closed_descriptor = open_file(a / "output", O_RDONLY).get();
  EXPECT_EQ(get_errno(function(AT_FDCWD, (a / "file").c_str(), closed_descriptor, "other")), EBADF);
  EXPECT_EQ(get_errno(function(closed_descriptor, "file", AT_FDCWD, (a / "other").c_str())), EBADF);
  EXPECT_EQ(rename_with_library(a / "file",
                                "/proc/self/fd/" + std::to_string(closed_descriptor) + "/other"),
            ENOENT);
  EXPECT_EQ(read_content(b / "other"), "unrelated");
}

// SIGSTKSZ is 8 KiB, of which the kernel's signal frame takes up to 3.4 KiB with AVX-512.
TEST_F(MountPreloadTest, CallsUseLessThanFourKibibytesOfStack) {
  static const auto rename_file = reinterpret_cast<decltype(&rename)>(dlsym(library_, "rename"));
  static const auto unlink_file = reinterpret_cast<decltype(&unlink)>(dlsym(library_, "unlink"));
  const fs::path source = a / "file";
  const fs::path target = a / "output/file";
  constexpr char kUnusedByte = 0x5a;
  std::vector<char> stack(65536, kUnusedByte);
  ucontext_t caller{};
  ucontext_t callee{};
  ASSERT_EQ(getcontext(&callee), 0);
  callee.uc_stack = {.ss_sp = stack.data(), .ss_size = stack.size()};
  callee.uc_link = &caller;
  void (*const make_calls)(const char*, const char*) = [](const char* from, const char* to) {
    rename_file(from, to);
    unlink_file(to);
  };
  makecontext(&callee, reinterpret_cast<void (*)()>(make_calls), 2, source.c_str(), target.c_str());
  ASSERT_EQ(swapcontext(&caller, &callee), 0);
  EXPECT_LT(
      stack.end() - std::ranges::find_if(stack, [](char byte) { return byte != kUnusedByte; }),
      4096);
  EXPECT_EQ(try_stat(source), ENOENT);
  EXPECT_EQ(try_stat(target), ENOENT);
}

TEST_F(MountPreloadTest, ErrorsAreThoseOfTheSystemCalls) {
  write_text_file(a / "other", "");
  EXPECT_EQ(rename_with_library(a / "file", a / "other", RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(rename_with_library(a / "absent", a / "other"), ENOENT);
  EXPECT_EQ(rename_with_library(a / "file", a / "output"), EISDIR);
  EXPECT_EQ(rename_with_library(a / "file", a / "new/"), ENOTDIR);
  EXPECT_EQ(rename_with_library(a / "file", a / "output/.."), EBUSY);
  EXPECT_EQ(rename_with_library(a / "file", a / std::string(256, 'x')), ENAMETOOLONG);
  EXPECT_EQ(rename_with_library(a / "file", b / "new"), EXDEV);
  for (const char* name : {"output", "output/", "output/.", "output/.."})
    EXPECT_EQ(unlink_with_library(a / name), EISDIR) << name;
  EXPECT_THAT(list_names(b), ElementsAre("file", "other", "output"));
}

TEST_F(MountPreloadTest, LibraryRespectsBindMounts) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  const fs::path bound = a.parent_path() / "bound";
  fs::create_directory(bound);
  ASSERT_EQ(get_errno(::mount(a.c_str(), bound.c_str(), nullptr, MS_BIND, nullptr)), 0);
  const absl::Cleanup unmount = [&] { umount2(bound.c_str(), MNT_DETACH); };
  EXPECT_EQ(rename_with_library(a / "file", bound / "new"), EXDEV);
  ASSERT_EQ(::mount(nullptr, bound.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr), 0);
  EXPECT_EQ(unlink_with_library(bound / "file"), EROFS);
}

TEST_F(MountPreloadTest, IoctlsChangeNothingThroughAReadOnlyMount) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  const fs::path bound = a.parent_path() / "bound";
  fs::create_directory(bound);
  ASSERT_EQ(get_errno(::mount(a.c_str(), bound.c_str(), nullptr, MS_BIND, nullptr)), 0);
  const absl::Cleanup unmount = [&] { umount2(bound.c_str(), MNT_DETACH); };
  const FileDescriptor directory = open_file(bound, O_RDONLY);
  preload::DirectoryToken token;
  preload::EntryName name{"file"};
  preload::RenameRequest request{.source_name = name, .target_name = {"new"}};
  // The second remount makes the whole file system read-only, and leaves the bind mount writable.
  for (const bool is_bind_read_only : {true, false}) {
    const unsigned long bind_flags = MS_REMOUNT | MS_BIND | (is_bind_read_only ? MS_RDONLY : 0);
    ASSERT_EQ(::mount(nullptr, bound.c_str(), nullptr, bind_flags, nullptr), 0);
    if (!is_bind_read_only) {
      ASSERT_EQ(get_errno(::mount(nullptr, a.c_str(), nullptr, MS_REMOUNT | MS_RDONLY, nullptr)),
                0);
    }
    EXPECT_EQ(get_errno(ioctl(directory.get(), preload::kGetTokenIoctl, &token)), EPERM);
    EXPECT_EQ(get_errno(ioctl(directory.get(), preload::kRenameIoctl, &request)), EPERM);
    EXPECT_EQ(get_errno(ioctl(directory.get(), preload::kUnlinkIoctl, &name)), EPERM);
  }
  EXPECT_THAT(list_names(b), ElementsAre("file", "output"));
}

TEST_F(MountPreloadTest, RootWithoutCapabilitiesRemovesNoForeignFileOfAStickyDirectory) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  for (const fs::path& path : {b, b / "file"}) ASSERT_EQ(chown(path.c_str(), 1001, 1001), 0);
  ASSERT_EQ(chmod(b.c_str(), 01777), 0);
  run_as({}, [&] {
    drop_capabilities();
    EXPECT_EQ(rename_with_library(a / "file", a / "new"), EPERM);
    EXPECT_EQ(unlink_with_library(a / "file"), EPERM);
  });
  EXPECT_THAT(list_names(b), ElementsAre("file", "output"));
}

TEST_F(MountPreloadTest, IoctlsNeedTheOptionAndAValidToken) {
  preload::RenameRequest request{.source_name = {"file"}, .target_name = {"new"}};
  const auto send_request = [&](const fs::path& directory) {
    return get_errno(ioctl(open_file(directory, O_RDONLY).get(), preload::kRenameIoctl, &request));
  };
  EXPECT_EQ(send_request(b), ENOTTY);
  request.target.directory = get_stat(a / "output").st_ino;
  EXPECT_EQ(send_request(a), EACCES);
  EXPECT_THAT(list_names(b / "output"), IsEmpty());

  EXPECT_EQ(unlink_with_library(b / "file"), 0);
  EXPECT_THAT(list_names(a), ElementsAre("output"));
}

TEST_F(MountPreloadTest, RenamesApplyOnceAcrossDaemonRestarts) {
  std::atomic<int> round_count = 0;
  std::jthread mover([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++round_count) {
      ASSERT_EQ(rename_with_library(a / "file", a / "output/file"), 0);
      ASSERT_EQ(rename_with_library(a / "output/file", a / "file"), 0);
    }
  });
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    const int initial_count = round_count;
    ASSERT_TRUE(wait_until([&] { return round_count > initial_count || HasFailure(); }));
    mount_a->restart_daemon();
  }
  mover = {};
  EXPECT_EQ(read_content(b / "file"), "result");
}

}  // namespace
}  // namespace tetherfs::cluster_test
