#include "runtime/tls/key_authority.h"

#include <algorithm>
#include <iterator>
#include <sstream>
#include <utility>

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "tetherfs/result.h"

namespace tetherfs::runtime {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSigningKeyFileName = "authority.key";
constexpr const char* kCertificateExtension = ".pem";
constexpr const char* kRevokedExtension = ".revoked";

}  // namespace

KeyAuthority KeyAuthority::create(const fs::path& directory, FileSystemId file_system) {
  KeyAuthority authority(directory, generate_authority_key(file_system));
  authority.set_signing_key(authority.signing_key_);
  fs::permissions(directory, fs::perms::owner_all);
  return authority;
}

KeyAuthority::KeyAuthority(fs::path directory, Key signing_key)
    : directory_(std::move(directory)), signing_key_(std::move(signing_key)) {}

KeyAuthority::KeyAuthority(fs::path directory, FileSystemId file_system)
    : directory_(std::move(directory)),
      signing_key_(load_key_file(directory_ / kSigningKeyFileName, file_system)) {
  const Principal& principal = signing_key_.certificate.get_subject().principal;
  if (principal.role == Role::kAuthority) return;
  throw SetupError(fmt::format("{}: expected an authority key, got {}",
                               (directory_ / kSigningKeyFileName).string(),
                               describe_principal(principal)));
}

Certificate KeyAuthority::issue_key(const fs::path& key_path, const Principal& principal,
                                    const std::string& label,
                                    const std::vector<KeyId>& pending_revocations) const {
  if (label.size() > kMaxKeyLabelBytes || !std::ranges::all_of(label, absl::ascii_isprint)) {
    throw SetupError(
        fmt::format("label: expected at most {} printable ASCII characters", kMaxKeyLabelBytes));
  }
  const Key key = generate_key(signing_key_, principal, label);
  // The record comes first, so that no crash leaves a key that is not listed.
  record_certificate(key.certificate);
  std::string lines;
  for (const KeyId id : pending_revocations) lines += format_key_id(id) + '\n';
  if (!lines.empty()) write_private_file(get_revocations_path(key.certificate.get_id()), lines);
  write_key_file(key_path, key);
  return key.certificate;
}

std::vector<KeyId> KeyAuthority::list_pending_revocations(KeyId key) const {
  const fs::path path = get_revocations_path(key);
  if (!fs::exists(path)) return {};
  std::vector<KeyId> ids;
  std::istringstream lines(read_pem_file(path));
  for (std::string line; std::getline(lines, line);) {
    const std::optional<KeyId> id = parse_key_id(line);
    if (!id) throw SetupError(fmt::format("{}: expected one key id per line", path.string()));
    ids.push_back(*id);
  }
  return ids;
}

void KeyAuthority::clear_pending_revocations(KeyId key) const {
  fs::remove(get_revocations_path(key));
}

void KeyAuthority::record_revocation(KeyId key) const {
  write_private_file(directory_ / (format_key_id(key) + kRevokedExtension), "");
}

bool KeyAuthority::has_recorded_revocation(KeyId key) const {
  return fs::exists(directory_ / (format_key_id(key) + kRevokedExtension));
}

fs::path KeyAuthority::get_revocations_path(KeyId key) const {
  return directory_ / (format_key_id(key) + ".revocations");
}

std::vector<Certificate> KeyAuthority::list_certificates() const {
  std::vector<Certificate> certificates;
  for (const fs::path& path : fs::directory_iterator(directory_)) {
    if (path.extension() != kCertificateExtension) continue;
    std::ranges::move(Certificate::parse_pem(read_pem_file(path)),
                      std::back_inserter(certificates));
  }
  std::ranges::sort(certificates, {}, &Certificate::get_id);
  return certificates;
}

void KeyAuthority::set_signing_key(Key key) {
  record_certificate(key.certificate);
  write_key_file(directory_ / kSigningKeyFileName, key);
  signing_key_ = std::move(key);
}

void KeyAuthority::record_certificate(const Certificate& certificate) const {
  write_private_file(directory_ / (format_key_id(certificate.get_id()) + kCertificateExtension),
                     certificate.encode_pem());
}

}  // namespace tetherfs::runtime
