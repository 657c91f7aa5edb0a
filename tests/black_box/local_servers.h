#pragma once

#include <chrono>
#include <deque>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "black_box/options.h"
#include "cluster/support/cluster_proxy.h"
#include "cluster/support/process.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::black_box {

// The server processes of a new cluster on this machine, and the network between them. Servers are
// numbered from 1 and log to the output directory. Threads may work on different servers at once.
// A method that needs a running server throws ViolationError if that server has crashed.
class LocalServers {
 public:
  // A sender and a receiver. Either may be kClients or the node of one client host.
  using Link = std::pair<int, int>;
  static constexpr int kClients = 0;
  // After this long, the cluster replaces the replicas of an unreachable server.
  static constexpr std::chrono::seconds kLostServerTimeout{5};

  explicit LocalServers(const Options& options);

  [[nodiscard]] const cluster_test::TestCluster& get_cluster() const { return cluster_; }

  // Returns the client config of a new host, whose index is the number of earlier calls.
  [[nodiscard]] std::filesystem::path add_client_host() { return proxy_.add_client_host(); }
  [[nodiscard]] static int get_host_node(std::size_t host_index) {
    return -1 - static_cast<int>(host_index);
  }

  // Returns before the server answers.
  void start_server(int server, int core_count);
  // Sends SIGKILL to all `servers` at once, and returns when they have exited.
  void kill_servers(const std::vector<int>& servers);
  // Sends SIGTERM, and requires the exit status 0.
  void terminate_server(int server);
  void send_signal(int server, int signal) const;
  void require_running(int server) const;
  void set_clock_skew(int server, std::chrono::seconds skew) const;

  // These need a stopped server. Only the latest copy of each server's data is kept.
  void erase_data(int server) const;
  void save_data_copy(int server) const;
  [[nodiscard]] bool has_data_copy(int server) const;
  void restore_data_copy(int server) const;

  // A link discards every frame until each block_links that named it has been undone.
  void block_links(const std::vector<Link>& links);
  void unblock_links(const std::vector<Link>& links);
  // Clients get no pushed recall, callback or change while there are more calls of the first.
  void begin_notification_loss();
  void end_notification_loss();
  // Frames from the servers to `receiver` arrive late, in order. The delay grows to 900 ms at half
  // the rate of time, so that no connection is silent for long.
  void begin_inbound_delay(int receiver);
  void end_inbound_delay(int receiver);

 private:
  [[nodiscard]] std::filesystem::path get_path(int server, const char* name) const;
  [[nodiscard]] std::filesystem::path get_log_path(int server) const;
  void update_filter();

  std::filesystem::path output_directory_;
  cluster_test::TestCluster cluster_;
  cluster_test::ClusterProxy proxy_;
  std::deque<std::optional<cluster_test::Process>> processes_;  // By server id.
  std::mutex links_mutex_;
  std::multiset<Link> blocked_links_;
  int notification_loss_count_ = 0;
  std::map<int, std::chrono::steady_clock::time_point> delay_starts_;  // By receiver.
};

}  // namespace tetherfs::black_box
