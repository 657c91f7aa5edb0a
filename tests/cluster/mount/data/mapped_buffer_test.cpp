#include <sys/mman.h>
#include <unistd.h>

#include <atomic>

#include <gmock/gmock.h>

#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountMappedBufferTest : public MountTest {};

bool wait_until_blocked(const std::atomic<pid_t>& thread) {
  return wait_until([&] {
    return read_content("/proc/" + std::to_string(thread) + "/status").find("State:\tD") !=
           std::string::npos;
  });
}

TEST_F(MountMappedBufferTest, ReadFillsAMappingWithoutReadPermission) {
  const std::string expected = make_random_bytes(20'000, 1);
  write_text_file(a / "input", expected);
  write_text_file(a / "output", std::string(expected.size(), '.'));
  const SharedMapping mapping(open_file(a / "output", O_RDWR), expected.size());
  ASSERT_EQ(get_errno(mprotect(mapping.get_address(), expected.size(), PROT_WRITE)), 0);
  ASSERT_EQ(read(open_file(a / "input", O_RDWR).get(), mapping.get_address(), expected.size()),
            expected.size());
  ASSERT_EQ(mapping.sync(), 0);
  EXPECT_TRUE(compare_bytes(read_content(b / "output"), expected));
}

TEST_F(MountMappedBufferTest, WriteFromAMappingSucceedsWhileTwoMountsTruncateTheFile) {
  if (geteuid() != 0) GTEST_SKIP() << "reading the system call of a caller requires root";
  constexpr off_t kMinSize = 5000;
  const std::string expected(kMinSize, 'x');
  write_text_file(a / "f", expected);
  const FileDescriptor cached_reader = open_cached_reader(a / "f");
  const FileDescriptor file = open_file(a / "f", O_RDWR);
  const FileDescriptor remote_file = open_file(b / "f", O_WRONLY);
  const SharedMapping mapping(file, kMinSize);
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  const std::jthread remote_resizer =
      start_loop([&] { EXPECT_EQ(get_errno(ftruncate(remote_file.get(), kMinSize)), 0); });
  const std::jthread local_resizer = start_loop([&] {
    for (const off_t size : {7000, 6000}) EXPECT_EQ(get_errno(ftruncate(file.get(), size)), 0);
  });
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  while (std::chrono::steady_clock::now() < deadline) {
    std::string actual(kMinSize, '.');
    ASSERT_EQ(pwrite(output.get(), mapping.get_address(), kMinSize, 0), kMinSize);
    ASSERT_EQ(pread(output.get(), actual.data(), kMinSize, 0), kMinSize);
    ASSERT_TRUE(compare_bytes(actual, expected));
  }
}

TEST_F(MountMappedBufferTest, BlockedPageFaultDelaysNoLinkedFileThatHasPageReads) {
  if (geteuid() != 0) GTEST_SKIP() << "reading the system call of a caller requires root";
  const off_t size = off_t{2} * getpagesize();
  write_text_file(a / "input", "x");
  write_text_file(a / "f", std::string(size, 'x'));
  const SharedMapping input_mapping(open_file(a / "input", O_RDWR), 1);
  const SharedMapping linked_mapping(open_file(a / "f", O_RDWR), 1);
  const FileDescriptor file = open_registered_writer(a / "f");
  std::atomic<pid_t> linker_id = 0;
  const std::jthread linker([&] {
    fs::create_hard_link(a / "f", a / "link");
    // These writes recall the cached bytes.
    for (const char* name : {"input", "f"}) {
      EXPECT_EQ(try_write(open_file(b / name, O_WRONLY), "y"), 0);
    }
    for (const int server : {1, 2, 3}) cluster->pause_server(server);
    linker_id = gettid();
    EXPECT_EQ(input_mapping.get_bytes(), "y");
  });
  EXPECT_TRUE(wait_until_blocked(linker_id));
  std::atomic<pid_t> reader_id = 0;
  const std::jthread reader([&] {
    reader_id = gettid();
    EXPECT_EQ(linked_mapping.get_bytes(), "y");
  });
  EXPECT_TRUE(wait_until_blocked(reader_id));
  std::atomic<bool> is_written = false;
  const std::jthread writer([&] { is_written = pwrite(file.get(), "x", 1, size) == 1; });
  EXPECT_TRUE(wait_until([&] { return is_written.load(); }, std::chrono::seconds(30)));
  for (const int server : {1, 2, 3}) cluster->resume_server(server);
}

}  // namespace
}  // namespace tetherfs::cluster_test
