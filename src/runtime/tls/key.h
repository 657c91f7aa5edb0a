#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/tls/certificate.h"

namespace tetherfs::runtime {

// The content of a key file, in this order, as PEM blocks.
struct Key {
  std::shared_ptr<EVP_PKEY> private_key;
  Certificate certificate;
  std::vector<Certificate> authorities;  // Whose keys the holder accepts. Includes the issuer.
};

// Returns a new authority, which trusts only itself.
[[nodiscard]] Key generate_authority_key(FileSystemId file_system);
// Returns a new key that `authority` has signed, and that trusts what `authority` trusts.
[[nodiscard]] Key generate_key(const Key& authority, const Principal& principal,
                               std::string label = {});

// Throws a SetupError that names `path` and the cause if the file is missing, is accessible to
// anyone but its owner, or is no key file.
[[nodiscard]] Key load_key_file(const std::filesystem::path& path);
// As above, but also refuses a key of another file system.
[[nodiscard]] Key load_key_file(const std::filesystem::path& path, FileSystemId file_system);

// Creates or replaces the file at `path` atomically and durably, with mode 0600. A replaced file's
// owner stays, as does a symbolic link to it. Throws std::system_error.
void write_key_file(const std::filesystem::path& path, const Key& key);
void write_private_file(const std::filesystem::path& path, std::string_view content);

// Throws a SetupError that names `path` if the file cannot be read.
[[nodiscard]] std::string read_pem_file(const std::filesystem::path& path);

}  // namespace tetherfs::runtime
