#include <unistd.h>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

constexpr off_t kTebibyte = off_t{1} << 40;

std::string read_range(const FileDescriptor& file, std::size_t offset, std::size_t length) {
  std::string data(length, '\0');
  data.resize(
      std::max<ssize_t>(pread(file.get(), data.data(), length, static_cast<off_t>(offset)), 0));
  return data;
}

std::size_t get_peak_memory_bytes(pid_t pid) {
  const std::string status = read_text_file(fmt::format("/proc/{}/status", pid));
  constexpr std::string_view kField = "VmHWM:";
  return std::stoul(status.substr(status.find(kField) + kField.size())) * kKibibyte;
}

class MountStreamTest : public MountTest {
 protected:
  // Writes `block_count` MiB on `a`, then checks them on `b`. Calls `at_half` during each pass.
  void stream_file(std::size_t block_count, const std::function<void()>& at_half) {
    const FileDescriptor writer = open_file(a / "f", O_WRONLY | O_CREAT | O_CLOEXEC);
    for (std::size_t index = 0; index < block_count; ++index) {
      if (index == block_count / 2) at_half();
      ASSERT_EQ(try_write(writer, make_random_bytes(kMebibyte, index)), 0);
    }
    ASSERT_EQ(get_errno(fsync(writer.get())), 0);
    const FileDescriptor reader = open_file(b / "f", O_RDONLY | O_CLOEXEC);
    for (std::size_t index = 0; index < block_count; ++index) {
      if (index == block_count / 2) at_half();
      ASSERT_TRUE(compare_bytes(read_range(reader, index * kMebibyte, kMebibyte),
                                make_random_bytes(kMebibyte, index)));
    }
  }
};

TEST_F(MountStreamTest, DaemonMemoryStaysBelowTheFileSize) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "sanitizers multiply the memory of the daemon";
#endif
  stream_file(768, [] {});
  EXPECT_LT(get_peak_memory_bytes(mount_a->get_pid()), 384 * kMebibyte);
  EXPECT_LT(get_peak_memory_bytes(mount_b->get_pid()), 384 * kMebibyte);
}

TEST_F(MountStreamTest, ServerKillsDuringWritingAndReadingLoseNothing) {
  int killed_server = 0;
  stream_file(160, [&] {
    if (killed_server > 0) {
      cluster->start();
      cluster->wait_until_replicated();
    }
    cluster->kill_server(++killed_server);
  });
}

TEST_F(MountStreamTest, SparseTebibyteFileHasHoles) {
  const std::string data = make_random_bytes(kMebibyte, 1);
  const off_t length = std::ssize(data);
  const FileDescriptor writer = open_file(a / "f", O_WRONLY | O_CREAT);
  ASSERT_EQ(get_errno(fallocate(writer.get(), 0, 0, kTebibyte)), 0);
  for (const off_t offset : {off_t{0}, kTebibyte / 2, kTebibyte - length}) {
    ASSERT_EQ(pwrite(writer.get(), data.data(), data.size(), offset), length);
  }
  ASSERT_EQ(
      get_errno(fallocate(writer.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, length)), 0);
  ASSERT_EQ(get_errno(fallocate(writer.get(), FALLOC_FL_ZERO_RANGE, kTebibyte - 512, 1024)), 0);

  const FileDescriptor reader = open_file(b / "f", O_RDONLY);
  EXPECT_EQ(get_stat(b / "f").st_size, kTebibyte + 512);
  EXPECT_EQ(get_stat(b / "f").st_blocks, 2 * length / 512 - 1);
  EXPECT_EQ(lseek(reader.get(), 0, SEEK_DATA), kTebibyte / 2);
  EXPECT_EQ(lseek(reader.get(), kTebibyte / 2, SEEK_HOLE), kTebibyte / 2 + length);
  EXPECT_EQ(get_errno(lseek(reader.get(), kTebibyte - 512, SEEK_DATA)), ENXIO);
  EXPECT_EQ(get_errno(lseek(reader.get(), kTebibyte + 512, SEEK_HOLE)), ENXIO);
  EXPECT_TRUE(
      compare_bytes(read_range(reader, kTebibyte / 2 - 1, data.size() + 2), '\0' + data + '\0'));
}

TEST_F(MountStreamTest, RunsAnExecutableAndItsReplacement) {
  fs::copy_file("/bin/true", a / "program");
  EXPECT_EQ(run_command({b / "program"}).exit_status, 0);
  write_text_file(a / "program", read_text_file("/bin/false"));
  EXPECT_EQ(run_command({b / "program"}).exit_status, 1);
}

}  // namespace
}  // namespace tetherfs::cluster_test
