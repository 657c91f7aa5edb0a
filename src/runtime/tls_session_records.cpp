// The parts of TlsSession that carry data after the handshake.

#include <algorithm>

#include "base/check.h"
#include "runtime/openssl.h"
#include "runtime/receive_buffer.h"
#include "runtime/tls_session.h"

namespace tetherfs::runtime {
namespace {

constexpr std::size_t kMaxCiphertextBytes = kMaxRecordBytes + kRecordOverheadBytes;
// Whole handshake messages: the type, a length of 1, and whether the receiver must update too.
constexpr std::string_view kKeyUpdate("\x18\0\0\1\0", 5);
constexpr std::string_view kKeyUpdateWithRequest("\x18\0\0\1\1", 5);

}  // namespace

std::span<char> TlsSession::prepare_input(std::size_t capacity) {
  check(plaintext_.empty() && input_.size() < kMaxCiphertextBytes,
        "earlier TLS input has been used up");
  if (input_capacity_ < capacity + input_.size() ||
      input_capacity_ > capacity + kMaxCiphertextBytes) {
    input_capacity_ = capacity + (input_.empty() ? 0 : kMaxCiphertextBytes);
    auto buffer = std::make_unique_for_overwrite<char[]>(input_capacity_);
    std::ranges::copy(input_, buffer.get());
    input_buffer_ = std::move(buffer);
  } else if (input_.data() != input_buffer_.get()) {
    std::ranges::copy(input_, input_buffer_.get());
  }
  input_ = {input_buffer_.get(), input_.size()};
  return {input_.data() + input_.size(), capacity};
}

std::string_view TlsSession::get_output() const {
  return std::string_view(output_).substr(consumed_bytes_);
}

void TlsSession::consume_output(std::size_t byte_count) {
  consumed_bytes_ += byte_count;
  if (consumed_bytes_ >= get_output().size()) output_.erase(0, std::exchange(consumed_bytes_, 0));
}

void TlsSession::shrink_output() {
  if (output_.capacity() > kMaxIdleBufferBytes) output_.shrink_to_fit();
}

bool TlsSession::has_input() const {
  if (state_ != State::kEstablished) return false;
  const std::size_t record_size = get_record_size({input_.data(), input_.size()});
  return !plaintext_.empty() || record_size > kMaxCiphertextBytes ||
         (record_size != 0 && record_size <= input_.size());
}

std::size_t TlsSession::decrypt(std::span<char> space) {
  std::size_t total_bytes = 0;
  while (total_bytes < space.size() && has_input()) {
    const std::span<char> free_space = space.subspan(total_bytes);
    if (plaintext_.empty()) read_record(free_space);
    const std::size_t byte_count = std::min(plaintext_.size(), free_space.size());
    if (plaintext_.data() != free_space.data()) plaintext_.copy(free_space.data(), byte_count);
    plaintext_.remove_prefix(byte_count);
    total_bytes += byte_count;
  }
  return total_bytes;
}

// Sets plaintext_ if the record has data. That is in `space` if it fits, and otherwise in place.
void TlsSession::read_record(std::span<char> space) {
  const std::size_t record_size = get_record_size({input_.data(), input_.size()});
  if (record_size > kMaxCiphertextBytes) return fail_session();
  const std::string_view record(input_.data(), record_size);
  const bool fits = record_size <= kRecordHeaderBytes + space.size() + kRecordTagBytes;
  char* const destination = fits ? space.data() : &input_[kRecordHeaderBytes];
  input_ = input_.subspan(record_size);
  std::string first_record(ssl_ ? record : "");

  const auto plaintext = decryptor_->decrypt_record(record, destination);
  if (!plaintext) return fail_session();
  const auto [type, content] = *plaintext;
  const bool is_handshake = type == ContentType::kHandshake;
  if (type == ContentType::kApplicationData) {
    plaintext_ = content;
  } else if (type == ContentType::kAlert && content.size() == 2) {
    fail_session(SSL_AD_REASON_OFFSET + static_cast<unsigned char>(content.back()));
  } else if (is_handshake && (content == kKeyUpdate || content == kKeyUpdateWithRequest)) {
    decryptor_->update_key();
    is_key_update_requested_ |= content == kKeyUpdateWithRequest;
  } else if (is_handshake && content.starts_with(char{SSL3_MT_NEWSESSION_TICKET}) && ssl_) {
    accept_ticket(first_record);
  } else {
    fail_session();
  }
  release_ssl();
}

// OpenSSL has read no record since the handshake, so it can decrypt the first one too.
void TlsSession::accept_ticket(std::span<char> record) {
  const std::span<char> later_input = std::exchange(input_, record);
  char byte = 0;
  std::size_t byte_count = 0;
  handle_error(SSL_read_ex(ssl_.get(), &byte, 1, &byte_count));
  input_ = later_input;
}

void TlsSession::encrypt(std::string_view plaintext) {
  if (state_ == State::kFailed) return;
  check(state_ == State::kEstablished, "the TLS handshake precedes encryption");
  const std::size_t record_count = plaintext.size() / kMaxRecordBytes + 1;
  output_.reserve(output_.size() + plaintext.size() + record_count * kRecordOverheadBytes);
  while (!plaintext.empty()) {
    if (std::exchange(is_key_update_requested_, false) ||
        encryptor_->get_sequence_number() >= records_per_traffic_key_) {
      encryptor_->encrypt_record({ContentType::kHandshake, kKeyUpdate}, output_);
      encryptor_->update_key();
    }
    const std::string_view content = plaintext.substr(0, kMaxRecordBytes);
    encryptor_->encrypt_record({ContentType::kApplicationData, content}, output_);
    plaintext.remove_prefix(content.size());
  }
}

}  // namespace tetherfs::runtime
