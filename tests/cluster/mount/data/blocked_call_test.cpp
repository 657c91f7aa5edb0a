// A call by name waits in a mount that is cut off, while another mount runs its job again.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include <absl/strings/match.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/support/build_paths.h"

namespace tetherfs::cluster_test {
namespace {

using namespace std::chrono_literals;

// The job has written and closed "job/out".
class BlockedCallTest : public ProxiedMountTest {
 protected:
  BlockedCallTest() { pid_namespace = PidNamespace::kShared; }

  void SetUp() override {
    ProxiedMountTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    mount_a.emplace(*cluster, "job",
                    Arguments{"--config", proxy->add_client_host(), "--allow-preload"},
                    pid_namespace);
    a = mount_a->get_path();
    std::filesystem::create_directory(b / "job");
    write_text_file(b / "job/out", "first");
  }

  // Returns once `call` has waited for 4 s. With `only_fences`, it waits in its last upcall.
  std::future<int> start_blocked_call(std::function<int()> call, bool only_fences = false) {
    is_blocked_ = false;
    proxy->discard_frames([this, only_fences](const ClusterProxy::Frame& frame) {
      const proto::Request& request = frame.envelope.request();
      const bool is_discarded =
          frame.host_index && (!only_fences || request.mutation().write().fence().action() ==
                                                   proto::WriterFence::ACQUIRE);
      // The call may instead wait for another kind of request, or for an earlier one. Its client
      // then pings the silent server.
      if (is_discarded &&
          (request.has_query() || request.has_mutation() || frame.envelope.has_ping()))
        is_blocked_ = true;
      return is_discarded || is_query_of_blocked_mount(frame);
    });
    return wait_until_blocked(std::move(call));
  }

  // The same, but `call` waits in the lookup of `name`.
  std::future<int> start_blocked_lookup(std::function<int()> call, const std::string& name) {
    return start_blocked_request(std::move(call), [name](const proto::Request& request) {
      return request.query().lookup().name() == name;
    });
  }

  using RequestFilter = std::function<bool(const proto::Request&)>;

  // The same, but `call` waits in a request that matches `filter`.
  std::future<int> start_blocked_request(std::function<int()> call, const RequestFilter& filter) {
    is_blocked_ = false;
    proxy->discard_frames([this, filter](const ClusterProxy::Frame& frame) {
      const bool is_discarded = frame.host_index && filter(frame.envelope.request());
      if (is_discarded) is_blocked_ = true;
      return is_discarded || is_query_of_blocked_mount(frame);
    });
    return wait_until_blocked(std::move(call));
  }

  // Lets the blocked call continue. Returns once it waits in a request that matches `filter`.
  void block_next_request(const RequestFilter& filter) {
    const auto has_request = std::make_shared<std::atomic<bool>>(false);
    proxy->discard_frames([has_request, filter](const ClusterProxy::Frame& frame) {
      const bool is_discarded = frame.host_index && filter(frame.envelope.request());
      if (is_discarded) *has_request = true;
      return is_discarded;
    });
    EXPECT_TRUE(wait_until([&] { return has_request->load(); }));
  }

  static bool is_output_lookup(const proto::Request& request) {
    return request.query().lookup().name() == "out";
  }

  [[nodiscard]] int accept_output() const {
    return get_errno(setxattr((a / "job/out").c_str(), "system.tetherfs.accept", "", 0, 0));
  }

  int finish_call(std::future<int> error) {
    proxy->heal();
    return error.get();
  }

 private:
  // An answer to a background query would show that the partition is reachable.
  [[nodiscard]] bool is_query_of_blocked_mount(const ClusterProxy::Frame& frame) const {
    return is_blocked_ && frame.host_index && frame.envelope.request().has_query();
  }

  std::future<int> wait_until_blocked(std::function<int()> call) {
    auto error = std::async(std::launch::async, std::move(call));
    EXPECT_TRUE(wait_until([this] { return is_blocked_.load(); }));
    EXPECT_EQ(error.wait_for(4s), std::future_status::timeout);
    return error;
  }

