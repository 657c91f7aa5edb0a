#include "verify/fsck/object_sums.h"

#include <algorithm>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tetherfs::verify {
namespace {

TEST(ObjectSumsTest, TermsCancelAcrossSpillsAndSuspectsComeInFullBatches) {
  constexpr std::uint64_t kObjectCount = 20'000;
  ObjectSums sums(100, testing::TempDir());
  std::vector<ObjectId> expected;
  for (std::uint64_t id = 1; id <= kObjectCount; ++id) sums.add_term(ObjectId{id}, id);
  for (std::uint64_t id = 1; id <= kObjectCount; ++id) {
    if (id % 80 == 0) expected.push_back(ObjectId{id});
    sums.add_term(ObjectId{id}, id % 80 == 0 ? 1 : -id);
  }

  std::vector<ObjectId> actual;
  for (const std::size_t batch_size : {100, 100, 50, 0}) {
    const std::vector<ObjectId> batch = sums.take_nonzero_objects();
    EXPECT_EQ(batch.size(), batch_size);
    EXPECT_TRUE(std::ranges::is_sorted(batch));
    actual.insert(actual.end(), batch.begin(), batch.end());
  }
  std::ranges::sort(actual);
  EXPECT_EQ(actual, expected);
  EXPECT_FALSE(sums.has_failed());
}

TEST(ObjectSumsTest, UnusableDirectoryIsAFailure) {
  ObjectSums sums(1, testing::TempDir() + "/absent/directory");
  sums.add_term(ObjectId{1}, 1);
  EXPECT_FALSE(sums.has_failed());

  sums.add_term(ObjectId{2}, 1);

  EXPECT_TRUE(sums.has_failed());
  EXPECT_THAT(sums.take_nonzero_objects(), testing::IsEmpty());
}

}  // namespace
}  // namespace tetherfs::verify
