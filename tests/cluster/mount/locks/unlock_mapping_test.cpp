// Which mappings of other files an exclusive unlock writes back.
#include <sys/file.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>
#include <future>
#include <list>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/reply_count.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

using MountUnlockMappingTest = MountTest;

int set_byte_lock(const FileDescriptor& file, std::int16_t type, off_t offset) {
  struct flock range{.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
  return get_errno(fcntl(file.get(), F_OFD_SETLK, &range));
}

TEST_F(MountUnlockMappingTest, UnlockStoresTheMappingAfterAnotherThreadHasLockedAnotherByte) {
  write_text_file(a / "data", "old");
  const FileDescriptor lock = open_file(a / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(set_byte_lock(lock, F_WRLCK, 1), 0);
  const auto lock_second_byte = [&] {
    return set_byte_lock(open_file(a / "lock", O_RDWR), F_WRLCK, 2);
  };
  ASSERT_EQ(std::async(std::launch::async, lock_second_byte).get(), 0);
  const FileDescriptor data = open_file(a / "data", O_RDWR);
  const SharedMapping mapping(data, 3);
  mapping.store("new");
  ASSERT_EQ(set_byte_lock(lock, F_UNLCK, 1), 0);
  EXPECT_EQ(read_content(b / "data"), "new");
}

TEST_F(MountUnlockMappingTest, UnlockStoresTheMappingIfAChildHasLockedTheDescriptor) {
  write_text_file(a / "data", "old");
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(fcntl(lock.get(), F_SETFD, 0)), 0);
  ASSERT_EQ(run_command({"flock", std::to_string(lock.get())}).exit_status, 0);
  const FileDescriptor data = open_file(a / "data", O_RDWR);
  const SharedMapping mapping(data, 3);
  mapping.store("new");
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  EXPECT_EQ(read_content(b / "data"), "new");
}

TEST_F(MountUnlockMappingTest, LockScopeOfOneFileStoresOnlyThatFileAlsoInASuccessor) {
  TestMount mount(*cluster, "c", {"--lock-scope", "file"});
  mount.restart_daemon();
  for (const char* name : {"locked", "other"}) write_text_file(a / name, "old");
  // An open of another mount would call the mappings back.
  const std::array readers{open_file(b / "locked", O_RDONLY), open_file(b / "other", O_RDONLY)};
  const std::array files{open_file(mount.get_path() / "locked", O_RDWR),
                         open_file(mount.get_path() / "other", O_RDWR)};
  ASSERT_EQ(get_errno(flock(files[0].get(), LOCK_EX)), 0);
  const std::array mappings{SharedMapping(files[0], 3), SharedMapping(files[1], 3)};
  for (const SharedMapping& mapping : mappings) mapping.store("new");
  ASSERT_EQ(get_errno(flock(files[0].get(), LOCK_UN)), 0);
  EXPECT_EQ(read_content(readers[0]), "new");
  EXPECT_EQ(read_content(readers[1]), "old");
}

TEST_F(MountUnlockMappingTest, EachUnlockStoresTheMappingAgain) {
  write_text_file(a / "data", "old");
  const FileDescriptor lock = open_file(a / "lock", O_RDWR | O_CREAT);
  const SharedMapping mapping(open_file(a / "data", O_RDWR), 3);
  for (const char* expected : {"one", "two", "six"}) {
    ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
    mapping.store(expected);
    ASSERT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
    EXPECT_EQ(read_content(b / "data"), expected);
  }
}

TEST_F(MountUnlockMappingTest, MappedCounterUnderASeparateLockFileLosesNoIncrement) {
  write_text_file(a / "data", "a");
  const std::array mappings{SharedMapping(open_file(a / "data", O_RDWR), 1),
                            SharedMapping(open_file(b / "data", O_RDWR), 1)};
  const std::array locks{open_file(a / "lock", O_RDWR | O_CREAT), open_file(b / "lock", O_RDWR)};
  for (int count = 0; count < 10; ++count) {
    const int index = count % 2;
    ASSERT_EQ(get_errno(flock(locks[index].get(), LOCK_EX)), 0);
    mappings[index].store(std::string(1, static_cast<char>(mappings[index].get_bytes()[0] + 1)));
    ASSERT_EQ(get_errno(flock(locks[index].get(), LOCK_UN)), 0);
  }
  EXPECT_EQ(read_content(a / "data"), "k");
}

// Each eviction is a write(2) to /dev/fuse.
TEST_F(MountUnlockMappingTest, ConcurrentUnlocksShareTheirWriteBacks) {
  constexpr std::uint64_t kFileCount = 400;
  std::list<FileDescriptor> files;
  std::list<SharedMapping> mappings;
  for (std::uint64_t index = 0; index < kFileCount; ++index) {
    files.push_back(open_file(a / std::to_string(index), O_RDWR | O_CREAT));
    ASSERT_EQ(get_errno(ftruncate(files.back().get(), 1)), 0);
    ASSERT_EQ(get_errno(flock(files.back().get(), LOCK_EX)), 0);
    ASSERT_EQ(mappings.emplace_back(files.back(), 1).get_bytes().front(), '\0');
  }
  const std::uint64_t initial_count = read_write_call_count(mount_a->get_pid());
  if (initial_count == 0) GTEST_SKIP() << "/proc/PID/io of the daemon is not readable";
  // Each close waits for the daemon, but munmap does not, so this order makes the unlocks overlap.
  files.clear();
  mappings.clear();
  for (std::uint64_t index = 0; index < kFileCount; ++index)
    ASSERT_EQ(get_errno(flock(open_file(b / std::to_string(index), O_RDONLY).get(), LOCK_EX)), 0);
  EXPECT_LT(read_write_call_count(mount_a->get_pid()) - initial_count, 100 * kFileCount);
}

// A direct read into a page loses its data if that page is dropped.
void expect_resident_page_after_unrelated_unlock(const std::filesystem::path& mountpoint) {
  write_text_file(mountpoint / "data", "old");
  const FileDescriptor data = open_file(mountpoint / "data", O_RDWR);
  const SharedMapping mapping(data, 3);
  // Excludes reclaim, but not an invalidation.
  ASSERT_EQ(get_errno(mlock(mapping.get_address(), 3)), 0);
  ASSERT_EQ(mapping.get_bytes(), "old");
  ASSERT_EQ(run_command({"bash", "-c", R"(exec 9> "$1"; flock 9 && flock -u 9)", "job",
                         mountpoint / "lock"})
                .exit_status,
            0);
  unsigned char page_flags = 0;
  ASSERT_EQ(get_errno(mincore(mapping.get_address(), 3, &page_flags)), 0);
  EXPECT_EQ(page_flags & 1, 1);
}

TEST_F(MountUnlockMappingTest, UnlockKeepsTheMappedPagesOfAnotherProcess) {
  expect_resident_page_after_unrelated_unlock(a);
}

TEST_F(MountUnlockMappingTest, UnlockStoresTheMappingOfAFileThatAnotherThreadHasOpened) {
  write_text_file(a / "data", "old");
  const FileDescriptor data =
      std::async(std::launch::async, [&] { return open_file(a / "data", O_RDWR); }).get();
  const SharedMapping mapping(data, 3);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  mapping.store("new");
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  EXPECT_EQ(read_content(b / "data"), "new");
}

class MountUnidentifiedUnlockTest : public MountTest {
 protected:
  MountUnidentifiedUnlockTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(MountUnidentifiedUnlockTest, UnlockKeepsTheMappedPagesOfAnotherProcess) {
  expect_resident_page_after_unrelated_unlock(a);
}

TEST_F(MountUnidentifiedUnlockTest, UnlockStoresTheMappingOfAnotherFile) {
  write_text_file(a / "data", "old");
  const FileDescriptor data = open_file(a / "data", O_RDWR);
  const SharedMapping mapping(data, 3);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  mapping.store("new");
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  EXPECT_EQ(read_content(b / "data"), "new");
}

TEST_F(MountUnlockMappingTest, UnlockStoresAnInheritedMapping) {
  write_text_file(a / "data", "old");
  write_text_file(a / "lock", "");
  const SharedMapping mapping(open_file(a / "data", O_RDWR), 3);
  const std::string lock_path = a / "lock";
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    const int lock = open(lock_path.c_str(), O_RDONLY);
    if (flock(lock, LOCK_EX) == 0) mapping.store("new");
    // An exit would write the page back.
    if (flock(lock, LOCK_UN) == 0) kill(getpid(), SIGSTOP);
    _exit(1);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, WUNTRACED), child);
  ASSERT_TRUE(WIFSTOPPED(status));
  EXPECT_EQ(read_content(b / "data"), "new");
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

// The limit allows for opening each file at every unlock, as on a loaded machine.
TEST_F(MountUnlockMappingTest, UnlockChecksUnmodifiedMappingsInOneBatch) {
  constexpr std::uint64_t kFileCount = 50;
  std::list<SharedMapping> mappings;
  for (std::uint64_t index = 1; index <= kFileCount; ++index) {
    const std::filesystem::path path = a / std::to_string(index);
    write_text_file(path, "x");
    ASSERT_EQ(mappings.emplace_back(open_file(path, O_RDWR), 1).get_bytes(), "x");
  }
  const std::string lock_path = a / "lock";
  write_text_file(lock_path, "");
  const std::uint64_t initial_count = read_write_call_count(mount_a->get_pid());
  if (initial_count == 0) GTEST_SKIP() << "/proc/PID/io of the daemon is not readable";
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    const int lock = open(lock_path.c_str(), O_RDONLY);
    for (std::uint64_t index = 0; index < kFileCount; ++index) {
      if (flock(lock, LOCK_EX) != 0 || flock(lock, LOCK_UN) != 0) _exit(1);
    }
    _exit(0);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  ASSERT_EQ(status, 0);
  const std::uint64_t call_count = read_write_call_count(mount_a->get_pid()) - initial_count;
  EXPECT_LT(call_count, 5 * kFileCount * kFileCount);
}

TEST_F(MountUnlockMappingTest, UnlockStoresTheMappingOfAChild) {
  const std::string data_path = a / "data";
  write_text_file(data_path, "old");
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    void* address = mmap(nullptr, 3, PROT_WRITE, MAP_SHARED, open(data_path.c_str(), O_RDWR), 0);
    if (address == MAP_FAILED) _exit(1);
    std::string_view("new").copy(static_cast<char*>(address), 3);
    _exit(raise(SIGSTOP));
  }
  int status = 0;
  ASSERT_TRUE(waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status));
  EXPECT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  const std::string content = read_content(b / "data");
  kill(child, SIGCONT);
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  EXPECT_EQ(content, "new");
}

}  // namespace
}  // namespace tetherfs::cluster_test
