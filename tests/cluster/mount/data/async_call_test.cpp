#include <linux/aio_abi.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/mount/support/io_uring_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/random_bytes.h"
#include "protocol/features.h"

namespace tetherfs::cluster_test {
namespace {

using testing::ElementsAre;

class MountAsyncCallTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "reading the system call of a caller requires root";
    MountTest::SetUp();
  }

  // A new cluster starts without conditional writes, and its mounts learn of them late.
  void remount_with_conditional_writes() {
    ASSERT_TRUE(wait_until([&] {
      const nlohmann::json status = get_status(*cluster);
      return status["feature_version"] == protocol::kMaxFeatureVersion &&
             std::ranges::all_of(status["servers"], [&](const nlohmann::json& server) {
               return server.contains("map_version") &&
                      server["map_version"] == status["map_version"];
             });
    }));
    a = mount_a.emplace(*cluster, "a").get_path();
    remount_b();
  }
};

class MountUnidentifiedTruncationTest : public MountAsyncCallTest {};

TEST_F(MountUnidentifiedTruncationTest, TruncationOfAnEmptyFileClearsACrashedWriter) {
  remount_with_conditional_writes();
  const TestMount mount_c(*cluster, "c", {}, PidNamespace::kOwn);
  const FileDescriptor crashed_file = open_file(a / "f", O_CREAT | O_WRONLY);
  ASSERT_EQ(try_write(crashed_file, "a"), 0);
  mount_a->kill_daemon();
  ASSERT_EQ(get_errno(ftruncate(open_file(mount_c.get_path() / "f", O_WRONLY).get(), 0)), 0);
  EXPECT_EQ(try_rename(b / "f", b / "g"), 0);
}

TEST_F(MountAsyncCallTest, AioAppendKeepsARemoteAppend) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_WRONLY | O_DSYNC);
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  ASSERT_THAT(run_async_io(IOCB_CMD_PWRITE, file, std::string("c"), {0}, RWF_APPEND),
              ElementsAre(1));
  EXPECT_EQ(read_content(a / "f"), "abc");
}

TEST_F(MountAsyncCallTest, ConcurrentIoUringAppendsKeepEveryAcknowledgedByte) {
  if (!has_io_uring()) GTEST_SKIP() << "io_uring is unavailable";
  constexpr int kAppendCount = 200;
  remount_with_conditional_writes();
  write_text_file(a / "f", "");
  const std::array files{open_file(a / "f", O_WRONLY | O_DSYNC),
                         open_file(b / "f", O_WRONLY | O_DSYNC)};
  const std::jthread observer = start_loop([&] { EXPECT_EQ(try_stat(b / "f"), 0); });
  run_concurrently(2, [&](int index) {
    const std::string data = index == 0 ? "a" : "b";
    for (int count = 0; count < kAppendCount;) {
      const int result = run_io_uring(IORING_OP_WRITE, files.at(index), data, 0, RWF_APPEND,
                                      /*uses_worker=*/count % 2 == 0);
      if (result == -EAGAIN) continue;
      ASSERT_EQ(result, 1);
      ++count;
    }
  });
  std::string content = read_content(a / "f");
  std::ranges::sort(content);
  EXPECT_EQ(content, std::string(kAppendCount, 'a') + std::string(kAppendCount, 'b'));
}

TEST_F(MountAsyncCallTest, IoUringAppendsKeepRemoteAppendsDuringOverwrites) {
  if (!has_io_uring()) GTEST_SKIP() << "io_uring is unavailable";
  remount_with_conditional_writes();
  write_text_file(a / "f", "h");
  const TestMount mount_c(*cluster, "c");
  const FileDescriptor header_a = open_file(a / "f", O_WRONLY | O_DSYNC);
  const FileDescriptor header_c = open_file(mount_c.get_path() / "f", O_WRONLY | O_DSYNC);
  std::atomic<int> overwrite_count = 0;
  const auto overwrite_header = [&](const FileDescriptor& header) {
    EXPECT_EQ(pwrite(header.get(), "h", 1, 0), 1);
    ++overwrite_count;
  };
  const FileDescriptor appender = open_file(a / "f", O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_WRONLY | O_DSYNC);
  int append_count = 0;
  int io_uring_count = 0;
  {
    const std::jthread overwriter_a = start_loop([&] { overwrite_header(header_a); });
    const std::jthread overwriter_c = start_loop([&] { overwrite_header(header_c); });
    const std::jthread writer = start_loop([&] {
      const int result = run_io_uring(IORING_OP_WRITE, file, std::string("b"), 0, RWF_APPEND);
      EXPECT_THAT(result, testing::AnyOf(1, -EAGAIN));
      if (result == 1) ++io_uring_count;
    });
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(4);
    for (; std::chrono::steady_clock::now() < deadline; ++append_count) {
      // Each append follows another number of conflicts with the overwrites.
      const int target_count = overwrite_count + (append_count % 64);
      while (overwrite_count < target_count) usleep(100);
      ASSERT_EQ(try_write(appender, "a"), 0);
    }
  }
  const std::string content = read_content(a / "f");
  EXPECT_EQ(std::ranges::count(content, 'a'), append_count);
  EXPECT_EQ(std::ranges::count(content, 'b'), io_uring_count);
}

