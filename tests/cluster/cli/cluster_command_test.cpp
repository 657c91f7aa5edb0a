#include <unistd.h>

#include <array>
#include <csignal>
#include <deque>
#include <filesystem>
#include <fstream>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/config.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "runtime/net/tcp_address.h"
#include "runtime/net/tcp_listener.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

CommandResult run_start(const fs::path& directory, const Arguments& options = {}) {
  Arguments arguments = {"cluster", "start", directory};
  arguments.insert(arguments.end(), options.begin(), options.end());
  return run_tetherfs(arguments);
}

TEST(ClusterCommandTest, StartFormatsThreeServersInARelativeDirectoryWithSpaces) {
  const TemporaryDirectory scratch;
  ASSERT_THAT(run_command({"env", "--chdir", scratch.get_path(), kTetherfsBinary, "cluster",
                           "start", "./my cluster/"}),
              has_exit_status(0));

  const fs::path directory = scratch.get_path() / "my cluster";
  for (const char* file : {"client.toml", "admin.toml", "server-1/server.toml", "server-2/pid",
                           "server-3/data", "server-3/server.log"}) {
    EXPECT_TRUE(fs::exists(directory / file)) << file;
  }
  EXPECT_FALSE(fs::exists(directory / "server-4"));
  EXPECT_THAT(run_tetherfs({"status", "--config", directory / "admin.toml"}), has_exit_status(0));
  const Attributes root =
      get_value(BlockingClient(directory / "client.toml").get_attributes(kRootId));
  EXPECT_EQ(root.uid, geteuid());
  EXPECT_EQ(root.gid, getegid());
}

TEST(ClusterCommandTest, SecondStartKeepsRunningServersAndStoredOptions) {
  const TestCluster cluster(4, {"--cores", "3", "--partitions", "5"});
  const pid_t running_pid = cluster.get_pid(1);
  const std::string address = get_address(cluster, 2);
  // The process may still be exiting when the next command starts.
  ASSERT_EQ(kill(cluster.get_pid(2), SIGKILL), 0);
  cluster.start();

  EXPECT_EQ(cluster.get_pid(1), running_pid);
  EXPECT_TRUE(is_process_running(cluster.get_pid(2)));
  const nlohmann::json status = get_status(cluster);
  EXPECT_EQ(status["groups"].size(), 11);
  EXPECT_EQ(status["servers"].size(), 4);
  EXPECT_EQ(status["servers"][1]["cores"], 3);
  EXPECT_EQ(status["servers"][1]["address"], address);
}

TEST(ClusterCommandTest, ConflictingFormatOptionsAreRefused) {
  const TestCluster cluster(2, {"--object-number-bits", "12"});
  EXPECT_THAT(run_start(cluster.get_directory(), {"--servers", "2", "--object-number-bits", "12"}),
              has_exit_status(0));
  EXPECT_THAT(run_start(cluster.get_directory(), {"--servers", "1"}),
              has_failure(1, "cluster.toml: --servers 1 conflicts with --servers 2"));
  EXPECT_THAT(run_start(cluster.get_directory(), {"--object-number-bits", "13"}),
              has_failure(1, "conflicts"));
  EXPECT_THAT(run_start(cluster.get_directory(), {"--servers", "0"}), has_failure(2, "--servers"));
}

TEST(ClusterCommandTest, RecycledPidFoolsNeitherStartNorStop) {
  const TestCluster cluster(1);
  const Process unrelated({"sleep", "1000"});
  const auto plant_recycled_pid = [&] {
    cluster.kill_server(1);
    write_text_file(cluster.get_server_directory(1) / "pid", std::to_string(unrelated.get_pid()));
  };

  plant_recycled_pid();
  cluster.start();
  EXPECT_NE(cluster.get_pid(1), unrelated.get_pid());
  plant_recycled_pid();
  cluster.stop();
  EXPECT_TRUE(is_process_running(unrelated.get_pid()));
}

