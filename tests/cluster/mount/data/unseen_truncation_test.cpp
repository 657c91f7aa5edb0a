// A mapping is modified after a remote truncation, and its write-back meets an outage.
#include <atomic>
#include <future>
#include <thread>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

using MountUnseenTruncationTest = ProxiedMountTest;

bool is_poll(const ClusterProxy::Frame& frame) {
  const auto& query = frame.envelope.request().query();
  return query.has_get_attributes() && !query.get_attributes().via_descriptor();
}

// The truncation on the other mount acquires and releases a fence.
bool is_of_writer(const ClusterProxy::Frame& frame) {
  const proto::Request& request = frame.envelope.request();
  const proto::Mutation& mutation = request.mutation();
  return (mutation.has_write() && mutation.write().fence().action() == proto::WriterFence::CHECK) ||
         request.has_poll_writer_callbacks() || !request.heartbeat().writer_partitions().empty();
}

TEST_F(MountUnseenTruncationTest, TruncationBeforeTheFirstPageFaultDoesNotRefuseAWriteBack) {
  write_text_file(a / "out", "empty");
  const FileDescriptor other_file = open_file(b / "out", O_WRONLY);
  const SharedMapping mapping(open_file(a / "out", O_RDWR), 5);
  proxy->discard_frames(is_poll);
  ASSERT_EQ(get_errno(ftruncate(other_file.get(), 0)), 0);
  ASSERT_EQ(get_errno(ftruncate(other_file.get(), 5)), 0);
  mapping.store("store");
  proxy->discard_frames([](const ClusterProxy::Frame& frame) {
    return is_poll(frame) || frame.envelope.request().mutation().has_write();
  });
  auto error = std::async(std::launch::async, [&] { return mapping.sync(); });
  EXPECT_EQ(error.wait_for(std::chrono::seconds(4)), std::future_status::timeout);
  proxy->heal();
  EXPECT_EQ(error.get(), 0);
  EXPECT_EQ(read_content(b / "out"), "store");
}

TEST_F(MountUnseenTruncationTest, MsyncReportsARefusedWriteBackOfAnotherDescriptor) {
  write_text_file(a / "out", "empty");
  const FileDescriptor file = open_file(a / "out", O_RDWR);
  const SharedMapping mapping(file, 5);
  mapping.store("saved");
  ASSERT_EQ(mapping.sync(), 0);
  // The kernel sends each write-back with the descriptor of the latest mapping.
  const SharedMapping latest_mapping(open_file(a / "out", O_RDWR), 5);
  proxy->discard_frames(is_of_writer);
  mapping.store("store");
  auto error = std::async(std::launch::async, [&] { return mapping.sync(); });
  EXPECT_EQ(error.wait_for(std::chrono::seconds(6)), std::future_status::timeout);
  std::filesystem::resize_file(b / "out", 0);
  proxy->heal();
  EXPECT_EQ(error.get(), EIO);
  EXPECT_EQ(get_errno(fsync(file.get())), EIO);
  EXPECT_EQ(get_errno(close(dup(file.get()))), EIO);
  EXPECT_EQ(read_content(b / "out"), "");
}

TEST_F(MountUnseenTruncationTest, FsyncOfALaterDescriptorIgnoresALossBeforeATruncation) {
  const FileDescriptor file = open_file(a / "out", O_WRONLY | O_CREAT);
  proxy->discard_frames(is_of_writer);
  ASSERT_EQ(write(file.get(), "first", 5), 5);
  std::filesystem::resize_file(b / "out", 0);
  proxy->heal();
  ASSERT_EQ(get_errno(close(dup(file.get()))), EIO);
  write_text_file(b / "out", "rerun");
  EXPECT_EQ(get_errno(fsync(open_file(a / "out", O_WRONLY).get())), 0);
  EXPECT_EQ(get_errno(fsync(file.get())), EIO);
  EXPECT_EQ(read_content(b / "out"), "rerun");
}

TEST_F(MountUnseenTruncationTest, StoreToAPageThatIsReadAfterTheTruncationIsStored) {
  constexpr off_t kFileBytes = 16 << 20;  // Exceeds the read-ahead.
  const FileDescriptor other_file = open_file(b / "out", O_WRONLY | O_CREAT);
  ASSERT_EQ(get_errno(ftruncate(other_file.get(), kFileBytes)), 0);
  const SharedMapping mapping(open_file(a / "out", O_RDWR), kFileBytes);
  ASSERT_EQ(mapping.get_bytes().front(), '\0');
  proxy->discard_frames(is_poll);
  ASSERT_EQ(get_errno(ftruncate(other_file.get(), 0)), 0);
  ASSERT_EQ(get_errno(ftruncate(other_file.get(), kFileBytes)), 0);
  std::this_thread::sleep_for(std::chrono::seconds(4));
  mapping.store("x", kFileBytes - 1);
  EXPECT_EQ(mapping.sync(), 0);
  proxy->heal();
  EXPECT_EQ(read_content(b / "out").back(), 'x');
}

