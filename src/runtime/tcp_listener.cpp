#include "runtime/tcp_listener.h"

#include <sys/socket.h>

#include <cerrno>
#include <cstring>
#include <utility>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "runtime/admission_queue.h"
#include "runtime/tcp_address.h"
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

  const LookupResult result = look_up_address(*parsed);
  if (!result.error.empty()) throw make_error(result.error);

  const SocketAddress& socket_address = result.socket_addresses.front();
  tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), socket_address.get_data(), socket_address.get_size());
  tcp::acceptor acceptor(io_context);
  std::error_code error =
      assign_descriptor(acceptor, create_tcp_socket(endpoint.protocol().family()));
  if (error || acceptor.bind(endpoint, error) || acceptor.listen(SOMAXCONN, error)) {
    throw make_error(error.message());
  }
  return acceptor;
}

}  // namespace

// Pending operations share its ownership, so it outlives the TcpListener.
class TcpListener::Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  Acceptor(AsioEventLoop& loop, const std::string& address, std::vector<TcpNetwork*> shards,
           ListenerOptions options)
      : acceptor_(open_acceptor(loop.get_io_context(), address)),
        port_(acceptor_.local_endpoint().port()),
        admission_queue_(std::make_shared<AdmissionQueue>(loop, std::move(shards), options)),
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
    admission_queue_->close();
  }

 private:
  // Calls accept4 directly, because Asio's accept does not set close-on-exec.
  void accept_connections() {
    for (int accept_count = 0; accept_count < kMaxAcceptsPerWakeup; ++accept_count) {
      FileDescriptor descriptor(
          ::accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (descriptor.is_open()) {
        admission_queue_->add_connection(std::move(descriptor));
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

  tcp::acceptor acceptor_;
  std::uint16_t port_;
  std::shared_ptr<AdmissionQueue> admission_queue_;
  Timer retry_timer_;
  bool is_failure_logged_ = false;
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
