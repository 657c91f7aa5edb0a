// The metrics of servers and mounts, as curl, promtool and a real Prometheus see them.

#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>
#include <map>
#include <regex>
#include <thread>

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/loopback_ports.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr int kServerCount = 3;
constexpr std::size_t kMountIndex = 0;  // Server I has the index I.
constexpr std::size_t kPrometheusIndex = 4;

CommandResult fetch_url(const std::string& url, Arguments options = {}) {
  options.insert(options.begin(), {"curl", "--silent", "--fail", "--noproxy", "*", url});
  return run_command(options);
}

// Returns the sum of the series whose text starts with `prefix`.
double sum_series(const std::string& exposition, const std::string& prefix) {
  double sum = 0;
  const std::vector<std::string> lines = absl::StrSplit(exposition, '\n');
  for (const std::string& line : lines) {
    if (line.starts_with(prefix)) sum += std::stod(line.substr(line.rfind(' ')));
  }
  return sum;
}

class MetricsTest : public testing::Test {
 protected:
  void SetUp() override {
    if (const auto error = find_fuse_error()) GTEST_SKIP() << *error;
    cluster.stop();
    for (int server = 1; server <= kServerCount; ++server) {
      set_metrics_address(server, get_address(server));
    }
    cluster.start();
    const std::string& address = get_address(kMountIndex);
    mount.emplace(cluster, "mount",
                  Arguments{"--metrics-address", address.substr(address.find(':'))});
  }

  [[nodiscard]] const std::string& get_address(std::size_t index) const {
    return ports_.get_addresses().at(index);
  }

  [[nodiscard]] fs::path get_server_config(int server) const {
    return cluster.get_server_directory(server) / "server.toml";
  }

  void set_metrics_address(int server, const std::string& address) const {
    const fs::path path = get_server_config(server);
    write_text_file(
        path, std::regex_replace(read_text_file(path), std::regex("metrics_address.*\n"), "") +
                  fmt::format("metrics_address = \"{}\"\n", address));
  }

  [[nodiscard]] std::string scrape_metrics(std::size_t index) const {
    CommandResult result;
    EXPECT_TRUE(wait_until([&] {
      result = fetch_url(fmt::format("http://{}/metrics", get_address(index)));
      return result.exit_status == 0;
    }));
    return result.output;
  }

  [[nodiscard]] double sum_server_series(const std::string& prefix) const {
    return sum_series(scrape_metrics(1) + scrape_metrics(2) + scrape_metrics(3), prefix);
  }

  // Runs the shipped config and rules, with the ports of this test and shorter intervals.
  [[nodiscard]] Process start_prometheus() const {
    const fs::path directory = cluster.get_scratch_directory();
    const fs::path shipped = MONITORING_DIRECTORY;
    std::vector<std::pair<std::string, std::string>> replacements{{"15s", "250ms"}};
    for (std::size_t index = 0; index <= kServerCount; ++index) {
      replacements.emplace_back(fmt::format("127.0.0.1:{}", 9700 + index), get_address(index));
    }
    write_text_file(directory / "prometheus.yml",
                    absl::StrReplaceAll(read_text_file(shipped / "prometheus.yml"), replacements));
    write_text_file(directory / "alerts.yml",
                    std::regex_replace(read_text_file(shipped / "alerts.yml"),
                                       std::regex("for: [0-9]+m"), "for: 1s"));
    return Process(redirect_output(
        {"prometheus", "--config.file", directory / "prometheus.yml", "--storage.tsdb.path",
         directory / "tsdb", "--web.listen-address", get_address(kPrometheusIndex)},
        directory / "prometheus.log"));
  }

  // Returns false also for an invalid expression.
  [[nodiscard]] bool has_query_result(const std::string& expression) const {
    const CommandResult result =
        fetch_url(fmt::format("http://{}/api/v1/query", get_address(kPrometheusIndex)),
                  {"--data-urlencode", "query=" + expression});
    return result.exit_status == 0 && !Json::parse(result.output)["data"]["result"].empty();
  }

  [[nodiscard]] bool is_alert_firing(const std::string& name) const {
    return has_query_result(
        fmt::format(R"(ALERTS{{alertname="TetherFS{}",alertstate="firing"}})", name));
  }

