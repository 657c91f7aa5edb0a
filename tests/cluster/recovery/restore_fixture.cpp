#include "cluster/recovery/restore_fixture.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_replace.h>

#include "base/ids.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/raw_connection.h"

namespace tetherfs::cluster_test {

namespace fs = std::filesystem;

void expect_distant_ids(ObjectId first, ObjectId second) {
  const auto [low, high] = std::minmax(first, second);
  EXPECT_GT(to_underlying(high) - to_underlying(low), 100'000);
}

fs::path RestorableCluster::get_data_path(int server) const {
  return get_server_directory(server) / "data";
}

fs::path RestorableCluster::get_copy_path(int server) const {
  return get_scratch_directory() / fmt::format("copy-{}", server);
}

std::string RestorableCluster::read_log(int server) const {
  return read_text_file(get_server_directory(server) / "server.log");
}

void RestorableCluster::reformat_cluster(const std::vector<int>& servers, Arguments options) const {
  options.insert(options.begin(), {"cluster", "format", get_directory(), "--cores=1"});
  for (const int server : servers) options.push_back("--address=" + get_address(*this, server));
  stop();
  fs::remove_all(get_directory());
  EXPECT_THAT(run_tetherfs(std::move(options)), has_exit_status(0));
}

void RestorableCluster::set_feature_version(const std::vector<int>& servers,
                                            std::uint32_t feature_version) const {
  stop();
  for (const int server : servers) {
    set_config_value(*this, server, "feature_version", std::to_string(feature_version));
  }
  start();
  for (const int server : servers) {
    EXPECT_TRUE(wait_until(
        [&] { return read_stored_map(*this, server).feature_version() == feature_version; }));
  }
}

void RestorableCluster::convert_to_two_replicas() const {
  proto::Request request;
  request.set_group(to_underlying(kControlGroup));
  request.mutable_change_membership()->set_replica_count(2);
  RawConnection connection(*this, load_key(*this, get_directory() / "admin.key"));
  ASSERT_EQ(connection.send_hello(), "");
  ASSERT_TRUE(wait_until([&] {
    return connection.send_request(request).value().change_membership().has_map() &&
           read_stored_map(*this, 1).policy().replica_count() == 2;
  }));
  wait_until_settled();
  const fs::path options_path = get_directory() / "cluster.toml";
  write_text_file(options_path, absl::StrReplaceAll(read_text_file(options_path),
                                                    {{"replicas = 1", "replicas = 2"}}));
}

void RestorableCluster::back_up_data(const std::vector<int>& servers) const {
  for (const int server : servers) {
    EXPECT_THAT(run_command({"cp", "-a", get_data_path(server), get_copy_path(server)}),
                has_exit_status(0));
  }
}

void RestorableCluster::restore_data(const std::vector<int>& servers) const {
  for (const int server : servers) {
    fs::remove_all(get_data_path(server));
    EXPECT_THAT(run_command({"cp", "-a", get_copy_path(server), get_data_path(server)}),
                has_exit_status(0));
  }
}

void RestorableCluster::start_servers(const std::vector<int>& servers) {
  std::map<int, std::size_t> log_offsets;
  for (const int server : servers) {
    const fs::path directory = get_server_directory(server);
    log_offsets[server] = read_log(server).size();
    processes_.erase(server);
    const Arguments command =
        redirect_output(make_server_command(*this, server), directory / "server.log");
    const Process& process = processes_.try_emplace(server, command).first->second;
    write_text_file(directory / "pid", std::to_string(process.get_pid()));
  }
  for (const int server : servers) {
    ASSERT_TRUE(wait_until([&] {
      return read_log(server).find("is listening", log_offsets[server]) != std::string::npos ||
             !is_process_running(get_pid(server));
    }));
    ASSERT_TRUE(is_process_running(get_pid(server))) << "server " << server;
  }
}

void RestorableCluster::expect_success(Arguments admin_command) const {
  EXPECT_THAT(run_admin_command(*this, std::move(admin_command)), has_exit_status(0));
}

void RestorableCluster::expect_subcommand_success(Arguments admin_command) const {
  admin_command.insert(admin_command.end(), {"--config", get_admin_config()});
  EXPECT_THAT(run_tetherfs(admin_command), has_exit_status(0));
}

void RestorableCluster::wait_until_settled() const {
  expect_success({"status", "--wait", "--timeout-seconds=80"});
}

void RestorableCluster::wait_for_resolutions() const {
  ASSERT_TRUE(wait_until([this] {
    return run_admin_command(*this, {"fsck"}).output.find("intents: 0") != std::string::npos;
  }));
}

void RestorableCluster::back_up_running_server(int server) const {
  wait_for_resolutions();
  stop();
  back_up_data({server});
  start();
}

}  // namespace tetherfs::cluster_test
