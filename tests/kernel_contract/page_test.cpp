#include <sys/syscall.h>

#include <array>

#include "kernel_contract/contract_fixture.h"

// When the kernel pads, keeps, zeroes and evicts cached pages.
namespace tetherfs::kernel_contract {
namespace {

// Returns the number of cached pages in the range, or -1. The headers of Debian 12 lack cachestat.
long count_cached_pages(int file, std::uint64_t offset, std::uint64_t length) {
  constexpr long kCachestatNumber = 451;
  const std::array<std::uint64_t, 2> range{offset, length};
  std::array<std::uint64_t, 5> counts{};
  if (syscall(kCachestatNumber, file, range.data(), counts.data(), 0) != 0) return -1;
  return static_cast<long>(counts[0]);
}

TEST_F(KernelContractTest, CachedReadSendsUpcallOnlyIfItEndsBeyondSize) {
  ASSERT_EQ(read_bytes(0, initial_size).size(), initial_size);
  const std::size_t getattr_count = daemon->list_upcalls(FUSE_GETATTR).size();
  daemon->set_content(std::string(initial_size, 'b'));
  EXPECT_EQ(read_bytes(initial_size - 1, 1), "a");
  EXPECT_EQ(daemon->list_upcalls(FUSE_GETATTR).size(), getattr_count);
  EXPECT_EQ(read_bytes(initial_size - 1, 2), "a");
  const std::vector<Upcall> upcalls = daemon->list_upcalls(FUSE_GETATTR);
  ASSERT_EQ(upcalls.size(), getattr_count + 1);
  EXPECT_NE(upcalls.back().get_arguments<fuse_getattr_in>().getattr_flags & FUSE_GETATTR_FH, 0);
}

TEST_F(KernelContractTest, OnlyDirectReadNamesLockOwner) {
  char byte = 0;
  for (const bool is_direct : {false, true}) {
    ASSERT_EQ(pread(is_direct ? open_file(O_RDONLY, FOPEN_DIRECT_IO) : file, &byte, 1, 0), 1);
    const auto request = daemon->list_upcalls(FUSE_READ).back().get_arguments<fuse_read_in>();
    EXPECT_EQ(request.lock_owner != 0, is_direct);
  }
}

TEST_F(KernelContractTest, OpenEvictsPagesUnlessReplyKeepsThem) {
  ASSERT_FALSE(probe_cached_page(0));
  std::ignore = open_file(O_RDONLY, FOPEN_KEEP_CACHE);
  EXPECT_TRUE(probe_cached_page(0));
  std::ignore = open_file(O_RDONLY, 0);
  EXPECT_FALSE(probe_cached_page(0));
}

TEST_F(KernelContractTest, GrowthByGetattrExposesPadding) {
  ASSERT_EQ(read_bytes(page_size, 1), "a");
  daemon->set_content(std::string(initial_size + 1, 'a'));
  EXPECT_EQ(read_bytes(initial_size, 1), std::string(1, '\0'));
}

TEST_F(KernelContractTest, GrowthByDirectWriteExposesPadding) {
  const int direct_file = open_file(O_WRONLY, FOPEN_DIRECT_IO | FOPEN_KEEP_CACHE);
  ASSERT_EQ(read_bytes(page_size, 1), "a");
  daemon->set_content(std::string(2 * page_size, 'a'));
  ASSERT_EQ(pwrite(direct_file, "b", 1, 2 * page_size), 1);
  EXPECT_EQ(get_kernel_size(), 2 * page_size + 1);
  EXPECT_EQ(read_bytes(initial_size, 1), std::string(1, '\0'));
}

TEST_F(KernelContractTest, ShortReadLowersSize) {
  daemon->set_content("b");
  EXPECT_EQ(read_bytes(0, 2), "b");
  EXPECT_EQ(get_kernel_size(), 1);
}

TEST_F(KernelContractTest, ShortReadGivesPaddingIfInodeWasInvalidated) {
  std::string bytes;
  const auto [call, upcall] = start_held_call(FUSE_READ, [&] {
    bytes = read_bytes(0, 2);
    return 0;
  });
  daemon->set_content("b");
  daemon->invalidate_inode(-1, 0);
  daemon->send_reply(upcall);
  call.wait();
  EXPECT_EQ(bytes, std::string("b\0", 2));
}

TEST_F(KernelContractTest, ReaderChecksSizeAfterItsPageIsFilled) {
  std::string bytes;
  const auto [call, upcall] = start_held_call(FUSE_READ, [&] {
    bytes = read_bytes(0, 2);
    return 0;
  });
  daemon->set_content("b");
  // The size becomes visible although the stat call then waits for the locked page.
  const PendingCall stat_call = start_call([this] { return get_stat_size(); });
  EXPECT_TRUE(cluster_test::wait_until([this] { return get_kernel_size() == 1; }));
  EXPECT_TRUE(is_blocked(stat_call));
  daemon->send_reply(upcall);
  call.wait();
  EXPECT_EQ(bytes, "b");
}

TEST_F(KernelContractTest, ShrinkingZeroesReferencedLastPage) {
  PageReference reference(file, 0, 2);
  daemon->set_content("a");
  ASSERT_EQ(get_stat_size(), 1);
  EXPECT_EQ(reference.take_bytes(), std::string("a\0", 2));
}

TEST_F(KernelContractTest, InvalidationDetachesReferencedPageFromLaterShrinking) {
  PageReference reference(file, 0, 2);
  daemon->invalidate_inode(0, page_size);
  EXPECT_FALSE(probe_cached_page(0));
  daemon->set_content("a");
  ASSERT_EQ(get_stat_size(), 1);
  EXPECT_EQ(reference.take_bytes(), "aa");
}

TEST_F(KernelContractTest, ShrinkingDropsReferencedPagesBeyondSize) {
  PageReference reference(file, page_size, 1);
  for (const long size : {1L, initial_size}) {
    daemon->set_content(std::string(size, 'b'));
    ASSERT_EQ(get_stat_size(), size);
  }
  EXPECT_EQ(read_bytes(page_size, 1), "b");
  EXPECT_EQ(reference.take_bytes(), "a");
}

TEST_F(KernelContractTest, DontNeedSkipsReferencedAndMappedPages) {
  const auto is_evictable = [this] {
    EXPECT_EQ(posix_fadvise(file, page_size, page_size, POSIX_FADV_DONTNEED), 0);
    return !probe_cached_page(1);
  };
  PageReference reference(file, page_size, 1);
  EXPECT_FALSE(is_evictable());
  std::ignore = reference.take_bytes();
  EXPECT_TRUE(cluster_test::wait_until(is_evictable));
  EXPECT_EQ(map_file()[page_size], 'a');
  EXPECT_FALSE(is_evictable());
}

TEST_F(KernelContractTest, InvalidationWaitsForHeldReadButDontNeedDoesNot) {
  const auto [call, upcall] =
      start_held_call(FUSE_READ, [this] { return std::ssize(read_bytes(0, 1)); });
  EXPECT_TRUE(
      wait_for_call(start_call([this] { return posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED); })));
  const PendingCall invalidation = start_call([this] {
    daemon->invalidate_inode(0, page_size);
    return 0;
  });
  EXPECT_TRUE(is_blocked(invalidation));
  daemon->send_reply(upcall);
  EXPECT_TRUE(wait_for_call(invalidation));
}

TEST_F(KernelContractTest, CachestatCountsPageThatAwaitsRead) {
  if (count_cached_pages(file, 0, page_size) < 0) GTEST_SKIP() << "cachestat requires Linux 6.5";
  EXPECT_EQ(count_cached_pages(file, 0, page_size), 0);
  const auto [call, upcall] =
      start_held_call(FUSE_READ, [this] { return std::ssize(read_bytes(0, 1)); });
  EXPECT_EQ(count_cached_pages(file, 0, page_size), 1);
  daemon->send_reply(upcall);
  call.wait();
  daemon->invalidate_inode(0, page_size);
  EXPECT_EQ(count_cached_pages(file, 0, page_size), 0);
}

TEST_F(KernelContractTest, RetrievalFindsOnlyCachedPageAndSendsNoRead) {
  EXPECT_FALSE(daemon->retrieve_byte(page_size));
  EXPECT_TRUE(daemon->list_upcalls(FUSE_READ).empty());
  ASSERT_EQ(read_bytes(page_size, 1), "a");
  EXPECT_TRUE(daemon->retrieve_byte(page_size));
  daemon->invalidate_inode(page_size, page_size);
  EXPECT_FALSE(daemon->retrieve_byte(page_size));
}

TEST_F(KernelContractTest, DirectWriteEvictsItsPagesOnlyWithDirectMmap) {
  const int direct_file = open_file(O_WRONLY, FOPEN_DIRECT_IO | FOPEN_KEEP_CACHE);
  PageReference reference(file, 0, 1);
  ASSERT_EQ(pwrite(direct_file, "b", 1, 0), 1);
  EXPECT_EQ(read_bytes(0, 1), daemon->has_direct_mmap() ? "b" : "a");
}

class KernelWithoutDirectMmapContractTest : public KernelContractTest {
 protected:
  KernelWithoutDirectMmapContractTest() { requests_direct_mmap = false; }
};

TEST_F(KernelWithoutDirectMmapContractTest, DirectDescriptorRefusesEvenReadOnlySharedMapping) {
  const int direct_file = open_file(O_RDONLY, FOPEN_DIRECT_IO);
  EXPECT_EQ(mmap(nullptr, page_size, PROT_READ, MAP_SHARED, direct_file, 0), MAP_FAILED);
  EXPECT_EQ(errno, ENODEV);
}

}  // namespace
}  // namespace tetherfs::kernel_contract
