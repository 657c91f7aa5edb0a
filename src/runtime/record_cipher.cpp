#include "runtime/record_cipher.h"

#include <climits>

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include "base/check.h"
#include "runtime/openssl.h"

namespace tetherfs::runtime {
namespace {

// The outer content type and the legacy version. The length follows.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
constexpr std::size_t kKeyBytes = 16;

OSSL_PARAM make_bytes_parameter(const char* name, const auto& bytes) {
  const void* data = bytes.data();
  return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(data), bytes.size());
}

// HKDF-Expand-Label with an empty context. `output` may be `secret`.
void expand_label(const TrafficSecret& secret, std::string_view label,
                  std::span<unsigned char> output) {
  static EVP_KDF* const algorithm = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), digest.size()),
      make_bytes_parameter(OSSL_KDF_PARAM_KEY, secret),
      make_bytes_parameter(OSSL_KDF_PARAM_PREFIX, std::string_view("tls13 ")),
      make_bytes_parameter(OSSL_KDF_PARAM_LABEL, label),
      OSSL_PARAM_construct_end()};
  EVP_KDF_CTX* context = EVP_KDF_CTX_new(algorithm);
  check(EVP_KDF_derive(context, output.data(), output.size(), parameters.data()) == 1,
        "OpenSSL derives a TLS 1.3 key");
  EVP_KDF_CTX_free(context);
}

}  // namespace

std::size_t get_record_size(std::string_view bytes) {
  if (bytes.size() < kRecordHeaderBytes) return 0;
  const std::size_t high_byte = static_cast<unsigned char>(bytes[kHeaderPrefix.size()]);
  const std::size_t low_byte = static_cast<unsigned char>(bytes[kHeaderPrefix.size() + 1]);
  return kRecordHeaderBytes + (high_byte << CHAR_BIT | low_byte);
}

RecordCipher::RecordCipher(Direction direction, const TrafficSecret& secret,
                           std::uint64_t sequence_number)
    : context_(EVP_CIPHER_CTX_new()),
      sequence_number_(sequence_number),
      direction_(direction),
      secret_(secret) {
  install_key();
}

RecordCipher::~RecordCipher() {
  EVP_CIPHER_CTX_free(context_);
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

void RecordCipher::install_key() {
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  std::array<unsigned char, kKeyBytes> key{};
  expand_label(secret_, "key", key);
  expand_label(secret_, "iv", initialization_vector_);
  check(context_ != nullptr &&
            EVP_CipherInit_ex2(context_, cipher, key.data(), nullptr,
                               direction_ == Direction::kEncrypt ? 1 : 0, nullptr) == 1,
        "OpenSSL accepts an AES-128-GCM key");
  OPENSSL_cleanse(key.data(), key.size());
}

void RecordCipher::update_key() {
  expand_label(secret_, "traffic upd", secret_);
  sequence_number_ = 0;
  install_key();
}

// Uses up a sequence number, and authenticates the header.
void RecordCipher::start_record(const char* header) {
  Nonce nonce = initialization_vector_;
  auto byte = nonce.rbegin();
  for (std::uint64_t bits = sequence_number_++; bits != 0; bits >>= CHAR_BIT) {
    *byte++ ^= static_cast<unsigned char>(bits);
  }
  check(EVP_CipherInit_ex2(context_, nullptr, nullptr, nonce.data(), /*enc=*/-1, nullptr) == 1,
        "OpenSSL accepts a nonce");
  transform_bytes({header, kRecordHeaderBytes}, nullptr);
}

void RecordCipher::transform_bytes(std::string_view input, char* output) {
  int byte_count = 0;
  check(EVP_CipherUpdate(context_, reinterpret_cast<unsigned char*>(output), &byte_count,
                         reinterpret_cast<const unsigned char*>(input.data()),
                         static_cast<int>(input.size())) == 1,
        "OpenSSL processes the bytes of a record");
}

void RecordCipher::encrypt_record(Plaintext plaintext, std::string& output) {
  const std::size_t length = plaintext.content.size() + 1 + kRecordTagBytes;
  const std::size_t offset = output.size();
  output.resize(offset + kRecordHeaderBytes + length);
  char* const header = &output[offset];
  kHeaderPrefix.copy(header, kHeaderPrefix.size());
  header[kHeaderPrefix.size()] = static_cast<char>(length >> CHAR_BIT);
  header[kHeaderPrefix.size() + 1] = static_cast<char>(length);
  char* const type = header + kRecordHeaderBytes + plaintext.content.size();
  *type = static_cast<char>(plaintext.type);

  start_record(header);
  transform_bytes(plaintext.content, header + kRecordHeaderBytes);
  transform_bytes({type, 1}, type);
  int byte_count = 0;
  check(EVP_EncryptFinal_ex(context_, nullptr, &byte_count) == 1 &&
            EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, kRecordTagBytes, type + 1) == 1,
        "OpenSSL computes the tag of a record");
}

std::optional<RecordCipher::Plaintext> RecordCipher::decrypt_record(std::string_view record,
                                                                    char* destination) {
  if (!record.starts_with(kHeaderPrefix) || record.size() < kRecordOverheadBytes) {
    return std::nullopt;
  }
  const std::string_view ciphertext =
      record.substr(kRecordHeaderBytes, record.size() - kRecordHeaderBytes - kRecordTagBytes);
  std::array<char, kRecordTagBytes> tag{};
  record.copy(tag.data(), tag.size(), record.size() - tag.size());

  start_record(&record.front());
  transform_bytes(ciphertext, destination);
  int byte_count = 0;
  if (EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, kRecordTagBytes, tag.data()) != 1 ||
      EVP_DecryptFinal_ex(context_, nullptr, &byte_count) != 1) {
    ERR_clear_error();
    return std::nullopt;
  }
  const std::string_view padded(destination, ciphertext.size());
  const std::size_t type_index = padded.find_last_not_of('\0');
  if (type_index == std::string_view::npos) return std::nullopt;
  return Plaintext{static_cast<ContentType>(padded[type_index]), padded.substr(0, type_index)};
}

}  // namespace tetherfs::runtime
