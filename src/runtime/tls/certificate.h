#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <openssl/types.h>

#include "runtime/tls/key_identity.h"
#include "tetherfs/types.h"

namespace tetherfs::runtime {

inline constexpr std::size_t kMaxKeyLabelBytes = 64;

// The subject of a certificate.
struct KeyDescription {
  FileSystemId file_system{};
  KeyId id{};
  Principal principal;
  std::string label;  // Printable ASCII, for the admin.
};

// An immutable X.509 certificate of a TetherFS key. It has no expiry, so no clock affects it.
class Certificate {
 public:
  // Returns nothing if `certificate` does not describe a TetherFS key. Checks no signature.
  [[nodiscard]] static std::optional<Certificate> parse(X509& certificate);
  // Returns the TetherFS certificates in `pem`, in order, and skips everything else.
  [[nodiscard]] static std::vector<Certificate> parse_pem(std::string_view pem);
  // Certifies `key` with `issuer_key`. A null `issuer` makes the certificate self-signed.
  [[nodiscard]] static Certificate create(const KeyDescription& subject, EVP_PKEY& key,
                                          const Certificate* issuer, EVP_PKEY& issuer_key);

  [[nodiscard]] const KeyDescription& get_subject() const { return subject_; }
  [[nodiscard]] KeyId get_id() const { return subject_.id; }
  [[nodiscard]] KeyId get_issuer_id() const { return issuer_id_; }
  [[nodiscard]] bool is_signed_by(const Certificate& authority) const;
  [[nodiscard]] std::string encode_pem() const;
  [[nodiscard]] X509* get_native_handle() const { return certificate_.get(); }

 private:
  Certificate(X509& certificate, KeyDescription subject, KeyId issuer_id);

  std::shared_ptr<X509> certificate_;
  KeyDescription subject_;
  KeyId issuer_id_;
};

[[nodiscard]] std::string_view get_role_name(Role role);

// A key id is written as 16 hexadecimal digits.
[[nodiscard]] std::string format_key_id(KeyId id);
[[nodiscard]] std::optional<KeyId> parse_key_id(std::string_view text);

// Returns a phrase such as "the key of server 2" or "a client key".
[[nodiscard]] std::string describe_principal(const Principal& principal);

}  // namespace tetherfs::runtime
