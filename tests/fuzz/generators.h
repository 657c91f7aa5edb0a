#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <iterator>
#include <map>
#include <string>
#include <vector>

#include <google/protobuf/message.h>

#include "fuzz/targets.h"

namespace tetherfs::fuzz {

// Returns true for about one in `count` inputs, and false once the input is exhausted.
[[nodiscard]] bool consume_one_in(Input& input, std::uint8_t count);

// `range` must not be empty.
template <typename Range>
auto& consume_element(Input& input, Range& range) {
  const auto index = input.ConsumeIntegralInRange<std::ptrdiff_t>(0, std::ssize(range) - 1);
  return *std::next(std::begin(range), index);
}

// Returns mostly a small value, otherwise one near a power of two or an arbitrary one.
[[nodiscard]] std::uint64_t consume_integer(Input& input);

// Returns mostly one of a few short names, otherwise arbitrary bytes or a long run of one byte.
[[nodiscard]] std::string consume_bytes(Input& input);

// Likely values of the integer fields with a given name, in any message.
using FieldValues = std::map<std::string, std::vector<std::uint64_t>, std::less<>>;

// Sets an arbitrary subset of the fields of `message`, recursively. The message must have no
// recursive type.
void fill_message(Input& input, const FieldValues& likely_values,
                  google::protobuf::Message& message);

// Changes, zeroes or overwrites bytes within one sector of `content`, or leaves it as it is.
void corrupt_sector(Input& input, std::string& content);

inline constexpr std::size_t kSectorBytes = 512;

}  // namespace tetherfs::fuzz
