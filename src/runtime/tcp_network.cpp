#include "runtime/tcp_network.h"

#include <utility>

#include "runtime/tcp_stream.h"

namespace tetherfs::runtime {
namespace {

class TcpConnection final : public Connection {
 public:
  explicit TcpConnection(std::shared_ptr<TcpStream> stream) : stream_(std::move(stream)) {}
  TcpConnection(const TcpConnection&) = delete;
  TcpConnection& operator=(const TcpConnection&) = delete;
  ~TcpConnection() override { stream_->close(); }

  void start(ConnectionHandler& handler) override { stream_->start(handler); }
  void send_in_place(std::size_t size, FrameWriter write_frame) override {
    stream_->send_in_place(size, write_frame);
  }
  std::size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  void set_receive_paused(bool is_paused) override { stream_->set_receive_paused(is_paused); }

 private:
  std::shared_ptr<TcpStream> stream_;
};

}  // namespace

std::unique_ptr<Connection> TcpNetwork::connect(const std::string& address, ShardIndex shard) {
  auto stream = std::make_shared<TcpStream>(loop_);
  stream->connect(address, shard);
  return std::make_unique<TcpConnection>(std::move(stream));
}

void TcpNetwork::set_accept_handler(AcceptHandler handler) { accept_handler_ = std::move(handler); }

void TcpNetwork::adopt_socket(FileDescriptor descriptor) {
  loop_.post([this, descriptor = std::move(descriptor)]() mutable {
    if (!accept_handler_) return;
    auto stream = std::make_shared<TcpStream>(loop_);
    stream->adopt(std::move(descriptor));
    accept_handler_(std::make_unique<TcpConnection>(std::move(stream)));
  });
}

}  // namespace tetherfs::runtime
