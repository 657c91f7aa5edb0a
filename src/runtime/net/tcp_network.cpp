#include "runtime/net/tcp_network.h"

#include "base/logger.h"
#include "runtime/descriptor_limit.h"
#include "runtime/net/tcp_stream.h"
#include "runtime/tls/tls_session.h"

namespace tetherfs::runtime {
namespace {

using Decision = ConnectionPermit::Decision;

bool is_client(const TlsSession& session) {
  const std::optional<Certificate>& peer = session.get_peer();
  return peer && peer->get_subject().principal.role == Role::kClient;
}

}  // namespace

class TcpNetwork::TcpConnection final : public Connection {
 public:
  TcpConnection(TcpNetwork& network, std::unique_ptr<TlsSession> session, ConnectionPermit permit)
      : network_(network),
        permit_(std::move(permit)),
        is_displaceable_(is_client(*session)),
        stream_(std::make_shared<TcpStream>(network.loop_, std::move(session))) {
    network_.connections_.insert(this);
  }
  TcpConnection(const TcpConnection&) = delete;
  TcpConnection& operator=(const TcpConnection&) = delete;
  ~TcpConnection() override {
    if (const std::optional<SocketAddress>& unanswered = stream_->get_pending_address()) {
      network_.resolver_.demote_result(address_, *unanswered);
    }
    network_.connections_.erase(this);
    stream_->close();
  }

  [[nodiscard]] TcpStream& get_stream() const { return *stream_; }

  void connect(const std::string& address, ShardIndex shard) {
    if (!network_.enforce_budget(permit_)) return stream_->fail("too many connections");
    address_ = address;
    on_resolved_ = std::make_shared<HostResolver::Handler>(
        [this, shard](std::vector<SocketAddress> candidates) {
          report_connect_error(stream_->connect(std::move(candidates), shard));
        });
    network_.resolver_.resolve_address(address, on_resolved_);
  }

  // Closes the connection if it is a client's and has not been displaced yet. Returns whether it
  // did.
  bool try_displace() {
    if (!std::exchange(is_displaceable_, false)) return false;
    stream_->fail("a server or an admin needs the descriptor");
    permit_.release();
    return true;
  }

  void start(ConnectionHandler& handler) override { stream_->start(handler); }
  void send_parts(std::string_view prefix, const std::shared_ptr<BorrowedBytes>& body,
                  std::string_view suffix) override {
    stream_->send_parts(prefix, body, suffix);
  }
  void send_in_place(std::size_t size, FrameWriter write_frame) override {
    stream_->send_in_place(size, write_frame);
  }
  std::size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  std::size_t get_input_buffer_bytes() const override { return stream_->get_input_buffer_bytes(); }
  void set_low_priority(bool has_low_priority) override {
    stream_->set_low_priority(has_low_priority);
  }
  void set_receive_paused(bool is_paused) override { stream_->set_receive_paused(is_paused); }
  Principal get_peer() const override { return stream_->get_peer(); }
  bool is_own_key_revoked() const override { return stream_->is_own_key_revoked(); }
  std::string get_refusal() const override {
    if (permit_.get_decision() != Decision::kReportRefusal) return stream_->get_refusal();
    return fmt::format(
        "the descriptor limit (RLIMIT_NOFILE) of the server admits no client beyond {} connections",
        network_.budget_->get_client_limit());
  }

 private:
  void report_connect_error(std::error_code error) {
    if (is_descriptor_shortage(error)) {
      network_.log_shortage(fmt::format("cannot connect to {}: too many open files", address_));
    } else if (error == std::errc::address_not_available &&
               network_.shortage_log_.try_acquire(network_.loop_.get_monotonic_time())) {
      get_logger().error(
          "cannot connect to {}: no local port or address is available (EADDRNOTAVAIL); widen "
          "net.ipv4.ip_local_port_range if its ports are in use",
          address_);
    }
  }

  TcpNetwork& network_;
  ConnectionPermit permit_;
  bool is_displaceable_;
  std::shared_ptr<TcpStream> stream_;
  std::string address_;  // Of an outbound connection.
  std::shared_ptr<HostResolver::Handler> on_resolved_;
};

std::unique_ptr<Connection> TcpNetwork::connect(const std::string& address, ShardIndex shard) {
  auto session = std::make_unique<TlsSession>(tls_context_, TlsSession::Side::kOpener);
  session->set_server_address(address);
  auto connection = std::make_unique<TcpConnection>(*this, std::move(session),
                                                    ConnectionPermit(budget_, /*is_client=*/false));
  connection->connect(address, shard);
  return connection;
}

void TcpNetwork::set_accept_handler(AcceptHandler handler) { accept_handler_ = std::move(handler); }

Principal TcpNetwork::get_principal() const { return tls_context_->get_principal(); }

void TcpNetwork::add_trust_policy(const TrustPolicy& policy) {
  tls_context_->add_trust_policy(policy);
  const std::size_t revoked_count = tls_context_->get_revoked_count();
  if (std::exchange(revoked_count_, revoked_count) == revoked_count) return;
  for (const TcpConnection* connection : connections_) connection->get_stream().fail_if_revoked();
}

void TcpNetwork::adopt_socket(FileDescriptor descriptor, std::unique_ptr<TlsSession> session) {
  ConnectionPermit permit(budget_, is_client(*session));
  if (permit.get_decision() == Decision::kClose) {
    descriptor = {};
    permit.release();
  }
  loop_.post([this, descriptor = std::move(descriptor), session = std::move(session),
              permit = std::move(permit)]() mutable {
    // The key may have been revoked since the handshake verified it.
    if (!accept_handler_ || session->is_peer_revoked() || !enforce_budget(permit)) return;
    auto connection = std::make_unique<TcpConnection>(*this, std::move(session), std::move(permit));
    connection->get_stream().adopt(std::move(descriptor));
    accept_handler_(std::move(connection));
  });
}

bool TcpNetwork::enforce_budget(const ConnectionPermit& permit) {
  if (permit.get_decision() == Decision::kAdmit) return true;
  log_shortage(fmt::format("refusing connections: {} of at most {} are open",
                           budget_->connection_count.load(), budget_->max_connections.load()));
  if (permit.get_decision() == Decision::kDisplaceClient) displace_client(this);
  return permit.get_decision() != Decision::kClose;
}

void TcpNetwork::set_max_connections(std::size_t max_connections) {
  if (budget_->max_connections.exchange(max_connections) <= max_connections) return;
  loop_.post([this] {
    for (std::size_t count = budget_->connection_count; count > budget_->get_client_limit();
         --count)
      displace_client(this);
  });
}

void TcpNetwork::displace_client(const TcpNetwork* first_network) {
  for (TcpConnection* connection : connections_) {
    if (connection->try_displace()) return;
  }
  if (next_network_ == first_network) return;
  next_network_->loop_.post(
      [next = next_network_, first_network] { next->displace_client(first_network); });
}

void TcpNetwork::log_shortage(std::string_view message) {
  if (!shortage_log_.try_acquire(loop_.get_monotonic_time())) return;
  get_logger().error("{}; raise the hard descriptor limit (RLIMIT_NOFILE) of this process",
                     message);
}

}  // namespace tetherfs::runtime
