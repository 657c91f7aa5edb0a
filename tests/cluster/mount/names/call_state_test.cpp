// What the daemon infers about one system call must not affect another.
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <array>
#include <cstring>
#include <future>
#include <memory>

#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

class MountCallStateTest : public MountNameTest {};

TEST_F(MountCallStateTest, LinkOfADescriptorAfterALostRaceLinksNoOtherFile) {
  write_text_file(b / "source", "");
  run_with_overtaking_change(
      [&] { EXPECT_EQ(try_link(a / "source", a / "locked/target", AT_SYMLINK_FOLLOW), ENOENT); },
      [&] { fs::remove(b / "source"); });
  for (const char* name : {"source", "replacement"}) write_text_file(b / name, name);
  const FileDescriptor file = open_file(a / "source", O_PATH);
  fs::rename(b / "replacement", b / "source");

  EXPECT_EQ(try_link(file, a / "locked/target"), ENOENT);
}

TEST_F(MountCallStateTest, LinkOfAReplacedSourceLinksItsReplacementOfAnotherFileType) {
  write_text_file(b / "source", "");
  ASSERT_EQ(get_errno(mkfifo((b / "fifo").c_str(), S_IRWXU)), 0);
  run_with_overtaking_change([&] { EXPECT_EQ(try_link(a / "source", a / "locked/target"), 0); },
                             [&] { fs::rename(b / "fifo", b / "source"); });

  EXPECT_TRUE(fs::is_fifo(a / "locked/target"));
}

TEST_F(MountCallStateTest, LinkSucceedsWhileItsSourceIsReplacedWithOtherFileTypes) {
  write_text_file(b / "source", "");
  fs::create_directory_symlink(".", b / "self");
  const auto client = create_client(*cluster);
  const std::jthread file_writer = start_loop([&] {
    EXPECT_TRUE(client->create_file(kRootId, "file"));
    EXPECT_TRUE(client->rename(kRootId, "file", kRootId, "source"));
  });
  const std::jthread symlink_writer = start_loop([&] {
    EXPECT_TRUE(client->create_symlink(kRootId, "symlink", "target"));
    EXPECT_TRUE(client->rename(kRootId, "symlink", kRootId, "source"));
  });
  for (int round = 0; round < 100; ++round) {
    const std::string name = std::to_string(round);
    ASSERT_EQ(try_link(a / "source", a / "self" / name), 0) << "round " << round;
    ASSERT_EQ(fs::symlink_status(a / name).type(), fs::symlink_status(b / name).type());
  }
}

TEST_F(MountCallStateTest, LinkThatFollowsSymlinksSucceedsWhileItsSourceIsReplaced) {
  write_text_file(b / "source", "");
  const auto client = create_client(*cluster);
  const auto replace_source = [&](const char* name) {
    EXPECT_TRUE(client->create_file(kRootId, name));
    EXPECT_TRUE(client->rename(kRootId, name, kRootId, "source"));
  };
  const std::jthread first_writer = start_loop([&] { replace_source("first"); });
  const std::jthread second_writer = start_loop([&] { replace_source("second"); });
  for (int round = 0; round < 100; ++round)
    ASSERT_EQ(try_link(a / "source", a / std::to_string(round), AT_SYMLINK_FOLLOW), 0) << round;
}

// Two clients keep replacing the file "7", whose name is also that of a descriptor in /proc.
class MountFlaggedLinkTest : public MountCallStateTest {
 protected:
  // Links `source` repeatedly in `directory`, which is the root of mount a.
  void link_during_replacements(const fs::path& directory, const char* source) {
    const auto replace_source = [&](const char* name) {
      EXPECT_TRUE(client->create_file(kRootId, name));
      EXPECT_TRUE(client->rename(kRootId, name, kRootId, "7"));
    };
    replace_source("first");
    const std::jthread first_writer = start_loop([&] { replace_source("first"); });
    const std::jthread second_writer = start_loop([&] { replace_source("second"); });
    for (int round = 0; round < 100; ++round) {
      const fs::path target = directory / fmt::format("link-{}", round);
      ASSERT_EQ(try_link(directory / source, target, AT_SYMLINK_FOLLOW), 0) << round;
      ASSERT_TRUE(fs::is_regular_file(fs::symlink_status(target))) << round;
    }
  }

