#pragma once

#include <filesystem>
#include <stdexcept>
#include <string>

#include "client/config.h"
#include "cluster/support/test_cluster.h"
#include "runtime/tls/key.h"

namespace tetherfs::cluster_test {

// Runs `tetherfs key` with the cluster's admin config.
inline CommandResult run_key_command(const TestCluster& cluster, Arguments arguments) {
  arguments.insert(arguments.begin(), "key");
  arguments.insert(arguments.end(), {"--config", cluster.get_admin_config()});
  return run_tetherfs(arguments);
}

// Throws std::runtime_error if the command fails.
inline void require_key_command(const TestCluster& cluster, const Arguments& arguments) {
  const CommandResult result = run_key_command(cluster, arguments);
  if (result.exit_status != 0) throw std::runtime_error(result.error_output);
}

[[nodiscard]] inline std::string get_key_id(const std::filesystem::path& key_path) {
  return runtime::format_key_id(runtime::load_key_file(key_path).certificate.get_id());
}

// Returns the path of a new client config that names `key_path`.
inline std::filesystem::path write_config_for_key(const TestCluster& cluster,
                                                  const std::filesystem::path& key_path) {
  client::ClientConfig config = client::load_client_config(cluster.get_client_config());
  config.key_file = key_path;
  std::filesystem::path path = cluster.get_scratch_directory() / key_path.filename() += ".toml";
  client::write_client_config(path, config);
  return path;
}

// Returns the path of a new key. `options` are those of `tetherfs key issue`.
inline std::filesystem::path issue_key(const TestCluster& cluster, const std::string& name,
                                       Arguments options = {}) {
  std::filesystem::path path = cluster.get_scratch_directory() / name;
  options.insert(options.begin(), {"issue", path});
  require_key_command(cluster, options);
  return path;
}

}  // namespace tetherfs::cluster_test
