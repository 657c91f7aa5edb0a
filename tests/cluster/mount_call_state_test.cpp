// What the daemon infers about one system call must not affect another.
#include <sys/mman.h>
#include <sys/wait.h>

#include <cstring>
#include <future>

#include <gmock/gmock.h>

#include "cluster/cluster_access.h"
#include "cluster/kernel_handle.h"
#include "cluster/mount_name_fixture.h"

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

TEST_F(MountCallStateTest, LinkSucceedsWhileItsSourceIsReplacedWithOtherFileTypes) {
  write_text_file(b / "source", "");
  fs::create_directory_symlink(".", b / "self");
  const auto client = create_client(*cluster);
  const std::jthread file_writer = start_loop([&] {
    EXPECT_TRUE(client->create_file(kRootId, "file"));
    EXPECT_TRUE(client->rename(kRootId, "file", kRootId, "source"));
  });
  const std::jthread fifo_writer = start_loop([&] {
    EXPECT_TRUE(client->create_special_file(kRootId, "fifo", {.type = ObjectType::kFifo}));
    EXPECT_TRUE(client->rename(kRootId, "fifo", kRootId, "source"));
  });
  for (int round = 0; round < 200; ++round) {
    const int flags = round % 2 == 0 ? 0 : AT_SYMLINK_FOLLOW;
    ASSERT_EQ(try_link(a / "source", a / "self" / std::to_string(round), flags), 0)
        << "round " << round;
  }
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
// `name` must have an address below 4 GiB. Returns 0 or the errno value.
int unlink_with_32_bit_call(const char* name) {
  int result = 301;  // The number of unlinkat on i386, and of fanotify_mark on x86-64.
  asm volatile("int $0x80"
               : "+a"(result)
               : "b"(AT_FDCWD), "c"(name), "d"(0)
               : "memory", "r8", "r9", "r10", "r11");
  return -result;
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
