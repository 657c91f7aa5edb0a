#include "mount/prefetch/path_prefetcher.h"

#include <gtest/gtest.h>

namespace tetherfs::mount {
namespace {

TEST(PathPrefetcherTest, SuffixStartsAtAWholeComponentThatAnotherFollows) {
  EXPECT_EQ(find_path_suffix("/mnt/subjob/job/out/file", "job"), "job/out/file");
  EXPECT_EQ(find_path_suffix("job//file", "job"), "job//file");
  for (const char* path : {"", "job", "/mnt/job", "/mnt/job//", "/mnt/jobs/file"})
    EXPECT_EQ(find_path_suffix(path, "job"), std::nullopt) << path;
}

}  // namespace
}  // namespace tetherfs::mount
