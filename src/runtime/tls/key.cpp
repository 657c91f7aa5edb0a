#include "runtime/tls/key.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <system_error>
#include <utility>

#include <fmt/core.h>
#include <openssl/pem.h>
#include <openssl/rand.h>

#include "base/check.h"
#include "base/config_file.h"
#include "base/units.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/tls/openssl.h"
#include "tetherfs/result.h"

namespace tetherfs::runtime {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxPemFileBytes = 64 * kKibibyte;

std::shared_ptr<EVP_PKEY> generate_private_key() {
  EVP_PKEY* key = EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256");
  check(key != nullptr, "OpenSSL generates a P-256 key");
  return {key, EVP_PKEY_free};
}

KeyId generate_key_id() {
  std::uint64_t id = 0;
  check(RAND_bytes(reinterpret_cast<unsigned char*>(&id), sizeof id) == 1,
        "OpenSSL generates random bytes");
  return KeyId{std::max<std::uint64_t>(id, 1)};
}

std::shared_ptr<EVP_PKEY> parse_private_key(std::string_view pem) {
  const OpenSslPointer<BIO> input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  // Without a passphrase, OpenSSL would ask for one on the terminal.
  char empty_passphrase = '\0';
  return {PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, &empty_passphrase), EVP_PKEY_free};
}

[[noreturn]] void throw_key_error(const fs::path& path, std::string_view cause) {
  ERR_clear_error();
  throw SetupError(fmt::format("{}: {}", path.string(), cause));
}

void validate_permissions(const fs::path& path) {
  const fs::perms permissions = fs::status(path).permissions();
  if ((permissions & (fs::perms::group_all | fs::perms::others_all)) == fs::perms::none) return;
  throw_key_error(path, fmt::format("the key file has mode {:04o}, which gives other users access; "
                                    "run `chmod 600 {}`",
                                    to_underlying(permissions), path.string()));
}

}  // namespace

Key generate_authority_key(FileSystemId file_system) {
  std::shared_ptr<EVP_PKEY> key = generate_private_key();
  const Certificate certificate = Certificate::create({.file_system = file_system,
                                                       .id = generate_key_id(),
                                                       .principal = {.role = Role::kAuthority}},
                                                      *key, nullptr, *key);
  return {std::move(key), certificate, {certificate}};
}

Key generate_key(const Key& authority, const Principal& principal, std::string label) {
  std::shared_ptr<EVP_PKEY> key = generate_private_key();
  const KeyDescription subject{authority.certificate.get_subject().file_system, generate_key_id(),
                               principal, std::move(label)};
  Certificate certificate =
      Certificate::create(subject, *key, &authority.certificate, *authority.private_key);
  return {std::move(key), std::move(certificate), authority.authorities};
}

std::string read_pem_file(const fs::path& path) {
  std::string content(kMaxPemFileBytes, '\0');
  std::ifstream input(path, std::ios::binary);
  input.read(content.data(), std::ssize(content));
  if (!input.is_open() || input.bad()) {
    throw_key_error(path, fmt::format("cannot read the key file: {}", std::strerror(errno)));
  }
  content.resize(input.gcount());
  return content;
}

Key load_key_file(const fs::path& path) {
  const std::string pem = read_pem_file(path);
  validate_permissions(path);
  std::shared_ptr<EVP_PKEY> private_key = parse_private_key(pem);
  const std::vector<Certificate> certificates = Certificate::parse_pem(pem);
  if (!private_key || certificates.size() < 2) {
    throw_key_error(path, "not a TetherFS key file: expected a private key and two certificates");
  }
  Key key{std::move(private_key), certificates[0], {certificates.begin() + 1, certificates.end()}};
  const auto is_issuer = [&key](const Certificate& authority) {
    return key.certificate.is_signed_by(authority);
  };
  if (X509_check_private_key(key.certificate.get_native_handle(), key.private_key.get()) != 1 ||
      std::ranges::none_of(key.authorities, is_issuer)) {
    throw_key_error(path, "the key file is corrupt: its key and certificates do not match");
  }
  return key;
}

Key load_key_file(const fs::path& path, FileSystemId file_system) {
  Key key = load_key_file(path);
  const FileSystemId actual = key.certificate.get_subject().file_system;
  if (actual == file_system) return key;
  throw_key_error(path, fmt::format("the key has another file system id, {}; expected {}",
                                    format_config_id(to_underlying(actual)),
                                    format_config_id(to_underlying(file_system))));
}

void write_key_file(const fs::path& path, const Key& key) {
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  check(PEM_write_bio_PrivateKey(output.get(), key.private_key.get(), {}, {}, 0, {}, {}) == 1,
        "OpenSSL encodes a private key");
  std::string pem = copy_memory_bio(*output) + key.certificate.encode_pem();
  for (const Certificate& authority : key.authorities) pem += authority.encode_pem();
  write_private_file(path, pem);
}

void write_private_file(const fs::path& path, std::string_view content) {
  const fs::path target = fs::weakly_canonical(fs::absolute(path));
  const std::unique_ptr<Disk> directory = open_posix_disk(target.parent_path());
  const std::string name = target.filename();
  const std::string temporary_name = name + ".new";
  const std::string temporary_path = directory->get_path(temporary_name);
  fs::remove(temporary_path);  // It may have a wider mode.
  const std::unique_ptr<File> file = directory->open_file(temporary_name);
  struct stat replaced{};
  if (::stat(path.c_str(), &replaced) == 0 &&
      ::lchown(temporary_path.c_str(), replaced.st_uid, static_cast<gid_t>(-1)) != 0) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot keep the owner of " + path.string());
  }
  file->write_at(0, content);
  file->sync();
  directory->rename_file(temporary_name, name);
  directory->sync_directory();
}

}  // namespace tetherfs::runtime
