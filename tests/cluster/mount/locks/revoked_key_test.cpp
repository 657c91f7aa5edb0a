// Calls that a mount receives between the revocation of its key and the arrival of a new one.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <optional>
#include <tuple>

#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

int try_flock(const FileDescriptor& file, int operation) {
  return get_errno(flock(file.get(), operation | LOCK_NB));
}

// The mount `a` has a key of its own.
class MountRevokedKeyTest : public MountTest {
 protected:
  MountRevokedKeyTest() : MountTest({"--lock-lease-seconds", "3"}) {}

  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    key_path_ = issue_key(*cluster, "job.key", {});
    mount_a.emplace(*cluster, "job",
                    Arguments{"--config", write_config_for_key(*cluster, key_path_)},
                    pid_namespace);
    a = mount_a->get_path();
  }

  void revoke_key() const { require_key_command(*cluster, {"revoke", get_key_id(key_path_)}); }

  void replace_key() const {
    fs::rename(issue_key(*cluster, "new.key", {}), key_path_);
    ASSERT_TRUE(wait_until([&] { return try_open(a / "probe", O_WRONLY | O_CREAT) == 0; }));
  }

  // A second lock on the file keeps the lease of `a` valid.
  void expect_flock_release() const {
    struct flock lock{.l_type = F_WRLCK, .l_start = 1, .l_len = 1};
    const FileDescriptor renewed_file = open_file(a / "lock", O_RDWR);
    ASSERT_TRUE(wait_until([&] { return fcntl(renewed_file.get(), F_OFD_SETLK, &lock) == 0; }));
    const FileDescriptor remote_file = open_file(b / "lock", O_RDWR);
    EXPECT_TRUE(wait_until([&] { return try_flock(remote_file, LOCK_EX) == 0; }));
  }

 private:
  fs::path key_path_;
};

TEST_F(MountRevokedKeyTest, RefusedUnlockCompletesWithTheNewKey) {
  const FileDescriptor file = open_file(a / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(try_flock(file, LOCK_EX), 0);
  revoke_key();
  EXPECT_THAT(try_flock(file, LOCK_UN), testing::AnyOf(EPROTO, 0));  // 0 after the lease period.
  EXPECT_THAT(try_flock(file, LOCK_SH), testing::AnyOf(EPROTO, EIO));
  replace_key();
  expect_flock_release();
}

TEST_F(MountRevokedKeyTest, LockOfAClosedFileIsReleasedAfterATakeover) {
  std::optional file = open_file(a / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(try_flock(*file, LOCK_EX), 0);
  revoke_key();
  file.reset();
  replace_key();
  mount_a->restart_daemon();
  expect_flock_release();
}

TEST_F(MountRevokedKeyTest, UnlockAfterTheLeasePeriodReachesTheServers) {
  const FileDescriptor file = open_file(a / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(try_flock(file, LOCK_EX), 0);
  revoke_key();
  ASSERT_TRUE(wait_until([&] { return try_flock(file, LOCK_EX) == EIO; }));
  ASSERT_EQ(try_flock(file, LOCK_UN), 0);
  replace_key();
  expect_flock_release();
}

class MountRevokedKeyWriteTest : public MountRevokedKeyTest,
                                 public testing::WithParamInterface<std::tuple<int, PidNamespace>> {
 protected:
  MountRevokedKeyWriteTest() { pid_namespace = std::get<PidNamespace>(GetParam()); }

  // The output has neither buffered bytes nor a registration when the key is revoked.
  [[nodiscard]] FileDescriptor open_output() const {
    FileDescriptor file = open_file(a / "output", O_WRONLY | O_CREAT | std::get<int>(GetParam()));
    EXPECT_EQ(try_write(file, "first"), 0);
    EXPECT_EQ(get_errno(fsync(file.get())), 0);
    const auto client = create_client(*cluster);
    EXPECT_TRUE(
        wait_until([&] { return !get_value(client->lookup(kRootId, "output")).has_writers; }));
    revoke_key();
    return file;
  }
};

TEST_P(MountRevokedKeyWriteTest, RefusedWriteBlocksPublicationBeforeItReturns) {
  const FileDescriptor file = open_output();
  auto error = std::async(std::launch::async, [&] { return try_write(file, "second"); });
  EXPECT_EQ(error.wait_for(std::chrono::seconds(3)), std::future_status::timeout);
  replace_key();
  EXPECT_EQ(error.get(), EPROTO);
  EXPECT_EQ(try_rename(b / "output", b / "published"), EIO);
  EXPECT_NE(try_rename(a / "output", a / "published"), 0);
  EXPECT_EQ(get_errno(fsync(file.get())), EPROTO);
  EXPECT_THAT(
      run_tetherfs({"fs", "incomplete", "list", "--config", cluster->get_admin_config()}).output,
      testing::HasSubstr("/output"));
}

using IdentifiedRevokedKeyWriteTest = MountRevokedKeyWriteTest;
using KnownIssueRevokedKeyWriteTest = MountRevokedKeyWriteTest;

TEST_P(IdentifiedRevokedKeyWriteTest, SignalEndsTheWaitOfARefusedWrite) {
  const FileDescriptor file = open_output();
  ASSERT_EQ(get_errno(fcntl(file.get(), F_SETFD, 0)), 0);
  const std::string script = "exec /bin/echo second >&" + std::to_string(file.get());
  EXPECT_THAT(run_command({"timeout", "2", "bash", "-c", script}), has_exit_status(124));
  EXPECT_EQ(get_errno(fsync(file.get())), EPROTO);
}

TEST_P(KnownIssueRevokedKeyWriteTest, UnidentifiedWriterSurvivesSigkillUntilTheNewKey) {
  const FileDescriptor file = open_output();
  ASSERT_EQ(get_errno(fcntl(file.get(), F_SETFD, 0)), 0);
  const Process writer({"bash", "-c", "exec /bin/echo second >&" + std::to_string(file.get())});
  const auto has_exited = [&] { return !is_process_running(writer.get_pid()); };
  const auto is_writing = [&] {
    long number = -1;
    int descriptor = -1;
    std::ifstream(fmt::format("/proc/{}/syscall", writer.get_pid())) >> number >> std::hex >>
        descriptor;
    return number == SYS_write && descriptor == STDOUT_FILENO;
  };
  EXPECT_TRUE(wait_until(is_writing));
  EXPECT_FALSE(wait_until(has_exited, std::chrono::seconds(2)));
  kill(writer.get_pid(), SIGKILL);
  // A fatal signal ends the call of an identified caller within 5 s.
  const bool has_survived = !wait_until(has_exited, std::chrono::seconds(7));
  replace_key();
  ASSERT_TRUE(wait_until(has_exited));
  expect_known_issue(has_survived, "SIGKILL does not end the write");
}

INSTANTIATE_TEST_SUITE_P(OpenFlags, MountRevokedKeyWriteTest,
                         testing::Combine(testing::Values(0, O_APPEND, O_SYNC),
                                          testing::Values(PidNamespace::kShared,
                                                          PidNamespace::kOwn)));
INSTANTIATE_TEST_SUITE_P(OpenFlags, IdentifiedRevokedKeyWriteTest,
                         testing::Combine(testing::Values(0, O_APPEND, O_SYNC),
                                          testing::Values(PidNamespace::kShared)));
INSTANTIATE_TEST_SUITE_P(OpenFlags, KnownIssueRevokedKeyWriteTest,
                         testing::Values(std::tuple(0, PidNamespace::kOwn)));

}  // namespace
}  // namespace tetherfs::cluster_test
