#include <cstdint>
#include <string>

#include "base/check.h"
#include "fuzz/generators.h"
#include "tetherfs/handle.h"

namespace tetherfs::fuzz {

void fuzz_handle(Input& input) {
  const Handle handle{.file_system = FileSystemId{consume_integer(input)},
                      .id = ObjectId{consume_integer(input)}};
  const std::string text = encode_handle(handle);
  const Result<Handle> decoded = decode_handle(text);
  check(decoded && *decoded == handle, "a handle survives a round trip");

  std::string edited_text = text;
  do {
    const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, edited_text.size());
    const char character = input.ConsumeBool() ? consume_element(input, "0123456789abcdefABCDEF")
                                               : input.ConsumeIntegral<char>();
    if (consume_one_in(input, 4)) {
      edited_text.replace(offset, consume_integer(input), input.ConsumeIntegralInRange(0, 2),
                          character);
    } else {
      edited_text.replace(offset, 1, 1, character);
    }
    check(edited_text == text || decode_handle(edited_text).has_error(Error::kInvalidHandle),
          "an edited handle is invalid");
  } while (input.remaining_bytes() > 0);
}

}  // namespace tetherfs::fuzz
