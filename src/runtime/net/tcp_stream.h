#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

#include "runtime/descriptor_watcher.h"
#include "runtime/file_descriptor.h"
#include "runtime/net/network.h"
#include "runtime/net/receive_buffer.h"
#include "runtime/net/send_buffer.h"
#include "runtime/net/tcp_address.h"
#include "runtime/tls/tls_session.h"

namespace tetherfs::runtime {

// The socket and buffers of one connection. Pending operations share its ownership, so it outlives
// the Connection that exposes it.
class TcpStream : public std::enable_shared_from_this<TcpStream> {
 public:
  TcpStream(EpollEventLoop& loop, std::unique_ptr<TlsSession> session);

  // Call one of these, once: connect with an opener's new session, adopt with an established one.
  // connect tries `candidates` in order, and returns the error if it could create no socket.
  std::error_code connect(std::vector<SocketAddress> candidates, ShardIndex shard);
  void adopt(FileDescriptor descriptor);

  // As in Connection.
  void start(ConnectionHandler& handler);
  void send_in_place(std::size_t size, FrameWriter write_frame);
  void send_parts(std::string_view prefix, const std::shared_ptr<BorrowedBytes>& body,
                  std::string_view suffix);
  [[nodiscard]] std::size_t get_queued_bytes() const;
  [[nodiscard]] std::size_t get_input_buffer_bytes() const { return input_.get_capacity(); }
  void set_receive_paused(bool is_paused);
  void set_low_priority(bool has_low_priority);
  [[nodiscard]] Principal get_peer() const;
  [[nodiscard]] const std::string& get_refusal() const { return session_->get_refusal(); }
  [[nodiscard]] bool is_own_key_revoked() const { return session_->is_own_key_revoked(); }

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

  std::error_code connect_to_next();
  void set_socket(FileDescriptor socket);
  void handle_readiness(Readiness readiness);
  void update_interest();
  void begin_transfer();
  void schedule_receive();
  void receive();
  void advance_handshake();
  [[nodiscard]] bool deliver_frames();
  void read_input();
  void measure_read_rate();
  // Returns false if the stream is closed.
  [[nodiscard]] bool begin_frame(std::size_t size);
  void encrypt_slice();
  void flush_or_postpone();
  void flush();

  EpollEventLoop& loop_;
  FileDescriptor socket_;
  std::optional<DescriptorWatcher> watcher_;
  std::unique_ptr<TlsSession> session_;
  std::optional<SocketAddress> pending_address_;
  std::vector<SocketAddress> untried_addresses_;
  State state_ = State::kConnecting;
  ConnectionHandler* handler_ = nullptr;

  ReceiveBuffer input_;
  std::uint32_t read_count_ = 0;
  MonotonicTime read_sample_time_;
  bool needs_input_ = false;  // All earlier input has been used up, and more is acceptable.
  bool is_receive_paused_ = false;

  SendBuffer output_;  // Plaintext. It is encrypted as the socket accepts ciphertext.
  bool is_flush_pending_ = false;
  bool is_output_blocked_ = false;
};

}  // namespace tetherfs::runtime
