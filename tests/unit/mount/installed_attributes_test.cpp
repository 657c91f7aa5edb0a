#include "mount/cache/installed_attributes.h"

#include <gtest/gtest.h>

#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {
namespace {

constexpr fuse_ino_t kNode = 2;

class InstalledAttributesTest : public testing::Test {
 protected:
  bool send_reply(pid_t thread, std::size_t hash, fuse_ino_t node = kNode) {
    attributes_.record_reply(thread);
    return attributes_.record_attributes(thread, node, hash);
  }

 private:
  InstalledAttributes attributes_;
};

TEST_F(InstalledAttributesTest, OnlyTheRootExistsBeforeItsFirstReply) {
  EXPECT_TRUE(send_reply(/*thread=*/1, /*hash=*/1));
  EXPECT_FALSE(send_reply(/*thread=*/1, /*hash=*/1, FUSE_ROOT_ID));
}

TEST_F(InstalledAttributesTest, ChangeIsInstalledBeforeTheFourthReplyToOneThread) {
  send_reply(/*thread=*/1, /*hash=*/1);
  for (int count = 1; count <= 5; ++count) EXPECT_EQ(send_reply(1, /*hash=*/2), count >= 4);
}

TEST_F(InstalledAttributesTest, RepliesToCallersThatMayNotHaveRunInstallNothing) {
  send_reply(/*thread=*/1, /*hash=*/1);
  for (pid_t thread = 1; thread <= 10; ++thread) {
    EXPECT_FALSE(send_reply(thread, /*hash=*/2));
    EXPECT_FALSE(send_reply(kUnknownThread, /*hash=*/2));
  }
}

}  // namespace
}  // namespace tetherfs::mount
