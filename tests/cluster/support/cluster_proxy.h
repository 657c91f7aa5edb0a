#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "cluster/support/test_cluster.h"
#include "protocol/rpc.pb.h"

namespace tetherfs::cluster_test {

// Relays all TCP traffic of a cluster, and silently discards the frames that a filter selects.
// It ends TLS on both sides with the cluster's own keys.
class ClusterProxy {
 public:
  struct Frame {
    int opener;  // The server that opened the connection, or 0 for a client.
    int server;  // The server that accepted it.
    bool is_from_opener;
    const proto::Envelope& envelope;
    std::optional<std::size_t> host_index;  // Of an opener with a config from add_client_host.

    [[nodiscard]] int get_sender() const { return is_from_opener ? opener : server; }
    [[nodiscard]] int get_receiver() const { return is_from_opener ? server : opener; }
  };
  using Filter = std::function<bool(const Frame&)>;
  using DelayFunction = std::function<std::chrono::nanoseconds(const Frame&)>;

  // Stops the cluster, takes over each server's address, and configures the server for the same
  // port of 127.0.0.2. The caller starts the cluster again.
  explicit ClusterProxy(const TestCluster& cluster);
  ~ClusterProxy();

  // Discards the frames for which `filter` returns true, in both directions. It runs on
  // one of the proxy's threads at a time.
  void discard_frames(Filter filter);
  // Holds each frame for the time that `get_delay` returns, and keeps the order of a connection.
  void delay_frames(DelayFunction get_delay);
  // Returns the path of a client config with addresses of its own, so that a filter can tell its
  // users from other clients. Their host index is the number of earlier calls. Not thread-safe.
  [[nodiscard]] std::filesystem::path add_client_host();
  // Cuts `server` off from the other servers. Clients still reach it.
  void isolate_server(int server);
  void heal();
  // While false, connections to `server` are refused, like those to a stopped process. Otherwise
  // each attempt to reach a stopped server costs a handshake.
  void set_listening(int server, bool is_listening);

 private:
  class Port;

  // Returns nothing for a frame that is discarded.
  [[nodiscard]] std::optional<std::chrono::nanoseconds> get_delay(const Frame& frame);

  const TestCluster& cluster_;
  std::mutex mutex_;  // Guards `filter_` and `get_delay_`.
  Filter filter_;
  DelayFunction get_delay_;
  std::size_t host_count_ = 0;
  std::vector<std::unique_ptr<Port>> ports_;
};

}  // namespace tetherfs::cluster_test
