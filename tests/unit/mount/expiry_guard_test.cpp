#include "mount/cache/expiry_guard.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <system_error>

#include <gtest/gtest.h>

#include "mount/device/connection_reaper.h"

namespace tetherfs::mount {
namespace {

constexpr std::uint64_t kNode = 42;
constexpr std::size_t kLastSlot = InvalidationList::kSlotCount - 1;

// A pipe replaces the FUSE device. A regular file would refuse the writes of a killed thread.
class ExpiryGuardTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe2(ends.data(), O_NONBLOCK), 0);
    reader = runtime::FileDescriptor(ends[0]);
    device = runtime::FileDescriptor(ends[1]);
    try {
      const ExpiryGuard guard(reader.get(), invalidations);
    } catch (const std::system_error& error) {
      GTEST_SKIP() << error.what();
    }
  }

  void arm_guard(const ExpiryGuard& guard) {
    while (!guard.is_armed()) std::this_thread::yield();
    invalidations.set_node(kLastSlot, kNode);
  }

  [[nodiscard]] bool has_invalidation() const {
    struct {
      fuse_out_header header;
      fuse_notify_inval_inode_out arguments;
    } message{};
    while (read(reader.get(), &message, sizeof message) > 0) {
      EXPECT_EQ(message.header.error, FUSE_NOTIFY_INVAL_INODE);
      if (message.arguments.ino == kNode) return true;
    }
    return false;
  }

  InvalidationList invalidations;
  runtime::FileDescriptor reader;
  runtime::FileDescriptor device;
};

TEST_F(ExpiryGuardTest, InvalidatesBeforeTheProcessStops) {
  const pid_t child = fork();
  if (child == 0) {
    const ExpiryGuard guard(device.get(), invalidations);
    arm_guard(guard);
    while (true) kill(getpid(), SIGSTOP);
  }
  ASSERT_EQ(waitpid(child, nullptr, WUNTRACED), child);
  EXPECT_TRUE(has_invalidation());
  kill(child, SIGKILL);
  waitpid(child, nullptr, /*options=*/0);
}

TEST_F(ExpiryGuardTest, InvalidatesAtTheDeadlineAndCanBeArmedAgain) {
  ExpiryGuard guard(device.get(), invalidations);
  arm_guard(guard);
  EXPECT_FALSE(has_invalidation());
  guard.set_deadline(runtime::BootClock::now() + std::chrono::milliseconds(1));
  while (!has_invalidation()) std::this_thread::yield();
  EXPECT_FALSE(guard.is_armed());
  guard.set_deadline(runtime::kNoDeadline);
  arm_guard(guard);
}

// SIGKILL ends the guard's io_submit(2) early.
TEST_F(ExpiryGuardTest, ReaperInvalidatesWhenTheProcessIsKilled) {
  const pid_t child = fork();
  if (child == 0) {
    const ConnectionReaper reaper(device.get(), "/nonexistent", invalidations);
    invalidations.set_node(kLastSlot, kNode);
    while (true) kill(getpid(), SIGKILL);
  }
  device = {};
  ASSERT_EQ(waitpid(child, nullptr, /*options=*/0), child);
  ASSERT_EQ(fcntl(reader.get(), F_SETFL, 0), 0);  // Reads wait until the reaper has exited.
  EXPECT_TRUE(has_invalidation());
}

}  // namespace
}  // namespace tetherfs::mount
