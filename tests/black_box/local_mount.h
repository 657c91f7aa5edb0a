#pragma once

#include <chrono>
#include <cstddef>
#include <filesystem>
#include <list>
#include <map>
#include <string>

#include "black_box/options.h"
#include "cli/loopback_ports.h"
#include "cluster/support/process.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::black_box {

// A mount whose daemon can be replaced. Its path is a symbolic link, which points to the dead mount
// until the next one serves, so that no call ever reaches a local directory. A method that needs a
// running daemon throws ViolationError if that has crashed.
class LocalMount {
 public:
  LocalMount(const Options& options, const cluster_test::TestCluster& cluster,
             std::filesystem::path client_config, std::size_t index);

  [[nodiscard]] const std::filesystem::path& get_path() const { return link_path_; }
  [[nodiscard]] const std::filesystem::path& get_client_config() const { return client_config_; }

  // Returns when the new daemon serves, which needs an available cluster.
  void start_daemon();
  // Ends the mount as a crash of its host would.
  void kill_daemon();
  // Each keeps the mount working, and returns when the next daemon has taken over. The first sends
  // SIGKILL, and the second runs `tetherfs mount --takeover`, which needs an available cluster.
  void restart_daemon();
  void replace_daemon();
  void send_signal(int signal) const;
  // Like send_signal, also to each process that the daemon has started.
  void send_signal_to_all(int signal) const;
  void require_running() const;
  // Returns the sums of all its daemons so far, which are empty without --cache-directories.
  [[nodiscard]] std::map<std::string, std::uint64_t> count_directory_cache_events() const;
  // Returns the counters of the page cache, summed over all daemons so far. Empty without it.
  [[nodiscard]] std::map<std::string, std::uint64_t> read_page_counters() const;

 private:
  // Destruction kills the process and removes the mountpoint.
  struct Daemon {
    Daemon(const LocalMount& owner, const std::filesystem::path& path);
    ~Daemon();

    std::filesystem::path mountpoint;
    cluster_test::Process process;
    cluster_test::Process watchdog;
    pid_t current_pid = process.get_pid();  // Or that of its latest successor.
    std::list<cluster_test::Process> replacements;
  };

  [[nodiscard]] cluster_test::Arguments make_command(cluster_test::Arguments arguments) const;

  std::filesystem::path binary_;
  std::filesystem::path client_config_;
  std::filesystem::path link_path_;
  std::filesystem::path log_path_;
  std::chrono::seconds watchdog_timeout_;
  bool allows_preload_;
  int min_cached_lookup_count_;
  bool caches_only_names_;
  bool has_page_cache_;
  cli::PortReservation metrics_port_{1};
  std::map<std::string, std::uint64_t> earlier_cache_events_;
  std::map<std::string, std::uint64_t> earlier_page_counters_;
  int generation_ = 0;
  // The last is current. Its predecessor stays mounted for the calls that have just read the link.
  std::list<Daemon> daemons_;
};

}  // namespace tetherfs::black_box
