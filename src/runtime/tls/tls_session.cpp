#include "runtime/tls/tls_session.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "base/check.h"
#include "runtime/net/receive_buffer.h"
#include "runtime/tls/openssl.h"

namespace tetherfs::runtime {
namespace {

// The header, the content type and the authentication tag.
constexpr std::size_t kRecordOverheadBytes = 5 + 1 + 16;

// A client with static storage duration still connects after OpenSSL's exit handler would have run.
[[gnu::constructor(101)]] void disable_openssl_exit_handler() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

// Returns "" unless the OpenSSL error `reason` is the peer's refusal of the key at `key_path`.
std::string describe_alert(int reason, const std::filesystem::path& key_path) {
  switch (reason) {
    case SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED:
      return fmt::format("the key in {} has been revoked", key_path.string());
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
      return fmt::format("the peer does not trust the authority of the key in {}",
                         key_path.string());
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
      return fmt::format("the peer does not accept the role of the key in {}", key_path.string());
    default:
      return {};
  }
}

// A connection modifies its session, and connections on several threads resume the same one.
std::shared_ptr<SSL_SESSION> copy_session(const SSL_SESSION& session) {
  return {SSL_SESSION_dup(&session), SSL_SESSION_free};
}

// ERR_clear_error visits every slot of the queue, even if it is empty.
void clear_error_queue() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

}  // namespace

TlsSession::TlsSession(std::shared_ptr<TlsContext> context, Side side,
                       std::uint64_t records_per_traffic_key)
    : context_(std::move(context)),
      side_(side),
      ssl_(nullptr, SSL_free),
      records_per_traffic_key_(records_per_traffic_key) {}

// Frames have lengths, so connections end without close_notify. OpenSSL would forget their
// sessions.
TlsSession::~TlsSession() {
  if (state_ == State::kEstablished) SSL_set_shutdown(ssl_.get(), SSL_SENT_SHUTDOWN);
}

// A memory BIO would add a copy in each direction and never release its buffer.
const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tetherfs");
    BIO_meth_set_read_ex(created, read_input);
    BIO_meth_set_write_ex(created, write_output);
    BIO_meth_set_ctrl(created, [](BIO* /*bio*/, int command, auto argument, void* /*pointer*/) {
      return decltype(argument){command == BIO_CTRL_FLUSH};
    });
    return created;
  }();
  return method;
}

int TlsSession::read_input(BIO* bio, char* data, std::size_t capacity, std::size_t* byte_count) {
  std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  *byte_count = input.copy(data, capacity);
  input.remove_prefix(*byte_count);
  BIO_clear_retry_flags(bio);  // SSL_get_error reports a stale flag in place of the real error.
  if (*byte_count != 0) return 1;
  BIO_set_retry_read(bio);
  return 0;
}

int TlsSession::write_output(BIO* bio, const char* data, std::size_t size,
                             std::size_t* byte_count) {
  static_cast<TlsSession*>(BIO_get_data(bio))->append_output({data, size});
  *byte_count = size;
  return 1;
}

void TlsSession::create_ssl() {
  ssl_.reset(SSL_new(context_->get_current_configuration().get()));
  BIO* bio = BIO_new(get_bio_method());
  check(ssl_ && bio != nullptr, "OpenSSL allocates a connection");
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
  (side_ == Side::kOpener ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
  if (const std::shared_ptr<SSL_SESSION> stored = context_->find_session(server_address_)) {
    SSL_set_session(ssl_.get(), copy_session(*stored).get());
  }
}

int TlsSession::store_session(SSL* ssl, SSL_SESSION* session) {
  const auto& self = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  if (!self.server_address_.empty()) {
    self.context_->store_session(self.server_address_, SSL_get_SSL_CTX(ssl),
                                 copy_session(*session));
  }
  return 0;  // No reference to `session` is kept.
}

bool TlsSession::is_resumed() const { return ssl_ && SSL_session_reused(ssl_.get()) == 1; }

std::span<char> TlsSession::prepare_input(std::size_t capacity) {
  check(input_.empty(), "earlier TLS input has been used up");
  if (std::exchange(input_capacity_, capacity) != capacity) {
    input_buffer_ = std::make_unique_for_overwrite<char[]>(capacity);
  }
  return {input_buffer_.get(), capacity};
}

void TlsSession::borrow_input(std::string_view bytes) {
  check(input_.empty(), "earlier TLS input has been used up");
  input_ = bytes;
}

void TlsSession::retain_input() {
  auto buffer = input_.empty() ? nullptr : std::make_unique_for_overwrite<char[]>(input_.size());
  input_capacity_ = input_.copy(buffer.get(), input_.size());
  input_buffer_ = std::move(buffer);
  commit_input(input_capacity_);
}

std::string_view TlsSession::get_output() const {
  return std::string_view(output_).substr(consumed_bytes_);
}

void TlsSession::consume_output(std::size_t byte_count) {
  consumed_bytes_ += byte_count;
  if (consumed_bytes_ >= get_output().size()) output_.erase(0, std::exchange(consumed_bytes_, 0));
}

void TlsSession::shrink_output() {
  if (output_.capacity() > kMaxIdleBufferBytes) output_.shrink_to_fit();
}

void TlsSession::set_record_buffers_retained(bool is_retained) {
  if (is_retained) {
    SSL_clear_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  } else {
    SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  }
}

void TlsSession::advance_handshake() {
  if (!ssl_) create_ssl();
  handshake_bytes_ += input_.size();
  clear_error_queue();
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1) {
    handle_error(result);
    if (handshake_bytes_ > kMaxHandshakeBytes) state_ = State::kFailed;
    return;
  }
  // A resumption skips verify_peer.
  X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  const bool is_verified =
      is_resumed() ? certificate != nullptr && check_certificate(*certificate) == X509_V_OK
                   : peer_.has_value();
  state_ = is_verified ? State::kEstablished : State::kFailed;
}

