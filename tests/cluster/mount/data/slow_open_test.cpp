// A writable open whose path walk seems to have begun long ago, while another mount takes its name.
#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <thread>

#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

using namespace std::chrono_literals;

class SlowOpenTest : public ProxiedMountTest {
 protected:
  // Returns the error of an open of "job/out" on `a` that is relative to a directory which the
  // same thread has resolved.
  int open_relative_name(int flags) {
    const FileDescriptor directory = open_file(a / "job", O_PATH);
    const FileDescriptor file(openat(directory.get(), "out", flags | O_CLOEXEC, 0644));
    return get_errno(file.get());
  }

  void replace_output() {
    write_text_file(b / "new", "new");
    EXPECT_EQ(try_rename(b / "new", b / "job/out"), 0);
  }
};

TEST_F(SlowOpenTest, CreationThatAnOutageBlocksOpensTheFileOfAnotherMount) {
  std::filesystem::create_directory(b / "job");
  std::atomic<bool> is_blocked = false;
  proxy->discard_frames([&](const ClusterProxy::Frame& frame) {
    const bool is_creation = frame.envelope.request().mutation().create().name() == "out";
    if (is_creation) is_blocked = true;
    return is_creation;
  });
  auto error =
      std::async(std::launch::async, [&] { return open_relative_name(O_WRONLY | O_CREAT); });
  while (!is_blocked) std::this_thread::sleep_for(10ms);
  replace_output();
  EXPECT_EQ(error.wait_for(4s), std::future_status::timeout);
  proxy->heal();
  EXPECT_EQ(error.get(), 0);
}

TEST_F(SlowOpenTest, NameThatKeepsBeingReplacedOpensLongAfterItsDirectory) {
  constexpr int kThreadCount = 400;
  std::filesystem::create_directory(b / "job");
  replace_output();
  const std::jthread replacer = start_loop([this] { replace_output(); });
  std::atomic<int> failure_count = 0;
  run_concurrently(kThreadCount, [&](int index) {
    const FileDescriptor directory = open_file(a / "job", O_PATH);
    std::this_thread::sleep_for(3200ms + index * 10ms);
    const FileDescriptor file(openat(directory.get(), "out", O_WRONLY | O_CLOEXEC));
    if (file.get() < 0) ++failure_count;
  });
  EXPECT_EQ(failure_count, 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
