#include "mount/data/heap_cache.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>

#include <gtest/gtest.h>

namespace tetherfs::mount {
namespace {

constexpr AddressRange kHeapRange{0x10000, 0x1000};

SystemCall make_read(std::uintptr_t address, std::size_t length, long number = SYS_read) {
  return {.number = number, .arguments = {0, address, length}};
}

class HeapCacheTest : public testing::Test {
 protected:
  HeapCacheTest() {
    std::ignore = read_non_data_page_count(thread);  // A sanitizer may map memory for that call.
    cache.store_heap(thread, {kHeapRange, read_non_data_page_count(thread).value()});
  }

  const pid_t thread = gettid();
  HeapCache cache;
};

TEST_F(HeapCacheTest, ContainsOnlyAPlainReadWithinTheHeapOfItsThread) {
  EXPECT_TRUE(cache.contains_buffer(thread, make_read(0x10000, 0x1000)));
  EXPECT_FALSE(cache.contains_buffer(thread, make_read(0x10001, 0x1000)));
  EXPECT_FALSE(cache.contains_buffer(thread, make_read(0xffff, 2)));
  EXPECT_FALSE(cache.contains_buffer(thread, make_read(0x10000, 1, SYS_readv)));
  EXPECT_FALSE(cache.contains_buffer(getppid(), make_read(0x10000, 1)));
}

TEST_F(HeapCacheTest, NewSharedMappingInvalidatesTheHeap) {
  void* mapping = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_FALSE(cache.contains_buffer(thread, make_read(0x10000, 1)));
  munmap(mapping, 1);
}

// The mappings of a sanitizer precede the heap, and exceed the number that is searched.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
TEST(HeapRangeTest, ContainsTheMemoryBelowTheBreak) {
  constexpr std::size_t kAddedBytes = 65536;
  const auto address = std::bit_cast<std::uintptr_t>(sbrk(kAddedBytes));
  const AddressRange heap = read_heap_range(gettid()).value();
  EXPECT_LE(heap.address, address);
  EXPECT_GE(heap.address + heap.length, address + kAddedBytes);
}
#endif

}  // namespace
}  // namespace tetherfs::mount
