// A rerun on another mount rewrites a file while the daemon of the first job is paused.
#include <sys/file.h>

#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <tuple>
#include <vector>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/guard_end.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

class MountPausedDaemonTest : public MountTest {
 protected:
  void run_during_pause(const std::function<void()>& action) const {
    const auto pause = pause_daemon(mount_a->get_pid());
    action();
  }

  void rewrite_files_during_pause(const std::vector<std::string>& names) const {
    run_during_pause([&] {
      for (const std::string& name : names) write_text_file(b / name, "rerun");
    });
  }

  // The mapping is on the mount `a`, and its page is cached.
  [[nodiscard]] std::unique_ptr<SharedMapping> map_new_file(const std::string& name) const {
    write_text_file(a / name, "empty");
    auto mapping = std::make_unique<SharedMapping>(open_file(a / name, O_RDWR), 5);
    EXPECT_EQ(mapping->get_bytes(), "empty");
    return mapping;
  }
};

TEST_F(MountPausedDaemonTest, BufferedWriteDoesNotOverwriteTheRerun) {
  std::vector<std::string> names;
  std::vector<FileDescriptor> files;
  for (int index = 0; index < 8; ++index) {
    names.push_back(std::to_string(index));
    files.push_back(open_file(a / names.back(), O_WRONLY | O_CREAT));
    ASSERT_EQ(write(files.back().get(), "first", 5), 5);
  }
  rewrite_files_during_pause(names);
  std::this_thread::sleep_for(std::chrono::seconds(1));  // Lets the timers start the commits.
  // Each succeeds if its write was committed before the pause.
  for (const FileDescriptor& file : files) fsync(file.get());
  for (const std::string& name : names) EXPECT_EQ(read_content(b / name), "rerun");
}

TEST_F(MountPausedDaemonTest, WriteBackThatStartsAfterTheOutageDoesNotOverwriteTheRerun) {
  const auto synced_mapping = map_new_file("synced");
  const auto idle_mapping = map_new_file("idle");
  synced_mapping->store("first");
  idle_mapping->store("first");
  rewrite_files_during_pause({"synced", "idle"});
  // Each succeeds if the kernel has written the page back before the pause.
  std::ignore = synced_mapping->sync();
  std::this_thread::sleep_for(std::chrono::seconds(2));  // Lets the mount notice the revocation.
  std::ignore = idle_mapping->sync();
  EXPECT_EQ(read_content(b / "synced"), "rerun");
  EXPECT_EQ(read_content(b / "idle"), "rerun");
}

TEST_F(MountPausedDaemonTest, MappedStoresSurviveAnOutageWithoutABarrier) {
  const auto mapping = map_new_file("out");
  const FileDescriptor other_file = open_file(b / "out", O_WRONLY);
  mapping->store("A");
  run_during_pause([&] {
    std::this_thread::sleep_for(std::chrono::seconds(11));
    EXPECT_EQ(pwrite(other_file.get(), "B", 1, 1), 1);
    EXPECT_EQ(get_errno(fsync(other_file.get())), 0);
  });
  EXPECT_EQ(mapping->sync(), 0);
  EXPECT_EQ(read_content(b / "out"), "ABpty");
}

TEST_F(MountPausedDaemonTest, RevokedDescriptorFailsButBlocksNeitherANewOneNorTheRerun) {
  const auto old_mapping = map_new_file("out");
  rewrite_files_during_pause({"out"});
  wait_for_guard_end(a, b);
  const SharedMapping mapping(open_file(a / "out", O_RDWR), 5);
  EXPECT_EQ(old_mapping->sync(), EIO);
  ASSERT_EQ(mapping.get_bytes(), "rerun");
  mapping.store("later");
  EXPECT_EQ(mapping.sync(), 0);
  EXPECT_EQ(try_rename(b / "out", b / "done"), 0);
  EXPECT_EQ(read_content(b / "done"), "later");
}

TEST_F(MountPausedDaemonTest, StoreAfterATruncationWithoutAnOutageIsStored) {
  const auto mapping = map_new_file("out");
  write_text_file(b / "out", "other");
  ASSERT_EQ(std::filesystem::file_size(a / "out"), 5);  // A poll may have seen the size 0.
  mapping->store("LATER");
  EXPECT_EQ(mapping->sync(), 0);
  EXPECT_EQ(read_content(b / "out"), "LATER");
}

TEST_F(MountPausedDaemonTest, StoresBeforeARerunWithoutAnOutageDoNotOverwriteIt) {
  const auto mapping = map_new_file("out");
  mapping->store("first");
  write_text_file(b / "out", "rerun");
  EXPECT_EQ(mapping->sync(), 0);
  EXPECT_EQ(read_content(b / "out"), "rerun");
}

}  // namespace
}  // namespace tetherfs::cluster_test
