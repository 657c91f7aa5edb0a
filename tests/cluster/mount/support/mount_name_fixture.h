#pragma once

#include <unistd.h>

#include <chrono>
#include <functional>
#include <optional>
#include <thread>

#include <fmt/core.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/mount_threads.h"
#include "cluster/mount/support/rename_lock_holder.h"

namespace tetherfs::cluster_test {

[[nodiscard]] inline int try_link(const std::filesystem::path& source,
                                  const std::filesystem::path& target, int flags = 0) {
  return get_errno(linkat(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags));
}

[[nodiscard]] inline int try_link(const FileDescriptor& source,
                                  const std::filesystem::path& target) {
  return try_link(fmt::format("/proc/thread-self/fd/{}", source.get()), target, AT_SYMLINK_FOLLOW);
}

[[nodiscard]] inline int try_fstat(const FileDescriptor& file) {
  struct stat status{};
  return get_errno(fstat(file.get(), &status));
}

// Mount b changes the names that calls on mount a use. Skips the test unless it runs as root.
class MountNameTest : public MountTest {
 protected:
  explicit MountNameTest(Arguments options = {}) : MountTest(std::move(options)) {
    server_count = 1;
  }

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "handles, mounts and other users require root";
    MountTest::SetUp();
  }

  void create_directories(std::initializer_list<const char*> paths) const {
    for (const char* path : paths) std::filesystem::create_directories(b / path);
  }

  // Runs `call`, which must create an entry in the directory "locked" of mount a. Another thread
  // runs `change` while it waits for the lock of that directory.
  void run_with_overtaking_change(const std::function<void()>& call,
                                  const std::function<void()>& change,
                                  bool starts_rename = true) const {
    std::optional<RenameLockHolder> lock(std::in_place, *cluster, a, "locked", starts_rename);
    const std::filesystem::path status_path = fmt::format("/proc/self/task/{}/stat", gettid());
    const std::jthread changer([&] {
      EXPECT_TRUE(wait_until(
          [&] { return read_text_file(status_path).find(") D ") != std::string::npos; }));
      change();
      lock.reset();
    });
    call();
  }

  // Runs `call`, whose upcall must read the status file of this thread. A FIFO in its place blocks
  // that read until `change` has returned.
  void run_with_blocked_status_read(const std::function<void()>& call,
                                    const std::function<void()>& change) const {
    const std::filesystem::path fifo = cluster->get_scratch_directory() / "status";
    ASSERT_EQ(get_errno(mkfifo(fifo.c_str(), S_IRWXU)), 0);
    std::jthread caller;
    FileDescriptor writer;
    const auto cover = create_bind_mount(fifo, fmt::format("/proc/{}/status", gettid()));
    caller = std::jthread(call);
    // This open fails until the FIFO has a reader.
    ASSERT_TRUE(wait_until([&] {
      writer = open_file(fifo, O_WRONLY | O_NONBLOCK);
      return writer.is_open();
    }));
    change();
  }

  // Moves a directory that is in use on mount a. mkdir(2) then looks up its new name under the lock
  // that the daemon needs to move the dentry, so the directory gets another inode.
  void move_to_second_inode(const std::filesystem::path& source,
                            const std::filesystem::path& target) const {
    std::filesystem::rename(b / source, b / target);
    ASSERT_EQ(get_errno(mkdir((a / target).c_str(), S_IRWXU)), EEXIST);
  }
};

}  // namespace tetherfs::cluster_test
