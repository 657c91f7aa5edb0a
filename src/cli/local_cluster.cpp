#include "cli/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include <fmt/format.h>

#include "cli/loopback_ports.h"
#include "cli/membership.h"
#include "cli/server_process.h"
#include "client/config.h"
#include "protocol/cluster_map.h"
#include "runtime/net/tcp_socket.h"
#include "server/config.h"

namespace tetherfs::cli {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kPollInterval = 20ms;
// How long start_servers waits for full replication once the cluster is available.
constexpr auto kReplicationTimeout = 5s;
// How long a server may take to exit after a signal.
constexpr auto kExitTimeout = 20s;

bool can_bind_address(const std::string& address) {
  try {
    return runtime::bind_tcp_socket(address).is_open();
  } catch (const SetupError&) {
    return false;
  }
}

ServerProcess spawn_server(const ServerFiles& files, std::optional<std::uint32_t> shard_count) {
  const server::ServerConfig config = server::load_server_config(files.get_config_path());
  if (std::filesystem::weakly_canonical(config.data_directory / "") !=
      std::filesystem::weakly_canonical(files.get_data_path() / "")) {
    throw SetupError(fmt::format(
        "{}: data_directory: `tetherfs cluster` requires {}, which may be a symbolic link",
        files.get_config_path().string(), files.get_data_path().string()));
  }
  if (shard_count) server::set_configured_shard_count(files.get_config_path(), *shard_count);
  const bool is_address_free = can_bind_address(config.listen_address);
  ServerProcess process = ServerProcess::spawn(files);
  process.write_pid_file();
  // The listener may be a server from a copy of this directory, whose answers look like this one's.
  if (!is_address_free) (void)process.wait_for_exit(kExitTimeout);
  return process;
}

class ClusterStarter {
 public:
  ClusterStarter(const ClusterDirectory& directory, std::optional<std::uint32_t> shard_count)
      : servers_(directory.list_servers()), shard_count_(shard_count) {
    const proto::ClusterMap map = directory.load_newest_map();
    std::erase_if(servers_, [&](const ServerFiles& files) {
      return protocol::is_server_removed(map, files.server);
    });
  }

  // Call repeatedly: a server that seemed to be running may have been exiting after a SIGKILL.
  void spawn_missing_servers() {
    for (const ServerFiles& files : servers_) {
      if (spawned_.contains(files.server) || failures_.contains(files.server)) continue;
      if (std::optional<ServerProcess> process = ServerProcess::find(files)) {
        found_.try_emplace(files.server, std::move(*process)).first->second.write_pid_file();
        continue;
      }
      // The lock is released slightly earlier than the port.
      if (found_.contains(files.server)) (void)found_.at(files.server).wait_for_exit(kExitTimeout);
      try {
        spawned_.emplace(files.server, spawn_server(files, shard_count_));
      } catch (const std::exception& error) {
        failures_[files.server] = error.what();
      }
    }
  }

  // Returns whether each spawned server has answered or exited.
  bool update_spawned_servers(const ClusterHealth& health) {
    std::erase_if(spawned_, [&](const auto& entry) {
      const auto& [id, process] = entry;
      if (!process.wait_for_exit(0ms)) return false;
      failures_[id] = process.describe_exit();
      std::filesystem::remove(process.get_files().get_pid_path());
      return true;
    });
    return std::ranges::none_of(health.servers, [&](const ServerHealth& server) {
      return server.error && spawned_.contains(ServerId{server.info.id()});
    });
  }

  // Returns whether the control group has noticed that each spawned server runs.
  [[nodiscard]] bool are_spawned_servers_active(const ClusterHealth& health) const {
    return std::ranges::all_of(spawned_, [&](const auto& entry) {
      const proto::ServerInfo* server = protocol::find_server(*health.map, entry.first);
      return server != nullptr && (server->state() == proto::ServerInfo::ACTIVE ||
                                   server->state() == proto::ServerInfo::REMOVING);
    });
  }

