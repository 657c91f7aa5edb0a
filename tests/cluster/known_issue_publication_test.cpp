// Expected failures of renames and links on `b` of files that have buffered writes on `a`.
#include <atomic>
#include <csignal>
#include <future>

#include "cluster/cluster_access.h"
#include "cluster/command_matchers.h"
#include "cluster/known_issue.h"
#include "cluster/membership_fixture.h"
#include "cluster/mount_calls.h"
#include "cluster/proxied_mount_fixture.h"
#include "cluster/raw_connection.h"

namespace tetherfs::cluster_test {
namespace {

using namespace std::chrono_literals;

bool is_commit(const ClusterProxy::Frame& frame) {
  return !frame.envelope.request().mutation().write().extents().empty();
}

class KnownIssuePublicationTest : public ProxiedMountTest {
 protected:
  KnownIssuePublicationTest() { server_count = 1; }

  std::atomic<int> rename_count = 0;
};

TEST_F(KnownIssuePublicationTest, RepeatedlyReplacedSourceIsPublishedWithUnstoredWrites) {
  proxy->discard_frames([this](const ClusterProxy::Frame& frame) {
    if (frame.opener == 0 && frame.envelope.request().mutation().has_rename()) ++rename_count;
    return is_commit(frame);
  });
  std::vector<FileDescriptor> files;
  const auto replace_source = [&] {
    files.push_back(open_file(a / "next", O_WRONLY | O_CREAT));
    EXPECT_EQ(try_rename(a / "next", a / "out.tmp"), 0);
    EXPECT_EQ(try_write(files.back(), "result"), 0);
    EXPECT_EQ(try_stat(a / "out"), ENOENT);
  };
  replace_source();
  auto error = std::async(std::launch::async, [&] { return try_rename(b / "out.tmp", b / "out"); });
  const auto has_returned = [&] { return error.wait_for(0s) == std::future_status::ready; };
  while (!HasFailure()) {
    // The attempts find the replacement, find its unstored write, and poll for the commit.
    const int min_count = rename_count + 4;
    EXPECT_TRUE(wait_until([&] { return rename_count >= min_count || has_returned(); }));
    if (error.wait_for(300ms) == std::future_status::ready) break;
    kill(mount_b->get_pid(), SIGSTOP);
    replace_source();
    kill(mount_b->get_pid(), SIGCONT);
  }
  const bool is_observed = error.get() == 0 && read_content(b / "out").empty();
  proxy->heal();
  expect_known_race(is_observed, "a file is published without its buffered write");
}

TEST_F(KnownIssuePublicationTest, LinkWaitsForTheNextCommitOfAnotherMount) {
  const FileDescriptor file = open_file(a / "log", O_WRONLY | O_CREAT);
  const auto start_time = std::chrono::steady_clock::now();
  ASSERT_EQ(try_write(file, "line"), 0);
  std::filesystem::create_hard_link(b / "log", b / "link");
  const auto duration = std::chrono::steady_clock::now() - start_time;
  ASSERT_EQ(read_content(b / "link"), "line");
  expect_known_issue(duration > 900ms, "link returns a second after the write");
}

TEST_F(KnownIssuePublicationTest, WriteDirectlyAfterATruncationDoesNotBlockPublication) {
  ASSERT_THAT(run_admin_command(*cluster, {"configure", "--leases", "off"}), has_exit_status(0));
  // A write then checks for a truncation only if 10 times the latency of the last check has passed.
  proxy->delay_frames([](const ClusterProxy::Frame& frame) {
    return frame.envelope.request().query().has_get_attributes() ? 2ms : 0ms;
  });
  const auto client = create_client(*cluster);
  bool is_observed = false;
  for (int round = 0; round < 5 && !is_observed; ++round) {
    const FileDescriptor file = open_file(a / "out.tmp", O_WRONLY | O_CREAT);
    const ObjectId id = get_value(client->lookup(kRootId, "out.tmp")).id;
    for (const char* data : {"first", "second"}) ASSERT_EQ(try_write(file, data), 0);
    get_value(client->set_attributes(id, {.size = 0}));
    ASSERT_EQ(try_write(file, "result"), 0);
    ASSERT_EQ(try_rename(b / "out.tmp", b / "out"), 0);
    is_observed = read_content(b / "out").empty();
  }
  expect_known_race(is_observed, "a file is published without its buffered write");
}

// The rename request of an earlier release has no write_barrier_time.
TEST_F(KnownIssuePublicationTest, RenameOfAnEarlierReleaseIgnoresUnstoredWrites) {
  const auto request = std::make_shared<proto::Request>();
  proxy->discard_frames([this, request](const ClusterProxy::Frame& frame) {
    if (!frame.envelope.request().mutation().rename().has_write_barrier_time())
      return is_commit(frame);
    if (rename_count == 0) *request = frame.envelope.request();
    ++rename_count;
    return true;
  });
  const FileDescriptor file = open_file(a / "out.tmp", O_WRONLY | O_CREAT);
  EXPECT_EQ(try_write(file, "result"), 0);
  auto error = std::async(std::launch::async, [&] { return try_rename(b / "out.tmp", b / "out"); });
  EXPECT_TRUE(wait_until([&] { return rename_count > 0; }));
  request->mutable_mutation()->mutable_rename()->clear_write_barrier_time();
  RawConnection connection(*cluster, load_client_key(*cluster));
  EXPECT_EQ(connection.send_hello(), "");
  EXPECT_TRUE(connection.send_request(*request));
  const auto output = create_client(*cluster)->lookup(kRootId, "out");
  proxy->heal();
  ASSERT_EQ(error.get(), 0);
  // The request may expire before it is sent again.
  expect_known_race(output && output->size == 0, "a file is published without its buffered write");
}

}  // namespace
}  // namespace tetherfs::cluster_test
