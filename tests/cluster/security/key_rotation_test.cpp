#include <unistd.h>

#include <filesystem>
#include <optional>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/server/linearizability_load.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/raw_connection.h"
#include "verify/history_checker.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

CommandResult get_root_handle(const fs::path& config, int server) {
  return run_tetherfs(
      {"handle", "get", "/", "--server", std::to_string(server), "--config", config});
}

// Calls `after_step` between the steps that replace every key of `cluster` and its authority.
void rotate_all_keys(const TestCluster& cluster, const std::function<void()>& after_step) {
  const std::string old_authority = get_key_id(cluster.get_directory() / "authority/authority.key");
  require_key_command(cluster, {"rotate-authority"});
  std::vector<fs::path> key_paths = {cluster.get_directory() / "client.key",
                                     cluster.get_directory() / "admin.key"};
  for (int server = 1; server <= cluster.get_server_count(); ++server) {
    key_paths.push_back(get_server_key_path(cluster, server));
  }
  for (const fs::path& key_path : key_paths) {
    after_step();
    require_key_command(cluster, {"rotate", "--revoke", key_path});
  }
  require_key_command(cluster, {"revoke", old_authority});
  after_step();
}

// Every step must succeed.
void add_publishers(ConcurrentLoad& load) {
  const auto next_number = std::make_shared<std::atomic<int>>(0);
  const ConcurrentLoad::Step publish = [next_number](BlockingClient& client, std::uint64_t) {
    const std::string name = std::to_string(++*next_number);
    const ObjectId file = get_value(client.create_file(kRootId, name + ".tmp")).attributes.id;
    get_value(client.rename(kRootId, name + ".tmp", kRootId, name));
    EXPECT_EQ(get_value(client.lookup(kRootId, name)).id, file);
  };
  load.add_worker(publish);
  load.add_worker_per_server(publish);
}

TEST(KeyRotationTest, ReplacesTheTargetOfASymbolicLink) {
  const TestCluster cluster(1);
  const fs::path link = cluster.get_scratch_directory() / "link.key";
  fs::create_symlink(cluster.get_directory() / "client.key", link);
  require_key_command(cluster, {"rotate", "--revoke", link});
  EXPECT_TRUE(fs::is_symlink(link));
  EXPECT_THAT(get_root_handle(cluster.get_client_config(), 1), has_exit_status(0));
}

TEST(KeyRotationTest, AddingAServerIsRefusedWhileClientsWouldNotTrustIt) {
  const TestCluster cluster(1);
  require_key_command(cluster, {"rotate-authority"});
  EXPECT_THAT(run_tetherfs({"cluster", "start", cluster.get_directory(), "--servers", "2"}),
              has_failure(1, "predates the authority and would refuse"));
  EXPECT_FALSE(fs::exists(cluster.get_server_directory(2)));
}

TEST(KeyRotationTest, RotatesAServerKeyOfAStoppedClusterWithTwoAuthorities) {
  const TestCluster cluster(1);
  const fs::path server_key = get_server_key_path(cluster, 1);
  require_key_command(cluster, {"rotate-authority"});
  require_key_command(cluster, {"rotate", "--revoke", cluster.get_directory() / "client.key"});
  EXPECT_THAT(run_key_command(cluster, {"rotate", server_key}),
              has_failure(1, "would refuse this server"));
  require_key_command(cluster, {"rotate", "--revoke", cluster.get_directory() / "admin.key"});
  cluster.stop();
  EXPECT_THAT(run_key_command(cluster, {"rotate", server_key, "--timeout-seconds", "0.1"}),
              has_exit_status(0));
  cluster.start();
  EXPECT_THAT(get_root_handle(cluster.get_client_config(), 1), has_exit_status(0));
}

TEST(KeyRotationTest, RepeatedRotationRevokesTheKeysOfFailedAttempts) {
  const TestCluster cluster(1);
  const fs::path key = cluster.get_directory() / "client.key";
  cluster.stop();
  for (const char* copy_name : {"first.key", "second.key"}) {
    fs::copy_file(key, cluster.get_scratch_directory() / copy_name);
    EXPECT_THAT(run_key_command(cluster, {"rotate", "--revoke", key, "--timeout-seconds", "0.1"}),
                has_failure(4, "repeat the command"));
  }
  cluster.start();
  require_key_command(cluster, {"rotate", "--revoke", key});
  for (const char* copy_name : {"first.key", "second.key"}) {
    const fs::path config =
        write_config_for_key(cluster, cluster.get_scratch_directory() / copy_name);
    EXPECT_THAT(get_root_handle(config, 1), has_failure(1, "has been revoked"));
  }
  EXPECT_THAT(get_root_handle(cluster.get_client_config(), 1), has_exit_status(0));
}