  std::atomic<bool> is_blocked_ = false;
};

class BlockedNameCallTest : public BlockedCallTest,
                            public testing::WithParamInterface<std::string_view> {
 protected:
  [[nodiscard]] int make_call() const {
    const std::filesystem::path path = a / "job/out";
    const std::string_view call = GetParam();
    if (call == "rename") return try_rename(path, a / "done");
    if (call == "directory_rename") return try_rename(a / "job", a / "done");
    if (call == "link") return get_errno(link(path.c_str(), (a / "done").c_str()));
    if (call == "unlink") return get_errno(unlink(path.c_str()));
    if (call == "truncate") return get_errno(truncate(path.c_str(), 0));
    if (call == "chmod") return get_errno(chmod(path.c_str(), 0400));
    if (call == "accept") return accept_output();
    if (call == "read_only_open") return try_open(path, O_RDONLY | O_TRUNC);
    return try_open(path, O_WRONLY | O_CREAT | O_TRUNC);
  }
};
INSTANTIATE_TEST_SUITE_P(Calls, BlockedNameCallTest,
                         testing::Values("rename", "directory_rename", "link", "truncate", "chmod",
                                         "open", "unlink", "read_only_open"));

TEST_P(BlockedNameCallTest, FailsIfARerunHasBegun) {
  auto error = start_blocked_call([this] { return make_call(); });
  write_text_file(b / "job/out", "rerun");
  const timespec change_time = get_stat(b / "job/out").st_ctim;
  EXPECT_EQ(finish_call(std::move(error)), EIO);
  EXPECT_EQ(get_stat(b / "job/out").st_ctim.tv_nsec, change_time.tv_nsec);
  EXPECT_EQ(try_stat(b / "done"), ENOENT);
}

TEST_P(BlockedNameCallTest, SucceedsBesideAnAppendOfAnEarlierWriter) {
  write_text_file(b / "job/out", "second");
  const FileDescriptor file = open_file(b / "job/out", O_WRONLY | O_APPEND);
  // The mount's last contact follows that truncation and that open.
  ASSERT_TRUE(std::filesystem::create_directory(a / "contact"));
  auto error = start_blocked_call([this] { return make_call(); });
  EXPECT_EQ(try_write(file, "line"), 0);
  EXPECT_EQ(finish_call(std::move(error)), 0);
}

class ResumedNameCallTest : public BlockedNameCallTest {};
INSTANTIATE_TEST_SUITE_P(Calls, ResumedNameCallTest,
                         testing::Values("rename", "open", "unlink", "accept"));

TEST_P(ResumedNameCallTest, SuccessorCountsTheWaitOfAnAnsweredLookup) {
  auto error = start_blocked_lookup([this] { return make_call(); }, "job");
  write_text_file(b / "job/out", "rerun");
  block_next_request(is_output_lookup);
  mount_a->restart_daemon();
  EXPECT_EQ(finish_call(std::move(error)), EIO);
  EXPECT_EQ(read_content(b / "job/out"), "rerun");
  EXPECT_TRUE(wait_until([this] { return make_call() == 0; }));  // The guard ends.
}

// Each command makes other system calls before the one that changes the name.
class BlockedCommandTest : public BlockedCallTest,
                           public testing::WithParamInterface<std::string_view> {
 protected:
  [[nodiscard]] int run_blocked_command() const {
    const std::string_view name = GetParam();
    Arguments command = {"env", "LC_ALL=C"};
    if (name.starts_with("preloaded")) {
      command.push_back("LD_PRELOAD=" + std::filesystem::path(kTetherfsBinary)
                                            .replace_filename("libtetherfs_preload.so")
                                            .string());
    }
    if (name.ends_with("unlink")) {
      command.insert(command.end(), {"unlink", a / "job/out"});
    } else if (name.ends_with("directory_mv")) {
      command.insert(command.end(), {"mv", a / "job", a / "done"});
    } else {
      command.insert(command.end(), {"mv", a / "job/out", a / "result"});
    }
    const CommandResult result = run_command(command);
    return absl::StrContains(result.error_output, "Input/output error") ? EIO : result.exit_status;
  }
};
INSTANTIATE_TEST_SUITE_P(Commands, BlockedCommandTest,
                         testing::Values("mv", "preloaded_mv", "preloaded_directory_mv",
                                         "preloaded_unlink"));

TEST_P(BlockedCommandTest, FailsIfARerunHasBegun) {
  write_text_file(b / "result", "earlier");
  auto error = start_blocked_call([this] { return run_blocked_command(); });
  write_text_file(b / "job/out", "rerun");
  ASSERT_EQ(finish_call(std::move(error)), EIO);
  EXPECT_EQ(read_content(b / "job/out"), "rerun");
  EXPECT_EQ(read_content(b / "result"), "earlier");
}

TEST_P(BlockedCommandTest, SucceedsWithoutARerun) {
  write_text_file(b / "result", "earlier");
  auto error = start_blocked_call([this] { return run_blocked_command(); });
  EXPECT_EQ(finish_call(std::move(error)), 0);
  EXPECT_EQ(try_stat(b / "job/out"), ENOENT);
}

// Each of these commands waits in a path walk that precedes its change.
TEST_F(BlockedCallTest, RmDoesNotRemoveTheRerun) {
  auto exit_status =
      start_blocked_call([this] { return run_command({"rm", a / "job/out"}).exit_status; });
  write_text_file(b / "job/out", "rerun");
  EXPECT_EQ(finish_call(std::move(exit_status)), 1);
  EXPECT_EQ(read_content(b / "job/out"), "rerun");
}

TEST_F(BlockedCallTest, MvWithATargetDirectoryDoesNotPublishTheRerun) {
  std::filesystem::create_directory(b / "done");
  auto exit_status = start_blocked_call(
      [this] { return run_command({"mv", "-t", a / "done", a / "job/out"}).exit_status; });
  write_text_file(b / "job/out", "half");
  EXPECT_EQ(finish_call(std::move(exit_status)), 1);
  EXPECT_EQ(try_stat(b / "done/out"), ENOENT);
}

TEST_F(BlockedCallTest, RenameDoesNotPublishTheOpenFileThatTheRerunHasCreated) {
  auto error = start_blocked_request(
      [this] { return try_rename(a / "job/out", a / "done"); },
      [](const proto::Request& request) { return request.mutation().has_rename(); });
  ASSERT_EQ(get_errno(unlink((b / "job/out").c_str())), 0);
  const FileDescriptor file = open_file(b / "job/out", O_WRONLY | O_CREAT);
  ASSERT_EQ(try_write(file, "half"), 0);
  EXPECT_EQ(finish_call(std::move(error)), EIO);
  EXPECT_EQ(try_stat(b / "done"), ENOENT);
}

TEST_F(BlockedCallTest, SuccessorKeepsTheGuardOfAnIdleMount) {
  ASSERT_EQ(try_stat(a / "job/out"), 0);
  pause_daemon(mount_a->get_pid()).Cancel();
  std::this_thread::sleep_for(6s);  // Exceeds kLapseTimeout plus kHeartbeatInterval by 2 s.
  write_text_file(b / "job/out", "half");
  mount_a->restart_daemon();
  EXPECT_EQ(try_rename(a / "job/out", a / "done"), EIO);
  EXPECT_EQ(try_stat(b / "done"), ENOENT);
}

class UnidentifiedNameCallTest : public BlockedNameCallTest {
 protected:
  UnidentifiedNameCallTest() { pid_namespace = PidNamespace::kOwn; }
};
INSTANTIATE_TEST_SUITE_P(Calls, UnidentifiedNameCallTest,
                         testing::Values("rename", "link", "unlink", "read_only_open"));

TEST_P(UnidentifiedNameCallTest, FailsAfterAWaitInTheLookupOfItsFile) {
  auto error = start_blocked_lookup([this] { return make_call(); }, "out");
  write_text_file(b / "job/out", "rerun");
  EXPECT_EQ(finish_call(std::move(error)), EIO);
  EXPECT_EQ(read_content(b / "job/out"), "rerun");
  EXPECT_EQ(try_stat(b / "done"), ENOENT);
  EXPECT_TRUE(wait_until([this] { return make_call() == 0; }));  // The guard ends.
}

TEST_F(BlockedCallTest, RelativeUnlinkDoesNotRemoveThePublishedRerun) {
  const FileDescriptor directory = open_file(a / "job", O_PATH);
  auto error = start_blocked_call([&] { return get_errno(unlinkat(directory.get(), "out", 0)); });
  write_text_file(b / "job/out", "rerun");
  EXPECT_EQ(try_rename(b / "job", b / "done"), 0);
  EXPECT_EQ(finish_call(std::move(error)), EIO);
  EXPECT_EQ(read_content(b / "done/out"), "rerun");
}

TEST_F(BlockedCallTest, RelativeOpenDoesNotEmptyThePublishedRerun) {
  const FileDescriptor directory = open_file(a / "job", O_PATH);
  auto error = start_blocked_call([&] {
    const FileDescriptor file(openat(directory.get(), "out", O_WRONLY | O_TRUNC | O_CLOEXEC));
    return get_errno(file.get());
  });
  write_text_file(b / "job/out", "rerun");
  EXPECT_EQ(try_rename(b / "job", b / "done"), 0);
  EXPECT_EQ(finish_call(std::move(error)), EIO);
  EXPECT_EQ(read_content(b / "done/out"), "rerun");
}

class UnidentifiedBlockedCallTest : public BlockedCallTest {
 protected:
  UnidentifiedBlockedCallTest() { pid_namespace = PidNamespace::kOwn; }

