#include "fuzz/generators.h"

#include <algorithm>
#include <array>
#include <string_view>

#include <google/protobuf/descriptor.h>

namespace tetherfs::fuzz {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

constexpr int kMaxRepeatedCount = 3;

std::uint64_t consume_near_power_of_two(Input& input, int max_exponent) {
  const int exponent = input.ConsumeIntegralInRange(0, max_exponent);
  const std::uint64_t power = exponent == 64 ? 0 : std::uint64_t{1} << exponent;
  return power + input.ConsumeIntegralInRange(-2, 1);
}

std::uint64_t consume_field_value(Input& input, const FieldValues& likely_values,
                                  const FieldDescriptor& field) {
  const auto values = likely_values.find(field.name());
  if (values == likely_values.end() || consume_one_in(input, 16)) return consume_integer(input);
  return consume_element(input, values->second);
}

// Sets a singular `field`, or adds an element to a repeated one.
void fill_field(Input& input, const FieldValues& likely_values, const FieldDescriptor& field,
                Message& message) {
  const Reflection& reflection = *message.GetReflection();
  const auto store = [&]<typename Value>(
                         void (Reflection::*set)(Message*, const FieldDescriptor*, Value) const,
                         auto add, const auto& value) {
    (reflection.*(field.is_repeated() ? add : set))(&message, &field, static_cast<Value>(value));
  };
  const auto consume_value = [&] { return consume_field_value(input, likely_values, field); };
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return store(&Reflection::SetBool, &Reflection::AddBool, input.ConsumeBool());
    case FieldDescriptor::CPPTYPE_INT32:
      return store(&Reflection::SetInt32, &Reflection::AddInt32, consume_value());
    case FieldDescriptor::CPPTYPE_UINT32:
      return store(&Reflection::SetUInt32, &Reflection::AddUInt32, consume_value());
    case FieldDescriptor::CPPTYPE_INT64:
      return store(&Reflection::SetInt64, &Reflection::AddInt64, consume_value());
    case FieldDescriptor::CPPTYPE_UINT64:
      return store(&Reflection::SetUInt64, &Reflection::AddUInt64, consume_value());
    case FieldDescriptor::CPPTYPE_FLOAT:
      return store(&Reflection::SetFloat, &Reflection::AddFloat, consume_value());
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return store(&Reflection::SetDouble, &Reflection::AddDouble, consume_value());
    case FieldDescriptor::CPPTYPE_ENUM:  // Includes one value that the schema lacks.
      return store(&Reflection::SetEnumValue, &Reflection::AddEnumValue,
                   input.ConsumeIntegralInRange(0, field.enum_type()->value_count()));
    case FieldDescriptor::CPPTYPE_STRING:  // Only valid UTF-8 can be sent as a `string`.
      return store(&Reflection::SetString, &Reflection::AddString,
                   field.type() == FieldDescriptor::TYPE_BYTES
                       ? consume_bytes(input)
                       : std::string(1, input.ConsumeIntegralInRange<char>(0, 127)));
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return fill_message(input, likely_values,
                          field.is_repeated() ? *reflection.AddMessage(&message, &field)
                                              : *reflection.MutableMessage(&message, &field));
  }
}

}  // namespace

bool consume_one_in(Input& input, std::uint8_t count) {
  return input.ConsumeIntegralInRange<std::uint8_t>(1, count) == count;
}

std::uint64_t consume_integer(Input& input) {
  if (!consume_one_in(input, 4)) return input.ConsumeIntegralInRange(0, 7);
  if (consume_one_in(input, 4)) return input.ConsumeIntegral<std::uint64_t>();
  // The limits of the 32-bit and 64-bit types are the most likely to overflow.
  if (consume_one_in(input, 4)) {
    return (input.ConsumeBool() ? std::uint64_t{1} << 63 : 0) + input.ConsumeIntegralInRange(-2, 1);
  }
  return consume_near_power_of_two(input, 64);
}

std::string consume_bytes(Input& input) {
  static constexpr std::array<std::string_view, 4> kNames = {"a", "b", "user.a", "user.b"};
  if (!consume_one_in(input, 8)) return std::string(consume_element(input, kNames));
  if (input.ConsumeBool()) {
    constexpr std::uint64_t kMaxLength = 1 << 17;
    std::string run(std::min(consume_near_power_of_two(input, 16), kMaxLength), 'x');
    return run;
  }
  std::string bytes(input.ConsumeIntegralInRange(0, 12), '\0');
  for (char& byte : bytes) byte = static_cast<char>(consume_integer(input));
  return bytes;
}

void fill_message(Input& input, const FieldValues& likely_values, Message& message) {
  const google::protobuf::Descriptor& descriptor = *message.GetDescriptor();
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const FieldDescriptor& field = *descriptor.field(index);
    if (field.real_containing_oneof() != nullptr) continue;
    const bool is_absent = consume_one_in(input, field.has_optional_keyword() ? 2 : 16);
    if (is_absent) continue;
    const int count = field.is_repeated() ? input.ConsumeIntegralInRange(1, kMaxRepeatedCount) : 1;
    for (int element = 0; element < count; ++element) {
      fill_field(input, likely_values, field, message);
    }
  }
  for (int index = 0; index < descriptor.real_oneof_decl_count(); ++index) {
    const google::protobuf::OneofDescriptor& oneof = *descriptor.oneof_decl(index);
    const int choice = input.ConsumeIntegralInRange(0, oneof.field_count());
    if (choice < oneof.field_count())
      fill_field(input, likely_values, *oneof.field(choice), message);
  }
}

void corrupt_sector(Input& input, std::string& content) {
  // Most of a file is padding, in which corruption has no effect.
  std::vector<std::size_t> offsets;
  for (std::size_t offset = 0; offset < content.size(); offset += sizeof(std::uint64_t)) {
    if (content.compare(offset, sizeof(std::uint64_t), "\0\0\0\0\0\0\0\0", 8) != 0) {
      offsets.push_back(offset);
    }
  }
  if (offsets.empty()) return;
  const std::size_t offset = std::min(
      consume_element(input, offsets) + input.ConsumeIntegralInRange(0, 7), content.size() - 1);
  if (!consume_one_in(input, 4)) {
    content[offset] =
        static_cast<char>(input.ConsumeBool() ? content[offset] + 1 : consume_integer(input));
    return;
  }
  // A sector of zeros, or a misdirected write.
  std::string sector;
  if (input.ConsumeBool()) {
    sector =
        content.substr(consume_element(input, offsets) / kSectorBytes * kSectorBytes, kSectorBytes);
  }
  const std::size_t sector_offset = offset / kSectorBytes * kSectorBytes;
  sector.resize(std::min(kSectorBytes, content.size() - sector_offset));
  content.replace(sector_offset, sector.size(), sector);
}

}  // namespace tetherfs::fuzz