TEST(KeyRotationTest, RotatingEveryKeyAndTheAuthorityShowsClientsNoError) {
  const TestCluster cluster;
  const fs::path old_key = cluster.get_scratch_directory() / "old.key";
  fs::copy_file(cluster.get_directory() / "client.key", old_key);
  const std::vector<pid_t> pids = {cluster.get_pid(1), cluster.get_pid(2), cluster.get_pid(3)};
  ConcurrentLoad load(cluster);
  add_publishers(load);
  rotate_all_keys(cluster, [&load] { load.wait_for_progress(); });
  load.stop();

  EXPECT_THAT(pids, testing::Each(testing::Truly(is_process_running)));
  EXPECT_THAT(get_root_handle(write_config_for_key(cluster, old_key), 1), has_failure(1, "key"));
  const nlohmann::json keys =
      nlohmann::json::parse(run_key_command(cluster, {"list", "--json"}).output)["keys"];
  EXPECT_EQ(keys.size(), 12);
  EXPECT_EQ(std::ranges::count_if(keys, [](const auto& key) { return key["state"] == "valid"; }),
            6);
  cluster.stop();
  cluster.start();
  EXPECT_THAT(run_tetherfs({"fsck", "--config", cluster.get_admin_config()}), has_exit_status(0));
}

TEST(KeyRotationTest, HistoryAcrossARotationIsLinearizable) {
  const TestCluster cluster;
  RecordedLoad recorded_load(cluster,
                             {.name_count = 4, .max_directory_count = 8, .max_entry_count = 24});
  ConcurrentLoad load(cluster);
  recorded_load.add_workers(load);
  rotate_all_keys(cluster, [&load] { load.wait_for_progress(); });
  load.stop();
  const verify::CheckResult result = verify::check_history(
      recorded_load.get_history(), {.root_uid = geteuid(), .root_gid = getegid()});
  EXPECT_EQ(result.verdict, verify::Verdict::kLinearizable) << result.explanation;
}

TEST_F(MountTest, MountsOutliveTheRotationOfEveryKey) {
  int step = 0;
  rotate_all_keys(*cluster, [&] {
    write_text_file(a / "file", std::to_string(++step));
    EXPECT_EQ(read_text_file(b / "file"), std::to_string(step));
  });
}

TEST(KeyRotationTest, UnusableReplacementKeepsThePreviousKey) {
  const TestCluster cluster(1);
  runtime::write_private_file(get_server_key_path(cluster, 1), "half of a copy");
  EXPECT_THAT(get_root_handle(cluster.get_client_config(), 1), has_exit_status(0));
  EXPECT_THAT(read_text_file(cluster.get_server_directory(1) / "server.log"),
              testing::HasSubstr("keeping the previous key"));
}

TEST(KeyRotationTest, StepsThatWouldLockOutValidKeysAreRefused) {
  const TestCluster cluster(1);
  const std::string authority = get_key_id(cluster.get_directory() / "authority/authority.key");
  EXPECT_THAT(
      run_key_command(cluster, {"revoke", get_key_id(cluster.get_directory() / "admin.key")}),
      has_failure(1, "rotate it first"));
  EXPECT_THAT(run_key_command(cluster, {"revoke", authority}), has_failure(1, "rotate-authority"));
  EXPECT_THAT(run_key_command(cluster, {"revoke", "0123"}), has_failure(1, "no key with id"));
  require_key_command(cluster, {"rotate-authority"});
  EXPECT_THAT(run_key_command(cluster, {"revoke", authority}),
              has_failure(1, "rotate or revoke that first"));
  EXPECT_THAT(run_key_command(cluster, {"rotate", get_server_key_path(cluster, 1)}),
              has_failure(1, "would refuse this server"));
}

