// A process is killed and reaped while its changes cannot reach the servers, and its rerun uses
// another mount.
#include <atomic>
#include <csignal>

#include "cluster/cluster_proxy.h"
#include "cluster/known_issue.h"
#include "cluster/mount_calls.h"
#include "cluster/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

class MountKilledCallerTest : public MountTest {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    proxy_.emplace(*cluster);
    cluster->start();
    proxy_->discard_frames([this](const ClusterProxy::Frame& frame) {
      const auto& extents = frame.envelope.request().mutation().write().extents();
      if (is_reply_blocked) {
        return frame.envelope.response().mutation().attributes().size() == kBlockedData.size();
      }
      return is_commit_blocked && !extents.empty() && extents[0].data().starts_with(kBlockedData);
    });
  }

  // Runs `script` with the path of out.tmp as $1, and kills its shell.
  void run_killed_job(const std::string& script = R"(exec > "$1"; printf killed)") const {
    const auto job = run_command({"sh", "-c", script + "; kill -KILL $$", "job", a / "out.tmp"});
    ASSERT_EQ(job.exit_status, 128 + SIGKILL);
  }

  static constexpr std::string_view kBlockedData = "killed";
  std::atomic<bool> is_commit_blocked = true;
  std::atomic<bool> is_reply_blocked = false;

 private:
  std::optional<ClusterProxy> proxy_;
};

TEST_F(MountKilledCallerTest, BufferedWritesDoNotOverwriteTheRerun) {
  run_killed_job();
  write_text_file(b / "out.tmp", "rerun output");
  is_commit_blocked = false;
  EXPECT_EQ(get_errno(fsync(open_file(a / "out.tmp", O_WRONLY).get())), EIO);
  EXPECT_EQ(read_content(b / "out.tmp"), "rerun output");
}

TEST_F(MountKilledCallerTest, BufferedWritesAreStoredIfTheFileWasOnlyRenamed) {
  run_killed_job();
  ASSERT_EQ(try_rename(b / "out.tmp", b / "out.failed"), 0);
  is_commit_blocked = false;
  EXPECT_EQ(get_errno(fsync(open_file(a / "out.failed", O_WRONLY).get())), 0);
  EXPECT_EQ(read_content(b / "out.failed"), "killed");
}

TEST_F(MountKilledCallerTest, WritesBehindAnAppliedCommitWithALostReplyAreStored) {
  is_commit_blocked = false;
  is_reply_blocked = true;
  // The first block is committed after 1 s.
  run_killed_job(R"(exec > "$1"; printf killed; sleep 1.5; printf ' later')");
  is_reply_blocked = false;
  EXPECT_EQ(get_errno(fsync(open_file(a / "out.tmp", O_WRONLY).get())), 0);
  EXPECT_EQ(read_content(b / "out.tmp"), "killed later");
}

TEST_F(MountKilledCallerTest, ChildWithAnInheritedDescriptorKeepsTheWritesOfItsParent) {
  const FileDescriptor file = open_file(a / "out.tmp", O_WRONLY | O_CREAT);
  ASSERT_EQ(get_errno(fcntl(file.get(), F_SETFD, 0)), 0);
  ASSERT_EQ(write(file.get(), "killed", 6), 6);
  run_killed_job("true");
  ASSERT_EQ(pwrite(open_file(b / "out.tmp", O_WRONLY).get(), " child", 6, 6), 6);
  is_commit_blocked = false;
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(b / "out.tmp"), "killed child");
}

using KnownIssueKilledCallerTest = MountKilledCallerTest;

TEST_F(KnownIssueKilledCallerTest, WritesOfAnotherProcessAreDiscardedWithThoseOfAKilledWriter) {
  const FileDescriptor file = open_file(a / "out.tmp", O_WRONLY | O_CREAT);
  run_killed_job();
  ASSERT_EQ(pwrite(file.get(), "alive", 5, 10), 5);
  ASSERT_EQ(write(open_file(b / "out.tmp", O_WRONLY).get(), "rerun", 5), 5);
  is_commit_blocked = false;
  ASSERT_EQ(get_errno(fsync(file.get())), EIO);
  expect_known_issue(read_content(b / "out.tmp") == "rerun",
                     "a running process loses its buffered writes with those of a killed writer");
}

}  // namespace
}  // namespace tetherfs::cluster_test
