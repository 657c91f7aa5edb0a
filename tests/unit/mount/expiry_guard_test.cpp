#include "mount/cache/expiry_guard.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <system_error>

#include <gtest/gtest.h>

namespace tetherfs::mount {
namespace {

constexpr std::uint64_t kNode = 42;
constexpr std::size_t kLastSlot = ExpiryGuard::kSlotCount - 1;

// A file in memory replaces the FUSE device.
class ExpiryGuardTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(fcntl(device.get(), F_SETFL, O_APPEND), 0);
    try {
      const ExpiryGuard guard(device.get());
    } catch (const std::system_error& error) {
      GTEST_SKIP() << error.what();
    }
    ASSERT_EQ(ftruncate(device.get(), 0), 0);
  }

  static void arm_guard(ExpiryGuard& guard) {
    while (!guard.is_armed()) std::this_thread::yield();
    guard.set_node(kLastSlot, kNode);
  }

  [[nodiscard]] bool has_invalidation() const {
    struct {
      fuse_out_header header;
      fuse_notify_inval_inode_out arguments;
    } message{};
    return pread(device.get(), &message, sizeof message, kLastSlot * sizeof message) > 0 &&
           message.header.error == FUSE_NOTIFY_INVAL_INODE && message.arguments.ino == kNode;
  }

  void expect_invalidation_before_signal(int signal) const {
    const pid_t child = fork();
    if (child == 0) {
      ExpiryGuard guard(device.get());
      arm_guard(guard);
      kill(getpid(), signal);
      while (true) pause();
    }
    ASSERT_EQ(waitpid(child, nullptr, WUNTRACED), child);
    EXPECT_TRUE(has_invalidation());
    if (signal == SIGKILL) return;
    kill(child, SIGKILL);
    waitpid(child, nullptr, /*options=*/0);
  }

  const runtime::FileDescriptor device{memfd_create("device", MFD_CLOEXEC)};
};

TEST_F(ExpiryGuardTest, InvalidatesBeforeTheProcessStops) {
  expect_invalidation_before_signal(SIGSTOP);
}

TEST_F(ExpiryGuardTest, InvalidatesBeforeTheProcessDies) {
  expect_invalidation_before_signal(SIGKILL);
}

TEST_F(ExpiryGuardTest, InvalidatesAtTheDeadlineAndCanBeArmedAgain) {
  ExpiryGuard guard(device.get());
  arm_guard(guard);
  EXPECT_FALSE(has_invalidation());
  guard.set_deadline(runtime::BootClock::now() + std::chrono::milliseconds(1));
  while (!has_invalidation()) std::this_thread::yield();
  EXPECT_FALSE(guard.is_armed());
  guard.set_deadline(runtime::kNoDeadline);
  arm_guard(guard);
}

}  // namespace
}  // namespace tetherfs::mount
