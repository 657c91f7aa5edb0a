#include "mount/kernel_types.h"

#include <fcntl.h>

#include <limits>

#include <gtest/gtest.h>

namespace tetherfs::mount {
namespace {

TEST(KernelTypesTest, GenerationDependsOnTheFileSystemExceptForTheRoot) {
  const Attributes file{.id = ObjectId{2}};
  EXPECT_NE(to_entry(file, FileSystemId{1ULL << 40}).generation,
            to_entry(file, FileSystemId{1ULL << 41}).generation);
  EXPECT_EQ(to_entry({.id = kRootId}, FileSystemId{5}).generation, 0);
}

TEST(KernelTypesTest, ClampsTimesThatWouldOverflow) {
  struct stat values{};
  values.st_atim.tv_sec = std::numeric_limits<time_t>::min();
  values.st_mtim = {std::numeric_limits<time_t>::max(), 999'999'999};
  const AttributeChanges changes =
      to_attribute_changes(values, FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_MTIME);
  EXPECT_LT(changes.access_time->value, Timestamp::min() + std::chrono::seconds(3));
  EXPECT_GT(changes.modification_time->value, Timestamp::max() - std::chrono::seconds(3));
}

TEST(KernelTypesTest, TruncatingOpenRequiresWritePermission) {
  EXPECT_EQ(to_access_mask(O_RDONLY), kAccessRead);
  EXPECT_EQ(to_access_mask(O_WRONLY), kAccessWrite);
  EXPECT_EQ(to_access_mask(O_RDONLY | O_TRUNC), kAccessRead | kAccessWrite);
}

}  // namespace
}  // namespace tetherfs::mount