 private:
  cli::PortReservation ports_{kPrometheusIndex + 1};

 protected:
  TestCluster cluster{kServerCount};
  std::optional<TestMount> mount;
};

TEST_F(MetricsTest, CountsEachOperationAndPassesPromtool) {
  constexpr int kFileCount = 40;
  constexpr std::size_t kFileBytes = 1 << 20;
  for (int index = 0; index < kFileCount; ++index) {
    write_text_file(mount->get_path() / std::to_string(index), std::string(kFileBytes, 'x'));
  }
  ASSERT_EQ(mkdir((mount->get_path() / "directory").c_str(), 0755), 0);
  ASSERT_EQ(mkdir((mount->get_path() / "directory/child").c_str(), 0755), 0);
  ASSERT_NE(rmdir((mount->get_path() / "directory").c_str()), 0);

  const std::string exposition = scrape_metrics(kMountIndex);
  const std::string upcalls = "tetherfs_mount_upcall_duration_seconds";
  EXPECT_EQ(sum_series(exposition, upcalls + R"(_count{operation="create"})"), kFileCount);
  EXPECT_EQ(sum_series(exposition, upcalls + R"(_count{operation="mkdir"})"), 2);
  EXPECT_EQ(sum_series(exposition, R"(tetherfs_mount_upcall_errors_total{errno="ENOTEMPTY"})"), 1);
  // A retry is another request.
  EXPECT_GE(
      sum_server_series(R"(tetherfs_server_request_duration_seconds_count{operation="create"})"),
      kFileCount + 2);
  EXPECT_GE(sum_server_series("tetherfs_server_received_bytes_total"), kFileCount * kFileBytes);
  EXPECT_EQ(
      sum_server_series(R"(tetherfs_server_request_errors_total{error="directory not empty"})"), 1);
  EXPECT_EQ(sum_server_series("tetherfs_server_objects"), kFileCount + 3);

  const fs::path path = cluster.get_scratch_directory() / "metrics.txt";
  for (const std::size_t index : {0, 1}) {
    write_text_file(path, scrape_metrics(index));
    EXPECT_THAT(run_command({"sh", "-c", R"(promtool check metrics < "$0")", path}),
                has_output(""));
  }
}

TEST_F(MetricsTest, CallThatWaitsForTheClusterIsPendingAndThenSlow) {
  for (const int server : {1, 2, 3}) cluster.pause_server(server);
  Process caller({"mkdir", mount->get_path() / "directory"});
  EXPECT_TRUE(wait_until([&] {
    return sum_series(scrape_metrics(kMountIndex), "tetherfs_mount_pending_upcalls") >= 1;
  }));
  std::this_thread::sleep_for(std::chrono::seconds(1));
  for (const int server : {1, 2, 3}) cluster.resume_server(server);
  EXPECT_THAT(caller.wait_for_exit(), has_exit_status(0));
  EXPECT_GE(sum_series(scrape_metrics(kMountIndex), "tetherfs_mount_upcall_duration_seconds_sum"),
            1);
}

TEST_F(MetricsTest, PrometheusFeedsTheDashboardAndAlertsOnServerKills) {
  const Process prometheus = start_prometheus();
  const fs::path shipped = MONITORING_DIRECTORY;
  int file_count = 0;
  const auto wait_for_result = [&](const std::string& expression) {
    return wait_until([&] {
      const fs::path directory = mount->get_path() / std::to_string(++file_count);
      fs::create_directories(directory / "child");
      EXPECT_NE(rmdir(directory.c_str()), 0);
      return has_query_result(expression);
    });
  };
  const Json dashboard = Json::parse(read_text_file(shipped / "dashboard.json"));
  ASSERT_FALSE(dashboard["panels"].empty());
  for (const Json& panel : dashboard["panels"]) {
    for (const Json& target : panel["targets"]) {
      ASSERT_TRUE(wait_for_result(absl::StrReplaceAll(
          target["expr"].get<std::string>(), {{"$cluster", "main"}, {"$__rate_interval", "1m"}})))
          << target;
    }
  }
  const std::string rules = read_text_file(shipped / "alerts.yml");
  const std::regex series(R"(tetherfs_\w+(\{[^}]*\})?)");
  for (std::sregex_iterator match(rules.begin(), rules.end(), series);
       match != std::sregex_iterator(); ++match) {
    ASSERT_TRUE(wait_for_result(match->str())) << match->str();
  }
  EXPECT_TRUE(wait_until([&] { return !has_query_result(R"(ALERTS{severity="critical"})"); }));

  cluster.kill_server(1);
  EXPECT_TRUE(wait_until([&] {
    return is_alert_firing("ServerDown") && is_alert_firing("GroupsDegraded") &&
           !is_alert_firing("GroupsUnavailable");
  }));
  cluster.kill_server(2);
  EXPECT_TRUE(wait_until([&] { return is_alert_firing("GroupsUnavailable"); }));
  cluster.start();
  EXPECT_TRUE(wait_until([&] {
    return !has_query_result(R"(ALERTS{alertname=~".*Down|.*Degraded|.*Unavailable"})");
  }));
}