  void SetUp() override {
    MountCallStateTest::SetUp();
    if (!IsSkipped()) client = create_client(*cluster);
  }

  std::unique_ptr<BlockingClient> client;
};

TEST_F(MountFlaggedLinkTest, SucceedsForANumericName) { link_during_replacements(a, "7"); }

TEST_F(MountFlaggedLinkTest, SucceedsThroughASymbolicLink) {
  fs::create_symlink("7", b / "latest");
  link_during_replacements(a, "latest");
}

TEST_F(MountFlaggedLinkTest, SucceedsInAChroot) {
  std::jthread([&] {
    ASSERT_EQ(get_errno(unshare(CLONE_FS)), 0);
    ASSERT_EQ(get_errno(chroot(a.c_str())), 0);
    link_during_replacements("/", "7");
  }).join();
}

// The refusal of the first call must not make the lookup of the open(2) count for the second.
TEST_F(MountFlaggedLinkTest, DescriptorWithTheNumberOfItsNameLinksNoOtherFile) {
  constexpr int kDescriptor = 700;
  const std::string name = std::to_string(kDescriptor);
  write_text_file(b / name, "");
  run_with_overtaking_change(
      [&] { EXPECT_EQ(try_link(a / name, a / "locked/target", AT_SYMLINK_FOLLOW), ENOENT); },
      [&] { fs::remove(b / name); });
  for (const fs::path& path : {b / name, b / "replacement"}) write_text_file(path, "");
  const FileDescriptor file(fcntl(open_file(a / name, O_PATH).get(), F_DUPFD_CLOEXEC, kDescriptor));
  ASSERT_EQ(file.get(), kDescriptor);
  fs::rename(b / "replacement", b / name);

  EXPECT_EQ(try_link(file, a / "locked/target"), ENOENT);
}

using KnownIssueExchangeTest = MountCallStateTest;

TEST_F(KnownIssueExchangeTest, ConcurrentLookupMarksAnExchangedDirectoryAsDeleted) {
  create_directories({"staging/release", "current/release"});
  const std::array paths{a / "staging/release", a / "current/release"};
  const FileDescriptor directory = open_file(paths[0], O_PATH);
  const auto resolve_paths = [&] {
    for (const fs::path& path : paths) std::ignore = try_stat(path / ".");
  };
  const std::array threads{start_loop(resolve_paths), start_loop(resolve_paths),
                           start_loop(resolve_paths)};
  const fs::path link = fmt::format("/proc/self/fd/{}", directory.get());
  expect_known_issue_in_any_round("a live directory is shown as deleted", [&](const std::string&) {
    EXPECT_EQ(try_rename(paths[0], paths[1], RENAME_EXCHANGE), 0);
    bool is_deleted = false;
    for (int count = 0; count < 1000 && !is_deleted; ++count)
      is_deleted = fs::read_symlink(link).string().ends_with(" (deleted)");
    return is_deleted;
  });
}

TEST_F(MountCallStateTest, FstatSucceedsAfterThatOfAChildThatLeftTheMountedDirectory) {
  create_directories({"lab/runs/7"});
  const TestMount mount(*cluster, "lab", {"--subdir", "/lab"});
  const FileDescriptor root = open_file(mount.get_path(), O_RDONLY);
  const FileDescriptor child = open_file(mount.get_path() / "runs/7", O_RDONLY);
  std::array handles{KernelHandle(mount.get_path() / "runs/7"),
                     KernelHandle(mount.get_path() / "runs")};
  fs::rename(b / "lab/runs/7", b / "7");
  // Each descriptor has the same number, so all calls have the same registers.
  for (std::size_t count = 0; count < 8; ++count)
    EXPECT_EQ(try_fstat(handles.at(count % 2).open_on(root, O_PATH)), 0) << count;
}

TEST_F(MountCallStateTest, LinkNeverLinksAFileThatReplacedItsSourceAfterAnAncestorMoved) {
  create_directories({"job"});
  for (const char* name : {"job/source", "replacement"}) write_text_file(b / name, name);
  run_with_overtaking_change(
      [&] { EXPECT_EQ(try_link(a / "job/source", a / "locked/target"), ENOENT); },
      [&] {
        fs::rename(b / "job", b / "moved");
        fs::rename(b / "replacement", b / "moved/source");
      });

  EXPECT_EQ(try_stat(b / "locked/target"), ENOENT);
}

