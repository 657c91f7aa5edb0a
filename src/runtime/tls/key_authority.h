#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "runtime/tls/key.h"

namespace tetherfs::runtime {

// The admin's directory with the key that signs a cluster's keys, and the certificate of each key
// issued so far. No server or client needs it. Every method throws SetupError or std::system_error
// with the path and the cause.
class KeyAuthority {
 public:
  // Creates `directory` with a new signing key.
  static KeyAuthority create(const std::filesystem::path& directory, FileSystemId file_system);
  // Opens the authority of `file_system` in `directory`.
  KeyAuthority(std::filesystem::path directory, FileSystemId file_system);

  // Writes a new key for `principal` to `key_path`, and replaces any file there. Contacts no
  // server: the cluster accepts the key at once. A joining server needs
  // {.role = Role::kServer, .server = id}. `pending_revocations` are the keys that the new one
  // replaces and that the caller will revoke. They are recorded before `key_path` changes.
  Certificate issue_key(const std::filesystem::path& key_path, const Principal& principal,
                        const std::string& label = {},
                        const std::vector<KeyId>& pending_revocations = {}) const;

  // Returns the `pending_revocations` with which `key` was issued, until they are cleared.
  [[nodiscard]] std::vector<KeyId> list_pending_revocations(KeyId key) const;
  void clear_pending_revocations(KeyId key) const;

  // Records that the cluster has stored the revocation of `key`. It may have others too.
  void record_revocation(KeyId key) const;
  [[nodiscard]] bool has_recorded_revocation(KeyId key) const;

  // Returns the certificates of all issued keys and of all signing keys, ordered by id.
  [[nodiscard]] std::vector<Certificate> list_certificates() const;

  [[nodiscard]] const Key& get_signing_key() const { return signing_key_; }
  // Later keys are signed by `key` and trust key.authorities. The servers must trust `key` already.
  void set_signing_key(Key key);

 private:
  KeyAuthority(std::filesystem::path directory, Key signing_key);

  [[nodiscard]] std::filesystem::path get_revocations_path(KeyId key) const;
  void record_certificate(const Certificate& certificate) const;

  std::filesystem::path directory_;
  Key signing_key_;
};

}  // namespace tetherfs::runtime
