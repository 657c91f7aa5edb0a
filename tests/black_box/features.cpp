#include "black_box/features.h"

#include <stdexcept>
#include <string>

#include <fmt/ranges.h>

#include "black_box/admin_client.h"
#include "client/config.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::black_box {
namespace {

namespace fs = std::filesystem;
using cluster_test::Arguments;
using cluster_test::TestCluster;

void require_command(const fs::path& config_path, const Arguments& arguments) {
  const auto result =
      AdminClient(cluster_test::kTetherfsBinary, config_path).run_command(arguments);
  if (result.exit_status != 0)
    throw std::runtime_error(fmt::format("{}: {}", fmt::join(arguments, " "), result.error_output));
}

}  // namespace

fs::path get_disk_path(const TestCluster& cluster, int server, int disk_index) {
  return cluster.get_server_directory(server) / fmt::format("disk-{}", disk_index);
}

void add_data_disk(const TestCluster& cluster, int server, int disk_index) {
  const fs::path path = get_disk_path(cluster, server, disk_index);
  fs::create_directory(path);
  require_command(cluster.get_server_directory(server) / "server.toml",
                  {"disk", "add", "--allow-shared-file-system", path});
}

void enable_features(const TestCluster& cluster) {
  cluster.wait_until_replicated();
  for (int server = 1; server <= cluster.get_server_count(); ++server) {
    // Otherwise the replacement of a disk takes minutes.
    cluster_test::set_config_value(cluster, server, "repair_mebibytes_per_second_per_disk", "4000");
    for (int index = 0; index < kDataDiskCount; ++index) add_data_disk(cluster, server, index);
  }
  const fs::path config_path = cluster.get_admin_config();
  // How full this machine's disk is must not decide whether the trash keeps a file.
  require_command(config_path, {"configure", "--trash-purge-percent=100"});
  require_command(config_path, {"configure", "--erasure-code=2+2", "--encode-after-seconds=0"});
  const std::string foreign_path = fmt::format("/{}", kForeignDirectoryName);
  require_command(config_path, {"fs", "mkdir", foreign_path});
  require_command(config_path, {"project", "create", foreign_path, "foreign", "--wait"});
  require_command(config_path, {"project", "create", "/", "all", "--wait"});
  require_command(config_path,
                  {"quota", "set", fmt::format("--uid={}", kLimitedUser),
                   fmt::format("--files={}", kFileLimit), fmt::format("--bytes={}", kByteLimit)});
  const fs::path key_path = client::load_client_config(cluster.get_client_config()).key_file;
  fs::remove(key_path);
  require_command(config_path, {"key", "issue", "--project=all", key_path});
}

}  // namespace tetherfs::black_box
