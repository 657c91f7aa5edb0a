#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <functional>
#include <string>

#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

// A poll may refresh the file in one round, but not in all.
constexpr int kRoundCount = 5;

// The mounts take turns on the file "data", under a lock on another file.
class MountLockedMappingTest : public MountTest {
 protected:
  static void run_under_lock(const std::filesystem::path& mount,
                             const std::function<void()>& function) {
    const FileDescriptor lock = open_file(mount / "lock", O_CREAT | O_RDWR);
    ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
    function();
    ASSERT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  }

  static void write_byte(const FileDescriptor& file, char byte, std::size_t offset) {
    ASSERT_EQ(pwrite(file.get(), &byte, 1, static_cast<off_t>(offset)), 1);
  }
};

TEST_F(MountLockedMappingTest, WritableMappingReadsAndOverwritesAnAppendedRecord) {
  for (const std::size_t record_bytes : {1, getpagesize()}) {
    write_text_file(a / "data", "h");
    const FileDescriptor writer = open_file(a / "data", O_WRONLY);
    const SharedMapping mapping(open_file(b / "data", O_RDWR), (kRoundCount + 1) * record_bytes);
    ASSERT_EQ(mapping.get_bytes()[0], 'h');
    for (std::size_t round = 1; round <= kRoundCount; ++round) {
      const std::size_t offset = round * record_bytes;
      run_under_lock(a, [&] { write_byte(writer, 'a', offset); });
      run_under_lock(b, [&] {
        ASSERT_EQ(mapping.get_bytes()[offset], 'a');
        mapping.store("b", offset);
      });
      ASSERT_EQ(read_content(a / "data").substr(offset), "b");
    }
  }
}

TEST_F(MountLockedMappingTest, FirstAccessToAMappingFollowsTheSizeAtTheLock) {
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string name = std::to_string(round);
    write_text_file(a / name, "h");
    const SharedMapping mapping(open_file(b / name, O_RDWR), 2);
    run_under_lock(a, [&] { write_byte(open_file(a / name, O_WRONLY), 'a', 1); });
    run_under_lock(b, [&] {
      ASSERT_EQ(mapping.get_bytes(), "ha");
      mapping.store("b", 1);
    });
    ASSERT_EQ(read_content(a / name), "hb");
  }
}

TEST_F(MountLockedMappingTest, CopyFromAnUnmappedFileFollowsTheSizeAtTheLock) {
  write_text_file(a / "data", "");
  const FileDescriptor writer = open_file(a / "data", O_WRONLY);
  const FileDescriptor reader = open_file(b / "data", O_RDONLY);
  const FileDescriptor copy = open_file(b / "copy", O_CREAT | O_WRONLY);
  for (std::size_t round = 0; round < kRoundCount; ++round) {
    run_under_lock(a, [&] { write_byte(writer, 'a', round); });
    run_under_lock(b, [&] {
      int byte_count = 0;  // FIONREAD fills no page, and sends no upcall.
      ASSERT_EQ(get_errno(ioctl(reader.get(), FIONREAD, &byte_count)), 0);
      ASSERT_EQ(byte_count, round + 1);
    });
  }
  EXPECT_EQ(copy_file_range(reader.get(), nullptr, copy.get(), nullptr, 100, 0), kRoundCount);
}

TEST_F(MountLockedMappingTest, ReadOnlyMappingOfASmallFileShowsAnOverwrite) {
  write_text_file(a / "data", "-");
  const FileDescriptor writer = open_file(a / "data", O_WRONLY);
  const FileDescriptor reader = open_file(b / "data", O_RDONLY);
  void* const address = mmap(nullptr, 1, PROT_READ, MAP_SHARED, reader.get(), 0);
  ASSERT_NE(address, MAP_FAILED);
  for (const char byte : std::string_view("01234")) {
    run_under_lock(a, [&] { write_byte(writer, byte, 0); });
    run_under_lock(b, [&] { EXPECT_EQ(*static_cast<volatile char*>(address), byte); });
  }
  munmap(address, 1);
}

}  // namespace
}  // namespace tetherfs::cluster_test
