// The commits, the reads of /proc and the memory that common access patterns cost.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "base/units.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

class MountDaemonCostTest : public MountTest {
 protected:
  MountDaemonCostTest() { server_count = 1; }

  [[nodiscard]] std::uint64_t read_mutation_count() const {
    return get_status(*cluster).at("servers").at(0).at("counters").at("mutations");
  }

  // Returns the number that follows `key` in the file `name` of the daemon's /proc directory.
  [[nodiscard]] std::int64_t read_daemon_counter(const char* name, const std::string& key) const {
    std::ifstream fields(fmt::format("/proc/{}/{}", mount_a->get_pid(), name));
    std::int64_t value = 0;
    for (std::string field; fields >> field;) {
      if (field == key) fields >> value;
    }
    return value;
  }
};

TEST_F(MountDaemonCostTest, WritesBeforeTheHeaderAreBuffered) {
  constexpr off_t kWriteCount = 1000;
  const std::string record(256, 'x');
  write_text_file(a / "existing", "");
  for (const char* name : {"created", "existing"}) {
    const FileDescriptor file = open_file(a / name, O_RDWR | O_CREAT);
    const std::uint64_t initial_count = read_mutation_count();
    for (off_t index = kWriteCount - 1; index >= 0; --index)
      ASSERT_EQ(pwrite(file.get(), record.data(), record.size(), index * 256), 256);
    EXPECT_LE(read_mutation_count() - initial_count, kWriteCount / 10) << name;
  }
}

TEST_F(MountDaemonCostTest, ReadIntoSharedMemoryDoesNotParseAllMappings) {
  constexpr int kMappingCount = 2000;
  constexpr int kReadCount = 50;
  constexpr std::size_t kPageBytes = 4096;
  utsname system{};
  if (uname(&system) != 0 || strverscmp(system.release, "6.11") < 0)
    GTEST_SKIP() << "PROCMAP_QUERY needs Linux 6.11";
  const std::string content = make_random_bytes(kPageBytes, /*seed=*/1);
  write_text_file(a / "input", content);
  constexpr std::size_t kRegionBytes = 2 * kPageBytes * kMappingCount;
  char* const region = static_cast<char*>(
      mmap(nullptr, kRegionBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const absl::Cleanup unmap_region = [region] { munmap(region, kRegionBytes); };
  for (std::size_t offset = 0; offset < kRegionBytes; offset += 2 * kPageBytes)
    ASSERT_EQ(get_errno(mprotect(region + offset, kPageBytes, PROT_NONE)), 0);
  char* const buffer = region + kRegionBytes - kPageBytes;
  const FileDescriptor file = open_file(a / "input", O_RDONLY);
  const std::int64_t initial_bytes = read_daemon_counter("io", "rchar:");
  for (int count = 0; count < kReadCount; ++count)
    ASSERT_EQ(pread(file.get(), buffer, kPageBytes, 0), kPageBytes);
  EXPECT_TRUE(compare_bytes({buffer, kPageBytes}, content));
  // A line of /proc/PID/maps has over 50 bytes.
  EXPECT_LE((read_daemon_counter("io", "rchar:") - initial_bytes) / kReadCount, 10 * kMappingCount);
}

TEST_F(MountDaemonCostTest, MappedHolesTakeNoCopiesInTheDaemon) {
  constexpr std::size_t kFileBytes = 128 * kMebibyte;
  const FileDescriptor file = open_file(a / "array", O_RDWR | O_CREAT);
  ASSERT_EQ(get_errno(ftruncate(file.get(), kFileBytes)), 0);
  // Unlike the heap, the saved state has the same size with a sanitizer.
  const std::int64_t initial_kibibytes = read_daemon_counter("status", "RssShmem:");
  const SharedMapping mapping(file, kFileBytes);
  for (std::size_t offset = 0; offset < kFileBytes; offset += 4096)
    ASSERT_EQ(mapping.get_bytes()[offset], '\0');
  EXPECT_LE(read_daemon_counter("status", "RssShmem:") - initial_kibibytes,
            kFileBytes / kKibibyte / 4);
}

}  // namespace
}  // namespace tetherfs::cluster_test
