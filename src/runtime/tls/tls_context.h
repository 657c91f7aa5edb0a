#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <tuple>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <openssl/ssl.h>

#include "runtime/tls/key.h"

namespace tetherfs::runtime {

// A process's own key, and its judgement of other keys. Thread-safe.
//
// It trusts the authorities of its key file and of every TrustPolicy, less the revoked keys.
class TlsContext {
 public:
  enum class Verdict : std::uint8_t { kTrusted, kUnknownAuthority, kRevoked };

  // Throws as load_key_file does.
  TlsContext(std::filesystem::path key_path, FileSystemId file_system);

  [[nodiscard]] const std::filesystem::path& get_key_path() const { return key_path_; }
  [[nodiscard]] const Principal& get_principal() const { return principal_; }

  // Returns the configuration for a new connection. If the key file has been replaced by another
  // key for the same principal, the result uses that. An unusable replacement is logged and
  // ignored.
  [[nodiscard]] std::shared_ptr<SSL_CTX> get_current_configuration();

  [[nodiscard]] Verdict verify_certificate(const Certificate& certificate) const;
  [[nodiscard]] bool is_revoked(const Certificate& certificate) const;

  // The sessions that openers may resume, by the server's address. A session is dropped when the
  // own key changes or any key is revoked. `configuration` is that of the connection.
  void store_session(const std::string& address, const SSL_CTX* configuration,
                     std::shared_ptr<SSL_SESSION> session);
  [[nodiscard]] std::shared_ptr<SSL_SESSION> find_session(const std::string& address) const;

  void add_trust_policy(const TrustPolicy& policy);
  [[nodiscard]] std::size_t get_revoked_count() const;

 private:
  // The inode number and the change time in seconds and nanoseconds.
  using FileVersion = std::tuple<ino_t, std::int64_t, std::int64_t>;

  [[nodiscard]] FileVersion get_file_version() const;
  void adopt_key(const Key& key);
  void reload_key();

  std::filesystem::path key_path_;
  FileSystemId file_system_;
  Principal principal_;

  mutable std::mutex mutex_;  // Guards the members below.
  FileVersion file_version_;
  std::shared_ptr<SSL_CTX> configuration_;
  std::vector<Certificate> file_authorities_;
  absl::flat_hash_map<std::string, std::vector<Certificate>> policy_authorities_by_pem_;
  absl::flat_hash_map<std::string, std::shared_ptr<SSL_SESSION>> sessions_by_address_;
  absl::flat_hash_set<KeyId> revoked_keys_;
};

}  // namespace tetherfs::runtime
