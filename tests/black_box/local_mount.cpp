#include "black_box/local_mount.h"

#include <csignal>
#include <fstream>
#include <system_error>
#include <utility>

#include <fmt/core.h>

#include "black_box/admin_client.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/mount_metrics.h"

namespace tetherfs::black_box {

namespace fs = std::filesystem;

LocalMount::Daemon::Daemon(const LocalMount& owner, const fs::path& path)
    : mountpoint(path),
      process(owner.make_command({path})),
      watchdog(cluster_test::start_watchdog(process.get_pid(), path, owner.watchdog_timeout_)) {}

LocalMount::Daemon::~Daemon() {
  cluster_test::kill_without_successor(current_pid);
  cluster_test::run_command({"fusermount3", "-uzq", mountpoint});
  std::error_code ignored;
  fs::remove(mountpoint, ignored);
}

LocalMount::LocalMount(const Options& options, const cluster_test::TestCluster& cluster,
                       std::filesystem::path client_config, std::size_t index)
    : binary_(options.mount_binary),
      client_config_(std::move(client_config)),
      link_path_(fs::canonical(cluster.get_scratch_directory()) / fmt::format("mount-{}", index)),
      log_path_(options.output_directory / fmt::format("mount-{}.log", index)),
      watchdog_timeout_(options.get_timeout() + std::chrono::minutes(1)),
      allows_preload_(options.has_all_features),
      min_cached_lookup_count_(options.min_cached_lookup_count),
      caches_only_names_(options.caches_only_names),
      has_page_cache_(options.has_page_cache) {
  start_daemon();
}

cluster_test::Arguments LocalMount::make_command(cluster_test::Arguments arguments) const {
  arguments.insert(arguments.begin(), {binary_, "mount", "--foreground", "--timeout-seconds=80",
                                       "--config", client_config_});
  if (allows_preload_) arguments.emplace_back("--allow-preload");
  if (min_cached_lookup_count_ > 0 || has_page_cache_)
    arguments.insert(arguments.end(), {"--metrics-address", metrics_port_.get_addresses().front()});
  if (has_page_cache_)
    std::ranges::copy(cluster_test::make_page_cache_options(), std::back_inserter(arguments));
  if (min_cached_lookup_count_ > 0) {
    arguments.insert(arguments.end(),
                     {caches_only_names_ ? "--cache-directory-names" : "--cache-directories",
                      "--cache-directories-after", std::to_string(min_cached_lookup_count_)});
  }
  return cluster_test::redirect_output(arguments, log_path_);
}

void LocalMount::start_daemon() {
  if (daemons_.size() > 1) daemons_.pop_front();
  const fs::path mountpoint = fmt::format("{}.{}", link_path_.string(), ++generation_);
  fs::create_directory(mountpoint);
  daemons_.emplace_back(*this, mountpoint);
  const bool is_mounted = cluster_test::wait_until([&] {
    require_running();
    return cluster_test::is_mounted(mountpoint);
  });
  if (!is_mounted)
    throw ViolationError("availability", "timeout while mounting " + mountpoint.string());
  const fs::path new_link_path = fs::path(link_path_).concat(".new");
  fs::create_directory_symlink(mountpoint, new_link_path);
  fs::rename(new_link_path, link_path_);
}

void LocalMount::kill_daemon() {
  earlier_cache_events_ = count_directory_cache_events();
  earlier_page_counters_ = read_page_counters();
  require_running();
  cluster_test::kill_without_successor(cluster_test::wait_for_daemon(daemons_.back().mountpoint));
}

void LocalMount::restart_daemon() {
  earlier_cache_events_ = count_directory_cache_events();
  earlier_page_counters_ = read_page_counters();
  send_signal(SIGKILL);
  Daemon& daemon = daemons_.back();
  daemon.current_pid = cluster_test::wait_for_daemon(daemon.mountpoint, daemon.current_pid);
}

void LocalMount::replace_daemon() {
  earlier_cache_events_ = count_directory_cache_events();
  earlier_page_counters_ = read_page_counters();
  require_running();
  Daemon& daemon = daemons_.back();
  daemon.replacements.emplace_back(make_command({"--takeover", daemon.mountpoint}));
  daemon.current_pid = cluster_test::wait_for_daemon(daemon.mountpoint, daemon.current_pid);
  daemon.replacements.remove_if([](const cluster_test::Process& process) {
    return !cluster_test::is_process_running(process.get_pid());
  });
}

void LocalMount::send_signal(int signal) const {
  require_running();
  kill(daemons_.back().current_pid, signal);
}

void LocalMount::send_signal_to_all(int signal) const {
  send_signal(signal);
  std::error_code ignored;
  const fs::path threads_path = fmt::format("/proc/{}/task", daemons_.back().current_pid);
  for (const fs::path& thread_path : fs::directory_iterator(threads_path, ignored)) {
    std::ifstream children(thread_path / "children");
    for (pid_t child = 0; children >> child;) kill(child, signal);
  }
}

std::map<std::string, std::uint64_t> LocalMount::count_directory_cache_events() const {
  if (min_cached_lookup_count_ == 0) return {};
  auto counts = cluster_test::read_directory_cache_events(metrics_port_.get_addresses().front());
  for (const auto& [event, count] : earlier_cache_events_) counts[event] += count;
  return counts;
}

std::map<std::string, std::uint64_t> LocalMount::read_page_counters() const {
  constexpr std::string_view kPrefix = "tetherfs_mount_page_cache_";
  std::map<std::string, std::uint64_t> counters = earlier_page_counters_;
  if (!has_page_cache_) return counters;
  for (const auto& [name, value] :
       cluster_test::read_mount_metrics(metrics_port_.get_addresses().front())) {
    if (name.starts_with(kPrefix) && name.ends_with("_total"))
      counters[name.substr(kPrefix.size())] += value;
  }
  return counters;
}

void LocalMount::require_running() const {
  if (cluster_test::is_process_running(daemons_.back().current_pid)) return;
  throw ViolationError(
      "no-crash",
      fmt::format("the daemon of {} has exited. Its log ends with:\n{}", link_path_.string(),
                  cluster_test::run_command({"tail", "-n5", log_path_}).output));
}

}  // namespace tetherfs::black_box
