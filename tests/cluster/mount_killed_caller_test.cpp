// A process is killed and reaped while its changes cannot reach the servers, and its rerun uses
// another mount.
#include <atomic>
#include <csignal>

#include "cluster/cluster_proxy.h"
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
      return is_commit_blocked && !extents.empty() && extents[0].data() == "killed";
    });
    const auto job = run_command(
        {"sh", "-c", R"(exec > "$1"; printf killed; kill -KILL $$)", "job", a / "out.tmp"});
    ASSERT_EQ(job.exit_status, 128 + SIGKILL);
  }

  std::atomic<bool> is_commit_blocked = true;

 private:
  std::optional<ClusterProxy> proxy_;
};

TEST_F(MountKilledCallerTest, BufferedWritesDoNotOverwriteTheRerun) {
  write_text_file(b / "out.tmp", "rerun output");
  is_commit_blocked = false;
  EXPECT_EQ(get_errno(fsync(open_file(a / "out.tmp", O_WRONLY).get())), EIO);
  EXPECT_EQ(read_content(b / "out.tmp"), "rerun output");
}

TEST_F(MountKilledCallerTest, BufferedWritesAreStoredIfTheFileWasOnlyRenamed) {
  ASSERT_EQ(try_rename(b / "out.tmp", b / "out.failed"), 0);
  is_commit_blocked = false;
  EXPECT_EQ(get_errno(fsync(open_file(a / "out.failed", O_WRONLY).get())), 0);
  EXPECT_EQ(read_content(b / "out.failed"), "killed");
}

}  // namespace
}  // namespace tetherfs::cluster_test
