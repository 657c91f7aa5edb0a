#include "runtime/net/tcp_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/logger.h"
#include "base/transport_limits.h"
#include "base/units.h"
#include "runtime/net/tcp_format.h"
#include "runtime/net/tcp_socket.h"

namespace tetherfs::runtime {
namespace {

// Keepalive probes release the connections of a host that lost power.
constexpr int kKeepaliveIdleSeconds = 300;
// Ciphertext of this size is still in the CPU's cache when the kernel copies it.
constexpr std::size_t kSliceBytes = 256 * kKibibyte;
// A connection yields to the loop's other work after this many slices.
constexpr int kMaxSlicesPerFlush = 4;
// A connection with this many reads in this time retains its TLS buffers.
constexpr std::uint32_t kReadsPerSample = 16;
constexpr Duration kMaxBusySampleLength = std::chrono::milliseconds(500);

template <typename T>
std::string_view get_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace

TcpStream::TcpStream(EpollEventLoop& loop, std::unique_ptr<TlsSession> session)
    : loop_(loop), session_(std::move(session)) {}

std::error_code TcpStream::connect(std::vector<SocketAddress> candidates, ShardIndex shard) {
  const Preamble preamble{.shard = WireInteger(shard)};
  session_->append_output(get_bytes(preamble));
  untried_addresses_ = std::move(candidates);
  return connect_to_next();
}

std::error_code TcpStream::connect_to_next() {
  std::error_code error;
  while (state_ != State::kClosed && !untried_addresses_.empty()) {
    const SocketAddress address = std::move(untried_addresses_.front());
    untried_addresses_.erase(untried_addresses_.begin());
    FileDescriptor socket = create_tcp_socket(address);
    if (socket.is_open() && (::connect(socket.get(), address.get_data(), address.get_size()) == 0 ||
                             errno == EINPROGRESS)) {
      pending_address_ = address;
      set_socket(std::move(socket));
      watcher_->set_interest({.is_writable = true});
      return {};
    }
    error = {errno, std::generic_category()};
  }
  fail("no address of the host accepts connections");
  return error;
}

void TcpStream::adopt(FileDescriptor descriptor) {
  set_socket(std::move(descriptor));
  begin_transfer();
}

void TcpStream::set_socket(FileDescriptor socket) {
  watcher_.reset();
  socket_ = std::move(socket);
  if (!socket_.is_open()) return;
  watcher_.emplace(loop_, socket_.get(), Readiness(), [this](Readiness readiness) {
    shared_from_this()->handle_readiness(readiness);
  });
}

void TcpStream::handle_readiness(Readiness readiness) {
  if (state_ == State::kConnecting) {
    pending_address_.reset();
    const bool is_connected = !get_peer_address(socket_).host.empty();
    if (is_connected) return begin_transfer();
    std::ignore = connect_to_next();
    return;
  }
  if (readiness.is_writable) flush();
  if (readiness.is_readable && needs_input_) {
    read_input();
    receive();
    session_->retain_input();
    // Most pauses end before more input arrives, so the interest is withdrawn only then.
    if (!needs_input_) return;
  }
  update_interest();
}

void TcpStream::update_interest() {
  if (watcher_)
    watcher_->set_interest({.is_readable = needs_input_, .is_writable = is_output_blocked_});
}

void TcpStream::begin_transfer() {
  set_socket_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_socket_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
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

void TcpStream::set_low_priority(bool has_low_priority) {
  if (watcher_) watcher_->set_low_priority(has_low_priority);
}

void TcpStream::schedule_receive() {
  loop_.defer([self = shared_from_this()] { self->receive(); });
}

// Makes every callback that is due, and determines whether more input is acceptable.
void TcpStream::receive() {
  if (state_ == State::kClosed && handler_ != nullptr) {
    return std::exchange(handler_, nullptr)->on_close();
  }
  if (state_ == State::kHandshaking) advance_handshake();
  needs_input_ = state_ == State::kHandshaking || (handler_ != nullptr && deliver_frames());
  if (needs_input_) update_interest();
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
      get_logger().warn("closing a connection: a frame exceeds {} bytes", kMaxFrameBytes);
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

// The loop's other work comes before a second read.
void TcpStream::read_input() {
  if (state_ == State::kClosed) return;
  const std::span<char> space = loop_.get_read_buffer();
  const ssize_t result = recv(socket_.get(), space.data(), space.size(), 0);
  if (result == 0) fail("the peer closed it");
  if (result < 0 && errno != EAGAIN) fail(std::generic_category().message(errno));
  if (result <= 0) return;

  session_->borrow_input({space.data(), static_cast<std::size_t>(result)});
  if (state_ == State::kOpen && ++read_count_ % kReadsPerSample == 0) measure_read_rate();
}

void TcpStream::measure_read_rate() {
  const MonotonicTime now = loop_.get_monotonic_time();
  const Duration sample_length = now - std::exchange(read_sample_time_, now);
  session_->set_record_buffers_retained(sample_length < kMaxBusySampleLength);
}

bool TcpStream::begin_frame(std::size_t size) {
  check(size <= kMaxFrameBytes, "frame size is at most kMaxFrameBytes");
  if (state_ == State::kClosed) return false;
  const WireInteger prefix(static_cast<std::uint32_t>(size));
  get_bytes(prefix).copy(output_.append(sizeof prefix).data(), sizeof prefix);
  if (state_ == State::kOpen && !std::exchange(is_flush_pending_, true))
    loop_.defer_until_idle([self = shared_from_this()] { self->flush_or_postpone(); });
  return true;
}

void TcpStream::send_in_place(std::size_t size, FrameWriter write_frame) {
  if (begin_frame(size)) write_frame(output_.append(size));
}

void TcpStream::send_parts(std::string_view prefix, const std::shared_ptr<BorrowedBytes>& body,
                           std::string_view suffix) {
  if (!begin_frame(prefix.size() + body->get_view().size() + suffix.size())) return;
  std::ranges::copy(prefix, output_.append(prefix.size()).begin());
  output_.append_borrowed(body);
  std::ranges::copy(suffix, output_.append(suffix.size()).begin());
}

std::size_t TcpStream::get_queued_bytes() const {
  return output_.get_size() + session_->get_output().size();
}

void TcpStream::encrypt_slice() {
  const std::string_view slice = output_.peek().substr(0, kSliceBytes);
  session_->encrypt(slice);
  output_.consume(slice.size());
}

void TcpStream::flush_or_postpone() {
  const bool must_yield = output_.get_size() > kMaxRecordBytes && watcher_ &&
                          watcher_->has_low_priority() && loop_.has_time_slice_ended();
  if (!must_yield) return flush();
  is_output_blocked_ = true;
  update_interest();
}

void TcpStream::flush() {
  if (state_ == State::kClosed) return;
  const auto has_frames = [this] { return state_ == State::kOpen && output_.get_size() > 0; };
  for (int slice_count = 0; slice_count < kMaxSlicesPerFlush; ++slice_count) {
    if (has_frames() && session_->get_output().size() < kMaxRecordBytes) encrypt_slice();
    if (const std::string_view output = session_->get_output(); !output.empty()) {
      const ssize_t byte_count = send(socket_.get(), output.data(), output.size(), MSG_NOSIGNAL);
      if (byte_count < 0 && errno != EAGAIN) return fail(std::generic_category().message(errno));
      if (byte_count > 0) session_->consume_output(byte_count);
    }
    if (session_->get_state() == TlsSession::State::kFailed) return fail("the TLS session failed");
    if (!session_->get_output().empty() || !has_frames()) break;
  }

  is_flush_pending_ = !session_->get_output().empty() || has_frames();
  if (std::exchange(is_output_blocked_, is_flush_pending_) != is_flush_pending_) update_interest();
  if (!is_flush_pending_) session_->shrink_output();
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
  get_logger().debug("connection closed: {}", cause);
  state_ = State::kClosed;
  set_socket({});
  schedule_receive();
}

void TcpStream::close() {
  state_ = State::kClosed;
  handler_ = nullptr;
  set_socket({});
}

}  // namespace tetherfs::runtime