TEST_F(MetricsTest, ErrorNamesTheOptionAndTheCause) {
  cluster.kill_server(1);
  for (const auto& [address, cause] : std::map<std::string, std::string>{
           {get_address(2), "cannot listen on " + get_address(2) + ": Address already in use"},
           {"127.0.0.1", "expected HOST:PORT or :PORT"},
           {":70000", "expected HOST:PORT or :PORT"},
           {"http://127.0.0.1:9701/metrics", "expected HOST:PORT or :PORT"}}) {
    set_metrics_address(1, address);
    EXPECT_THAT(run_tetherfs({"server", "--config", get_server_config(1)}),
                has_failure(1, "server.toml: metrics_address: " + cause));
    EXPECT_THAT(run_tetherfs({"mount", "--config", cluster.get_client_config(), "--metrics-address",
                              address, cluster.get_server_directory(1)}),
                has_failure(1, "--metrics-address: " + cause));
  }
}

// A leader change costs a request for each partition with a recently opened file, so this waits for
// one interval without such requests.
TEST_F(MetricsTest, IdleMountSendsAtMostTwoRequestsASecondForOpenFilesInAllPartitions) {
  constexpr std::chrono::seconds kInterval{5};
  const auto client = create_client(cluster);
  std::vector<FileDescriptor> files;
  for (std::uint32_t partition = 0; partition < 8; ++partition) {
    const fs::path directory = mount->get_path() / std::to_string(partition);
    create_top_directory(*client, directory.filename(), partition);
    for (int index = 0; index < 30; ++index) {
      const int access_mode = std::array{O_RDONLY, O_WRONLY, O_RDWR}.at(index % 3);
      files.push_back(open_file(directory / std::to_string(index), O_CREAT | access_mode));
    }
    ASSERT_EQ(flock(files.back().get(), LOCK_EX), 0);
  }
  const auto count_requests = [this] {
    return sum_series(scrape_metrics(kMountIndex), "tetherfs_mount_requests_total");
  };
  double rate = 0;
  EXPECT_TRUE(wait_until(
      [&] {
        const auto start_time = std::chrono::steady_clock::now();
        const double start_count = count_requests();
        std::this_thread::sleep_for(kInterval);
        rate = count_requests() - start_count;
        rate /=
            std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
        return rate <= 2;
      },
      std::chrono::minutes(2)))
      << rate;
  EXPECT_GT(rate, 0);
}

TEST_F(MetricsTest, NewMountTakesThePortOfAnExitingDaemon) {
  std::ignore = scrape_metrics(kMountIndex);
  kill(mount->get_pid(), SIGTERM);
  const TestMount successor(cluster, "successor", {"--metrics-address", get_address(kMountIndex)});
  fs::create_directory(successor.get_path() / "directory");
  EXPECT_THAT(scrape_metrics(kMountIndex), testing::HasSubstr(R"(operation="mkdir")"));
}

TEST_F(MetricsTest, AddressWithoutAHostListensOnlyOnLoopback) {
  std::ignore = scrape_metrics(kMountIndex);
  const std::string& address = get_address(kMountIndex);
  const int port = std::stoi(address.substr(address.find(':') + 1));
  EXPECT_THAT(read_text_file("/proc/net/tcp"),
              testing::HasSubstr(fmt::format("0100007F:{:04X} 00000000:0000 0A", port)));
}

}  // namespace
}  // namespace tetherfs::cluster_test
