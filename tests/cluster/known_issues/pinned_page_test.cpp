// A read loses the bytes for a mapped page that is evicted while the read has pinned it. See
// journal/limit-pinned-pages.md.
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <array>
#include <future>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/io_uring_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class KnownIssuePinnedPageTest : public MountTest {
 protected:
  void SetUp() override {
    if (!has_direct_mmap()) GTEST_SKIP() << "O_RDWR descriptors use the page cache";
    MountTest::SetUp();
    if (IsSkipped()) return;
    write_text_file(a / "output", old_page);
    output = open_file(a / "output", O_RDWR);
    mapping.emplace(output, page_size);
  }

  // `read_page` must pin the mapped page, and then send an upcall to the mount `b`. Its daemon
  // stays stopped until `evict_page` has returned.
  void read_during_eviction(const std::function<void()>& read_page,
                            const std::function<void()>& evict_page) {
    mapping->store(old_page);  // Pinning the page then needs no upcall.
    std::future<void> reader;
    {
      const auto pause = pause_daemon(mount_b->get_pid());
      reader = std::async(std::launch::async, read_page);
      ASSERT_TRUE(wait_until([] { return is_waiting_for_daemon(getpid()); }));
      evict_page();
    }
    reader.get();
    ASSERT_EQ(mapping->sync(), 0);
  }

  void expect_old_page() const {
    expect_known_issue(read_content(b / "output").starts_with(old_page),
                       "a read into a shared mapping leaves the old bytes");
  }

  void read_with_io_uring(const std::function<void()>& evict_page) {
    write_text_file(b / "input", std::string(page_size, 'x'));
    const FileDescriptor input = open_file(b / "input", O_RDONLY);
    // The first request on a mount sends a POLL before it pins its buffer.
    ASSERT_EQ(run_io_uring(IORING_OP_READ, input, std::vector<char>(1)), 1);
    read_during_eviction(
        [&] { EXPECT_EQ(run_io_uring(IORING_OP_READ, input, mapping->get_bytes()), page_size); },
        evict_page);
  }

  void expect_lost_io_uring_read(const std::function<void()>& evict_page) {
    if (!has_io_uring()) GTEST_SKIP() << "io_uring is unavailable";
    ASSERT_NO_FATAL_FAILURE(read_with_io_uring(evict_page));
    expect_old_page();
  }

  void expect_stored_io_uring_read(const std::function<void()>& refresh_pages) {
    if (!has_io_uring()) GTEST_SKIP() << "io_uring is unavailable";
    ASSERT_NO_FATAL_FAILURE(read_with_io_uring(refresh_pages));
    EXPECT_TRUE(read_content(b / "output").starts_with(std::string(page_size, 'x')));
  }

  void append_remotely() const {
    ASSERT_EQ(mapping->get_bytes(), old_page);
    ASSERT_EQ(try_write(open_file(b / "output", O_WRONLY | O_APPEND), "b"), 0);
    ASSERT_TRUE(wait_until([&] {
      int byte_count = 0;
      return ioctl(output.get(), FIONREAD, &byte_count) == 0 && byte_count > getpagesize();
    }));
  }

  void map_output_again() const { const SharedMapping second_mapping(output, 1); }

  const std::size_t page_size = getpagesize();
  const std::string old_page = std::string(page_size, '.');
  FileDescriptor output;
  std::optional<SharedMapping> mapping;
};

TEST_F(KnownIssuePinnedPageTest, IoUringReadIntoAMappingIsLostWhenTheFileIsMappedAgain) {
  expect_lost_io_uring_read([&] { map_output_again(); });
}

TEST_F(KnownIssuePinnedPageTest, IoUringReadIntoAMappingIsLostAtALockAfterARemoteAppend) {
  append_remotely();
  const FileDescriptor lock = open_file(a / "lock", O_CREAT | O_RDONLY);
  expect_lost_io_uring_read([&] { EXPECT_EQ(get_errno(flock(lock.get(), LOCK_SH)), 0); });
}

