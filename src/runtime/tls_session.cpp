#include "runtime/tls_session.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "base/check.h"
#include "runtime/openssl.h"

namespace tetherfs::runtime {
namespace {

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

}  // namespace

TlsSession::TlsSession(std::shared_ptr<TlsContext> context, Side side,
                       std::uint64_t records_per_traffic_key)
    : context_(std::move(context)),
      side_(side),
      ssl_(nullptr, SSL_free),
      records_per_traffic_key_(records_per_traffic_key) {}

TlsSession::~TlsSession() { release_ssl(); }

// Frames have lengths, so connections end without close_notify. OpenSSL would forget their
// sessions.
void TlsSession::release_ssl() {
  if (ssl_ && state_ == State::kEstablished) SSL_set_shutdown(ssl_.get(), SSL_SENT_SHUTDOWN);
  ssl_.reset();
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
  std::span<char>& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  *byte_count = std::string_view(input.data(), input.size()).copy(data, capacity);
  input = input.subspan(*byte_count);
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

void TlsSession::store_secret(const SSL* ssl, const char* line) {
  const std::string_view text(line);
  const bool is_of_opener = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_of_opener && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  auto& self = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  TrafficSecret& secret =
      self.secrets_[to_underlying(is_of_opener ? Side::kOpener : Side::kAcceptor)].emplace();
  std::size_t byte_count = 0;
  const int result = OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &byte_count,
                                           &line[text.rfind(' ') + 1], /*sep=*/'\0');
  check(result == 1 && byte_count == secret.size(), "a traffic secret has 32 bytes");
}

void TlsSession::create_ciphers(std::string_view final_output) {
  // An acceptor's last output is its session ticket, which the traffic secret already protects.
  std::uint64_t sent_record_count = 0;
  for (; side_ == Side::kAcceptor && get_record_size(final_output) != 0; ++sent_record_count) {
    final_output = final_output.substr(get_record_size(final_output));
  }
  const std::optional<TrafficSecret>& own_secret = secrets_[to_underlying(side_)];
  const std::optional<TrafficSecret>& peer_secret = secrets_[1 - to_underlying(side_)];
  check(own_secret && peer_secret, "a handshake yields both traffic secrets");
  encryptor_.emplace(RecordCipher::Direction::kEncrypt, *own_secret, sent_record_count);
  decryptor_.emplace(RecordCipher::Direction::kDecrypt, *peer_secret, /*sequence_number=*/0);
  for (auto& secret : secrets_) OPENSSL_cleanse(secret->data(), secret->size());
}

void TlsSession::advance_handshake() {
  if (!ssl_) create_ssl();
  handshake_bytes_ += input_.size();
  const std::size_t earlier_output_bytes = get_output().size();
  const int result = SSL_do_handshake(ssl_.get());
  is_resumed_ = SSL_session_reused(ssl_.get()) == 1;
  if (result != 1) {
    handle_error(result);
    if (handshake_bytes_ > kMaxHandshakeBytes) state_ = State::kFailed;
    return;
  }
  // A resumption skips verify_peer.
  if (is_resumed() && check_certificate(*SSL_get0_peer_certificate(ssl_.get())) != X509_V_OK) {
    state_ = State::kFailed;
    return;
  }
  check(peer_.has_value(), "a handshake verifies the peer's certificate");
  state_ = State::kEstablished;
  create_ciphers(get_output().substr(earlier_output_bytes));
  if (side_ == Side::kAcceptor) release_ssl();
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

// Each failure empties the thread's error queue, which SSL_get_error requires.
void TlsSession::handle_error(int result) {
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return;
  fail_session(ERR_GET_REASON(ERR_peek_last_error()));
  ERR_clear_error();
}

void TlsSession::fail_session(int reason) {
  state_ = State::kFailed;
  if (!refusal_.empty()) return;
  refusal_ = describe_alert(reason, context_->get_key_path());
  is_own_key_revoked_ = reason == SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED && peer_.has_value();
}

}  // namespace tetherfs::runtime