  // Returns the error of an open with O_TRUNC of "job/inner/out" that waits in the lookup of
  // `name`.
  int open_through_published_rerun(const std::string& name) {
    std::filesystem::create_directory(b / "job/inner");
    write_text_file(b / "job/inner/out", "rerun");
    proxy->discard_frames([this, name](const ClusterProxy::Frame& frame) {
      if (!frame.host_index || !frame.envelope.request().has_query()) return false;
      if (frame.envelope.request().query().lookup().name() == name) is_lookup_blocked_ = true;
      return is_lookup_blocked_.load();
    });
    auto error = std::async(std::launch::async,
                            [this] { return try_open(a / "job/inner/out", O_WRONLY | O_TRUNC); });
    EXPECT_TRUE(wait_until([this] { return is_lookup_blocked_.load(); }));
    EXPECT_EQ(try_rename(b / "job", b / "done"), 0);
    EXPECT_EQ(error.wait_for(4s), std::future_status::timeout);
    return finish_call(std::move(error));
  }

 private:
  std::atomic<bool> is_lookup_blocked_ = false;
};
using KnownIssueBlockedCallTest = UnidentifiedBlockedCallTest;

TEST_F(UnidentifiedBlockedCallTest, OpenThatWaitsInItsLastLookupResolvesItsPathAgain) {
  EXPECT_EQ(open_through_published_rerun("out"), ENOENT);
  EXPECT_EQ(read_content(b / "done/inner/out"), "rerun");
}

TEST_F(KnownIssueBlockedCallTest, UnidentifiedOpenThatWaitsInAnInnerLookupEmptiesTheRerun) {
  const int error = open_through_published_rerun("inner");
  expect_known_issue(error == 0 && read_content(b / "done/inner/out").empty(),
                     "the published file is empty");
}

TEST_F(KnownIssueBlockedCallTest, LapseFailsTheNextChangeOfARewrittenFile) {
  auto error = start_blocked_lookup(
      [this] {
        EXPECT_EQ(try_stat(a / "job/out"), 0);
        return get_errno(chmod((a / "job/out").c_str(), 0600));
      },
      "out");
  write_text_file(b / "job/out", "complete");
  expect_known_issue(finish_call(std::move(error)) == EIO, "chmod gives EIO");
}

TEST_F(KnownIssueBlockedCallTest, UnlinkThatWaitsRemovesAFileThatTheRerunHasCreated) {
  const FileDescriptor directory = open_file(a / "job", O_PATH);
  auto error = start_blocked_call([&] { return get_errno(unlinkat(directory.get(), "out", 0)); });
  ASSERT_EQ(get_errno(unlink((b / "job/out").c_str())), 0);
  write_text_file(b / "job/out", "rerun");
  ASSERT_EQ(try_rename(b / "job", b / "done"), 0);
  expect_known_issue(finish_call(std::move(error)) == 0 && try_stat(b / "done/out") == ENOENT,
                     "the published file is removed");
}

TEST_F(UnidentifiedBlockedCallTest, RenameThatWaitsForTheLockOfItsDirectoryFails) {
  write_text_file(b / "job/other", "other");
  auto first_error = start_blocked_request(
      [this] { return try_rename(a / "job/other", a / "job/new"); },
      [](const proto::Request& request) { return request.mutation().has_rename(); });
  auto error =
      std::async(std::launch::async, [this] { return try_rename(a / "job/out", a / "job/done"); });
  EXPECT_EQ(error.wait_for(1s), std::future_status::timeout);
  write_text_file(b / "job/out", "half");
  ASSERT_EQ(finish_call(std::move(first_error)), 0);
  EXPECT_EQ(error.get(), EIO);
  EXPECT_EQ(try_stat(b / "job/done"), ENOENT);
}

TEST_F(BlockedCallTest, OpenOfALockFileThatAnotherMountHasJustTruncatedSucceeds) {
  auto error = start_blocked_call([this] { return try_open(a / "job/out", O_WRONLY | O_TRUNC); },
                                  /*only_fences=*/true);
  // The last of these is at the end of the wait.
  const std::jthread truncator =
      start_loop([this] { EXPECT_EQ(try_open(b / "job/out", O_WRONLY | O_TRUNC), 0); });
  EXPECT_TRUE(wait_until([this] { return get_stat(b / "job/out").st_size == 0; }));
  EXPECT_EQ(finish_call(std::move(error)), 0);
}

// Each of these changes needs the kernel's one retry by itself.
TEST_F(BlockedCallTest, OpenThatALapseBlocksOpensItsReplacedFileWithOneRetry) {
  auto error = start_blocked_call([this] { return try_open(a / "job/out", O_WRONLY); },
                                  /*only_fences=*/true);
  write_text_file(b / "job/next", "second");
  EXPECT_EQ(try_rename(b / "job/next", b / "job/out"), 0);
  EXPECT_EQ(finish_call(std::move(error)), 0);
}

TEST_F(BlockedCallTest, OpenThatALapseBlocksFollowsAMovedParentWithOneRetry) {
  std::filesystem::create_directories(b / "job/inner");
  std::filesystem::create_directory(b / "done");
  write_text_file(b / "done/out", "second");
  const FileDescriptor directory = open_file(a / "job/inner", O_PATH);
  auto error = start_blocked_call([&] {
    const FileDescriptor file(openat(directory.get(), "../out", O_WRONLY | O_TRUNC | O_CLOEXEC));
    return get_errno(file.get());
  });
  EXPECT_EQ(try_rename(b / "job/inner", b / "done/inner"), 0);
  EXPECT_EQ(finish_call(std::move(error)), 0);
  EXPECT_EQ(read_content(b / "job/out"), "first");
  EXPECT_EQ(read_content(b / "done/out"), "");
}

TEST_F(BlockedCallTest, SecondSlowOpenOfAFileResolvesItsPathAgain) {
  const auto open_output = [this] { return try_open(a / "job/out", O_WRONLY | O_APPEND); };
  ASSERT_EQ(finish_call(start_blocked_call(open_output, /*only_fences=*/true)), 0);
  std::this_thread::sleep_for(1s);  // The release of its fence follows the close.
  auto error = start_blocked_call(open_output, /*only_fences=*/true);
  EXPECT_EQ(try_rename(b / "job/out", b / "done"), 0);
  EXPECT_EQ(finish_call(std::move(error)), ENOENT);
}

TEST_F(BlockedCallTest, SuccessorCountsTheWaitOfAnInheritedOpen) {
  auto error = start_blocked_call([this] { return try_open(a / "job/out", O_WRONLY | O_TRUNC); },
                                  /*only_fences=*/true);
  write_text_file(b / "job/out", "rerun");
  EXPECT_EQ(try_rename(b / "job/out", b / "done"), 0);
  mount_a->restart_daemon();
  EXPECT_EQ(finish_call(std::move(error)), ENOENT);
  EXPECT_EQ(read_content(b / "done"), "rerun");
}

TEST_F(BlockedCallTest, SuccessorDoesNotFailTheSlowRetryOfAnOpen) {
  write_text_file(b / "job/next", "second");
  auto error = start_blocked_call([this] { return try_open(a / "job/out", O_WRONLY); },
                                  /*only_fences=*/true);
  // The retry then needs a request for its lookup, and another for its fence.
  EXPECT_EQ(try_rename(b / "job/out", b / "done"), 0);
  EXPECT_EQ(try_rename(b / "job/next", b / "job/out"), 0);
  block_next_request(is_output_lookup);
  EXPECT_EQ(error.wait_for(4s), std::future_status::timeout);
  mount_a->restart_daemon();
  EXPECT_EQ(finish_call(std::move(error)), 0);
}

// A daemon that is the first process of its PID namespace gets no successor, so a shell is that.
class UnidentifiedTakeoverTest : public BlockedCallTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "a new PID namespace requires root";
    BlockedCallTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    mountpoint_ = a.parent_path() / "unidentified";
    std::filesystem::create_directory(mountpoint_);
    const std::string script = fmt::format(
        "'{}' mount --foreground --timeout-seconds 60 --config '{}' '{}' & sleep 240",
        std::string(kTetherfsBinary), std::string(proxy->add_client_host()), mountpoint_.string());
    namespace_.emplace(
        Arguments{"unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c", script});
    a = fmt::format("/proc/{}/root{}", namespace_->get_pid(), mountpoint_.string());
    ASSERT_TRUE(wait_until([this] { return try_stat(a / "job") == 0; }));
    daemon_ = wait_for_daemon(mountpoint_, /*predecessor=*/0);
  }