TEST(ClusterCommandTest, StartAdoptsAForegroundServerAndReplacesItsZombie) {
  const TestCluster cluster(1);
  cluster.stop();
  const Process server(make_server_command(cluster, 1));
  cluster.wait_until_replicated();
  cluster.start();
  ASSERT_EQ(cluster.get_pid(1), server.get_pid());

  cluster.kill_server(1);  // `server` is not reaped before the end of the test.
  cluster.start();
  EXPECT_NE(cluster.get_pid(1), server.get_pid());
}

TEST(ClusterCommandTest, StopEndsPausedServersAndMayBeRepeated) {
  const TestCluster cluster;
  const std::array pids = {cluster.get_pid(1), cluster.get_pid(2), cluster.get_pid(3)};
  cluster.pause_server(2);
  cluster.stop();
  for (const pid_t pid : pids) EXPECT_FALSE(is_process_running(pid));
  EXPECT_FALSE(fs::exists(cluster.get_server_directory(2) / "pid"));
  cluster.stop();
}

TEST(ClusterCommandTest, ServerExitsWithStatusZeroOnSigterm) {
  const TestCluster cluster(1);
  cluster.stop();
  Process server(make_server_command(cluster, 1));
  cluster.wait_until_replicated();
  ASSERT_EQ(kill(server.get_pid(), SIGTERM), 0);
  EXPECT_THAT(server.wait_for_exit(), has_exit_status(0));
}

TEST(ClusterCommandTest, ConcurrentStartsUseDistinctPortsOutsideTheEphemeralRange) {
  const TemporaryDirectory scratch;
  const std::array names = {"a", "b", "c", "a"};
  std::deque<Process> commands;
  for (const char* name : names) {
    commands.emplace_back(
        make_tetherfs_command({"cluster", "start", scratch.get_path() / name, "--cores", "1"}));
  }
  for (Process& command : commands) ASSERT_THAT(command.wait_for_exit(), has_exit_status(0));

  int first_ephemeral = 0;
  int last_ephemeral = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  std::set<int> ports;
  for (const char* name : names) {
    for (const auto& server :
         client::load_client_config(scratch.get_path() / name / "client.toml").servers) {
      const int port = runtime::parse_tcp_address(server.address)->port;
      EXPECT_TRUE(port < first_ephemeral || port > last_ephemeral) << port;
      ports.insert(port);
    }
  }
  EXPECT_EQ(ports.size(), 9);
}

TEST(ClusterCommandTest, StartReportsTheErrorOfAServerWhosePortIsInUse) {
  const TestCluster cluster;
  cluster.kill_server(2);
  runtime::EpollEventLoop loop;
  runtime::TcpNetwork network(loop, load_client_key(cluster));
  const runtime::TcpListener listener(loop, get_address(cluster, 2), {&network});
  EXPECT_THAT(
      run_start(cluster.get_directory()),
      has_failure(
          1,
          fmt::format("server 2 failed to start: {}: cannot listen on {}: Address already in use",
                      (cluster.get_server_directory(2) / "server.toml").string(),
                      get_address(cluster, 2))));
}

TEST(ClusterCommandTest, StartOfACopyFailsWhileTheOriginalRuns) {
  const TestCluster cluster;
  cluster.stop();
  const fs::path copy = cluster.get_scratch_directory() / "copy";
  ASSERT_THAT(run_command({"cp", "-a", "--sparse=always", cluster.get_directory(), copy}),
              has_exit_status(0));
  cluster.start();
  EXPECT_THAT(run_start(copy), has_failure(1, "Address already in use"));
}

TEST(ClusterCommandTest, DanglingDataLinkIsRefusedUntilItsTargetExists) {
  const TestCluster cluster;
  cluster.kill_server(2);
  const fs::path link = cluster.get_server_directory(2) / "data";
  fs::remove_all(link);
  fs::create_symlink("../disk", link);
  EXPECT_THAT(run_tetherfs({"server", "--config", cluster.get_server_directory(2) / "server.toml"}),
              has_failure(1, "mount or create its target ../disk"));
  ASSERT_TRUE(fs::create_directory(cluster.get_directory() / "disk"));
  cluster.start();
  cluster.wait_until_replicated();
  EXPECT_TRUE(fs::exists(cluster.get_directory() / "disk/identity"));
}

