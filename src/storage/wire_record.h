// Direct access to the Protocol Buffers encoding of the records that every command reads or writes.
// It gives the bytes of the generated code without constructing a message.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include <absl/container/fixed_array.h>
#include <google/protobuf/io/coded_stream.h>

#include "base/check.h"

namespace tetherfs::storage {

enum class WireType : std::uint8_t { kVarint = 0, kFixed64 = 1, kBytes = 2 };

[[nodiscard]] constexpr std::uint32_t make_wire_tag(int field_number, WireType type) {
  return static_cast<std::uint32_t>(field_number) << 3 | static_cast<std::uint32_t>(type);
}

// Fields must be added in the order of their numbers. Default values are omitted.
class RecordWriter {
 public:
  // `string_bytes` is the total size of the arguments of add_bytes.
  RecordWriter(std::size_t max_field_count, std::size_t string_bytes)
      : buffer_(max_field_count * kMaxFieldBytes + string_bytes), end_(buffer_.data()) {}
  RecordWriter(const RecordWriter&) = delete;
  RecordWriter& operator=(const RecordWriter&) = delete;

  [[gnu::always_inline]] void add_varint(int field_number, std::uint64_t value) {
    if (value == 0) return;
    end_ = Stream::WriteVarint64ToArray(value, write_tag(field_number, WireType::kVarint));
  }
  void add_fixed64(int field_number, std::uint64_t value) {
    if (value == 0) return;
    end_ = Stream::WriteLittleEndian64ToArray(value, write_tag(field_number, WireType::kFixed64));
  }
  void add_bytes(int field_number, std::string_view bytes) {
    if (bytes.empty()) return;
    add_length(field_number, bytes.size());
    end_ = Stream::WriteRawToArray(bytes.data(), static_cast<int>(bytes.size()), end_);
  }
  // Adds a last field without its `byte_count` bytes, which the caller appends to get_bytes.
  void add_length(int field_number, std::size_t byte_count) {
    if (byte_count == 0) return;
    end_ = Stream::WriteVarint64ToArray(byte_count, write_tag(field_number, WireType::kBytes));
  }

  [[nodiscard]] std::string_view get_bytes() const {
    return {reinterpret_cast<const char*>(buffer_.data()), reinterpret_cast<const char*>(end_)};
  }

 private:
  using Stream = google::protobuf::io::CodedOutputStream;

  static constexpr std::size_t kMaxFieldBytes = 12;

  std::uint8_t* write_tag(int field_number, WireType type) {
    return Stream::WriteTagToArray(make_wire_tag(field_number, type), end_);
  }

  absl::FixedArray<std::uint8_t, 1024> buffer_;
  std::uint8_t* end_;
};

// Every field must be read, in the order of their numbers. An absent one gives its default value.
class RecordReader {
 public:
  explicit RecordReader(std::string_view bytes) : bytes_(bytes) {}

  [[gnu::always_inline]] std::uint64_t read_varint(int field_number) {
    return consume_tag(make_wire_tag(field_number, WireType::kVarint)) ? consume_varint() : 0;
  }
  [[gnu::always_inline]] std::uint64_t read_fixed64(int field_number) {
    if (!consume_tag(make_wire_tag(field_number, WireType::kFixed64))) return 0;
    std::uint64_t value = 0;
    const std::string_view field = consume_bytes(sizeof value);
    if (field.empty()) return 0;
    google::protobuf::io::CodedInputStream::ReadLittleEndian64FromArray(
        reinterpret_cast<const std::uint8_t*>(field.data()), &value);
    return value;
  }
  [[gnu::always_inline]] std::string_view read_bytes(int field_number) {
    if (!consume_tag(make_wire_tag(field_number, WireType::kBytes))) return {};
    return consume_bytes(consume_varint());
  }

  // False if bytes remain, or if a field was truncated, which gives its default value.
  [[nodiscard]] bool is_complete() const { return bytes_.empty() && !is_truncated_; }
  // For a stored record: see parse_record.
  void check_end() const { check(is_complete(), "a record has only known and complete fields"); }

 private:
  [[gnu::always_inline]] bool consume_tag(std::uint32_t tag) {
    const std::size_t size = tag < 0x80 ? 1 : 2;
    if (bytes_.size() < size ||
        google::protobuf::io::CodedInputStream::ExpectTagFromArray(
            reinterpret_cast<const std::uint8_t*>(bytes_.data()), tag) == nullptr) {
      return false;
    }
    bytes_.remove_prefix(size);
    return true;
  }

  std::uint64_t consume_varint() {
    std::uint64_t value = 0;
#pragma clang loop unroll(disable)
    for (unsigned shift = 0; shift < 64 && !bytes_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint8_t>(bytes_.front());
      bytes_.remove_prefix(1);
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    is_truncated_ = true;
    return 0;
  }

  std::string_view consume_bytes(std::size_t size) {
    if (size > bytes_.size()) [[unlikely]] {
      is_truncated_ = true;
      return {};
    }
    const std::string_view field = bytes_.substr(0, size);
    bytes_.remove_prefix(size);
    return field;
  }

  std::string_view bytes_;
  bool is_truncated_ = false;
};

}  // namespace tetherfs::storage