  void TearDown() override {
    if (namespace_) {
      kill(namespace_->get_pid(), SIGKILL);
      std::ignore = namespace_->wait_for_exit();
    }
    BlockedCallTest::TearDown();
  }

  void restart_daemon() {
    kill(daemon_, SIGKILL);
    daemon_ = wait_for_daemon(mountpoint_, daemon_);
  }

 private:
  std::filesystem::path mountpoint_;
  std::optional<Process> namespace_;
  pid_t daemon_ = 0;
};

TEST_F(UnidentifiedTakeoverTest, SuccessorCountsTheWaitOfAnAnsweredLookup) {
  auto error =
      start_blocked_lookup([this] { return try_rename(a / "job/out", a / "done"); }, "out");
  write_text_file(b / "job/out", "rerun");
  block_next_request([](const proto::Request& request) { return request.mutation().has_rename(); });
  restart_daemon();
  EXPECT_EQ(finish_call(std::move(error)), EIO);
  EXPECT_EQ(read_content(b / "job/out"), "rerun");
}

TEST_F(UnidentifiedTakeoverTest, SuccessorFailsTheRetryOfAnOpen) {
  auto error = start_blocked_call([this] { return try_open(a / "job/out", O_WRONLY | O_TRUNC); },
                                  /*only_fences=*/true);
  write_text_file(b / "job/out", "rerun");
  // The retry then needs a request for its lookup.
  EXPECT_EQ(try_rename(b / "job/out", b / "job/moved"), 0);
  EXPECT_EQ(try_rename(b / "job/moved", b / "job/out"), 0);
  block_next_request(is_output_lookup);
  restart_daemon();
  EXPECT_EQ(finish_call(std::move(error)), EIO);
  EXPECT_EQ(read_content(b / "job/out"), "rerun");
}

