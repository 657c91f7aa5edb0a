// A running server whose syncs find the disk full, or whose descriptor limit is lowered.
#include <sys/resource.h>

#include <deque>
#include <filesystem>
#include <optional>
#include <string>
#include <tuple>
#include <utility>

#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/raw_connection.h"
#include "runtime/descriptor_limit.h"

namespace tetherfs::cluster_test {
namespace {

// See preload/no_space_sync.cpp.
Arguments make_failing_server_command(const TestCluster& cluster, const std::string& trigger_path,
                                      const std::string& path_pattern) {
  Arguments command = make_server_command(cluster, 1);
  command.insert(command.begin(),
                 {"env", make_preload_variable("no_space_sync"),
                  "NO_SPACE_SYNC_TRIGGER=" + trigger_path, "NO_SPACE_SYNC_PATH=" + path_pattern});
  return command;
}

class NoSpaceStoreSyncTest : public testing::TestWithParam<std::string> {};

TEST_P(NoSpaceStoreSyncTest, ServerKeepsServingAndItsFilesAreIntact) {
  const TestCluster cluster(1);
  cluster.stop();
  set_config_value(cluster, 1, "wal_mebibytes", "1");
  const std::filesystem::path trigger = cluster.get_scratch_directory() / "trigger";
  std::optional<Process> server(std::in_place,
                                make_failing_server_command(cluster, trigger, GetParam()));
  get_value(create_client(cluster)->create_file(kRootId, "first"));
  write_text_file(trigger, "");
  const auto client = create_client(cluster, kAnyServer, std::chrono::seconds(1));
  int file_count = 0;
  ASSERT_TRUE(wait_until([&] {
    std::ignore = client->create_file(kRootId, std::to_string(++file_count),
                                      {.content = std::string(kMaxInlineBytes, 'x')});
    return !std::filesystem::exists(trigger);
  }));
  // The log releases its first segment only after the flush has succeeded.
  ASSERT_TRUE(wait_until([&] {
    return !std::filesystem::exists(cluster.get_server_directory(1) / "data" / "wal-000000000001");
  }));
  get_value(create_client(cluster)->create_file(kRootId, "last"));
  server.reset();
  cluster.start();
  for (const char* name : {"first", "last"})
    get_value(create_client(cluster)->lookup(kRootId, name));
}

INSTANTIATE_TEST_SUITE_P(Files, NoSpaceStoreSyncTest, testing::Values(".sst", "/MANIFEST"));

class NoSpaceSyncTest : public testing::TestWithParam<std::string> {};

TEST_P(NoSpaceSyncTest, ServerKeepsServing) {
  const TestCluster cluster(1);
  cluster.stop();
  const std::filesystem::path trigger = cluster.get_scratch_directory() / "trigger";
  const Process server(make_failing_server_command(cluster, trigger, GetParam()));
  const auto client = create_client(cluster, kAnyServer, std::chrono::seconds(30));
  const ObjectId file = get_value(client->create_file(kRootId, "file")).attributes.id;

  write_text_file(trigger, "");
  const std::string data(kMebibyte, 'x');
  get_value(client->write(file, 0, data));  // A refused chunk goes to another group.
  EXPECT_FALSE(std::filesystem::exists(trigger));
  EXPECT_TRUE(get_value(create_client(cluster)->read(file, 0, data.size())).data == data);
}

INSTANTIATE_TEST_SUITE_P(Files, NoSpaceSyncTest, testing::Values("/wal-", "/chunks/"));

TEST(LoweredDescriptorLimitTest, ServerClosesConnectionsAndKeepsServing) {
  constexpr rlim_t kLimit = 300;
  const TestCluster cluster(1);
  cluster.stop();
  set_config_value(cluster, 1, "wal_mebibytes", "1");  // The log and the store create files.
  cluster.start();
  std::deque<RawConnection> connections;
  const auto key = load_client_key(cluster);
  while (connections.size() < kLimit)
    ASSERT_EQ(connections.emplace_back(cluster, key).send_hello(), "");
  // The server may close any client's connection, and `connections` would then keep that client
  // out.
  BlockingClient admin(cluster.get_admin_config());
  get_value(admin.create_file(kRootId, "first"));

  const rlimit limit{kLimit, kLimit};
  ASSERT_EQ(prlimit(cluster.get_pid(1), RLIMIT_NOFILE, &limit, nullptr), 0);
  for (int index = 0; index < 100; ++index) {
    get_value(admin.create_file(kRootId, std::to_string(index),
                                {.content = std::string(kMaxInlineBytes, 'x')}));
  }
  cluster.wait_until_replicated();
  proto::Request request;
  request.mutable_get_cluster_map();
  rlim_t open_count = 0;
  for (RawConnection& connection : connections) {
    if (connection.send_request(request)) ++open_count;
  }
  EXPECT_GT(open_count, 0);
  EXPECT_LT(open_count, kLimit / 2);
  connections.clear();
  EXPECT_EQ(get_value(create_client(cluster)->lookup(kRootId, "99")).size, kMaxInlineBytes);
}

TEST(LoweredDescriptorLimitTest, IdleConnectionsKeepNoAdminOut) {
  const TestCluster cluster(1);
  for (const rlim_t descriptor_count : {1024, 600, 300}) {
    const rlimit limit{descriptor_count, descriptor_count};
    ASSERT_EQ(prlimit(cluster.get_pid(1), RLIMIT_NOFILE, &limit, nullptr), 0);
  }
  // If only the authentication timeout closed these, they would hold all descriptors for 25 s.
  ASSERT_GE(runtime::raise_descriptor_limit(), 2048);
  std::deque<RawConnection> connections;
  while (connections.size() < 1500) connections.emplace_back(cluster);
  const CommandResult result = run_tetherfs(
      {"status", "--config", cluster.get_admin_config(), "--wait", "--timeout-seconds", "15"});
  EXPECT_EQ(result.exit_status, 0) << result;
}

}  // namespace
}  // namespace tetherfs::cluster_test
