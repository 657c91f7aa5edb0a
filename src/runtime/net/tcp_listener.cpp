#include "runtime/net/tcp_listener.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "runtime/net/admission_queue.h"
#include "runtime/net/tcp_socket.h"

namespace tetherfs::runtime {
namespace {

// A burst of connections yields to the loop's other work after this many.
constexpr int kMaxAcceptsPerWakeup = 64;
// The delay after accept fails for lack of descriptors or memory.
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(20);

FileDescriptor open_listening_socket(const std::string& address) {
  FileDescriptor socket = bind_tcp_socket(address);
  if (listen(socket.get(), SOMAXCONN) != 0) throw_listen_error(address, std::strerror(errno));
  return socket;
}

}  // namespace

ListenerOptions ListenerOptions::clamp_to_descriptor_limit(std::size_t descriptor_limit) const {
  return {.authentication_timeout = authentication_timeout,
          .max_pending_connections = std::min(max_pending_connections, descriptor_limit / 10),
          .max_handshakes = std::min(max_handshakes, descriptor_limit / 16)};
}

TcpListener::TcpListener(EpollEventLoop& loop, const std::string& address,
                         std::vector<TcpNetwork*> shards, ListenerOptions options)
    : socket_(open_listening_socket(address)),
      port_(get_local_address(socket_).port),
      watcher_(loop, socket_.get(), {.is_readable = true},
               [this](Readiness /*readiness*/) { accept_connections(); }),
      retry_timer_(loop) {
  check(!shards.empty(), "a listener has at least one shard");
  admission_queue_ = std::make_shared<AdmissionQueue>(loop, std::move(shards), options);
}

TcpListener::~TcpListener() { admission_queue_->close(); }

void TcpListener::accept_connections() {
  for (int accept_count = 0; accept_count < kMaxAcceptsPerWakeup; ++accept_count) {
    FileDescriptor descriptor(
        ::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (descriptor.is_open()) {
      is_failure_logged_ = false;
      admission_queue_->add_connection(std::move(descriptor));
    } else if (errno == EAGAIN) {
      return;
    } else if (errno != ECONNABORTED && errno != EINTR) {
      return retry_later(errno);
    }
  }
}

void TcpListener::retry_later(int error_number) {
  if (!std::exchange(is_failure_logged_, true)) {
    spdlog::warn("cannot accept a connection on port {}: {}", port_, std::strerror(error_number));
  }
  watcher_.set_interest({});
  retry_timer_.start_after(kAcceptRetryDelay,
                           [this] { watcher_.set_interest({.is_readable = true}); });
}

}  // namespace tetherfs::runtime
