#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "cluster/test_cluster.h"
#include "protocol/rpc.pb.h"
#include "runtime/asio_event_loop.h"
#include "runtime/tcp_listener.h"
#include "runtime/tcp_network.h"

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

    [[nodiscard]] int get_sender() const { return is_from_opener ? opener : server; }
    [[nodiscard]] int get_receiver() const { return is_from_opener ? server : opener; }
  };
  using Filter = std::function<bool(const Frame&)>;

  // Stops the cluster, takes over each server's address, and configures the server for the same
  // port of 127.0.0.2. The caller starts the cluster again.
  explicit ClusterProxy(const TestCluster& cluster);
  ~ClusterProxy();

  // Discards the frames for which `filter` returns true, in both directions. It runs on the
  // proxy's thread.
  void discard_frames(Filter filter);
  // Cuts `server` off from the other servers. Clients still reach it.
  void isolate_server(int server);
  void heal();

 private:
  class Relay;

  void add_outbound_network(const std::shared_ptr<runtime::TlsContext>& key);
  [[nodiscard]] bool is_discarded(const Frame& frame);

  std::mutex mutex_;  // Guards `filter_`.
  Filter filter_;
  runtime::AsioEventLoop loop_;
  std::list<runtime::TcpNetwork> networks_;  // One per server and shard.
  // By the role and server id of the opener.
  std::map<std::pair<runtime::Role, ServerId>, runtime::TcpNetwork> outbound_networks_;
  std::list<runtime::TcpListener> listeners_;
  std::list<Relay> relays_;
};

}  // namespace tetherfs::cluster_test
