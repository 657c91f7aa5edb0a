#include "vfs/page_baselines.h"

#include <gtest/gtest.h>

namespace tetherfs::vfs {
namespace {

TEST(PageBaselinesTest, ExchangeReturnsTheReadBytesWithPaddingAndThenTheWrittenBytes) {
  PageBaselines baselines(/*page_bytes=*/4);
  baselines.record_read(4, 8, "abcde");
  EXPECT_EQ(baselines.exchange(6, "wxyz"), std::string("cde\0", 4));
  EXPECT_EQ(baselines.exchange(4, "123456"), "abwxyz");
}

TEST(PageBaselinesTest, EvictionKeepsOnlyThePagesThatWereReadDuringIt) {
  PageBaselines baselines(/*page_bytes=*/2);
  baselines.record_read(0, 4, "abcd");
  const std::uint64_t generation = baselines.start_eviction();
  baselines.record_read(2, 2, "ef");
  baselines.finish_eviction(generation);
  EXPECT_EQ(baselines.get_byte_count(), 2);
  EXPECT_EQ(baselines.exchange(0, "abef"), std::string({~'a', ~'b', 'e', 'f'}));
}

}  // namespace
}  // namespace tetherfs::vfs
