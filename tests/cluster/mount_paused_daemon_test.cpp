// A rerun on another mount rewrites a file while the daemon of the first job is paused.
#include <csignal>
#include <thread>

#include "cluster/known_issue.h"
#include "cluster/mount_calls.h"
#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

class MountPausedDaemonTest : public MountTest {
 protected:
  void rewrite_output_during_pause() const {
    kill(mount_a->get_pid(), SIGSTOP);
    std::this_thread::sleep_for(std::chrono::seconds(4));  // Makes buffered writes overdue.
    write_text_file(b / "out", "rerun");
    kill(mount_a->get_pid(), SIGCONT);
  }
};

TEST_F(MountPausedDaemonTest, BufferedWriteDoesNotOverwriteTheRerun) {
  const FileDescriptor file = open_file(a / "out", O_WRONLY | O_CREAT);
  ASSERT_EQ(write(file.get(), "first", 5), 5);
  rewrite_output_during_pause();
  fsync(file.get());  // Succeeds if the write was committed before the pause.
  EXPECT_EQ(read_content(b / "out"), "rerun");
}

using KnownIssuePausedDaemonTest = MountPausedDaemonTest;

TEST_F(KnownIssuePausedDaemonTest, WriteBackThatStartsAfterTheOutageOverwritesTheRerun) {
  write_text_file(a / "out", "empty");
  const FileDescriptor file = open_file(a / "out", O_RDWR);
  const SharedMapping mapping(file, 5);
  mapping.store("first");
  rewrite_output_during_pause();
  // The kernel may write the page back at any time.
  expect_known_race(mapping.sync() == 0 && read_content(b / "out") == "first",
                    "mapped stores that precede a remote truncation overwrite the new content");
}

}  // namespace
}  // namespace tetherfs::cluster_test