  void throw_if_failed() const {
    std::vector<std::string> messages;
    messages.reserve(failures_.size());
    for (const auto& [id, message] : failures_) messages.push_back(message);
    if (!messages.empty()) throw SetupError(fmt::format("{}", fmt::join(messages, "\n")));
  }

 private:
  std::vector<ServerFiles> servers_;
  std::optional<std::uint32_t> shard_count_;
  std::map<ServerId, ServerProcess> found_;
  std::map<ServerId, ServerProcess> spawned_;
  std::map<ServerId, std::string> failures_;
};

}  // namespace

ClusterHealth start_servers(const ClusterDirectory& directory,
                            std::optional<std::uint32_t> shard_count,
                            std::chrono::seconds timeout) {
  const client::ClientConfig config = client::load_client_config(directory.get_admin_config_path());
  const Clock::time_point deadline = Clock::now() + timeout;
  Clock::time_point replication_deadline = deadline;
  ClusterStarter starter(directory, shard_count);
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    starter.spawn_missing_servers();
    ClusterHealth health = collect_cluster_health(config);
    const bool have_all_started = starter.update_spawned_servers(health);
    const Clock::time_point now = Clock::now();
    if (have_all_started || now > deadline) starter.throw_if_failed();
    if (have_all_started && health.is_available()) {
      replication_deadline = std::min(replication_deadline, now + kReplicationTimeout);
      const bool is_healthy =
          health.is_fully_replicated() && starter.are_spawned_servers_active(health);
      if (is_healthy || now > replication_deadline) return health;
    }
    if (now > deadline) {
      throw SetupError(fmt::format("the cluster has not started within {} s:\n  {}",
                                   timeout.count(), fmt::join(describe_problems(health), "\n  ")));
    }
  }
}

ClusterHealth add_servers(const ClusterDirectory& directory, std::uint32_t server_count,
                          std::optional<std::uint32_t> shard_count, std::chrono::seconds timeout) {
  const client::ClientConfig config = client::load_client_config(directory.get_admin_config_path());
  const auto timeout_seconds = static_cast<double>(timeout.count());
  const proto::ClusterMap map = fetch_cluster_map(config, timeout_seconds);
  const std::uint32_t new_shard_count = shard_count.value_or(
      server::load_server_config(
          directory.get_server_files(ServerId{map.servers(0).id()}).get_config_path())
          .shard_count);
  const auto old_count = static_cast<std::uint32_t>(directory.list_servers().size());
  const PortReservation ports(server_count - old_count);  // Held until the servers listen.

  for (std::uint32_t id = old_count + 1; id <= server_count; ++id) {
    const ServerFiles files = directory.get_server_files(ServerId{id});
    const proto::ServerInfo* known = protocol::find_server(map, files.server);
    const proto::ServerInfo server =
        known != nullptr ? *known : parse_server(ports.get_addresses()[id - old_count - 1]);
    if (!protocol::is_server_removed(map, files.server) &&
        join_cluster(config, server, files.directory, new_shard_count, timeout_seconds).server !=
            files.server) {
      throw SetupError(fmt::format("{}: another command added server {} meanwhile",
                                   files.directory.string(), id));
    }
    directory.set_server_count(id);
  }
  return start_servers(directory, shard_count, timeout);
}

std::size_t stop_servers(const ClusterDirectory& directory) {
  const std::vector<ServerFiles> servers = directory.list_servers();
  std::vector<ServerProcess> processes;
  for (const ServerFiles& files : servers) {
    std::optional<ServerProcess> process = ServerProcess::find(files);
    if (!process) continue;
    process->send_signal(SIGTERM);
    process->send_signal(SIGCONT);
    processes.push_back(std::move(*process));
  }
  for (const ServerProcess& process : processes) {
    if (process.wait_for_exit(kExitTimeout)) continue;
    process.send_signal(SIGKILL);
    if (process.wait_for_exit(kExitTimeout)) continue;
    throw SetupError(fmt::format("server {} has not exited after SIGKILL",
                                 to_underlying(process.get_files().server)));
  }
  for (const ServerFiles& files : servers) std::filesystem::remove(files.get_pid_path());
  return processes.size();
}

}  // namespace tetherfs::cli