// The pages are so far apart that each takes one query.
TEST_F(KnownIssuePinnedPageTest, StatAfterARemoteAppendReadsEachUsedPage) {
  constexpr std::uint64_t kPageCount = 64;
  constexpr std::uint64_t kStrideBytes = 8 << 20;
  const auto count_queries = [this] {
    const nlohmann::json status = get_status(*cluster);
    std::uint64_t query_count = 0;
    for (const auto& server : status.at("servers"))
      query_count += server.at("counters").at("queries").get<std::uint64_t>();
    return query_count;
  };
  const auto count_queries_of_stat = [&](const std::string& name, int flags) {
    write_text_file(a / name, "");
    fs::resize_file(a / name, kPageCount * kStrideBytes);
    const FileDescriptor file = open_file(a / name, flags);
    auto* const address = static_cast<char*>(
        mmap(nullptr, kPageCount * kStrideBytes, PROT_READ, MAP_SHARED, file.get(), 0));
    if (address == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
    EXPECT_EQ(get_errno(madvise(address, kPageCount * kStrideBytes, MADV_RANDOM)), 0);
    for (std::uint64_t index = 0; index < kPageCount; ++index)
      EXPECT_EQ(address[index * kStrideBytes], '\0');
    EXPECT_EQ(try_write(open_file(b / name, O_WRONLY | O_APPEND), "b"), 0);
    const std::uint64_t initial_count = count_queries();
    EXPECT_EQ(fs::file_size(a / name), kPageCount * kStrideBytes + 1);
    const std::uint64_t query_count = count_queries() - initial_count;
    munmap(address, kPageCount * kStrideBytes);
    return query_count;
  };
  expect_known_issue_in_any_round(
      "stat reads each used page of an O_RDWR descriptor's mapping", [&](const std::string& name) {
        return count_queries_of_stat(name + "-read-only", O_RDONLY) < kPageCount / 2 &&
               count_queries_of_stat(name, O_RDWR) >= kPageCount;
      });
}

using MountPinnedPageTest = KnownIssuePinnedPageTest;

TEST_F(MountPinnedPageTest, IoUringReadIntoAMappingSurvivesAStatAfterARemoteAppend) {
  append_remotely();
  expect_stored_io_uring_read([&] { EXPECT_EQ(fs::file_size(a / "output"), page_size + 1); });
}

TEST_F(MountPinnedPageTest, IoUringReadIntoAMappingSurvivesAnOpenAfterARemoteAppend) {
  append_remotely();
  expect_stored_io_uring_read([&] { EXPECT_EQ(try_open(a / "output", O_RDONLY), 0); });
}

TEST_F(MountPinnedPageTest, OpenShowsTheChangedPagesBetweenUnchangedOnes) {
  std::string expected(5 * page_size, 'o');
  write_text_file(a / "table", expected);
  const SharedMapping table(open_file(a / "table", O_RDWR), expected.size());
  ASSERT_TRUE(table.get_bytes() == expected);
  for (const std::size_t offset : {page_size + 1, 5 * page_size - 1}) {
    ASSERT_EQ(pwrite(open_file(b / "table", O_WRONLY).get(), "n", 1, offset), 1);
    expected[offset] = 'n';
  }
  table.store("s");
  expected[0] = 's';
  ASSERT_EQ(try_open(a / "table", O_RDONLY), 0);
  EXPECT_TRUE(table.get_bytes() == expected);
  ASSERT_EQ(table.sync(), 0);
  EXPECT_TRUE(read_content(b / "table") == expected);
}

TEST_F(MountPinnedPageTest, ReadIntoAMappingBehindPrivateMemorySurvivesAnotherMapping) {
  const std::string new_pages(2 * page_size, 'x');
  write_text_file(b / "input", new_pages);
  const FileDescriptor input = open_file(b / "input", O_RDONLY);
  auto* const buffer = static_cast<char*>(
      mmap(nullptr, 2 * page_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_NE(mmap(buffer + page_size, page_size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
                 output.get(), 0),
            MAP_FAILED);
  read_during_eviction([&] { EXPECT_EQ(read(input.get(), buffer, 2 * page_size), 2 * page_size); },
                       [&] { map_output_again(); });
  munmap(buffer, 2 * page_size);
  EXPECT_TRUE(read_content(b / "output") == new_pages.substr(page_size));
}

TEST_F(KnownIssuePinnedPageTest, DirectReadOfALocalFileIsLostWhenTheOutputIsMappedAgain) {
  const fs::path input_path = cluster->get_scratch_directory() / "local_input";
  write_text_file(input_path, std::string(2 * page_size, 'x'));
  const FileDescriptor input(open(input_path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  struct statfs file_system{};
  if (fstatfs(input.get(), &file_system) != 0 || file_system.f_type == TMPFS_MAGIC)
    GTEST_SKIP() << input_path << " does not support direct I/O";
  ASSERT_EQ(get_errno(fsync(input.get())), 0);  // The read must wait for no other page.
  write_text_file(b / "blocker", old_page);
  const SharedMapping blocker(open_file(b / "blocker", O_RDWR), page_size);
  const std::array parts{iovec{mapping->get_address(), page_size},
                         iovec{blocker.get_address(), page_size}};
  ASSERT_NO_FATAL_FAILURE(
      read_during_eviction([&] { EXPECT_EQ(readv(input.get(), parts.data(), 2), 2 * page_size); },
                           [&] { map_output_again(); }));
  expect_old_page();
}

}  // namespace
}  // namespace tetherfs::cluster_test
