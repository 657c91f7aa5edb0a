#include "runtime/tcp_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstring>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "runtime/tcp_address.h"
#include "runtime/tcp_format.h"

namespace tetherfs::runtime {
namespace {

using asio::ip::tcp;

// Keepalive probes release the connections of a host that lost power.
constexpr int kKeepaliveIdleSeconds = 300;

void set_socket_option(int descriptor, int level, int option, int value) {
  ::setsockopt(descriptor, level, option, &value, sizeof value);
}

template <typename T>
void append_bytes(SendBuffer& output, const T& value) {
  std::memcpy(output.append(sizeof value).data(), &value, sizeof value);
}

}  // namespace

FileDescriptor create_tcp_socket(const tcp::endpoint& endpoint) {
  FileDescriptor descriptor(
      ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Outbound sockets need it too: one may hold the port of a local server that is restarting.
  if (descriptor.is_open()) set_socket_option(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  return descriptor;
}

TcpStream::TcpStream(AsioEventLoop& loop)
    : loop_(loop), socket_(loop.get_io_context().get_executor()) {}

void TcpStream::connect(const std::string& address, ShardIndex shard) {
  append_bytes(output_, Preamble{.shard = WireInteger(shard)});
  const std::optional<TcpAddress> parsed = parse_tcp_address(address);
  if (!parsed) return fail("malformed address");

  std::error_code parse_error;
  const asio::ip::address numeric_host = asio::ip::make_address(parsed->host, parse_error);
  if (!parse_error) return connect_to_next({{numeric_host, parsed->port}});

  // Asio calls getaddrinfo on a thread of its own.
  auto resolver = std::make_shared<tcp::resolver>(loop_.get_io_context());
  resolver->async_resolve(parsed->host, std::to_string(parsed->port),
                          tcp::resolver::numeric_service,
                          [self = shared_from_this(), resolver](
                              std::error_code error, const tcp::resolver::results_type& results) {
                            if (error) return self->fail(error.message());
                            self->connect_to_next({results.begin(), results.end()});
                          });
}

void TcpStream::connect_to_next(std::vector<tcp::endpoint> candidates) {
  if (state_ == State::kClosed) return;
  if (candidates.empty()) return fail("no address of the host accepts connections");
  const tcp::endpoint endpoint = candidates.front();
  candidates.erase(candidates.begin());

  socket_ = TcpSocket(socket_.get_executor());
  if (assign_descriptor(socket_, create_tcp_socket(endpoint))) {
    return connect_to_next(std::move(candidates));
  }
  socket_.async_connect(endpoint, [self = shared_from_this(),
                                   rest = std::move(candidates)](std::error_code error) mutable {
    if (error) return self->connect_to_next(std::move(rest));
    self->begin_transfer();
  });
}

void TcpStream::adopt(FileDescriptor descriptor) {
  if (const std::error_code error = assign_descriptor(socket_, std::move(descriptor))) {
    return fail(error.message());
  }
  begin_transfer();
}

void TcpStream::begin_transfer() {
  if (state_ == State::kClosed) return;
  std::error_code error;
  if (socket_.non_blocking(true, error)) return fail(error.message());
  set_socket_option(socket_.native_handle(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket_.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_socket_option(socket_.native_handle(), SOL_SOCKET, SO_KEEPALIVE, 1);
  state_ = State::kOpen;
  flush();
  receive();
}

void TcpStream::start(ConnectionHandler& handler) {
  handler_ = &handler;
  schedule_receive();
}

void TcpStream::set_receive_paused(bool is_paused) {
  if (std::exchange(is_receive_paused_, is_paused) && !is_paused) schedule_receive();
}

void TcpStream::schedule_receive() {
  loop_.defer([self = shared_from_this()] { self->receive(); });
}

// Makes every callback that is due, then reads if more input is acceptable.
void TcpStream::receive() {
  if (handler_ == nullptr) return;
  if (state_ == State::kClosed) return std::exchange(handler_, nullptr)->on_close();
  if (is_read_pending_) return;

  const auto can_receive = [this] { return state_ == State::kOpen && !is_receive_paused_; };
  while (can_receive()) {
    const std::optional<std::string_view> frame = input_.take_frame();
    if (!frame) break;
    handler_->on_frame(*frame);
  }
  if (can_receive() && input_.has_partial_frame()) handler_->on_partial_frame();
  if (!can_receive()) return;
  if (input_.has_oversized_frame()) {
    spdlog::warn("closing a connection: a frame exceeds {} bytes", kMaxFrameBytes);
    return fail("oversized frame");
  }

  is_read_pending_ = true;
  const std::span<char> space = input_.prepare_read();
  socket_.async_read_some(asio::buffer(space.data(), space.size()),
                          [self = shared_from_this()](std::error_code error, std::size_t size) {
                            self->is_read_pending_ = false;
                            if (error) return self->fail(error.message());
                            self->input_.commit_read(size);
                            self->receive();
                          });
}

void TcpStream::send_in_place(std::size_t size, FrameWriter write_frame) {
  check(size <= kMaxFrameBytes, "frame size is at most kMaxFrameBytes");
  if (state_ == State::kClosed) return;
  append_bytes(output_, WireInteger(static_cast<std::uint32_t>(size)));
  write_frame(output_.append(size));
  if (std::exchange(is_flush_pending_, true)) return;
  loop_.defer_until_idle([self = shared_from_this()] { self->flush(); });
}

void TcpStream::flush() {
  if (state_ == State::kClosed) return;
  std::error_code error;
  // Asio passes MSG_NOSIGNAL, and makes no system call for an empty buffer.
  output_.consume(socket_.write_some(asio::buffer(output_.peek()), error));
  if (error && error != asio::error::would_block) return fail(error.message());

  if (output_.get_size() == 0) {
    is_flush_pending_ = false;
    return;
  }
  socket_.async_wait(TcpSocket::wait_write,
                     [self = shared_from_this()](std::error_code /*error*/) { self->flush(); });
}

void TcpStream::fail(std::string_view cause) {
  if (state_ == State::kClosed) return;
  spdlog::debug("connection closed: {}", cause);
  state_ = State::kClosed;
  socket_ = TcpSocket(socket_.get_executor());
  schedule_receive();
}

void TcpStream::close() {
  state_ = State::kClosed;
  handler_ = nullptr;
  socket_ = TcpSocket(socket_.get_executor());
}

}  // namespace tetherfs::runtime
