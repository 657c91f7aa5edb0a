#include <sys/file.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstring>

#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountMappedStoreTest : public MountTest {
 protected:
  [[nodiscard]] FileDescriptor create_sparse_file(off_t size) const {
    FileDescriptor file = open_file(a / "f", O_CREAT | O_RDWR | O_TRUNC);
    EXPECT_EQ(get_errno(ftruncate(file.get(), size)), 0);
    return file;
  }

  [[nodiscard]] std::uint64_t count_mutations() const {
    std::uint64_t count = 0;
    const nlohmann::json status = get_status(*cluster);
    for (const auto& server : status.at("servers")) {
      count += server.at("counters").at("mutations").get<std::uint64_t>();
    }
    return count;
  }
};

TEST_F(MountMappedStoreTest, StoreKeepsAnAppendBeyondTheSizeOfTheKernel) {
  const std::array<std::function<long(int)>, 3> growths{
      [](int file) { return ftruncate(file, 8); },
      [](int file) { return fallocate(file, 0, 0, 8); },
      [](int file) { return pwrite(file, "", 1, 7); }};
  for (const auto& grow_file : growths) {
    fs::remove(a / "f");
    write_text_file(a / "f", "..");
    const FileDescriptor file = open_file(a / "f", O_RDWR);
    ASSERT_EQ(try_write(open_file(b / "f", O_WRONLY | O_APPEND), "tail"), 0);
    const SharedMapping mapping(file, 2);
    mapping.store("1");
    ASSERT_EQ(mapping.sync(), 0);
    mapping.store("2");
    ASSERT_EQ(get_errno(grow_file(file.get())), 0);
    ASSERT_EQ(mapping.sync(), 0);
    EXPECT_EQ(read_content(b / "f"), std::string("2.tail\0\0", 8));
  }
}

TEST_F(MountMappedStoreTest, StoreKeepsAnAppendThatOverlapsTheOpen) {
  for (int round = 0; round < 300; ++round) {
    const std::string name = std::to_string(round);
    const FileDescriptor appender = open_file(b / name, O_CREAT | O_WRONLY | O_APPEND);
    ASSERT_EQ(try_write(appender, ".."), 0);
    ASSERT_EQ(try_stat(a / name), 0);
    std::jthread append([&] { EXPECT_EQ(try_write(appender, "tail"), 0); });
    usleep(round * 3);
    const SharedMapping mapping(open_file(a / name, O_RDWR), 2);
    append.join();
    mapping.store("1");
    ASSERT_EQ(mapping.sync(), 0);
    mapping.store("2");
    ASSERT_EQ(try_stat(a / name), 0);
    ASSERT_EQ(mapping.sync(), 0);
    ASSERT_EQ(read_content(b / name), "2.tail");
  }
}