TEST(KeyRevocationTest, RevokedKeyLosesItsConnectionsAndOthersKeepWorking) {
  const TestCluster cluster;
  const fs::path key = issue_key(cluster, "guest.key");
  const fs::path config = write_config_for_key(cluster, key);
  ConcurrentLoad load(cluster);
  add_publishers(load);
  BlockingClient client(config, {.timeout = kDefaultTimeout});
  get_value(client.get_attributes(kRootId));
  RawConnection connection(cluster, load_key(cluster, key));
  ASSERT_EQ(connection.send_hello(), "");

  require_key_command(cluster, {"revoke", get_key_id(key)});
  connection.wait_for_close();
  EXPECT_TRUE(client.lookup(kRootId, "uncached").has_error(Error::kIncompatible));
  std::this_thread::sleep_for(std::chrono::milliseconds(400));  // The lease on the cached root.
  EXPECT_TRUE(client.get_attributes(kRootId).has_error(Error::kIncompatible));
  for (int server = 1; server <= cluster.get_server_count(); ++server) {
    EXPECT_THAT(get_root_handle(config, server), has_failure(1, "guest.key has been revoked"));
  }
  load.wait_for_progress();
}

TEST(KeyRevocationTest, ServerThatWasDownLearnsTheRevocationAndKeepsIt) {
  const TestCluster cluster;
  const fs::path key = issue_key(cluster, "guest.key");
  const fs::path config = write_config_for_key(cluster, key);
  cluster.kill_server(3);
  EXPECT_THAT(run_key_command(cluster, {"revoke", get_key_id(key)}),
              has_failure(0, "server 3 did not confirm"));
  const fs::path map_path = cluster.get_server_directory(3) / "data/cluster-map";
  const auto has_stored_revocation = [&] {
    return read_text_file(map_path).find(get_bytes(*runtime::parse_key_id(get_key_id(key)))) !=
           std::string::npos;
  };
  cluster.start();
  ASSERT_TRUE(wait_until(has_stored_revocation));

  cluster.stop();
  const Process server(make_server_command(cluster, 3));  // Alone, it reaches no control group.
  EXPECT_THAT(get_root_handle(config, 3), has_failure(1, "has been revoked"));
}

fs::path issue_key_and_restore_authority(const TestCluster& cluster) {
  const fs::path authority_path = cluster.get_directory() / "authority";
  const fs::path backup_path = cluster.get_scratch_directory() / "backup";
  fs::copy(authority_path, backup_path);
  fs::path key = issue_key(cluster, "guest.key");
  fs::remove_all(authority_path);
  fs::rename(backup_path, authority_path);
  return key;
}

TEST(KeyRevocationTest, KeyThatARestoredAuthorityLacksIsRevoked) {
  const TestCluster cluster;
  const fs::path key = issue_key_and_restore_authority(cluster);
  EXPECT_THAT(run_key_command(cluster, {"revoke", get_key_id(key)}),
              has_failure(1, "The id is revoked all the same"));
  EXPECT_THAT(get_root_handle(write_config_for_key(cluster, key), 1),
              has_failure(1, "has been revoked"));
}

TEST(KnownIssueRestoredAuthorityTest, ListOmitsAKeyThatWasIssuedAfterTheBackup) {
  const TestCluster cluster;
  const fs::path key = issue_key_and_restore_authority(cluster);
  ASSERT_THAT(get_root_handle(write_config_for_key(cluster, key), 1), has_exit_status(0));
  const CommandResult listing = run_key_command(cluster, {"list"});
  ASSERT_THAT(listing, has_exit_status(0));
  expect_known_issue(listing.output.find(get_key_id(key)) == std::string::npos,
                     "key list omits a key that works");
}

// Server 1 runs alone, and has missed the revocation of `key_`.
class MissedRevocationTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.kill_server(1);
    // The command would go on to wait for the trust lease of server 1.
    const Process revocation(make_tetherfs_command(
        {"key", "revoke", get_key_id(key_), "--config", cluster_.get_admin_config()}));
    ASSERT_TRUE(wait_until([&] {
      return run_key_command(cluster_, {"list"}).output.find("revoked") != std::string::npos;
    }));
    cluster_.stop();
    server_.emplace(make_server_command(cluster_, 1));
    ASSERT_TRUE(wait_until([&] { return is_server_up(cluster_.get_admin_config()); }));
  }

  static bool is_server_up(const fs::path& config) {
    return run_tetherfs({"status", "--json", "--config", config}).output.find("\"up\"") !=
           std::string::npos;
  }

  const TestCluster cluster_;
  const fs::path key_ = issue_key(cluster_, "guest.key");
  std::optional<Process> server_;
};