TEST_F(MountCallStateTest, LinkThatFollowsSymlinksNeverLinksOne) {
  for (const char* name : {"source", "reference"}) write_text_file(b / name, "");
  const auto client = create_client(*cluster);
  std::vector<std::jthread> writers;
  for (const std::string name : {"file-1", "file-2", "symlink"}) {
    writers.push_back(start_loop([&, name] {
      EXPECT_TRUE(name == "symlink" ? client->create_symlink(kRootId, name, "reference").has_value()
                                    : client->create_file(kRootId, name).has_value());
      EXPECT_TRUE(client->rename(kRootId, name, kRootId, "source"));
    }));
  }
  for (int round = 0; round < 200; ++round) {
    const fs::path target = a / std::to_string(round);
    ASSERT_THAT(try_link(a / "source", target, AT_SYMLINK_FOLLOW), testing::AnyOf(0, ESTALE));
    ASSERT_FALSE(fs::is_symlink(target)) << "round " << round;
  }
}

TEST_F(MountCallStateTest, RenameComparesTheTypesOfOneInstant) {
  write_text_file(b / "x", "");
  create_directories({"y"});
  const std::jthread exchanger =
      start_loop([&] { EXPECT_EQ(try_rename(b / "x", b / "y", RENAME_EXCHANGE), 0); });
  for (int round = 0; round < 300; ++round) {
    ASSERT_EQ(try_rename(a / "x", a / "x"), 0) << "round " << round;
    ASSERT_THAT(try_rename(a / "x", a / "y"), testing::AnyOf(EISDIR, ENOTDIR));
  }
}

TEST_F(MountCallStateTest, DescriptorOfTheOldParentWorksAfterACallInAMovedDirectory) {
  create_directories({"old/job", "new"});
  const FileDescriptor old_parent = open_file(a / "old", O_RDONLY);
  std::optional<RenameLockHolder> lock(std::in_place, *cluster, a);
  run_in_directory(a / "old/job", [&] {
    ASSERT_EQ(try_stat("step"), ENOENT);
    fs::rename(b / "old/job", b / "new/job");
    const std::jthread release([&] {
      std::this_thread::sleep_for(500ms);
      lock.reset();
    });
    EXPECT_EQ(get_errno(mkdir("step", S_IRWXU)), 0);
    EXPECT_EQ(try_fstat(old_parent), 0);
  });
}

#ifdef __x86_64__
// `number` is that of i386. Returns the result of the call, or a negative errno value.
int run_32_bit_call(int number, std::array<std::intptr_t, 6> arguments) {
  asm volatile("xchg %[sixth], %%rbp; int $0x80; xchg %[sixth], %%rbp"
               : "+a"(number), [sixth] "+&r"(arguments[5])
               : "b"(arguments[0]), "c"(arguments[1]), "d"(arguments[2]), "S"(arguments[3]),
                 "D"(arguments[4])
               : "memory", "r8", "r9", "r10", "r11");
  return number;
}

// `name` must have an address below 4 GiB. Returns 0 or the errno value.
int unlink_with_32_bit_call(const char* name) {
  constexpr int kUnlinkat = 301;  // The number of fanotify_mark on x86-64.
  return -run_32_bit_call(kUnlinkat, {AT_FDCWD, reinterpret_cast<std::intptr_t>(name)});
}

// Returns a page whose address is below 4 GiB.
std::shared_ptr<void> map_32_bit_page() {
  return {mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0),
          [](void* page) { munmap(page, 1); }};
}

bool has_32_bit_calls() {
  const pid_t child = fork();
  if (child == 0) _exit(unlink_with_32_bit_call(nullptr) == EFAULT ? 0 : 1);
  int status = 0;
  return waitpid(child, &status, /*options=*/0) == child && status == 0;
}