// An eviction would discard a direct read into the page.
TEST_F(MountUnseenTruncationTest, OwnTruncationCausesNoLaterEviction) {
  write_text_file(a / "out", "empty");
  const FileDescriptor other_file = open_file(b / "out", O_WRONLY);
  const FileDescriptor file = open_file(a / "out", O_RDWR);
  const SharedMapping mapping(file, 5);
  ASSERT_EQ(mapping.get_bytes(), "empty");
  proxy->discard_frames(is_poll);
  ASSERT_EQ(get_errno(futimens(other_file.get(), nullptr)), 0);  // Recalls the cached attributes.
  std::this_thread::sleep_for(std::chrono::seconds(4));
  ASSERT_EQ(get_errno(ftruncate(file.get(), 0)), 0);
  ASSERT_EQ(get_errno(ftruncate(file.get(), 5)), 0);
  // Excludes reclaim, but not an invalidation.
  ASSERT_EQ(get_errno(mlock(mapping.get_address(), 5)), 0);
  ASSERT_EQ(mapping.get_bytes().front(), '\0');
  proxy->heal();
  std::this_thread::sleep_for(std::chrono::seconds(3));  // Lets a poll succeed.
  unsigned char page_flags = 0;
  ASSERT_EQ(get_errno(mincore(mapping.get_address(), 5, &page_flags)), 0);
  EXPECT_EQ(page_flags & 1, 1);
}

TEST_F(MountUnseenTruncationTest, WriteThatAnOutageBlocksNeitherChangesNorBlocksTheRerun) {
  write_text_file(a / "out", "empty");
  const FileDescriptor file = open_file(a / "out", O_WRONLY | O_SYNC);
  proxy->discard_frames(is_of_writer);
  auto error = std::async(std::launch::async, [&] { return try_write(file, "first"); });
  EXPECT_EQ(error.wait_for(std::chrono::seconds(6)), std::future_status::timeout);
  std::filesystem::resize_file(b / "out", 0);
  proxy->heal();
  EXPECT_EQ(error.get(), EIO);
  EXPECT_EQ(try_rename(b / "out", b / "done"), 0);
  EXPECT_EQ(read_content(b / "done"), "");
}

TEST_F(MountUnseenTruncationTest, TruncationByNameThatAnOutageBlocksDoesNotChangeTheRerun) {
  write_text_file(b / "out", "first");
  std::atomic<bool> is_blocked = false;
  proxy->discard_frames([&](const ClusterProxy::Frame& frame) {
    const proto::Request& request = frame.envelope.request();
    const bool is_truncation = request.mutation().set_attributes().size() == 1;
    if (is_truncation) is_blocked = true;
    return is_truncation || request.has_poll_writer_callbacks() ||
           !request.heartbeat().writer_partitions().empty();
  });
  auto error =
      std::async(std::launch::async, [&] { return get_errno(truncate((a / "out").c_str(), 1)); });
  while (!is_blocked) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  write_text_file(b / "out", "rerun");
  EXPECT_EQ(try_rename(b / "out", b / "done"), 0);
  proxy->heal();
  EXPECT_EQ(error.get(), EIO);
  EXPECT_EQ(read_content(b / "done"), "rerun");
}

TEST_F(MountUnseenTruncationTest, PathWalkThatAnOutageBlocksDoesNotReachThePublishedRerun) {
  std::filesystem::create_directories(b / "job/inner");
  write_text_file(b / "job/inner/out", "rerun");
  std::atomic<bool> is_blocked = false;
  proxy->discard_frames([&](const ClusterProxy::Frame& frame) {
    const bool is_inner_lookup = frame.envelope.request().query().lookup().name() == "inner";
    if (is_inner_lookup) is_blocked = true;
    return is_inner_lookup;
  });
  auto error = std::async(std::launch::async,
                          [&] { return try_open(a / "job/inner/out", O_WRONLY | O_TRUNC); });
  while (!is_blocked) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_EQ(try_rename(b / "job", b / "done"), 0);
  EXPECT_EQ(error.wait_for(std::chrono::seconds(4)), std::future_status::timeout);
  proxy->heal();
  EXPECT_EQ(error.get(), ENOENT);
  EXPECT_EQ(read_content(b / "done/inner/out"), "rerun");
}

TEST_F(MountUnseenTruncationTest, OpenThatAnOutageBlocksDoesNotOpenThePublishedRerun) {
  std::filesystem::create_directory(b / "job");
  const FileDescriptor rerun = open_file(b / "job/out", O_WRONLY | O_CREAT);
  std::atomic<bool> is_blocked = false;
  proxy->discard_frames([&](const ClusterProxy::Frame& frame) {
    const bool is_acquisition =
        frame.envelope.request().mutation().write().fence().action() == proto::WriterFence::ACQUIRE;
    if (is_acquisition) is_blocked = true;
    return is_acquisition;
  });
  auto error = std::async(std::launch::async, [&] { return try_open(a / "job/out", O_RDWR); });
  while (!is_blocked) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_EQ(get_errno(ftruncate(rerun.get(), 0)), 0);
  EXPECT_EQ(try_rename(b / "job", b / "done"), 0);
  EXPECT_EQ(error.wait_for(std::chrono::seconds(4)), std::future_status::timeout);
  proxy->heal();
  EXPECT_EQ(error.get(), ENOENT);
}

}  // namespace
}  // namespace tetherfs::cluster_test
