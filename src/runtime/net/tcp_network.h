#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "runtime/epoll_event_loop.h"
#include "runtime/file_descriptor.h"
#include "runtime/log_throttle.h"
#include "runtime/net/connection_budget.h"
#include "runtime/net/host_resolver.h"
#include "runtime/net/network.h"

namespace tetherfs::runtime {

class TlsContext;
class TlsSession;

// The real network of one event loop: TLS over TCP. Destroy its connections and then it, on the
// loop or after the loop has finished, and before the loop itself. An address is "host:port" or
// "[IPv6 address]:port".
class TcpNetwork final : public Network {
 public:
  // The networks of a process may share `tls_context` and `budget`.
  TcpNetwork(EpollEventLoop& loop, std::shared_ptr<TlsContext> tls_context,
             std::shared_ptr<ConnectionBudget> budget = std::make_shared<ConnectionBudget>())
      : loop_(loop), tls_context_(std::move(tls_context)), budget_(std::move(budget)) {}

  // An address that is malformed or cannot be resolved is reported through on_close.
  [[nodiscard]] std::unique_ptr<Connection> connect(const std::string& address,
                                                    ShardIndex shard) override;
  // Inbound connections are closed while `handler` is empty.
  void set_accept_handler(AcceptHandler handler) override;
  void add_trust_policy(const TrustPolicy& policy) override;
  [[nodiscard]] Principal get_principal() const override;

  // Thread-safe. Passes the accepted socket `descriptor`, whose `session` is established, to the
  // accept handler on this network's loop.
  void adopt_socket(FileDescriptor descriptor, std::unique_ptr<TlsSession> session);

  // Links the networks that share a budget into a ring, before their loops run. One that has no
  // client to displace asks the next.
  void set_next_network(TcpNetwork& network) { next_network_ = &network; }

  // Call before the loops run. `network` accepts this shard's connections that carry bulk data.
  void set_transfer_network(TcpNetwork& network) { transfer_network_ = &network; }
  // Returns the network that accepts a connection for `shard`, which is congruent to this one's.
  [[nodiscard]] TcpNetwork& select_network(ShardIndex shard) {
    return shard >= kFirstTransferShard ? *transfer_network_ : *this;
  }

  [[nodiscard]] const std::shared_ptr<TlsContext>& get_tls_context() const { return tls_context_; }

  // Changes the limit of the ConnectionBudget, and closes the clients' connections that exceed it
  // in any network of that budget. Thread-safe.
  void set_max_connections(std::size_t max_connections);

 private:
  class TcpConnection;

  // Returns whether the connection of `permit` may stay open.
  [[nodiscard]] bool enforce_budget(const ConnectionPermit& permit);
  void displace_client(const TcpNetwork* first_network);
  void log_shortage(std::string_view message);

  EpollEventLoop& loop_;
  std::shared_ptr<TlsContext> tls_context_;
  AcceptHandler accept_handler_;
  std::shared_ptr<ConnectionBudget> budget_;
  TcpNetwork* next_network_ = this;
  TcpNetwork* transfer_network_ = this;
  HostResolver resolver_{loop_};
  LogThrottle shortage_log_;
  absl::flat_hash_set<TcpConnection*> connections_;
  std::size_t revoked_count_ = 0;  // When connections_ was last checked.
};

}  // namespace tetherfs::runtime
