// Which mappings of other files an exclusive unlock writes back.
#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "cluster/known_issue.h"
#include "cluster/mount_calls.h"
#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"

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

using KnownIssueUnidentifiedUnlockTest = MountUnidentifiedUnlockTest;

TEST_F(KnownIssueUnidentifiedUnlockTest, UnlockSkipsTheMappingOfAnotherFile) {
  write_text_file(a / "data", "old");
  const FileDescriptor data = open_file(a / "data", O_RDWR);
  const SharedMapping mapping(data, 3);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  mapping.store("new");
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  // The kernel may write the page back at any time.
  expect_known_race(read_content(b / "data") == "old", "the next holder misses the mapped store");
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

using KnownIssueUnlockMappingTest = MountUnlockMappingTest;

TEST_F(KnownIssueUnlockMappingTest, UnlockSkipsTheMappingOfAChild) {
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
  ASSERT_EQ(read_content(b / "data"), "new");
  // The kernel may write the page back at any time.
  expect_known_race(content == "old", "the next holder misses the mapped store");
}

}  // namespace
}  // namespace tetherfs::cluster_test
