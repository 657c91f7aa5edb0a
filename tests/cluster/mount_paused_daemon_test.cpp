// A rerun on another mount rewrites a file while the daemon of the first job is paused.
#include <sys/file.h>

#include <csignal>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <tuple>
#include <vector>

#include "cluster/known_issue.h"
#include "cluster/mount_calls.h"
#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

class MountPausedDaemonTest : public MountTest {
 protected:
  void run_during_pause(const std::function<void()>& action) const {
    kill(mount_a->get_pid(), SIGSTOP);
    std::this_thread::sleep_for(std::chrono::seconds(4));  // Makes buffered writes overdue.
    action();
    kill(mount_a->get_pid(), SIGCONT);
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
  std::this_thread::sleep_for(std::chrono::seconds(2));  // Lets a poll end the outage.
  std::ignore = idle_mapping->sync();
  EXPECT_EQ(read_content(b / "synced"), "rerun");
  EXPECT_EQ(read_content(b / "idle"), "rerun");
}

TEST_F(MountPausedDaemonTest, MappedStoresSurviveAnOutageWithoutATruncation) {
  const auto mapping = map_new_file("out");
  mapping->store("A");
  run_during_pause([&] { EXPECT_EQ(pwrite(open_file(b / "out", O_WRONLY).get(), "B", 1, 1), 1); });
  EXPECT_EQ(mapping->sync(), 0);
  EXPECT_EQ(read_content(b / "out"), "ABpty");
}

TEST_F(MountPausedDaemonTest, StoresToPagesThatAreReadAfterTheOutageAreStored) {
  const auto locked_mapping = map_new_file("locked");
  const FileDescriptor lock = open_file(a / "locked", O_RDONLY);
  ASSERT_EQ(locked_mapping->get_bytes(), "empty");
  const auto truncated_mapping = map_new_file("truncated");
  const auto idle_mapping = map_new_file("idle");
  rewrite_files_during_pause({"locked", "truncated", "idle"});
  const auto expect_stored = [&](const std::unique_ptr<SharedMapping>& mapping, const char* name) {
    mapping->store("later");
    EXPECT_EQ(mapping->sync(), 0) << name;
    EXPECT_EQ(read_content(b / name), "later") << name;
  };
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  expect_stored(locked_mapping, "locked");
  write_text_file(a / "truncated", "third");
  expect_stored(truncated_mapping, "truncated");
  ASSERT_EQ(try_open(a / "idle", O_RDONLY), 0);
  ASSERT_EQ(idle_mapping->get_bytes(), "rerun");
  expect_stored(idle_mapping, "idle");
}

TEST_F(MountPausedDaemonTest, StoreAfterATruncationWithoutAnOutageIsStored) {
  const auto mapping = map_new_file("out");
  run_during_pause([] {});
  std::this_thread::sleep_for(std::chrono::seconds(5));  // Would be an outage without the polls.
  write_text_file(b / "out", "other");
  ASSERT_EQ(std::filesystem::file_size(a / "out"), 5);  // A poll may have seen the size 0.
  mapping->store("LATER");
  EXPECT_EQ(mapping->sync(), 0);
  EXPECT_EQ(read_content(b / "out"), "LATER");
}

using KnownIssueIdleMapperTest = MountPausedDaemonTest;

TEST_F(KnownIssueIdleMapperTest, StoreToAPageFromBeforeATruncationInAnOutageIsRefused) {
  const auto mapping = map_new_file("out");
  rewrite_files_during_pause({"out"});
  std::this_thread::sleep_for(std::chrono::seconds(2));  // Lets a poll end the outage.
  mapping->store("later");
  const int error = mapping->sync();
  ASSERT_EQ(read_content(b / "out"), error == 0 ? "later" : "rerun");
  // The kernel may reclaim the page at any time.
  expect_known_race(error == EIO, "a store that follows the truncation and the outage is refused");
}

TEST_F(KnownIssueIdleMapperTest, StoresBeforeATruncationWithoutAnOutageOverwriteTheRerun) {
  const auto mapping = map_new_file("out");
  mapping->store("first");
  write_text_file(b / "out", "rerun");
  // The kernel may write the page back at any time.
  expect_known_race(mapping->sync() == 0 && read_content(b / "out") == "first",
                    "mapped stores that precede a remote truncation overwrite the new content");
}

}  // namespace
}  // namespace tetherfs::cluster_test
