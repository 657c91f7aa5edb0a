#include "cluster/support/cluster_access.h"

#include <algorithm>

#include "base/config_file.h"
#include "client/config.h"

namespace tetherfs::cluster_test {

std::unique_ptr<BlockingClient> create_client(const TestCluster& cluster, int server,
                                              std::chrono::milliseconds timeout) {
  ClientOptions options;
  if (server != kAnyServer) options.pinned_server = server;
  return std::make_unique<BlockingClient>(cluster.get_client_config(), Context{.timeout = timeout},
                                          options);
}

ObjectId create_top_directory(BlockingClient& client, const std::string& name,
                              std::uint32_t partition) {
  return get_value(client.create_directory(kRootId, name, {.partition = partition})).id;
}

nlohmann::json get_status(const TestCluster& cluster) {
  return nlohmann::json::parse(
      run_tetherfs({"status", "--json", "--config", cluster.get_admin_config()}).output);
}

int find_leader(const TestCluster& cluster, int partition) {
  nlohmann::json leader;
  const bool has_leader = wait_until([&] {
    leader = get_status(cluster)["groups"][partition]["leader"];
    return !leader.is_null();
  });
  if (!has_leader) throw std::runtime_error(fmt::format("partition {} has no leader", partition));
  return leader;
}

void wait_for_preferred_leaders(const TestCluster& cluster) {
  const bool has_preferred_leaders = wait_until([&] {
    const nlohmann::json groups = get_status(cluster)["groups"];
    return !groups.empty() && std::ranges::all_of(groups, [](const nlohmann::json& group) {
      return group["leader"] == group["servers"][0];
    });
  });
  if (!has_preferred_leaders) throw std::runtime_error("a group lacks its preferred leader");
}

std::shared_ptr<runtime::TlsContext> load_client_key(const TestCluster& cluster) {
  return client::load_key(client::load_client_config(cluster.get_client_config()));
}

std::shared_ptr<runtime::TlsContext> load_key(const TestCluster& cluster,
                                              const std::filesystem::path& key_path) {
  return std::make_shared<runtime::TlsContext>(
      key_path, client::load_client_config(cluster.get_client_config()).file_system);
}

std::filesystem::path get_server_key_path(const TestCluster& cluster, int server) {
  return cluster.get_server_directory(server) / "server.key";
}

Arguments make_server_command(const TestCluster& cluster, int server) {
  return make_tetherfs_command(
      {"server", "--config", cluster.get_server_directory(server) / "server.toml"});
}

std::string get_address(const TestCluster& cluster, int server) {
  return client::load_client_config(cluster.get_client_config()).servers.at(server - 1).address;
}

void set_config_value(const TestCluster& cluster, int server, std::string_view key,
                      std::string_view value) {
  const std::filesystem::path path = cluster.get_server_directory(server) / "server.toml";
  toml::table table = toml::parse_file(path.string());
  table.insert_or_assign(key, toml::parse(fmt::format("value = {}", value))["value"]);
  write_config_file(path, table);
}

}  // namespace tetherfs::cluster_test
