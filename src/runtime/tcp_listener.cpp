#include "runtime/tcp_listener.h"

#include <sys/socket.h>

#include <cerrno>
#include <cstring>
#include <utility>

#include <absl/container/btree_map.h>
#include <asio/read.hpp>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "runtime/tcp_address.h"
#include "runtime/tcp_format.h"
#include "runtime/tcp_stream.h"
#include "runtime/timer.h"
#include "tetherfs/result.h"

namespace tetherfs::runtime {
namespace {

using asio::ip::tcp;

// A burst of connections yields to the loop's other work after this many.
constexpr int kMaxAcceptsPerWakeup = 64;
// The delay after accept fails for lack of descriptors or memory.
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(20);

tcp::acceptor open_acceptor(asio::io_context& io_context, const std::string& address) {
  const auto make_error = [&](std::string_view cause) {
    return SetupError(fmt::format("cannot listen on {}: {}", address, cause));
  };
  const std::optional<TcpAddress> parsed = parse_tcp_address(address);
  if (!parsed) throw make_error("expected host:port");

  std::error_code error;
  const auto results = tcp::resolver(io_context)
                           .resolve(parsed->host, std::to_string(parsed->port),
                                    tcp::resolver::numeric_service, error);
  if (error) throw make_error(error.message());

  const tcp::endpoint endpoint = *results.begin();
  tcp::acceptor acceptor(io_context);
  error = assign_descriptor(acceptor, create_tcp_socket(endpoint));
  if (error || acceptor.bind(endpoint, error) || acceptor.listen(SOMAXCONN, error)) {
    throw make_error(error.message());
  }
  return acceptor;
}

// An accepted connection whose preamble has not arrived.
struct PendingConnection {
  explicit PendingConnection(AsioEventLoop& loop)
      : socket(loop.get_io_context().get_executor()), timeout(loop) {}

  TcpSocket socket;
  Timer timeout;
  Preamble preamble;
};

}  // namespace

// Pending operations share its ownership, so it outlives the TcpListener.
class TcpListener::Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  Acceptor(AsioEventLoop& loop, const std::string& address, std::vector<TcpNetwork*> shards,
           ListenerOptions options)
      : loop_(loop),
        acceptor_(open_acceptor(loop.get_io_context(), address)),
        port_(acceptor_.local_endpoint().port()),
        shards_(std::move(shards)),
        options_(options),
        retry_timer_(loop) {}

  [[nodiscard]] std::uint16_t get_port() const { return port_; }

  void wait_for_connections() {
    acceptor_.async_wait(tcp::acceptor::wait_read,
                         [self = shared_from_this()](std::error_code /*error*/) {
                           if (self->acceptor_.is_open()) self->accept_connections();
                         });
  }

  void close() {
    acceptor_ = tcp::acceptor(acceptor_.get_executor());
    retry_timer_.cancel();
    while (!pending_.empty()) discard(pending_.begin()->first);
  }

 private:
  // Calls accept4 directly, because Asio's accept does not set close-on-exec.
  void accept_connections() {
    for (int accept_count = 0; accept_count < kMaxAcceptsPerWakeup; ++accept_count) {
      FileDescriptor descriptor(
          ::accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (descriptor.is_open()) {
        read_preamble(std::move(descriptor));
      } else if (errno == EAGAIN) {
        is_failure_logged_ = false;
        break;
      } else if (errno != ECONNABORTED && errno != EINTR) {
        return retry_later(errno);
      }
    }
    wait_for_connections();
  }

  void retry_later(int error_number) {
    if (!std::exchange(is_failure_logged_, true)) {
      spdlog::warn("cannot accept a connection on port {}: {}", port_, std::strerror(error_number));
    }
    retry_timer_.start_after(kAcceptRetryDelay, [this] { accept_connections(); });
  }

  void read_preamble(FileDescriptor descriptor) {
    auto connection = std::make_shared<PendingConnection>(loop_);
    if (assign_descriptor(connection->socket, std::move(descriptor))) return;

    const std::uint64_t id = ++last_id_;
    pending_.emplace(id, connection);
    connection->timeout.start_after(options_.preamble_timeout, [this, id] { discard(id); });
    asio::async_read(
        connection->socket, asio::buffer(&connection->preamble, sizeof(Preamble)),
        [self = shared_from_this(), connection, id](std::error_code error, std::size_t /*size*/) {
          if (!error && connection->socket.is_open()) self->pass_to_shard(*connection);
          self->discard(id);
        });
    if (pending_.size() > options_.max_pending_connections) discard(pending_.begin()->first);
  }

  void pass_to_shard(PendingConnection& connection) {
    const Preamble& preamble = connection.preamble;
    if (preamble.magic != kPreambleMagic) return;
    if (preamble.transport_version.get() != kTransportVersion) {
      spdlog::warn("refused a connection with transport version {}: this server has version {}",
                   preamble.transport_version.get(), kTransportVersion);
      return;
    }
    TcpNetwork& network = *shards_[preamble.shard.get() % shards_.size()];
    network.adopt_socket(FileDescriptor(connection.socket.release()));
  }

  void discard(std::uint64_t id) {
    const auto node = pending_.extract(id);
    if (!node) return;
    PendingConnection& connection = *node.mapped();
    connection.timeout.cancel();
    connection.socket = TcpSocket(connection.socket.get_executor());
  }

  AsioEventLoop& loop_;
  tcp::acceptor acceptor_;
  std::uint16_t port_;
  std::vector<TcpNetwork*> shards_;
  ListenerOptions options_;
  Timer retry_timer_;
  bool is_failure_logged_ = false;
  std::uint64_t last_id_ = 0;
  absl::btree_map<std::uint64_t, std::shared_ptr<PendingConnection>> pending_;
};

TcpListener::TcpListener(AsioEventLoop& loop, const std::string& address,
                         std::vector<TcpNetwork*> shards, ListenerOptions options) {
  check(!shards.empty(), "a listener has at least one shard");
  acceptor_ = std::make_shared<Acceptor>(loop, address, std::move(shards), options);
  acceptor_->wait_for_connections();
}

TcpListener::~TcpListener() { acceptor_->close(); }

std::uint16_t TcpListener::get_port() const { return acceptor_->get_port(); }

}  // namespace tetherfs::runtime
