// Servers and clients that lack descriptors, and clients whose name lookups are slow.
#include <sys/resource.h>

#include <deque>
#include <string>

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/raw_connection.h"
#include "runtime/descriptor_limit.h"

namespace tetherfs::cluster_test {
namespace {

using testing::HasSubstr;

constexpr std::size_t kDescriptorLimit = 400;

Arguments limit_descriptors(std::size_t limit, Arguments command) {
  command.insert(command.begin(), {"prlimit", fmt::format("--nofile={}", limit)});
  return command;
}

class ConnectionLimitTest : public testing::Test {
 protected:
  ConnectionLimitTest() {
    runtime::raise_descriptor_limit();
    cluster_.kill_server(1);
  }

  // Starts server 1, and connects `client_` and then as many other clients as the server admits.
  void start_full_server() {
    server_.emplace(limit_descriptors(kDescriptorLimit, make_server_command(cluster_, 1)));
    get_value(client_->create_file(kRootId, "first"));
    std::string refusal;
    while (refusal.empty() && connections_.size() < kDescriptorLimit) {
      refusal = connections_.emplace_back(cluster_, load_client_key(cluster_)).send_hello();
    }
    connections_.pop_back();
    EXPECT_THAT(refusal, HasSubstr("descriptor limit"));
  }

  TestCluster cluster_{3, {"--cores", "1", "--partitions", "1"}};
  std::optional<Process> server_;
  std::unique_ptr<BlockingClient> client_ = create_client(cluster_, 1);
  std::deque<RawConnection> connections_;
};

TEST_F(ConnectionLimitTest, FullServerKeepsItsFilesAndAcceptsARestartedPeer) {
  start_full_server();
  for (std::size_t index = 0; index < kDescriptorLimit; ++index)
    connections_.emplace_back(cluster_);
  cluster_.kill_server(2);
  const Process restarted(make_server_command(cluster_, 2));
  cluster_.kill_server(3);
  EXPECT_EQ(describe_result(client_->create_file(kRootId, "second")), "success");
  EXPECT_TRUE(is_process_running(server_->get_pid()));
}

TEST_F(ConnectionLimitTest, RefusedClientConnectsOnceOthersHaveLeft) {
  start_full_server();
  const auto refused = create_client(cluster_, 1, std::chrono::milliseconds(500));
  EXPECT_TRUE(refused->get_attributes(kRootId).has_error(Error::kUnavailable));
  connections_.clear();
  EXPECT_TRUE(wait_until([&] { return refused->get_attributes(kRootId).has_value(); }));
}

TEST_F(ConnectionLimitTest, ServerDoesNotStartWithTooFewDescriptors) {
  const CommandResult result =
      run_command(limit_descriptors(100, make_server_command(cluster_, 1)));
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("(RLIMIT_NOFILE) is 100"));
}

TEST(ClientConnectionTest, MountRaisesItsDescriptorLimit) {
  if (const auto error = find_fuse_error()) GTEST_SKIP() << *error;
  const TestCluster cluster;
  rlimit limit{.rlim_cur = kDescriptorLimit, .rlim_max = runtime::raise_descriptor_limit()};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  const TestMount mount(cluster, "a");
  runtime::raise_descriptor_limit();
  ASSERT_EQ(prlimit(mount.get_pid(), RLIMIT_NOFILE, nullptr, &limit), 0);
  EXPECT_EQ(limit.rlim_cur, limit.rlim_max);
}

TEST(ClientConnectionTest, ClientConnectsAlthoughALookupOutlastsEachAttempt) {
  const TestCluster cluster;
  const auto config_path = cluster.get_directory() / "named.toml";
  write_text_file(config_path, absl::StrReplaceAll(read_text_file(cluster.get_client_config()),
                                                   {{"127.0.0.1", "server.slow.test"}}));
  ASSERT_THAT(read_text_file(config_path), HasSubstr("slow.test"));
  const CommandResult result =
      run_command({"env", make_preload_variable("slow_resolver"), kTetherfsBinary, "fs", "ls",
                   "--config", config_path, "/"});
  EXPECT_EQ(result.exit_status, 0) << result;
}

}  // namespace
}  // namespace tetherfs::cluster_test
