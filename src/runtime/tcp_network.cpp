#include "runtime/tcp_network.h"

#include "runtime/tcp_stream.h"
#include "runtime/tls_session.h"

namespace tetherfs::runtime {

class TcpNetwork::TcpConnection final : public Connection {
 public:
  TcpConnection(TcpNetwork& network, std::unique_ptr<TlsSession> session)
      : network_(network), stream_(std::make_shared<TcpStream>(network.loop_, std::move(session))) {
    network_.streams_.insert(stream_.get());
  }
  TcpConnection(const TcpConnection&) = delete;
  TcpConnection& operator=(const TcpConnection&) = delete;
  ~TcpConnection() override {
    network_.streams_.erase(stream_.get());
    stream_->close();
  }

  [[nodiscard]] TcpStream& get_stream() const { return *stream_; }

  void start(ConnectionHandler& handler) override { stream_->start(handler); }
  void send_in_place(std::size_t size, FrameWriter write_frame) override {
    stream_->send_in_place(size, write_frame);
  }
  std::size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  std::size_t get_input_buffer_bytes() const override { return stream_->get_input_buffer_bytes(); }
  void set_receive_paused(bool is_paused) override { stream_->set_receive_paused(is_paused); }
  Principal get_peer() const override { return stream_->get_peer(); }
  std::string get_refusal() const override { return stream_->get_refusal(); }

 private:
  TcpNetwork& network_;
  std::shared_ptr<TcpStream> stream_;
};

std::unique_ptr<Connection> TcpNetwork::connect(const std::string& address, ShardIndex shard) {
  auto connection = std::make_unique<TcpConnection>(
      *this, std::make_unique<TlsSession>(tls_context_, TlsSession::Side::kOpener));
  connection->get_stream().connect(address, shard);
  return connection;
}

void TcpNetwork::set_accept_handler(AcceptHandler handler) { accept_handler_ = std::move(handler); }

void TcpNetwork::add_trust_policy(const TrustPolicy& policy) {
  tls_context_->add_trust_policy(policy);
  const std::size_t revoked_count = tls_context_->get_revoked_count();
  if (std::exchange(revoked_count_, revoked_count) == revoked_count) return;
  for (TcpStream* stream : streams_) stream->fail_if_revoked();
}

void TcpNetwork::adopt_socket(FileDescriptor descriptor, std::unique_ptr<TlsSession> session) {
  loop_.post([this, descriptor = std::move(descriptor), session = std::move(session)]() mutable {
    // The key may have been revoked since the handshake verified it.
    if (!accept_handler_ || session->is_peer_revoked()) return;
    auto connection = std::make_unique<TcpConnection>(*this, std::move(session));
    connection->get_stream().adopt(std::move(descriptor));
    accept_handler_(std::move(connection));
  });
}

}  // namespace tetherfs::runtime