TEST_F(MountAsyncCallTest, IoUringAppendLeavesNoZerosAfterARemoteTruncation) {
  if (!has_io_uring()) GTEST_SKIP() << "io_uring is unavailable";
  write_text_file(a / "f", "aaa");
  const FileDescriptor file = open_file(b / "f", O_WRONLY | O_DIRECT);
  std::filesystem::resize_file(a / "f", 1);
  int result = run_io_uring(IORING_OP_WRITE, file, std::string("b"), 0, RWF_APPEND);
  if (result == -EAGAIN)
    result = run_io_uring(IORING_OP_WRITE, file, std::string("b"), 0, RWF_APPEND);
  EXPECT_EQ(result, 1);
  EXPECT_EQ(read_content(a / "f"), "ab");
}

TEST_F(MountAsyncCallTest, IoUringAppendFollowsTheHoleOfARemoteExtension) {
  if (!has_io_uring()) GTEST_SKIP() << "io_uring is unavailable";
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_WRONLY | O_DSYNC);
  std::filesystem::resize_file(a / "f", 3);
  int result = run_io_uring(IORING_OP_WRITE, file, std::string("b"), 0, RWF_APPEND);
  if (result == -EAGAIN)
    result = run_io_uring(IORING_OP_WRITE, file, std::string("b"), 0, RWF_APPEND);
  EXPECT_EQ(result, 1);
  EXPECT_EQ(read_content(a / "f"), std::string("a\0\0b", 4));
}

TEST_F(MountAsyncCallTest, IoUringWritesAtTheOldSizeAfterALocalTruncation) {
  if (!has_io_uring()) GTEST_SKIP() << "io_uring is unavailable";
  write_text_file(a / "f", "aaa");
  const FileDescriptor file = open_file(a / "f", O_WRONLY);
  ASSERT_EQ(get_errno(ftruncate(file.get(), 1)), 0);
  EXPECT_EQ(run_io_uring(IORING_OP_WRITE, file, std::string("b"), 3), 1);
}

TEST_F(MountAsyncCallTest, PollFindsARemoteTruncation) {
  write_text_file(a / "f", "aaa");
  const FileDescriptor file = open_file(b / "f", O_RDONLY);
  std::filesystem::resize_file(a / "f", 1);
  EXPECT_TRUE(wait_until([&] {
    int available_count = 0;
    return ioctl(file.get(), FIONREAD, &available_count) == 0 && available_count == 1;
  }));
}

// The write may be taken for an append until the daemon has had the inode's lock.
TEST_F(MountAsyncCallTest, IoUringOverwriteAtAnEarlierSizeSucceedsByTheSecondAttempt) {
  if (!has_io_uring()) GTEST_SKIP() << "io_uring is unavailable";
  const FileDescriptor file = open_file(b / "f", O_CREAT | O_WRONLY | O_DSYNC);
  write_text_file(a / "f", "aa");
  ASSERT_EQ(std::filesystem::file_size(b / "f"), 2);
  const auto overwrite_byte = [&] {
    return run_io_uring(IORING_OP_WRITE, file, std::string("b"), 0, 0, /*uses_worker=*/true);
  };
  int result = overwrite_byte();
  if (result == -EAGAIN) result = overwrite_byte();
  EXPECT_EQ(result, 1);
  EXPECT_EQ(read_content(a / "f"), "ba");
}

