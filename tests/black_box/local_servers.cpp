#include "black_box/local_servers.h"

#include <csignal>
#include <string>

#include <fmt/core.h>

#include "black_box/admin_client.h"
#include "black_box/features.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::black_box {
namespace {

namespace fs = std::filesystem;
using cluster_test::Arguments;
using Frame = cluster_test::ClusterProxy::Frame;

constexpr std::chrono::milliseconds kMaxFrameDelay{900};

// Names a client by the node of its host, if it has one.
LocalServers::Link get_link(const Frame& frame) {
  const int opener =
      frame.host_index ? LocalServers::get_host_node(*frame.host_index) : frame.opener;
  return frame.is_from_opener ? std::pair(opener, frame.server) : std::pair(frame.server, opener);
}

// Short periods make numbers recycle and replicas move within a run.
Arguments make_format_options(const Options& options) {
  return {fmt::format("--replicas={}", options.replica_count),
          fmt::format("--partitions={}", options.partition_count),
          fmt::format("--object-number-bits={}", options.object_number_bits),
          fmt::format("--orphan-grace-seconds={}", options.orphan_grace_seconds),
          fmt::format("--lock-lease-seconds={}", options.lock_lease_seconds),
          fmt::format("--lost-server-seconds={}", LocalServers::kLostServerTimeout.count())};
}

// Returns `cluster`. The proxy stops it, and loads its client key.
cluster_test::TestCluster& configure_cluster(cluster_test::TestCluster& cluster,
                                             const Options& options) {
  if (options.has_all_features) enable_features(cluster);
  return cluster;
}

}  // namespace

LocalServers::LocalServers(const Options& options)
    : output_directory_(options.output_directory),
      cluster_(options.server_count, make_format_options(options)),
      proxy_(configure_cluster(cluster_, options)),
      processes_(options.server_count + 1) {
  for (int server = 1; server <= options.server_count; ++server) {
    // A short log makes a returning server need snapshots.
    cluster_test::set_config_value(cluster_, server, "wal_mebibytes", "16");
    cluster_test::set_config_value(cluster_, server, "cache_mebibytes", "64");
    set_clock_skew(server, {});
    start_server(server, 2);
  }
}

fs::path LocalServers::get_path(int server, const char* name) const {
  return cluster_.get_server_directory(server) / name;
}

fs::path LocalServers::get_log_path(int server) const {
  return output_directory_ / fmt::format("server-{}.log", server);
}

void LocalServers::start_server(int server, int core_count) {
  cluster_test::set_config_value(cluster_, server, "cores", std::to_string(core_count));
  Arguments command = cluster_test::make_server_command(cluster_, server);
  command.insert(command.begin(), {"env", cluster_test::make_preload_variable("skewed_clock"),
                                   "CLOCK_SKEW_FILE=" + get_path(server, "clock-skew").string()});
  processes_[server].emplace(cluster_test::redirect_output(command, get_log_path(server)));
  proxy_.set_listening(server, true);
}

void LocalServers::kill_servers(const std::vector<int>& servers) {
  for (const int server : servers) send_signal(server, SIGKILL);
  for (const int server : servers) proxy_.set_listening(server, false);
  for (const int server : servers) processes_[server].reset();
}

void LocalServers::terminate_server(int server) {
  send_signal(server, SIGTERM);
  const int exit_status = processes_[server]->wait_for_exit().exit_status;
  processes_[server].reset();
  proxy_.set_listening(server, false);
  if (exit_status == 0) return;
  throw ViolationError("no-crash", fmt::format("server {} exited with status {} after SIGTERM",
                                               server, exit_status));
}

void LocalServers::send_signal(int server, int signal) const {
  require_running(server);
  kill(processes_[server]->get_pid(), signal);
}

void LocalServers::require_running(int server) const {
  if (processes_[server] && cluster_test::is_process_running(processes_[server]->get_pid())) return;
  throw ViolationError(
      "no-crash",
      fmt::format("server {} has exited. Its log ends with:\n{}", server,
                  cluster_test::run_command({"tail", "-n5", get_log_path(server)}).output));
}

void LocalServers::set_clock_skew(int server, std::chrono::seconds skew) const {
  cluster_test::set_clock_skew(get_path(server, "clock-skew"), skew);
}

void LocalServers::erase_data(int server) const { fs::remove_all(get_path(server, "data")); }

void LocalServers::save_data_copy(int server) const {
  fs::remove_all(get_path(server, "data-copy"));
  fs::copy(get_path(server, "data"), get_path(server, "data-copy"), fs::copy_options::recursive);
}

bool LocalServers::has_data_copy(int server) const {
  return fs::exists(get_path(server, "data-copy"));
}

void LocalServers::restore_data_copy(int server) const {
  erase_data(server);
  fs::rename(get_path(server, "data-copy"), get_path(server, "data"));
}

void LocalServers::block_links(const std::vector<Link>& links) {
  const std::scoped_lock lock(links_mutex_);
  blocked_links_.insert(links.begin(), links.end());
  update_filter();
}

void LocalServers::unblock_links(const std::vector<Link>& links) {
  const std::scoped_lock lock(links_mutex_);
  for (const Link& link : links) blocked_links_.erase(blocked_links_.find(link));
  update_filter();
}

void LocalServers::begin_notification_loss() {
  const std::scoped_lock lock(links_mutex_);
  ++notification_loss_count_;
  update_filter();
}

void LocalServers::end_notification_loss() {
  const std::scoped_lock lock(links_mutex_);
  --notification_loss_count_;
  update_filter();
}

void LocalServers::begin_inbound_delay(int receiver) {
  const std::scoped_lock lock(links_mutex_);
  delay_starts_[receiver] = std::chrono::steady_clock::now();
  update_filter();
}

void LocalServers::end_inbound_delay(int receiver) {
  const std::scoped_lock lock(links_mutex_);
  delay_starts_.erase(receiver);
  update_filter();
}

void LocalServers::update_filter() {
  proxy_.discard_frames([links = blocked_links_,
                         loses_notifications = notification_loss_count_ > 0](const Frame& frame) {
    return (loses_notifications && frame.envelope.has_notification()) ||
           links.contains({frame.get_sender(), frame.get_receiver()}) ||
           links.contains(get_link(frame));
  });
  proxy_.delay_frames([starts = delay_starts_](const Frame& frame) {
    const auto start = starts.find(get_link(frame).second);
    if (start == starts.end() || frame.get_sender() == kClients) return std::chrono::nanoseconds();
    return std::min<std::chrono::nanoseconds>(
        (std::chrono::steady_clock::now() - start->second) / 2, kMaxFrameDelay);
  });
}

}  // namespace tetherfs::black_box
