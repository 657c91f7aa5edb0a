#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <openssl/bio.h>

#include "base/units.h"
#include "runtime/tls/tls_context.h"

namespace tetherfs::runtime {

// A peer may send this much before it has authenticated. A handshake needs about 1 KiB.
inline constexpr std::size_t kMaxHandshakeBytes = 8 * kKibibyte;
// The most plaintext in one TLS record.
inline constexpr std::size_t kMaxRecordBytes = 16 * kKibibyte;

// One end of a mutually authenticated TLS 1.3 connection, without I/O: the owner moves ciphertext
// between its buffers and a socket. One thread at a time may use it.
class TlsSession {
 public:
  enum class Side : std::uint8_t { kOpener, kAcceptor };
  enum class State : std::uint8_t { kHandshaking, kEstablished, kFailed };

  // RFC 8446, 5.5 allows 2^24.5 full records for one AES-GCM key.
  static constexpr std::uint64_t kRecordsPerTrafficKey = std::uint64_t{1} << 23;

  // Cheap: OpenSSL's state is allocated by the first advance_handshake.
  TlsSession(std::shared_ptr<TlsContext> context, Side side,
             std::uint64_t records_per_traffic_key = kRecordsPerTrafficKey);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // For an opener, before its handshake. It may then resume the latest session with `address`.
  void set_server_address(std::string address) { server_address_ = std::move(address); }
  [[nodiscard]] bool is_resumed() const;

  [[nodiscard]] State get_state() const { return state_; }
  // Present once the peer's key has been verified. The peer of an opener is always a server.
  [[nodiscard]] const std::optional<Certificate>& get_peer() const { return peer_; }
  [[nodiscard]] bool is_peer_revoked() const { return peer_ && context_->is_revoked(*peer_); }
  // If the session failed because either side refused the other's key, why. Otherwise empty.
  [[nodiscard]] const std::string& get_refusal() const { return refusal_; }
  [[nodiscard]] bool is_own_key_revoked() const { return is_own_key_revoked_; }

  // Returns `capacity` bytes for the next read from the socket. Earlier input must have been used
  // up, which it is after advance_handshake has left the state unchanged or has_input is false.
  [[nodiscard]] std::span<char> prepare_input(std::size_t capacity);
  void commit_input(std::size_t byte_count) { input_ = {input_buffer_.get(), byte_count}; }
  // Instead of those two: reads from `bytes`, which must stay valid until retain_input.
  void borrow_input(std::string_view bytes);
  // Copies the input that has not been used up, and frees any other.
  void retain_input();

  // Returns the bytes that are due for the socket. After a failure they may hold an alert.
  [[nodiscard]] std::string_view get_output() const;
  // Queues `bytes` as they are. For what precedes the handshake.
  void append_output(std::string_view bytes) { output_.append(bytes); }
  void consume_output(std::size_t byte_count);
  // Frees the output buffer if it is large. For a connection that has become idle.
  void shrink_output();
  // After the handshake. OpenSSL otherwise allocates a buffer of 16 KiB for each record.
  void set_record_buffers_retained(bool is_retained);

  // In State::kHandshaking. Costs up to a millisecond.
  void advance_handshake();

  // After the handshake. decrypt returns the size of the plaintext that it wrote to `space`.
  [[nodiscard]] bool has_input() const;
  [[nodiscard]] std::size_t decrypt(std::span<char> space);
  void encrypt(std::string_view plaintext);

  // OpenSSL's callback for the certificate of a peer.
  static int verify_peer(X509_STORE_CTX* store, void* unused);
  // OpenSSL's callback for a session that can be resumed.
  static int store_session(SSL* ssl, SSL_SESSION* session);

 private:
  static const BIO_METHOD* get_bio_method();
  static int read_input(BIO* bio, char* data, std::size_t capacity, std::size_t* byte_count);
  static int write_output(BIO* bio, const char* data, std::size_t size, std::size_t* byte_count);

  void create_ssl();
  // Returns X509_V_OK or the error that selects the alert.
  [[nodiscard]] int check_certificate(X509& certificate);
  void handle_error(int result);

  std::shared_ptr<TlsContext> context_;
  Side side_;
  State state_ = State::kHandshaking;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::optional<Certificate> peer_;
  std::string refusal_;
  bool is_own_key_revoked_ = false;
  std::string server_address_;

  std::unique_ptr<char[]> input_buffer_;
  std::size_t input_capacity_ = 0;
  std::string_view input_;  // The unread part of input_buffer_, or of borrowed bytes.
  std::size_t handshake_bytes_ = 0;

  std::string output_;
  std::size_t consumed_bytes_ = 0;  // The prefix of output_ that the socket has accepted.
  std::uint64_t records_per_traffic_key_;
  std::uint64_t record_count_ = 0;  // Sent with the current traffic key.
};

}  // namespace tetherfs::runtime
