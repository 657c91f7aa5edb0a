#include "tetherfs/handle.h"

#include <string>

#include <gtest/gtest.h>

namespace tetherfs {
namespace {

constexpr Handle kHandle{FileSystemId{0xfedcba9876543210}, ObjectId{0x0003000200000001}};

TEST(HandleTest, DecodesItsEncoding) { EXPECT_EQ(decode_handle(encode_handle(kHandle)), kHandle); }

TEST(HandleTest, RejectsEveryChangeOfOneCharacter) {
  const std::string text = encode_handle(kHandle);
  for (std::size_t index = 0; index < text.size(); ++index) {
    for (int byte = 0; byte < 256; ++byte) {
      std::string corrupt = text;
      corrupt[index] = static_cast<char>(byte);
      if (corrupt == text) continue;
      ASSERT_TRUE(decode_handle(corrupt).has_error(Error::kInvalidHandle)) << corrupt;
    }
  }
}

TEST(HandleTest, RejectsTruncatedAndExtendedText) {
  const std::string text = encode_handle(kHandle);
  for (std::size_t length = 0; length < text.size(); ++length) {
    EXPECT_TRUE(decode_handle(text.substr(0, length)).has_error(Error::kInvalidHandle));
  }
  EXPECT_TRUE(decode_handle(text + "00").has_error(Error::kInvalidHandle));
}

}  // namespace
}  // namespace tetherfs
