#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <openssl/types.h>

#include "base/limits.h"

namespace tetherfs::runtime {

// The most plaintext in one TLS record.
inline constexpr std::size_t kMaxRecordBytes = 16 * kKibibyte;
inline constexpr std::size_t kRecordHeaderBytes = 5;
inline constexpr std::size_t kRecordTagBytes = 16;
// The header, the content type and the authentication tag.
inline constexpr std::size_t kRecordOverheadBytes = kRecordHeaderBytes + 1 + kRecordTagBytes;

enum class ContentType : std::uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

using TrafficSecret = std::array<unsigned char, 32>;

// Returns the size of the first record of `bytes`, or 0 if its header is incomplete.
[[nodiscard]] std::size_t get_record_size(std::string_view bytes);

// Protects the records of one direction of a TLS 1.3 connection with TLS_AES_128_GCM_SHA256
// (RFC 8446, 5.2, 5.3, 7.2 and 7.3). OpenSSL provides the cipher and the key derivation. Its own
// record layer costs three times as much for a small record: see journal/request-path.md.
class RecordCipher {
 public:
  enum class Direction : std::uint8_t { kDecrypt, kEncrypt };

  struct Plaintext {
    ContentType type;
    std::string_view content;
  };

  // `sequence_number` is the number of records that `secret` has already protected.
  RecordCipher(Direction direction, const TrafficSecret& secret, std::uint64_t sequence_number);
  RecordCipher(const RecordCipher&) = delete;
  RecordCipher& operator=(const RecordCipher&) = delete;
  ~RecordCipher();

  // Appends one record to `output`. The content has at most kMaxRecordBytes.
  void encrypt_record(Plaintext plaintext, std::string& output);
  // Returns nothing if `record` is malformed or not authentic. `destination` has the size of
  // `record` without its header and tag. It is that part of `record`, or does not overlap it.
  [[nodiscard]] std::optional<Plaintext> decrypt_record(std::string_view record, char* destination);

  // Changes to the next traffic secret, after a KeyUpdate message.
  void update_key();
  [[nodiscard]] std::uint64_t get_sequence_number() const { return sequence_number_; }

 private:
  using Nonce = std::array<unsigned char, 12>;

  void install_key();
  void start_record(const char* header);
  void transform_bytes(std::string_view input, char* output);

  EVP_CIPHER_CTX* context_;
  std::uint64_t sequence_number_;
  Nonce initialization_vector_{};
  Direction direction_;
  TrafficSecret secret_;
};

}  // namespace tetherfs::runtime
