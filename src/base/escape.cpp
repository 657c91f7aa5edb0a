#include "base/escape.h"

#include <algorithm>
#include <cwchar>
#include <iterator>
#include <locale>

#include <fmt/format.h>

namespace tetherfs {
namespace {

// Returns the size of the printable character at the start of `text`, or 0 if there is none.
std::size_t get_printable_size(std::string_view text) {
  using Decoder = std::codecvt<char32_t, char8_t, std::mbstate_t>;
  const auto* begin = reinterpret_cast<const char8_t*>(text.data());
  const char8_t* next_input = begin;
  char32_t code = 0;  // Stays 0 if the sequence is invalid.
  char32_t* next_output = nullptr;
  std::mbstate_t state{};
  std::use_facet<Decoder>(std::locale::classic())
      .in(state, begin, begin + text.size(), next_input, &code, &code + 1, next_output);

  const bool is_control = code < 0x20 || (code >= 0x7f && code <= 0x9f);
  const bool changes_layout =
      (code >= 0x2028 && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
  const bool is_surrogate = code >= 0xd800 && code <= 0xdfff;
  return is_control || changes_layout || is_surrogate ? 0 : next_input - begin;
}

}  // namespace

std::string escape_name(std::string_view name) {
  std::string escaped;
  while (!name.empty()) {
    const std::size_t size = name.starts_with("\\x") ? 0 : get_printable_size(name);
    if (size == 0) {
      fmt::format_to(std::back_inserter(escaped), "\\x{:02x}",
                     static_cast<unsigned char>(name.front()));
    } else {
      escaped += name.substr(0, size);
    }
    name.remove_prefix(std::max<std::size_t>(size, 1));
  }
  return escaped;
}

}  // namespace tetherfs
