#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "runtime/asio_event_loop.h"
#include "runtime/file_descriptor.h"
#include "runtime/network.h"
#include "runtime/receive_buffer.h"
#include "runtime/send_buffer.h"
#include "runtime/tcp_address.h"
#include "runtime/tls_session.h"

namespace tetherfs::runtime {

using TcpSocket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;

// Returns a nonblocking, close-on-exec socket of `address_family`, or sets errno.
[[nodiscard]] FileDescriptor create_tcp_socket(int address_family);

// Moves `descriptor` into `socket`, which is an Asio socket or acceptor.
template <typename Socket>
[[nodiscard]] std::error_code assign_descriptor(Socket& socket, FileDescriptor descriptor) {
  if (!descriptor.is_open()) return {errno, std::generic_category()};
  std::error_code error;
  // Asio uses the protocol argument only to build endpoints for accept and open.
  if (!socket.assign(asio::ip::tcp::v4(), descriptor.get(), error)) descriptor.release();
  return error;
}

// The socket and buffers of one connection. Pending operations share its ownership, so it outlives
// the Connection that exposes it.
class TcpStream : public std::enable_shared_from_this<TcpStream> {
 public:
  TcpStream(AsioEventLoop& loop, std::unique_ptr<TlsSession> session);

  // Call one of these, once: connect with an opener's new session, adopt with an established one.
  // connect tries `candidates` in order, and returns the error if it could create no socket.
  std::error_code connect(std::vector<SocketAddress> candidates, ShardIndex shard);
  void adopt(FileDescriptor descriptor);

  // As in Connection.
  void start(ConnectionHandler& handler);
  void send_in_place(std::size_t size, FrameWriter write_frame);
  [[nodiscard]] std::size_t get_queued_bytes() const;
  [[nodiscard]] std::size_t get_input_buffer_bytes() const { return input_.get_capacity(); }
  void set_receive_paused(bool is_paused);
  [[nodiscard]] Principal get_peer() const;
  [[nodiscard]] const std::string& get_refusal() const { return session_->get_refusal(); }

  // Returns the candidate that has neither accepted nor refused the connection yet.
  [[nodiscard]] const std::optional<SocketAddress>& get_pending_address() const {
    return pending_address_;
  }

  // Closes the socket, and calls on_close later.
  void fail(std::string_view cause);
  void fail_if_revoked();

  // Closes the socket without a further callback.
  void close();

 private:
  enum class State : std::uint8_t { kConnecting, kHandshaking, kOpen, kClosed };

  std::error_code connect_to_next(std::vector<SocketAddress> candidates);
  void begin_transfer();
  void schedule_receive();
  void receive();
  void advance_handshake();
  [[nodiscard]] bool deliver_frames();
  void read_input(std::size_t capacity);
  void encrypt_slice();
  void flush();

  AsioEventLoop& loop_;
  TcpSocket socket_;
  std::unique_ptr<TlsSession> session_;
  std::optional<SocketAddress> pending_address_;
  State state_ = State::kConnecting;
  ConnectionHandler* handler_ = nullptr;

  ReceiveBuffer input_;
  bool is_read_pending_ = false;
  bool is_receive_paused_ = false;

  SendBuffer output_;  // Plaintext. It is encrypted as the socket accepts ciphertext.
  bool is_flush_pending_ = false;
};

}  // namespace tetherfs::runtime
