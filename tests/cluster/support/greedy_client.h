#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <string>

#include "base/ids.h"
#include "cluster/support/test_cluster.h"
#include "protocol/rpc.pb.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/net/tcp_network.h"
#include "runtime/timer.h"

namespace tetherfs::cluster_test {

// Sends requests to one server of a test's cluster as fast as it reads them, without waiting for
// responses, until it is destroyed. It opens a connection again if the server closes it.
class GreedyClient {
 public:
  struct Options {
    int server = 1;
    int connection_count = 1;
    bool reads_responses = true;
    // Runs on the client's thread. The argument counts the requests from 1.
    std::function<proto::Request(std::uint64_t)> make_request;
  };

  GreedyClient(const TestCluster& cluster, Options options);
  ~GreedyClient();

 private:
  struct Stream final : runtime::ConnectionHandler {
    void on_frame(std::string_view /*frame*/) override {}
    void on_close() override { connection.reset(); }

    std::unique_ptr<runtime::Connection> connection;
  };

  void fill_queues();

  Options options_;
  std::string address_;
  FileSystemId file_system_;
  std::uint64_t request_count_ = 0;
  runtime::EpollEventLoop loop_;
  runtime::TcpNetwork network_;
  std::list<Stream> streams_;
  runtime::Timer timer_{loop_};
};

}  // namespace tetherfs::cluster_test
