// A running server whose syncs find the disk full, or whose descriptor limit is lowered.
#include <sys/resource.h>

#include <deque>
#include <filesystem>
#include <string>
#include <tuple>

#include <gtest/gtest.h>

#include "base/limits.h"
#include "cluster/build_paths.h"
#include "cluster/cluster_access.h"
#include "cluster/known_issue.h"
#include "cluster/raw_connection.h"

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

TEST(KnownIssueStoreSyncTest, NoSpaceFromASyncStopsTheServer) {
  const TestCluster cluster(1);
  cluster.stop();
  set_config_value(cluster, 1, "wal_mebibytes", "1");
  const std::filesystem::path trigger = cluster.get_scratch_directory() / "trigger";
  const Process server(make_failing_server_command(cluster, trigger, ".sst"));
  get_value(create_client(cluster)->create_file(kRootId, "first"));
  write_text_file(trigger, "");
  const auto client = create_client(cluster, kAnyServer, std::chrono::seconds(1));
  int file_count = 0;
  ASSERT_TRUE(wait_until([&] {
    std::ignore = client->create_file(kRootId, std::to_string(++file_count),
                                      {.content = std::string(kMaxInlineBytes, 'x')});
    return !std::filesystem::exists(trigger);
  }));
  const bool has_stopped = wait_until([&] { return !is_process_running(server.get_pid()); });
  cluster.start();
  get_value(create_client(cluster)->lookup(kRootId, "first"));
  expect_known_issue(has_stopped, "ENOSPC from a sync of the store stops the server");
}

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
  connections.clear();
  EXPECT_EQ(get_value(create_client(cluster)->lookup(kRootId, "99")).size, kMaxInlineBytes);
}

}  // namespace
}  // namespace tetherfs::cluster_test
