#include "client/cache/object_cache.h"

#include <gtest/gtest.h>

namespace tetherfs::client {
namespace {

TEST(ObjectCacheTest, RecalledEntriesReleaseTheirMemory) {
  constexpr std::uint64_t kEntryCount = 10'000;
  CachedObject object;
  for (std::uint64_t index = 0; index < kEntryCount; ++index) {
    proto::Grant grant;
    grant.mutable_item()->set_part(protocol::kMinCookie + index);
    object.install_grant(grant, /*version=*/1);
  }
  for (std::uint64_t index = 1; index < kEntryCount; ++index) {
    ASSERT_TRUE(object.drop_item(protocol::kMinCookie + index));
    ASSERT_GE(object.estimate_byte_count(),
              object.directory->entries.capacity() * sizeof(DirectoryEntry));
  }
  EXPECT_LT(object.estimate_byte_count(), 2000);
}

}  // namespace
}  // namespace tetherfs::client