int TlsSession::verify_peer(X509_STORE_CTX* store, void* /*unused*/) {
  const auto* ssl =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  auto& session = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  const int error = session.check_certificate(*X509_STORE_CTX_get0_cert(store));
  X509_STORE_CTX_set_error(store, error);
  return error == X509_V_OK ? 1 : 0;
}

int TlsSession::check_certificate(X509& certificate) {
  std::optional<Certificate> peer = Certificate::parse(certificate);
  const TlsContext::Verdict verdict =
      peer ? context_->verify_certificate(*peer) : TlsContext::Verdict::kUnknownAuthority;
  if (!peer || verdict == TlsContext::Verdict::kUnknownAuthority) {
    refusal_ = fmt::format(
        "the peer's key is foreign: it belongs to another file system, or its authority is newer "
        "than {}",
        context_->get_key_path().string());
    return X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT;
  }
  if (verdict == TlsContext::Verdict::kRevoked) {
    refusal_ = fmt::format("the peer's key {} has been revoked", format_key_id(peer->get_id()));
    return X509_V_ERR_CERT_REVOKED;
  }
  const Principal& principal = peer->get_subject().principal;
  if (principal.role == Role::kAuthority ||
      (side_ == Side::kOpener && principal.role != Role::kServer)) {
    refusal_ = fmt::format("the peer has {}", describe_principal(principal));
    return X509_V_ERR_CERT_REJECTED;
  }
  peer_ = std::move(peer);
  return X509_V_OK;
}

// SSL_get_error requires that the thread's error queue was empty before the failed call. Other
// users of OpenSSL on this thread may have left errors there.
void TlsSession::handle_error(int result) {
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ && input_.empty()) return;
  state_ = State::kFailed;
  if (refusal_.empty()) {
    const int reason = ERR_GET_REASON(ERR_peek_last_error());
    refusal_ = describe_alert(reason, context_->get_key_path());
    is_own_key_revoked_ = reason == SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED && peer_.has_value();
  }
  clear_error_queue();
}

bool TlsSession::has_input() const { return !input_.empty() || SSL_pending(ssl_.get()) > 0; }

std::size_t TlsSession::decrypt(std::span<char> space) {
  clear_error_queue();
  std::size_t total_bytes = 0;
  while (total_bytes < space.size() && has_input()) {
    std::size_t byte_count = 0;
    const int result =
        SSL_read_ex(ssl_.get(), &space[total_bytes], space.size() - total_bytes, &byte_count);
    if (result != 1) {
      handle_error(result);
      break;
    }
    total_bytes += byte_count;
  }
  return total_bytes;
}

void TlsSession::encrypt(std::string_view plaintext) {
  if (plaintext.empty() || state_ == State::kFailed) return;
  clear_error_queue();
  const std::size_t new_record_count = (plaintext.size() - 1) / kMaxRecordBytes + 1;
  if (record_count_ >= records_per_traffic_key_) {
    record_count_ = 0;
    if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return handle_error(0);
  }
  record_count_ += new_record_count;
  output_.reserve(output_.size() + plaintext.size() + new_record_count * kRecordOverheadBytes);
  std::size_t byte_count = 0;
  const int result = SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &byte_count);
  if (result == 1) return;
  handle_error(result);
  state_ = State::kFailed;  // Also if OpenSSL asks for input first, since `plaintext` is lost.
}

}  // namespace tetherfs::runtime
