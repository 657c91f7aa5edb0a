#include <sys/syscall.h>
#include <sys/uio.h>

#include "kernel_contract/contract_fixture.h"

// What the daemon sees of writes and of stores through a mapping.
namespace tetherfs::kernel_contract {
namespace {

TEST_F(KernelContractTest, AppendFlagOfCallIsNotInWrite) {
  const int direct_file = open_file(O_WRONLY, FOPEN_DIRECT_IO);
  daemon->set_content(std::string(2 * page_size, 'a'));
  char byte = 'b';
  const iovec part{&byte, 1};
  ASSERT_EQ(pwritev2(direct_file, &part, 1, 0, RWF_APPEND), 1);
  const auto request = daemon->list_upcalls(FUSE_WRITE).at(0).get_arguments<fuse_write_in>();
  EXPECT_EQ(request.offset, initial_size);
  EXPECT_EQ(request.flags & O_APPEND, 0);
}

TEST_F(KernelContractTest, AppendHasSizeOfInodeAsOffset) {
  const int direct_file = open_file(O_WRONLY | O_APPEND, FOPEN_DIRECT_IO);
  daemon->set_content(std::string(2 * page_size, 'a'));
  ASSERT_EQ(write(direct_file, "b", 1), 1);
  const auto request = daemon->list_upcalls(FUSE_WRITE).at(0).get_arguments<fuse_write_in>();
  EXPECT_EQ(request.offset, initial_size);
  EXPECT_NE(request.flags & O_APPEND, 0);
  EXPECT_EQ(get_kernel_size(), initial_size + 1);
}

TEST_F(KernelContractTest, FailedExtensionWithDirectFlagTruncatesToSizeOfInode) {
  const int direct_file = open_file(O_WRONLY | O_DIRECT);
  const auto [call, upcall] =
      start_held_call(FUSE_WRITE, [&] { return pwrite(direct_file, "b", 1, initial_size); });
  daemon->send_error(upcall, EIO);
  EXPECT_EQ(call.get(), -EIO);
  const auto request = daemon->list_upcalls(FUSE_SETATTR).at(0).get_arguments<fuse_setattr_in>();
  EXPECT_EQ(request.valid & (FATTR_SIZE | FATTR_FH), FATTR_SIZE | FATTR_FH);
  EXPECT_EQ(request.size, initial_size);
  EXPECT_EQ(request.fh, upcall.get_arguments<fuse_write_in>().fh);
}

TEST_F(KernelContractTest, CachedWriteChangesPageBeforeItsUpcall) {
  ASSERT_EQ(read_bytes(0, 1), "a");
  const auto [call, upcall] =
      start_held_call(FUSE_WRITE, [this] { return pwrite(file, "b", 1, 0); });
  EXPECT_EQ(read_bytes(0, 1), "b");
  daemon->send_error(upcall, EIO);
  EXPECT_EQ(call.get(), -EIO);
  // Since Linux 7.3, the page keeps the bytes of the failed write until it is evicted.
  daemon->invalidate_inode(0, 1);
  EXPECT_EQ(read_bytes(0, 1), "a");
}

TEST_F(KernelContractTest, StoreToCachedPageSendsNoUpcallAndWriteBackEndsAtSize) {
  char* bytes = map_file();
  ASSERT_EQ(read_bytes(0, initial_size).size(), initial_size);
  const std::size_t read_count = daemon->list_upcalls(FUSE_READ).size();
  bytes[initial_size - 1] = bytes[initial_size] = 'b';
  EXPECT_EQ(daemon->list_upcalls(FUSE_READ).size(), read_count);
  EXPECT_EQ(daemon->list_upcalls(FUSE_SETATTR).size(), 0);
  ASSERT_EQ(fsync(file), 0);
  const auto request = daemon->list_upcalls(FUSE_WRITE).at(0).get_arguments<fuse_write_in>();
  EXPECT_EQ(request.offset, page_size);
  EXPECT_EQ(request.size, initial_size - page_size);
  EXPECT_NE(request.write_flags & FUSE_WRITE_CACHE, 0);
}

TEST_F(KernelContractTest, InvalidationWaitsForWriteBackOfModifiedPage) {
  map_file()[0] = 'b';
  const auto [call, upcall] = start_held_call(FUSE_WRITE, [this] {
    daemon->invalidate_inode(0, 0);
    return 0;
  });
  EXPECT_TRUE(is_blocked(call));
  daemon->send_reply(upcall);
  call.wait();
  EXPECT_EQ(daemon->get_content()[0], 'b');
  EXPECT_FALSE(probe_cached_page(0));
}

TEST_F(KernelContractTest, TruncationBlocksEvictionOfModifiedPage) {
  char* bytes = map_file();
  const auto [call, upcall] =
      start_held_call(FUSE_SETATTR, [this] { return ftruncate(file, initial_size); });
  bytes[0] = 'b';
  const PendingCall invalidation = start_call([this] {
    daemon->invalidate_inode(0, 0);
    return 0;
  });
  EXPECT_TRUE(is_blocked(invalidation));
  EXPECT_EQ(daemon->list_upcalls(FUSE_WRITE).size(), 0);
  daemon->send_reply(upcall);
  EXPECT_TRUE(wait_for_call(invalidation));
  EXPECT_EQ(daemon->get_content()[0], 'b');
}

TEST_F(KernelContractTest, DirectReadIntoInvalidBufferWaitsForWriteBackAndSendsNoRead) {
  const int direct_file = open_file(O_RDONLY | O_DIRECT);
  map_file()[0] = 'b';
  const std::size_t read_count = daemon->list_upcalls(FUSE_READ).size();
  const auto [call, upcall] = start_held_call(
      FUSE_WRITE, [&] { return syscall(SYS_pread64, direct_file, nullptr, initial_size, 0); });
  EXPECT_TRUE(is_blocked(call));
  daemon->send_reply(upcall);
  EXPECT_EQ(call.get(), -EFAULT);
  EXPECT_EQ(daemon->list_upcalls(FUSE_READ).size(), read_count);
}

TEST_F(KernelContractTest, LinkBlocksFsyncButNotRangeSyncOrDirectRead) {
  const int direct_file = open_file(O_RDONLY | O_DIRECT);
  map_file()[0] = 'b';
  const auto [call, upcall] = start_held_call(
      FUSE_LINK, [this] { return link(get_path().c_str(), get_path("absent").c_str()); });
  EXPECT_TRUE(wait_for_call(start_call([this] {
    return sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  })));
  EXPECT_TRUE(cluster_test::wait_until([this] { return daemon->get_content()[0] == 'b'; }));
  EXPECT_TRUE(is_blocked(start_call([this] { return fsync(file); })));
  EXPECT_TRUE(wait_for_call(
      start_call([&] { return syscall(SYS_pread64, direct_file, nullptr, initial_size, 0); })));
  daemon->send_error(upcall, EIO);
  EXPECT_EQ(call.get(), -EIO);
}

TEST_F(KernelContractTest, SmallerSizeInReplyDiscardsModifiedPages) {
  map_file()[page_size] = 'b';
  for (const long size : {page_size, initial_size}) {
    daemon->set_content(std::string(size, 'a'));
    ASSERT_EQ(get_stat_size(), size);
  }
  ASSERT_EQ(fsync(file), 0);
  EXPECT_EQ(read_bytes(page_size, 1), "a");
}

TEST_F(KernelContractTest, CloseOfAnyDescriptorWritesPagesBackBeforeFlush) {
  const int other_file = dup(open_file(O_RDONLY));
  map_file()[0] = 'b';
  const auto [call, upcall] = start_held_call(FUSE_WRITE, [&] { return close(other_file); });
  EXPECT_TRUE(is_blocked(call));
  EXPECT_EQ(daemon->list_upcalls(FUSE_FLUSH).size(), 0);
  daemon->send_error(upcall, EIO);
  EXPECT_EQ(call.get(), -EIO);
}

TEST_F(KernelContractTest, CloseDoesNotWaitForRelease) {
  const auto [call, upcall] =
      start_held_call(FUSE_RELEASE, [this] { return close(open(get_path().c_str(), O_RDWR)); });
  EXPECT_TRUE(wait_for_call(call));
  daemon->send_reply(upcall);
}

}  // namespace
}  // namespace tetherfs::kernel_contract
