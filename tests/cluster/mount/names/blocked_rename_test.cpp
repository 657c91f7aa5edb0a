// A rename on mount a waits for a writer on mount b, whose daemon is stopped.
#include <atomic>
#include <cstdio>
#include <future>

#include <gmock/gmock.h>

#include "cli/loopback_ports.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_metrics.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

// The parameter turns the directory cache on.
class MountBlockedRenameTest : public MountNameTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    pid_namespace = PidNamespace::kShared;
    MountNameTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    Arguments options{"--metrics-address", port_.get_addresses().front()};
    if (GetParam())
      options.insert(options.end(), {"--cache-directories", "--cache-directories-after", "1"});
    mount_a.emplace(*cluster, "a", options, pid_namespace);
    create_directories({"tmp/job", "out", "other/tmp", "other/out"});
    write_text_file(a / "other/tmp/file", "");
    // A mapping stays registered while it is idle, and no child of this process flushes it.
    write_text_file(b / "tmp/job/part", "none");
    mapping_.emplace(open_file(b / "tmp/job/part", O_RDWR), /*length=*/4).store("data");
    ASSERT_EQ(try_stat(a / "tmp/job/part"), 0);
  }

  // Returns once the kernel has released its locks for the repetition of the call.
  std::future<int> start_blocked_rename(const fs::path& source, const fs::path& target) {
    const std::uint64_t initial_count = read_stale_reply_count();
    auto error = std::async(std::launch::async, [=, this] {
      const int result = try_rename(a / source, a / target);
      has_rename_returned = true;
      return result;
    });
    EXPECT_TRUE(wait_until([&] { return read_stale_reply_count() > initial_count; }));
    return error;
  }

  void expect_other_calls_to_finish_first() const {
    EXPECT_EQ(try_rename(a / "other/tmp/file", a / "other/out/file"), 0);
    EXPECT_THAT(list_names(a / "out"), testing::IsEmpty());
    EXPECT_FALSE(has_rename_returned);
  }

  std::atomic<bool> has_rename_returned = false;

 private:
  [[nodiscard]] std::uint64_t read_stale_reply_count() const {
    return read_mount_counters(port_.get_addresses().front(),
                               "tetherfs_mount_upcall_errors_total")["ESTALE"];
  }

  cli::PortReservation port_{1};
  std::optional<SharedMapping> mapping_;
};

TEST_P(MountBlockedRenameTest, FileIsPublishedWhenItsWriterResumes) {
  std::future<int> error;
  {
    const auto pause = pause_daemon(mount_b->get_pid());
    error = start_blocked_rename("tmp/job/part", "out/part");
    expect_other_calls_to_finish_first();
  }
  EXPECT_EQ(error.get(), 0);
  EXPECT_EQ(read_content(a / "out/part"), "data");
}

TEST_P(MountBlockedRenameTest, DirectoryFailsWithEioIfItsWriterStaysStopped) {
  const auto pause = pause_daemon(mount_b->get_pid());
  std::future<int> error = start_blocked_rename("tmp/job", "out/job");
  expect_other_calls_to_finish_first();
  EXPECT_EQ(error.get(), EIO);
  EXPECT_THAT(list_names(a / "tmp"), testing::ElementsAre("job"));
}

// The successor must not use the kernel's retry a second time.
TEST_P(MountBlockedRenameTest, RepetitionSurvivesATakeover) {
  const auto pause = pause_daemon(mount_b->get_pid());
  std::future<int> error = start_blocked_rename("tmp/job/part", "out/part");
  mount_a->restart_daemon();
  EXPECT_EQ(error.get(), EIO);
}

// Each of these changes would otherwise need the retry that the wait has used.
TEST_P(MountBlockedRenameTest, RepetitionReplacesANewTargetBelowAMovedDirectory) {
  const TestMount third_mount(*cluster, "c");
  const fs::path& c = third_mount.get_path();
  fs::create_directory(c / "out/job");
  std::future<int> error;
  {
    const auto pause = pause_daemon(mount_b->get_pid());
    error = start_blocked_rename("tmp/job", "out/job");
    fs::create_directory(c / "other/out/job");
    ASSERT_EQ(try_rename(c / "other/out", c / "out", RENAME_EXCHANGE), 0);
  }
  EXPECT_EQ(error.get(), 0);
  EXPECT_EQ(read_content(c / "out/job/part"), "data");
  EXPECT_THAT(list_names(a / "other/out/job"), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(CachedDirectories, MountBlockedRenameTest, testing::Bool());

}  // namespace
}  // namespace tetherfs::cluster_test