using KnownIssueBlockedCommandTest = BlockedCallTest;

TEST_F(KnownIssueBlockedCommandTest, AcceptThatWaitsInItsMutationAcceptsTheRerun) {
  auto error = start_blocked_request(
      [this] { return accept_output(); },
      [](const proto::Request& request) { return request.mutation().has_accept_file(); });
  write_text_file(b / "job/out", "rerun");
  expect_known_issue(finish_call(std::move(error)) == 0, "the rerun is accepted");
}

TEST_F(BlockedCallTest, InheritedWritesPrecedeTheTruncationsThatWaitForThem) {
  constexpr int kFileCount = 16;
  const auto get_name = [](int index) { return "job/" + std::to_string(index); };
  std::vector<FileDescriptor> files;
  for (int index = 0; index < kFileCount; ++index) {
    write_text_file(b / get_name(index), "first");
    files.push_back(open_file(a / get_name(index), O_WRONLY));
    ASSERT_EQ(lseek(files.back().get(), 1, SEEK_SET), 1);
  }
  auto writes = start_blocked_call([&] {
    run_concurrently(kFileCount, [&](int index) { std::ignore = try_write(files[index], "old"); });
    return 0;
  });
  auto reruns = std::async(std::launch::async, [&] {
    run_concurrently(kFileCount, [&](int index) { write_text_file(b / get_name(index), "rerun"); });
  });
  std::ignore = reruns.wait_for(500ms);
  kill(mount_a->get_pid(), SIGSTOP);
  proxy->heal();
  mount_a->restart_daemon();
  writes.get();
  reruns.get();
  files.clear();
  for (int index = 0; index < kFileCount; ++index)
    EXPECT_EQ(read_content(b / get_name(index)), "rerun") << index;
}

}  // namespace
}  // namespace tetherfs::cluster_test