TEST_F(MountAsyncCallTest, IoUringWriteBelowTheBytesOfAnotherMountSucceedsByTheSecondAttempt) {
  if (!has_io_uring()) GTEST_SKIP() << "io_uring is unavailable";
  const FileDescriptor file = open_file(a / "f", O_CREAT | O_WRONLY | O_DSYNC);
  ASSERT_EQ(pwrite(open_file(b / "f", O_WRONLY).get(), "b", 1, 1), 1);
  int result = run_io_uring(IORING_OP_WRITE, file, std::string("a"));
  if (result == -EAGAIN) result = run_io_uring(IORING_OP_WRITE, file, std::string("a"));
  EXPECT_EQ(result, 1);
  EXPECT_EQ(read_content(b / "f"), "ab");
}

TEST_F(MountAsyncCallTest, IoUringOverwritesARemoteAppendAfterAnOpen) {
  if (!has_io_uring()) GTEST_SKIP() << "io_uring is unavailable";
  const FileDescriptor earlier_file = open_file(a / "f", O_CREAT | O_WRONLY);
  write_text_file(b / "f", "bb");
  EXPECT_EQ(run_io_uring(IORING_OP_WRITE, open_file(a / "f", O_WRONLY | O_DSYNC), std::string("a"),
                         0, 0, /*uses_worker=*/true),
            1);
  EXPECT_EQ(read_content(b / "f"), "ab");
}

TEST_F(MountAsyncCallTest, AioReadIntoAMappingSurvivesOtherMappings) {
  const std::string expected = make_random_bytes(4 * kMebibyte, 1);
  write_text_file(a / "input", expected);
  write_text_file(a / "output", std::string(expected.size(), '.'));
  const SharedMapping mapping(open_file(a / "output", O_RDWR), expected.size());
  const std::jthread opener = start_mapping_loop(a / "output");
  ASSERT_THAT(run_async_io(IOCB_CMD_PREAD, open_file(a / "input", O_RDONLY), mapping.get_bytes()),
              ElementsAre(expected.size()));
  ASSERT_EQ(mapping.sync(), 0);
  EXPECT_TRUE(compare_bytes(read_content(b / "output"), expected));
}

bool wait_for_available_bytes(const FileDescriptor& file, int expected_count) {
  return wait_until([&] {
    int available_count = 0;
    return ioctl(file.get(), FIONREAD, &available_count) == 0 && available_count == expected_count;
  });
}

TEST_F(MountAsyncCallTest, PollFindsAnAppendToAnUnlinkedFile) {
  const FileDescriptor appender = open_file(a / "f", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(b / "f", O_RDONLY);
  std::filesystem::remove(a / "f");
  ASSERT_EQ(try_write(appender, "a"), 0);
  EXPECT_TRUE(wait_for_available_bytes(file, 1));
}

TEST_F(MountAsyncCallTest, PollFindsAnAppendToAFileWithAModifiedPage) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  const SharedMapping mapping(file, 2);
  mapping.store("x");
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  ASSERT_TRUE(wait_for_available_bytes(file, 2));
  EXPECT_EQ(mapping.get_bytes(), "xb");
}

TEST_F(MountAsyncCallTest, StatEvictsTheMappedPagesThatAPollHasKept) {
  const std::string expected(3 * kMebibyte, 'n');
  write_text_file(a / "f", std::string(2 * kMebibyte, 'o'));
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  const SharedMapping mapping(file, 1);
  ASSERT_EQ(mapping.get_bytes(), "o");
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY), expected), 0);
  ASSERT_TRUE(wait_for_available_bytes(file, static_cast<int>(expected.size())));
  ASSERT_EQ(std::filesystem::file_size(b / "f"), expected.size());
  EXPECT_EQ(mapping.get_bytes(), "n");
}

TEST_F(MountAsyncCallTest, CallsWithoutAnUpcallSeeARemoteAppendAfterAPoll) {
  write_text_file(a / "f", "a");
  const FileDescriptor file = open_file(b / "f", O_RDONLY);
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "b"), 0);
  ASSERT_TRUE(wait_until([&] {
    int available_count = 0;
    return ioctl(file.get(), FIONREAD, &available_count) == 0 && available_count == 2;
  }));
  std::vector<char> buffer(1);
  EXPECT_THAT(run_async_io(IOCB_CMD_PREAD, file, buffer, {1}), ElementsAre(1));
  EXPECT_THAT(buffer, ElementsAre('b'));
}

}  // namespace
}  // namespace tetherfs::cluster_test