TEST_F(MissedRevocationTest, IsolatedServerRefusesTheKey) {
  RawConnection connection(cluster_, load_key(cluster_, key_));
  ASSERT_EQ(connection.send_hello(), "");
  proto::Request request;
  request.mutable_get_activity();
  EXPECT_EQ(connection.send_request(request).value().error(), to_underlying(Error::kNotLeader));
}

using KnownIssueMissedRevocationTest = MissedRevocationTest;

TEST_F(KnownIssueMissedRevocationTest, IsolatedServerShowsItsStatusToTheKey) {
  expect_known_issue(is_server_up(write_config_for_key(cluster_, key_)),
                     "a server that reaches no peer shows its status to a revoked key");
}

TEST(KeyRevocationTest, RevocationFailsIfTheSilentServersAreAMajorityOfAGroup) {
  const TestCluster cluster(2, {"--replicas", "1"});
  const fs::path key = issue_key(cluster, "guest.key");
  for (const nlohmann::json status = get_status(cluster); const auto& group : status.at("groups")) {
    if (group.at("kind") == "control") cluster.kill_server(3 - group.at("servers")[0].get<int>());
  }
  EXPECT_THAT(run_key_command(cluster, {"revoke", get_key_id(key)}),
              has_failure(4, "did not confirm it and may still accept the key"));
}

// Takes the duration of a trust lease.
TEST(KeyRevocationTest, CutOffServerThatWasJustRemovedRefusesTheKey) {
  const TestCluster cluster(4, {"--partitions", "1"});
  const fs::path key = issue_key(cluster, "guest.key");
  RawConnection connection(cluster, load_key(cluster, key));
  ASSERT_EQ(connection.send_hello(), "");
  proto::Request request;
  request.mutable_get_activity();
  ASSERT_TRUE(wait_until([&] {
    return connection.send_request(request).value().error() != to_underlying(Error::kNotLeader);
  }));

  cluster.pause_server(1);
  ASSERT_THAT(run_tetherfs({"remove-server", "1", "--config", cluster.get_admin_config()}),
              has_exit_status(0));
  require_key_command(cluster, {"revoke", get_key_id(key)});
  for (const int server : {2, 3, 4}) cluster.kill_server(server);
  cluster.resume_server(1);
  RawConnection later_connection(cluster, load_key(cluster, key));
  ASSERT_EQ(later_connection.send_hello(), "");
  EXPECT_EQ(later_connection.send_request(request).value().error(),
            to_underlying(Error::kNotLeader));
}

// The parameter is whether one server is down.
class RevokedClientTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(ServerDown, RevokedClientTest, testing::Bool());

TEST_P(RevokedClientTest, ChunkWritesAndReadsFailInsteadOfRetrying) {
  const TestCluster cluster;
  const fs::path key = issue_key(cluster, "guest.key");
  BlockingClient client(write_config_for_key(cluster, key), {.timeout = std::chrono::seconds(20)});
  const std::string data(1 << 20, 'x');
  const Attributes file = get_value(client.create_file(kRootId, "f")).attributes;
  BlockingFile reader = client.open_file(get_value(client.write(file.id, 0, data)));
  get_value(reader.read(1000, 1));  // Caches the extents.
  BlockingFile writer = client.open_file(get_value(client.create_file(kRootId, "g")).attributes);

  require_key_command(cluster, {"revoke", get_key_id(key)});
  if (GetParam()) cluster.kill_server(3);
  ASSERT_TRUE(wait_until([&] { return client.get_space_usage().has_error(Error::kIncompatible); }));
  EXPECT_TRUE(reader.read(900'000, 1).has_error(Error::kIncompatible));
  EXPECT_TRUE(client.write(file.id, 0, data).has_error(Error::kIncompatible));
  EXPECT_TRUE(writer.write(0, data).has_error(Error::kIncompatible));  // It cannot register.
}

}  // namespace
}  // namespace tetherfs::cluster_test