TEST(ClusterCommandTest, RefusesANanTimeoutAndAFailureDomainThatIsNotUtf8) {
  const TemporaryDirectory scratch;
  EXPECT_THAT(run_tetherfs({"status", "--config", "absent", "--timeout-seconds", "nan"}),
              has_failure(2, "expected a number"));
  EXPECT_THAT(run_tetherfs({"cluster", "format", scratch.get_path() / "new", "--address",
                            "127.0.0.1:1@\xff"}),
              has_failure(1, "UTF-8"));
}

TEST(ClusterCommandTest, RefusesMorePartitionsThanTheCoresCanRun) {
  const TemporaryDirectory scratch;
  EXPECT_THAT(run_tetherfs({"cluster", "format", scratch.get_path() / "new", "--address",
                            "127.0.0.1:1", "--cores", "1", "--partitions", "32768"}),
              has_failure(1, "expected at most 8192"));
}

TEST(ClusterCommandTest, InterruptedFormatIsRedone) {
  const TestCluster cluster(1);
  cluster.stop();
  const nlohmann::json old_id = get_status(cluster)["file_system_id"];
  fs::rename(cluster.get_directory() / "cluster.toml",
             cluster.get_directory() / "cluster.toml.pending");
  cluster.start({"--servers", "1"});
  EXPECT_NE(get_status(cluster)["file_system_id"], old_id);
}

TEST(ClusterCommandTest, FormatNeverOverwritesExistingFiles) {
  const TestCluster cluster(1);
  cluster.stop();
  EXPECT_THAT(
      run_tetherfs({"cluster", "format", cluster.get_directory(), "--address", "127.0.0.1:1"}),
      has_failure(1, "already formatted"));
  fs::remove(cluster.get_directory() / "cluster.toml");
  EXPECT_THAT(run_start(cluster.get_directory()), has_failure(1, "formatting would overwrite it"));
  EXPECT_THAT(run_tetherfs({"cluster", "stop", cluster.get_directory()}),
              has_failure(1, "cluster.toml"));
  EXPECT_TRUE(fs::exists(cluster.get_server_directory(1) / "data" / "store"));
}

TEST(ClusterCommandTest, FormattedServerDirectoryRunsAfterAMove) {
  const TestCluster port_owner(1);
  port_owner.stop();
  const fs::path directory = port_owner.get_scratch_directory() / "new";
  ASSERT_THAT(run_tetherfs({"cluster", "format", directory, "--cores", "1", "--address",
                            get_address(port_owner, 1) + "@rack"}),
              has_exit_status(0));
  fs::rename(directory / "server-1", directory / "moved");

  const Process server(
      make_tetherfs_command({"server", "--config", directory / "moved/server.toml"}));
  EXPECT_EQ(describe_result(BlockingClient(directory / "client.toml", {.timeout = kDefaultTimeout})
                                .create_file(kRootId, "file")),
            "success");
}

TEST(ClusterCommandTest, FormatRefusesBadAddressesAndTooFewFailureDomains) {
  const TemporaryDirectory scratch;
  const auto run_format = [&](const char* first, const char* second) {
    return run_tetherfs(
        {"cluster", "format", scratch.get_path() / "new", "--address", first, "--address", second});
  };
  EXPECT_THAT(run_format("127.0.0.1:1", "127.0.0.1"), has_failure(1, "HOST:PORT"));
  EXPECT_THAT(run_format("127.0.0.1:1@a", "127.0.0.1:1@b"), has_failure(1, "distinct"));
  EXPECT_THAT(run_format("127.0.0.1:1@a", "127.0.0.1:2@a"), has_failure(1, "failure domains"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
