// A rerun on another mount rewrites a file while the daemon of the first job is paused.
#include <csignal>
#include <string>
#include <thread>
#include <vector>

#include "cluster/known_issue.h"
#include "cluster/mount_calls.h"
#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

class MountPausedDaemonTest : public MountTest {
 protected:
  void rewrite_files_during_pause(const std::vector<std::string>& names) const {
    kill(mount_a->get_pid(), SIGSTOP);
    std::this_thread::sleep_for(std::chrono::seconds(4));  // Makes buffered writes overdue.
    for (const std::string& name : names) write_text_file(b / name, "rerun");
    kill(mount_a->get_pid(), SIGCONT);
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

using KnownIssuePausedDaemonTest = MountPausedDaemonTest;

TEST_F(KnownIssuePausedDaemonTest, WriteBackThatStartsAfterTheOutageOverwritesTheRerun) {
  write_text_file(a / "out", "empty");
  const FileDescriptor file = open_file(a / "out", O_RDWR);
  const SharedMapping mapping(file, 5);
  mapping.store("first");
  rewrite_files_during_pause({"out"});
  // The kernel may write the page back at any time.
  expect_known_race(mapping.sync() == 0 && read_content(b / "out") == "first",
                    "mapped stores that precede a remote truncation overwrite the new content");
}

}  // namespace
}  // namespace tetherfs::cluster_test
