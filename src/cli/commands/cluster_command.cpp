#include <algorithm>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include <fmt/format.h>

#include "cli/cluster_directory.h"
#include "cli/cluster_restore.h"
#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "cli/loopback_ports.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "runtime/disk/posix_disk.h"

namespace tetherfs::cli {
namespace {

struct ClusterArguments {
  std::filesystem::path directory;
  FormatOptions format_options;
  std::optional<std::uint32_t> shard_count;
  std::vector<std::string> addresses;
  std::vector<std::filesystem::path> backups;
  unsigned timeout_seconds = 60;
};

// Each element of `addresses` is HOST:PORT or HOST:PORT@DOMAIN.
std::vector<proto::ServerInfo> parse_servers(const std::vector<std::string>& addresses) {
  std::vector<proto::ServerInfo> servers;
  std::set<std::string> distinct_addresses;
  for (const std::string& text : addresses) {
    proto::ServerInfo& server = servers.emplace_back(parse_server(text));
    server.set_id(servers.size());
    if (!distinct_addresses.insert(server.address()).second) {
      throw SetupError(fmt::format("--address: expected a distinct HOST:PORT, got \"{}\"", text));
    }
  }
  return servers;
}

// The servers of a local cluster share the machine with each other and with their clients.
std::uint32_t get_default_shard_count(std::uint32_t server_count) {
  return std::clamp(std::thread::hardware_concurrency() / server_count, 1U, 4U);
}

ClusterDirectory create_cluster_directory(const std::filesystem::path& path) {
  (void)runtime::open_posix_disk(path);
  return ClusterDirectory(path);
}

int format_cluster(const ClusterArguments& arguments) {
  const std::vector<proto::ServerInfo> servers = parse_servers(arguments.addresses);
  const ClusterDirectory directory = create_cluster_directory(arguments.directory);
  directory.format(servers, arguments.format_options, arguments.shard_count);
  fmt::print("Formatted {} servers. Move each directory {} to its machine.\n", servers.size(),
             (arguments.directory / "server-I").string());
  return kExitSuccess;
}

int start_cluster(const ClusterArguments& arguments) {
  const ClusterDirectory directory = create_cluster_directory(arguments.directory);
  std::optional<PortReservation> ports;  // Held until the servers listen.
  if (directory.is_formatted()) {
    directory.validate_options(arguments.format_options);
  } else {
    const std::uint32_t server_count =
        arguments.format_options.server_count.value_or(kDefaultServerCount);
    directory.format(parse_servers(ports.emplace(server_count).get_addresses()),
                     arguments.format_options,
                     arguments.shard_count.value_or(get_default_shard_count(server_count)));
  }
  const std::chrono::seconds timeout(arguments.timeout_seconds);
  ClusterHealth health = start_servers(directory, arguments.shard_count, timeout);
  if (arguments.format_options.server_count > directory.list_servers().size()) {
    health = add_servers(directory, *arguments.format_options.server_count, arguments.shard_count,
                         timeout);
  }
  directory.update_client_configs(*health.map);
  for (const std::string& problem : describe_problems(health)) print_error("warning: " + problem);
  fmt::print("The cluster is serving. Servers: {}. Client config: {}\n", health.servers.size(),
             directory.get_client_config_path().string());
  return kExitSuccess;
}

int restore_backups(const ClusterArguments& arguments) {
  restore_cluster({arguments.directory, arguments.backups, parse_servers(arguments.addresses),
                   arguments.shard_count});
  return kExitSuccess;
}

int stop_cluster(const ClusterArguments& arguments) {
  fmt::print("Servers stopped: {}\n", stop_servers(ClusterDirectory(arguments.directory)));
  return kExitSuccess;
}

CLI::App& add_subcommand(CLI::App& parent, const char* name, const char* description,
                         const std::shared_ptr<ClusterArguments>& arguments,
                         int (*action)(const ClusterArguments&)) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("DIR", arguments->directory, "Holds the config files and the servers' data")
      ->required();
  set_action(command, [arguments, action] { return action(*arguments); });
  return command;
}

void add_format_options(CLI::App& command, ClusterArguments& arguments) {
  for (const FormatOption& option : kFormatOptions) {
    command
        .add_option(fmt::format("--{}", option.name), arguments.format_options.*option.member,
                    option.description)
        ->check(CLI::Range(option.minimum, option.maximum).description(""))
        ->type_name("N");
  }
  add_cores_option(command, arguments.shard_count);
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  const auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& command =
      *app.add_subcommand("cluster", "Format a cluster, or run one on this machine");
  command.require_subcommand(1);
  set_examples(command, {"tetherfs cluster start /tmp/cluster --servers 5 --cores 2",
                         "tetherfs cluster start /tmp/cluster --servers 9",
                         "tetherfs cluster stop /tmp/cluster",
                         "tetherfs cluster restore drill backup/server-*/data",
                         "tetherfs cluster format new --address={a:7700@r1,b:7700@r2,c:7700@r3}"});

  CLI::App& start = add_subcommand(command, "start",
                                   "Format DIR on first use, start each server that is not "
                                   "running, and wait until the cluster serves",
                                   arguments, start_cluster);
  add_format_options(start, *arguments);
  start
      .add_option("--timeout-seconds", arguments->timeout_seconds,
                  "How long to wait for the cluster")
      ->type_name("N")
      ->capture_default_str();

  add_subcommand(command, "stop", "Stop the servers of DIR and keep their data", arguments,
                 stop_cluster);

  CLI::App& restore = add_subcommand(
      command, "restore",
      "Copy a backup into DIR as a new file system, which can run beside the original", arguments,
      restore_backups);
  restore.add_option("BACKUP", arguments->backups, "Copies of data directories and data disks")
      ->required();
  add_cores_option(restore, arguments->shard_count);
  restore
      .add_option("--address", arguments->addresses,
                  "Repeat for each server, in the order of their ids (default: loopback ports)")
      ->allow_extra_args(false)
      ->type_name("HOST:PORT[@DOMAIN]");

  CLI::App& format = add_subcommand(
      command, "format", "Format DIR for servers at the given addresses, and start nothing",
      arguments, format_cluster);
  add_format_options(format, *arguments);
  format.remove_option(format.get_option("--servers"));
  format
      .add_option("--address", arguments->addresses,
                  "One server and its failure domain; repeat for each server")
      ->required()
      ->allow_extra_args(false)
      ->type_name("HOST:PORT[@DOMAIN]");
}

}  // namespace tetherfs::cli
