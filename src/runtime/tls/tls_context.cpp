#include "runtime/tls/tls_context.h"

#include <sys/stat.h>

#include <algorithm>
#include <exception>
#include <utility>

#include "base/check.h"
#include "base/logger.h"
#include "runtime/tls/openssl.h"
#include "runtime/tls/tls_session.h"

namespace tetherfs::runtime {
namespace {

constexpr int kMaxSessionCount = 16384;
// OpenSSL resumes a session with a verified peer only if some context is set.
constexpr unsigned char kSessionIdContext = 1;

std::shared_ptr<SSL_CTX> create_configuration(const Key& key) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  check(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
            SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
            SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
            SSL_CTX_set_num_tickets(context, 1) == 1 &&
            SSL_CTX_set_session_id_context(context, &kSessionIdContext, 1) == 1 &&
            SSL_CTX_use_certificate(context, key.certificate.get_native_handle()) == 1 &&
            SSL_CTX_use_PrivateKey(context, key.private_key.get()) == 1,
        "OpenSSL supports TLS 1.3 with AES-128-GCM and X25519");
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // A ticket names a session in the acceptor's memory, so a revocation can remove it.
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_BOTH);
  SSL_CTX_sess_set_cache_size(context, kMaxSessionCount);
  SSL_CTX_sess_set_new_cb(context, TlsSession::store_session);
  SSL_CTX_set_max_cert_list(context, kMaxHandshakeBytes);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, TlsSession::verify_peer, nullptr);
  return owner;
}

}  // namespace

TlsContext::TlsContext(std::filesystem::path key_path, FileSystemId file_system)
    : key_path_(std::move(key_path)), file_system_(file_system), file_version_(get_file_version()) {
  const Key key = load_key_file(key_path_, file_system_);
  principal_ = key.certificate.get_subject().principal;
  adopt_key(key);
}

TlsContext::FileVersion TlsContext::get_file_version() const {
  struct stat status{};
  ::stat(key_path_.c_str(), &status);  // A missing file has the version 0.
  return {status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

void TlsContext::adopt_key(const Key& key) {
  configuration_ = create_configuration(key);
  file_authorities_ = key.authorities;
  sessions_by_address_.clear();
}

std::shared_ptr<SSL_CTX> TlsContext::get_current_configuration() {
  const std::scoped_lock lock(mutex_);
  const FileVersion version = get_file_version();
  if (std::exchange(file_version_, version) != version) reload_key();
  return configuration_;
}

void TlsContext::reload_key() {
  try {
    const Key key = load_key_file(key_path_, file_system_);
    const KeyDescription& subject = key.certificate.get_subject();
    if (subject.principal != principal_) {
      return get_logger().error("keeping the previous key: {}: expected {}, got {}",
                                key_path_.string(), describe_principal(principal_),
                                describe_principal(subject.principal));
    }
    adopt_key(key);
    get_logger().info("new connections use key {} from {}", format_key_id(subject.id),
                      key_path_.string());
  } catch (const std::exception& error) {
    get_logger().error("keeping the previous key: {}", error.what());
  }
}

TlsContext::Verdict TlsContext::verify_certificate(const Certificate& certificate) const {
  std::vector<Certificate> authorities;
  {
    const std::scoped_lock lock(mutex_);
    authorities = file_authorities_;
    for (const auto& [pem, parsed] : policy_authorities_by_pem_) {
      authorities.insert(authorities.end(), parsed.begin(), parsed.end());
    }
  }
  const auto is_issuer = [&](const Certificate& each) { return certificate.is_signed_by(each); };
  if (std::ranges::none_of(authorities, is_issuer)) return Verdict::kUnknownAuthority;
  return is_revoked(certificate) ? Verdict::kRevoked : Verdict::kTrusted;
}

bool TlsContext::is_revoked(const Certificate& certificate) const {
  const std::scoped_lock lock(mutex_);
  return revoked_keys_.contains(certificate.get_id()) ||
         revoked_keys_.contains(certificate.get_issuer_id());
}

void TlsContext::store_session(const std::string& address, const SSL_CTX* configuration,
                               std::shared_ptr<SSL_SESSION> session) {
  const std::scoped_lock lock(mutex_);
  if (configuration == configuration_.get()) sessions_by_address_[address] = std::move(session);
}

std::shared_ptr<SSL_SESSION> TlsContext::find_session(const std::string& address) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = sessions_by_address_.find(address);
  return entry != sessions_by_address_.end() ? entry->second : nullptr;
}

void TlsContext::add_trust_policy(const TrustPolicy& policy) {
  const std::scoped_lock lock(mutex_);
  for (const std::string& pem : policy.authorities) {
    const auto [entry, is_new] = policy_authorities_by_pem_.try_emplace(pem);
    if (is_new) entry->second = Certificate::parse_pem(pem);
  }
  const std::size_t revoked_count = revoked_keys_.size();
  revoked_keys_.insert(policy.revoked_keys.begin(), policy.revoked_keys.end());
  if (revoked_keys_.size() == revoked_count) return;
  // A resumed session is checked too, but only a full handshake tells the peer the cause.
  sessions_by_address_.clear();
  SSL_CTX_flush_sessions(configuration_.get(), /*tm=*/0);
}

std::size_t TlsContext::get_revoked_count() const {
  const std::scoped_lock lock(mutex_);
  return revoked_keys_.size();
}

}  // namespace tetherfs::runtime
