#pragma once

#include <memory>
#include <string>

#include "runtime/asio_event_loop.h"
#include "runtime/file_descriptor.h"
#include "runtime/network.h"

namespace tetherfs::runtime {

// The real network of one event loop. Destroy it and its connections on the loop, or after the loop
// has finished, and before the loop itself. An address is "host:port" or "[IPv6 address]:port".
class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(AsioEventLoop& loop) : loop_(loop) {}

  // An address that is malformed or cannot be resolved is reported through on_close.
  [[nodiscard]] std::unique_ptr<Connection> connect(const std::string& address,
                                                    ShardIndex shard) override;
  // Inbound connections are closed while `handler` is empty.
  void set_accept_handler(AcceptHandler handler) override;

  // Thread-safe. Passes the accepted socket `descriptor`, whose preamble has been read, to the
  // accept handler on this network's loop.
  void adopt_socket(FileDescriptor descriptor);

 private:
  AsioEventLoop& loop_;
  AcceptHandler accept_handler_;
};

}  // namespace tetherfs::runtime
