#include <string>

#include <gtest/gtest.h>

#include "mount/prefetch/deferred_lookup.h"

namespace tetherfs::mount {
namespace {

std::string make_stack(std::initializer_list<const char*> functions) {
  std::string stack = "[<0>] request_wait_answer+0x1/0x2 [fuse]\n";
  for (const char* function : functions) stack += std::string("[<0>] ") + function + "+0x1/0x2\n";
  return stack;
}

TEST(LookupStackTest, OnlyTheLastNameOfAnOpenIsRecognized) {
  EXPECT_TRUE(is_lookup_of_atomic_open(
      make_stack({"fuse_lookup_name", "fuse_lookup", "fuse_atomic_open", "path_openat"})));
  EXPECT_FALSE(is_lookup_of_atomic_open(
      make_stack({"fuse_lookup_name", "fuse_lookup", "__lookup_slow", "path_openat"})));
  EXPECT_FALSE(is_lookup_of_atomic_open(make_stack({"fuse_dentry_revalidate", "path_openat"})));
  EXPECT_FALSE(is_lookup_of_atomic_open(""));
}

TEST(LookupStackTest, OnlyANewDentryOfARenameIsRecognized) {
  for (const char* function : {"__lookup_hash", "lookup_one_qstr_excl"}) {
    EXPECT_TRUE(is_lookup_under_directory_lock(make_stack({"fuse_lookup_name", function})));
    EXPECT_FALSE(is_lookup_under_directory_lock(make_stack({"fuse_dentry_revalidate", function})));
    EXPECT_FALSE(is_lookup_under_directory_lock(
        make_stack({"fuse_lookup_name", "__lookup_slow", "ovl_lookup", function})));
  }
}

}  // namespace
}  // namespace tetherfs::mount
