#include <unistd.h>

#include <array>
#include <chrono>
#include <future>
#include <string>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

// Too large for inline data, and not a multiple of the page size.
constexpr off_t kFileBytes = 100'000;

// read(2) through a plain O_RDONLY descriptor of a finished file.
class MountUncachedReadTest : public MountTest {
 protected:
  void SetUp() override {
    if (!has_direct_mmap()) GTEST_SKIP() << "before Linux 6.6 such reads use the page cache";
    MountTest::SetUp();
    if (!IsSkipped() && !HasFailure()) write_text_file(b / "f", std::string(kFileBytes, 'x'));
  }
};

TEST_F(MountUncachedReadTest, OpenDescriptorSeesEachRemoteOverwrite) {
  const FileDescriptor reader = open_file(a / "f", O_RDONLY);
  for (const char byte : std::string_view("01234")) {
    ASSERT_EQ(try_write(open_file(b / "f", O_WRONLY), {&byte, 1}), 0);
    EXPECT_EQ(read_content(reader).front(), byte);
  }
}

TEST_F(MountUncachedReadTest, ReadAheadDoesNotOutliveARemoteOverwrite) {
  constexpr std::size_t kBlockBytes = 64 << 10;
  write_text_file(b / "large", std::string(64 * kBlockBytes, 'x'));
  const FileDescriptor reader = open_file(a / "large", O_RDONLY);
  const FileDescriptor writer = open_file(b / "large", O_WRONLY | O_DSYNC);
  std::string block(kBlockBytes, '.');
  for (off_t offset = 0; offset < static_cast<off_t>(16 * kBlockBytes); offset += kBlockBytes) {
    const bool is_overwritten = offset % (4 * kBlockBytes) == 3 * kBlockBytes;
    if (is_overwritten) ASSERT_EQ(pwrite(writer.get(), "y", 1, offset), 1);
    ASSERT_EQ(pread(reader.get(), block.data(), kBlockBytes, offset), kBlockBytes);
    EXPECT_EQ(block.front(), is_overwritten ? 'y' : 'x') << offset;
  }
}

TEST_F(MountUncachedReadTest, ReadBesideBufferedWritesSeesARemoteOverwrite) {
  write_text_file(b / "large", std::string(1 << 20, 'x'));
  const FileDescriptor file = open_file(a / "large", O_RDWR);
  const FileDescriptor writer = open_file(b / "large", O_WRONLY | O_DSYNC);
  for (const char expected : std::string_view("01234")) {
    ASSERT_EQ(pwrite(file.get(), "z", 1, 500'000), 1);
    char byte = 0;
    ASSERT_EQ(pread(file.get(), &byte, 1, 100), 1);
    ASSERT_EQ(pwrite(writer.get(), &expected, 1, 100), 1);
    ASSERT_EQ(pread(file.get(), &byte, 1, 100), 1);
    EXPECT_EQ(byte, expected);
  }
}

TEST_F(MountUncachedReadTest, ReadsGetNeitherZerosNorErrorsDuringAppendsAndRemoteTruncations) {
  const FileDescriptor reader = open_file(a / "f", O_RDONLY);
  const FileDescriptor appender = open_file(a / "f", O_WRONLY | O_APPEND);
  const FileDescriptor remote_file = open_file(b / "f", O_WRONLY);
  const auto read_tail = [&](std::size_t length) {
    std::string data(length, '.');
    ASSERT_GT(pread(reader.get(), data.data(), length, kFileBytes - 1), 0);
    ASSERT_EQ(data.find('\0'), std::string::npos);
  };
  const std::array threads{
      start_loop([&] { read_tail(1); }), start_loop([&] { read_tail(kFileBytes); }),
      start_loop([&] { EXPECT_EQ(try_write(appender, std::string(150, 'y')), 0); })};
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  while (std::chrono::steady_clock::now() < deadline && !HasFailure())
    ASSERT_EQ(get_errno(ftruncate(remote_file.get(), kFileBytes)), 0);
}

// A page fault on a stopped mount blocks the reader before it has any byte.
TEST_F(MountUncachedReadTest, ReaderThatIsBlockedDuringATruncationGetsNoZeros) {
  constexpr off_t kReadBytes = 100;
  write_text_file(b / "buffer", std::string(kReadBytes, '.'));
  const FileDescriptor reader = open_file(a / "f", O_RDONLY);
  const FileDescriptor writer = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(writer, 1);
  const SharedMapping buffer(open_file(b / "buffer", O_RDWR), kReadBytes);
  mapping.store("x");
  std::future<ssize_t> byte_count;
  {
    const auto pause = pause_daemon(mount_b->get_pid());
    byte_count = std::async(std::launch::async, [&] {
      return pread(reader.get(), buffer.get_address(), kReadBytes, 0);
    });
    ASSERT_TRUE(wait_until([] { return is_waiting_for_daemon(getpid()); }));
    ASSERT_EQ(get_errno(ftruncate(writer.get(), kReadBytes / 2)), 0);
  }
  EXPECT_EQ(byte_count.get(), kReadBytes / 2);
  EXPECT_EQ(buffer.get_bytes().find('\0'), std::string_view::npos);
}

}  // namespace
}  // namespace tetherfs::cluster_test