TEST_F(MountCallStateTest, UnlinkWithA32BitCallInAMovingDirectoryCausesNoDeadlock) {
  if (!has_32_bit_calls()) GTEST_SKIP() << "the kernel has no 32-bit system calls";
  create_directories({"old/job", "new", "output"});
  void* name =
      mmap(nullptr, 2, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
  ASSERT_NE(name, MAP_FAILED);
  std::memset(name, 'x', 1);
  run_in_directory(a / "old/job", [&] {
    const std::jthread remover = start_loop([&] {
      EXPECT_EQ(try_open("x", O_CREAT), 0);
      EXPECT_EQ(unlink_with_32_bit_call(static_cast<const char*>(name)), 0);
    });
    const std::jthread publisher = start_loop([&] {
      EXPECT_EQ(try_open("result", O_CREAT), 0);
      EXPECT_EQ(try_rename("result", a / "output/result"), 0);
    });
    for (int round = 0; round < 150; ++round) {
      fs::rename(b / (round % 2 == 0 ? "old/job" : "new/job"),
                 b / (round % 2 == 0 ? "new/job" : "old/job"));
      std::this_thread::sleep_for(10ms);
    }
  });
  munmap(name, 2);
}

TEST_F(MountCallStateTest, AppendFlagOfA32BitCallKeepsARemoteAppend) {
  if (!has_32_bit_calls()) GTEST_SKIP() << "the kernel has no 32-bit system calls";
  constexpr int kPwritev2 = 379;
  const auto page = map_32_bit_page();
  ASSERT_NE(page.get(), MAP_FAILED);
  const auto address = reinterpret_cast<std::intptr_t>(page.get());
  // An iovec of i386, followed by its buffer.
  const std::array<std::uint32_t, 3> words{static_cast<std::uint32_t>(address + 8), 1, 'c'};
  std::memcpy(page.get(), words.data(), sizeof words);
  write_text_file(b / "file", "a");
  FileDescriptor file = open_file(a / "file", O_WRONLY);
  ASSERT_EQ(write(open_file(b / "file", O_WRONLY | O_APPEND).get(), "b", 1), 1);

  ASSERT_EQ(run_32_bit_call(kPwritev2, {file.get(), address, 1, 0, 0, RWF_APPEND}), 1);
  file = {};
  EXPECT_EQ(read_content(b / "file"), "abc");
}

TEST_F(MountCallStateTest, HandleOfARemovedDirectoryOrFifoIsStaleInA32BitCall) {
  if (!has_32_bit_calls()) GTEST_SKIP() << "the kernel has no 32-bit system calls";
  constexpr int kOpenByHandleAt = 342;
  const auto page = map_32_bit_page();
  ASSERT_NE(page.get(), MAP_FAILED);
  const auto address = reinterpret_cast<std::intptr_t>(page.get());
  auto* handle = static_cast<file_handle*>(page.get());
  const FileDescriptor root = open_file(a, O_RDONLY);
  create_directories({"directory"});
  ASSERT_EQ(get_errno(mkfifo((b / "fifo").c_str(), S_IRWXU)), 0);
  for (const char* name : {"directory", "fifo"}) {
    const FileDescriptor cached_inode = open_file(a / name, O_PATH);
    handle->handle_bytes = MAX_HANDLE_SZ;
    int mount_id = 0;
    ASSERT_EQ(get_errno(name_to_handle_at(root.get(), name, handle, &mount_id, 0)), 0);
    fs::remove(b / name);
    const int result = run_32_bit_call(kOpenByHandleAt, {root.get(), address, O_NONBLOCK});
    if (result >= 0) close(result);
    EXPECT_EQ(result, -ESTALE) << name;
  }
}
#endif

// The read of a status file can block if its process exits.
TEST_F(MountCallStateTest, MountAnswersWhileTheStatusOfACallerCannotBeRead) {
  write_text_file(b / "file", "data");
  const FileDescriptor file = open_file(a / "file", O_RDWR);
  ASSERT_EQ(get_errno(fchmod(file.get(), S_IRWXU)), 0);
  fs::permissions(b / "file", fs::perms::all);
  std::future<int> result;
  run_with_blocked_status_read([&] { EXPECT_EQ(try_fstat(file), 0); },
                               [&] {
                                 result = std::async(std::launch::async, try_stat, a);
                                 EXPECT_EQ(result.wait_for(30s), std::future_status::ready);
                               });
  ASSERT_TRUE(result.valid());
  EXPECT_EQ(result.get(), 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
