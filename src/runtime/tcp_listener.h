#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "runtime/asio_event_loop.h"
#include "runtime/tcp_network.h"

namespace tetherfs::runtime {

struct ListenerOptions {
  // A connection that has not sent its preamble within this time is closed.
  Duration preamble_timeout = std::chrono::seconds(5);
  // Above this number of connections without a preamble, the oldest is closed.
  std::size_t max_pending_connections = 4096;
};

// A server's only port. Reads each connection's preamble on `loop`, which may also be a shard's
// loop, and passes the socket to the shard that the preamble names. Destroy it on `loop`, or after
// `loop` has finished.
class TcpListener {
 public:
  // Binds `address` and listens. Port 0 selects a free port. Throws SetupError with the address and
  // the cause. shards[i] is the network of shard i, and must outlive the loops' last callbacks.
  TcpListener(AsioEventLoop& loop, const std::string& address, std::vector<TcpNetwork*> shards,
              ListenerOptions options = {});
  TcpListener(const TcpListener&) = delete;
  TcpListener& operator=(const TcpListener&) = delete;
  ~TcpListener();

  [[nodiscard]] std::uint16_t get_port() const;

 private:
  class Acceptor;

  std::shared_ptr<Acceptor> acceptor_;
};

}  // namespace tetherfs::runtime
