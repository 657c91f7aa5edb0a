#include "runtime/tcp_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstring>
#include <tuple>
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
constexpr std::size_t kHandshakeReadBytes = 2 * kKibibyte;
// Ciphertext of this size is still in the CPU's cache when the kernel copies it.
constexpr std::size_t kSliceBytes = 256 * kKibibyte;
// A connection yields to the loop's other work after this many slices.
constexpr int kMaxSlicesPerFlush = 4;

void set_socket_option(int descriptor, int level, int option, int value) {
  ::setsockopt(descriptor, level, option, &value, sizeof value);
}

template <typename T>
std::string_view get_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace

FileDescriptor create_tcp_socket(int address_family) {
  FileDescriptor descriptor(
      ::socket(address_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Outbound sockets need it too: one may hold the port of a local server that is restarting.
  if (descriptor.is_open()) set_socket_option(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  return descriptor;
}

TcpStream::TcpStream(AsioEventLoop& loop, std::unique_ptr<TlsSession> session)
    : loop_(loop), socket_(loop.get_io_context().get_executor()), session_(std::move(session)) {}

std::error_code TcpStream::connect(std::vector<SocketAddress> candidates, ShardIndex shard) {
  const Preamble preamble{.shard = WireInteger(shard)};
  session_->append_output(get_bytes(preamble));
  return connect_to_next(std::move(candidates));
}

std::error_code TcpStream::connect_to_next(std::vector<SocketAddress> candidates) {
  std::error_code socket_error;
  while (state_ != State::kClosed && !candidates.empty()) {
    const SocketAddress address = std::move(candidates.front());
    candidates.erase(candidates.begin());
    socket_ = TcpSocket(socket_.get_executor());
    socket_error = assign_descriptor(socket_, create_tcp_socket(address.get_data()->sa_family));
    if (socket_error) continue;

    tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), address.get_data(), address.get_size());
    pending_address_ = address;
    socket_.async_connect(endpoint, [self = shared_from_this(),
                                     rest = std::move(candidates)](std::error_code error) mutable {
      self->pending_address_.reset();
      if (!error) return self->begin_transfer();
      std::ignore = self->connect_to_next(std::move(rest));
    });
    return {};
  }
  fail("no address of the host accepts connections");
  return socket_error;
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
  state_ =
      session_->get_state() == TlsSession::State::kEstablished ? State::kOpen : State::kHandshaking;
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
  if (state_ == State::kClosed && handler_ != nullptr) {
    return std::exchange(handler_, nullptr)->on_close();
  }
  if (is_read_pending_) return;
  if (state_ == State::kHandshaking) advance_handshake();
  if (state_ == State::kHandshaking) return read_input(kHandshakeReadBytes);
  if (handler_ != nullptr && deliver_frames()) read_input(input_.get_read_ahead_bytes());
}

// An opener performs its handshakes on the loop, because its own calls bound their number.
void TcpStream::advance_handshake() {
  session_->advance_handshake();
  if (session_->get_state() == TlsSession::State::kEstablished) state_ = State::kOpen;
  if (!is_flush_pending_) flush();
  if (session_->get_state() == TlsSession::State::kFailed) fail("the TLS handshake failed");
  fail_if_revoked();
}

// Returns true if all input has been used up and more is acceptable.
bool TcpStream::deliver_frames() {
  const auto can_receive = [this] { return state_ == State::kOpen && !is_receive_paused_; };
  while (can_receive()) {
    if (const std::optional<std::string_view> frame = input_.take_frame()) {
      handler_->on_frame(*frame);
    } else if (input_.has_oversized_frame()) {
      spdlog::warn("closing a connection: a frame exceeds {} bytes", kMaxFrameBytes);
      fail("oversized frame");
    } else if (session_->get_state() == TlsSession::State::kFailed) {
      fail("the TLS session failed");
    } else if (const std::span<char> space = input_.prepare_read(); session_->has_input()) {
      input_.commit_read(session_->decrypt(space));
    } else {
      if (input_.has_partial_frame()) handler_->on_partial_frame();
      return can_receive();
    }
  }
  return false;
}

void TcpStream::read_input(std::size_t capacity) {
  is_read_pending_ = true;
  const std::span<char> space = session_->prepare_input(capacity);
  socket_.async_read_some(asio::buffer(space.data(), space.size()),
                          [self = shared_from_this()](std::error_code error, std::size_t size) {
                            self->is_read_pending_ = false;
                            if (error) return self->fail(error.message());
                            self->session_->commit_input(size);
                            self->receive();
                          });
}

void TcpStream::send_in_place(std::size_t size, FrameWriter write_frame) {
  check(size <= kMaxFrameBytes, "frame size is at most kMaxFrameBytes");
  if (state_ == State::kClosed) return;
  const WireInteger prefix(static_cast<std::uint32_t>(size));
  get_bytes(prefix).copy(output_.append(sizeof prefix).data(), sizeof prefix);
  write_frame(output_.append(size));
  if (state_ != State::kOpen || std::exchange(is_flush_pending_, true)) return;
  loop_.defer_until_idle([self = shared_from_this()] { self->flush(); });
}

std::size_t TcpStream::get_queued_bytes() const {
  return output_.get_size() + session_->get_output().size();
}

void TcpStream::encrypt_slice() {
  const std::string_view slice = output_.peek().substr(0, kSliceBytes);
  session_->encrypt(slice);
  output_.consume(slice.size());
}

void TcpStream::flush() {
  if (state_ == State::kClosed) return;
  const auto has_frames = [this] { return state_ == State::kOpen && output_.get_size() > 0; };
  for (int slice_count = 0; slice_count < kMaxSlicesPerFlush; ++slice_count) {
    if (has_frames() && session_->get_output().size() < kMaxRecordBytes) encrypt_slice();
    std::error_code error;
    // Asio passes MSG_NOSIGNAL, and makes no system call for an empty buffer.
    session_->consume_output(socket_.write_some(asio::buffer(session_->get_output()), error));
    if (error && error != asio::error::would_block) return fail(error.message());
    if (session_->get_state() == TlsSession::State::kFailed) return fail("the TLS session failed");
    if (!session_->get_output().empty() || !has_frames()) break;
  }

  is_flush_pending_ = !session_->get_output().empty() || has_frames();
  if (!is_flush_pending_) return session_->shrink_output();
  socket_.async_wait(TcpSocket::wait_write,
                     [self = shared_from_this()](std::error_code /*error*/) { self->flush(); });
}

Principal TcpStream::get_peer() const {
  const std::optional<Certificate>& peer = session_->get_peer();
  check(peer.has_value(), "the peer has authenticated");
  return peer->get_subject().principal;
}

void TcpStream::fail_if_revoked() {
  if (session_->is_peer_revoked()) fail("the peer's key has been revoked");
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