TEST_F(MountMappedStoreTest, StoreIntoAPunchedPartOfAPageSurvives) {
  for (const int mode : {FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, FALLOC_FL_ZERO_RANGE}) {
    const std::string expected(20'000, 'x');
    write_text_file(a / "f", expected);
    const FileDescriptor file = open_file(a / "f", O_RDWR);
    const SharedMapping mapping(file, expected.size());
    ASSERT_TRUE(compare_bytes(mapping.get_bytes(), expected));
    ASSERT_EQ(get_errno(fallocate(file.get(), mode, 100, 10'000)), 0);
    ASSERT_EQ(std::ranges::count(mapping.get_bytes(), '\0'), 10'000);
    mapping.store(expected);
    ASSERT_EQ(mapping.sync(), 0);
    EXPECT_TRUE(compare_bytes(read_content(b / "f"), expected));
  }
}

TEST_F(MountMappedStoreTest, StoreIntoAHoleIsData) {
  const FileDescriptor file = create_sparse_file(kMebibyte);
  const SharedMapping mapping(file, kMebibyte);
  mapping.store("x", kMebibyte / 2);
  EXPECT_GT(get_stat(a / "f").st_blocks, 0);
  EXPECT_EQ(lseek(file.get(), 0, SEEK_DATA), kMebibyte / 2);
}

TEST_F(MountMappedStoreTest, UnmappingStoresWhileAnotherDescriptorIsMapped) {
  write_text_file(a / "f", "old");
  std::optional<SharedMapping> mapping(std::in_place, open_file(a / "f", O_RDWR), 3);
  const FileDescriptor other_file = open_file(a / "f", O_RDWR);
  const SharedMapping other_mapping(other_file, 3);
  mapping->store("new");
  mapping.reset();
  // Before Linux 6.16 munmap(2) does not wait for its write-backs, but a remote open does.
  if (utsname system{}; uname(&system) == 0 && strverscmp(system.release, "6.16") < 0) {
    EXPECT_EQ(read_content(b / "f"), "new");
  }
  mount_a->kill_daemon();
  EXPECT_EQ(read_content(b / "f"), "new");
}

TEST_F(MountMappedStoreTest, WriteBackKeepsALaterModificationTime) {
  const SharedMapping mapping(create_sparse_file(1), 1);
  mapping.store("x");
  fs::last_write_time(a / "f", fs::last_write_time(a / "f") - std::chrono::hours(1));
  const auto expected = fs::last_write_time(a / "f");
  ASSERT_EQ(mapping.sync(), 0);
  EXPECT_EQ(fs::last_write_time(b / "f"), expected);
  EXPECT_EQ(read_content(b / "f"), "x");
}

TEST_F(MountMappedStoreTest, OpenDoesNotCommitEachModifiedPage) {
  const std::string expected(32 * kMebibyte, 'x');
  const std::uint64_t initial_count = count_mutations();
  const SharedMapping mapping(create_sparse_file(std::ssize(expected)), expected.size());
  mapping.store(expected);
  ASSERT_EQ(try_open(a / "f", O_RDONLY), 0);
  const SharedMapping other_mapping(open_file(a / "f", O_RDWR), 1);
  ASSERT_EQ(mapping.sync(), 0);
  EXPECT_LT(count_mutations() - initial_count, expected.size() / getpagesize() / 2);
  EXPECT_TRUE(compare_bytes(read_content(b / "f"), expected));
}

TEST_F(MountMappedStoreTest, ReadIntoAMappingSurvivesOpensOfTheMappedFile) {
  if (geteuid() != 0) GTEST_SKIP() << "writing to the memory of a caller requires root";
  const std::string expected = make_random_bytes(3 * kMebibyte, 1);
  write_text_file(a / "input", "." + expected);
  const std::array<std::function<ssize_t(int, char*, std::size_t)>, 3> reads{
      [](int file, char* buffer, std::size_t length) {
        lseek(file, 1, SEEK_SET);
        return read(file, buffer, length);
      },
      [](int file, char* buffer, std::size_t length) { return pread(file, buffer, length, 1); },
      [](int file, char* buffer, std::size_t length) {
        const std::array<iovec, 2> parts{{{buffer, 5000}, {buffer + 5000, length - 5000}}};
        return preadv(file, parts.data(), parts.size(), 1);
      }};
  for (std::size_t round = 0; round < 2 * reads.size(); ++round) {
    const auto& read_input = reads.at(round / 2);
    const fs::path input_path = (round % 2 == 0 ? a : b) / "input";
    const SharedMapping mapping(create_sparse_file(std::ssize(expected)), expected.size());
    {
      const std::jthread opener = start_mapping_loop(a / "f");
      ASSERT_EQ(
          read_input(open_file(input_path, O_RDONLY).get(), mapping.get_address(), expected.size()),
          expected.size());
    }
    ASSERT_EQ(mapping.sync(), 0);
    EXPECT_TRUE(compare_bytes(read_content(b / "f"), expected));
  }
}

TEST_F(MountMappedStoreTest, ReadAheadOnAWriteOnlyDescriptorIsServed) {
  write_text_file(a / "f", "old");
  const FileDescriptor file = open_file(b / "f", O_WRONLY);
  ASSERT_EQ(posix_fadvise(file.get(), 0, 0, POSIX_FADV_WILLNEED), 0);
  ASSERT_EQ(try_write(file, "new"), 0);
  EXPECT_EQ(read_content(b / "f"), "new");
}

TEST_F(MountMappedStoreTest, BlockedEvictionsDelayNoOtherFile) {
  if (!has_direct_mmap()) GTEST_SKIP() << "O_RDWR descriptors use the page cache";
  constexpr int kBlockedFileCount = 12;
  std::vector<FileDescriptor> files;
  for (int index = 0; index <= kBlockedFileCount; ++index) {
    write_text_file(a / std::to_string(index), make_random_bytes(kMaxInlineBytes + 100, index));
    files.push_back(open_file(b / std::to_string(index), O_RDWR));
  }
  // A write beyond the end evicts the last page, which only the last file has finished reading.
  const auto extend_file = [&](int index) {
    EXPECT_EQ(pwrite(files[index].get(), "x", 1, kMebibyte), 1);
  };
  const SharedMapping mapping(files.back(), kMaxInlineBytes + 100);
  ASSERT_TRUE(compare_bytes(mapping.get_bytes(),
                            make_random_bytes(kMaxInlineBytes + 100, kBlockedFileCount)));
  for (const int server : {1, 2, 3}) cluster->pause_server(server);
  std::atomic<bool> is_extended = false;
  std::vector<std::jthread> writers;
  for (int index = 0; index < kBlockedFileCount; ++index) {
    EXPECT_EQ(posix_fadvise(files[index].get(), kMaxInlineBytes, 1, POSIX_FADV_WILLNEED), 0);
    writers.emplace_back(extend_file, index);
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  writers.emplace_back([&] {
    extend_file(kBlockedFileCount);
    is_extended = true;
  });
  EXPECT_TRUE(wait_until([&] { return is_extended.load(); }, std::chrono::seconds(30)));
  for (const int server : {1, 2, 3}) cluster->resume_server(server);
}

TEST_F(MountMappedStoreTest, BlockedPageFaultDelaysNoFileThatItsThreadHasLinked) {
  write_text_file(a / "input", "x");
  const SharedMapping mapping(open_file(a / "input", O_RDWR), 1);
  write_text_file(a / "f", std::string(getpagesize(), 'x'));
  const FileDescriptor file = open_registered_writer(a / "f");
  ASSERT_EQ(lseek(file.get(), 0, SEEK_END), getpagesize());
  std::atomic<pid_t> reader_id = 0;
  const std::jthread reader([&] {
    fs::create_hard_link(a / "f", a / "link");
    EXPECT_EQ(try_write(open_file(b / "input", O_WRONLY), "y"), 0);  // Recalls the cached bytes.
    for (const int server : {1, 2, 3}) cluster->pause_server(server);
    reader_id = gettid();
    EXPECT_EQ(mapping.get_bytes(), "y");
  });
  EXPECT_TRUE(wait_until([&] {
    return read_content("/proc/" + std::to_string(reader_id) + "/status").find("State:\tD") !=
           std::string::npos;
  }));
  std::atomic<bool> is_written = false;
  // An unidentified write at the end itself would wait for the servers.
  const std::jthread writer(
      [&] { is_written = pwrite(file.get(), "x", 1, getpagesize() + 1) == 1; });
  EXPECT_TRUE(wait_until([&] { return is_written.load(); }, std::chrono::seconds(30)));
  for (const int server : {1, 2, 3}) cluster->resume_server(server);
}

TEST_F(MountMappedStoreTest, EvictingManyFilesStartsFewThreads) {
  constexpr int kFileCount = 400;
  fs::create_directories(a / "old/nested");
  std::vector<FileDescriptor> files;
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_EQ(try_open(a / std::to_string(index), O_CREAT | O_RDWR), 0);
    files.push_back(open_file(a / std::to_string(index), O_RDWR));
  }
  ASSERT_EQ(try_rename(a / "old", a / "new"), 0);
  EXPECT_LT(list_names("/proc/" + std::to_string(mount_a->get_pid()) + "/task").size(), kFileCount);
}

}  // namespace
}  // namespace tetherfs::cluster_test
