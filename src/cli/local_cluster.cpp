#include "cli/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include <fmt/format.h>

#include "cli/server_process.h"
#include "client/config.h"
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

ServerProcess spawn_server(const ServerFiles& files, std::optional<std::uint32_t> shard_count) {
  const server::ServerConfig config = server::load_server_config(files.get_config_path());
  if (std::filesystem::weakly_canonical(config.data_directory / "") !=
      std::filesystem::weakly_canonical(files.get_data_path() / "")) {
    throw SetupError(fmt::format(
        "{}: data_directory: `tetherfs cluster` requires {}, which may be a symbolic link",
        files.get_config_path().string(), files.get_data_path().string()));
  }
  if (shard_count) server::set_configured_shard_count(files.get_config_path(), *shard_count);
  ServerProcess process = ServerProcess::spawn(files);
  process.write_pid_file();
  return process;
}

class ClusterStarter {
 public:
  ClusterStarter(const ClusterDirectory& directory, std::optional<std::uint32_t> shard_count)
      : servers_(directory.list_servers()), shard_count_(shard_count) {}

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
      if (health.is_fully_replicated() || now > replication_deadline) return health;
    }
    if (now > deadline) {
      throw SetupError(fmt::format("the cluster has not started within {} s:\n  {}",
                                   timeout.count(), fmt::join(describe_problems(health), "\n  ")));
    }
  }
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
