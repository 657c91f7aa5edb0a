#include "chunk/coding/reed_solomon.h"

#include <bit>

#include <gmock/gmock.h>

#include "protocol/stripe.h"
#include "simulation/runtime/random.h"

namespace tetherfs::chunk {
namespace {

using testing::ElementsAre;

proto::ErasureCode make_code(std::string_view text) {
  return protocol::parse_code(text).value_or(proto::ErasureCode());
}

// Computed without ISA-L: row i of the matrix has 1 / (i xor j), modulo x^8 + x^4 + x^3 + x^2 + 1.
TEST(ReedSolomonTest, ParityMatchesTheStoredFormat) {
  const auto fragments = encode_stripe(make_code("11+4"), {"abcde", "fghijklmnopqrstuv"});
  EXPECT_THAT(fragments, ElementsAre("ab", "cd", "ef", "gh", "ij", "kl", "mn", "op", "qr", "st",
                                     "uv", "\x43\xf4", "\x87\x08", "\x1c\xed", "\xa9\xf0"));
}

TEST(ReedSolomonTest, DataIsPaddedWithZeros) {
  const auto fragments = encode_stripe(make_code("4+2"), {"ab", "cde"});
  EXPECT_EQ(fragments[2], std::string("e\0", 2));
  EXPECT_EQ(fragments[3], std::string(2, '\0'));
}

void expect_decoding(const proto::ErasureCode& code, const std::vector<std::string>& fragments,
                     unsigned erasure_mask) {
  FragmentViews sources;
  std::vector<int> erased_indexes;
  std::vector<std::string> expected;
  for (int index = 0; index < std::ssize(fragments); ++index) {
    if ((erasure_mask >> index & 1) == 0) {
      sources[index] = fragments[index];
    } else {
      erased_indexes.push_back(index);
      expected.push_back(fragments[index]);
    }
  }
  ASSERT_EQ(compute_fragments(code, sources, erased_indexes), expected) << erasure_mask;
}

TEST(ReedSolomonTest, DecodesEveryErasurePattern) {
  simulation::Random random(1);
  for (const char* text : {"2+2", "2+8", "4+2", "8+3", "11+4", "16+3"}) {
    SCOPED_TRACE(text);
    const proto::ErasureCode code = make_code(text);
    const auto fragments = encode_stripe(code, {random.generate_bytes(2003)});
    for (unsigned mask = 0; mask < 1U << fragments.size(); ++mask) {
      if (std::cmp_equal(std::popcount(mask), code.parity_count()))
        expect_decoding(code, fragments, mask);
    }
  }
}

TEST(ErasureCodeTest, ParsesOnlyTheCanonicalForm) {
  for (const char* text :
       {"", "11", "11+", "+4", "11++4", "11+4x", " 11+4", "-1+4", "4294967307+4"}) {
    EXPECT_FALSE(protocol::parse_code(text)) << text;
  }
  for (const char* text : {"1+2", "4+1", "17+4", "4+9"}) {
    EXPECT_FALSE(protocol::is_code_valid(make_code(text))) << text;
  }
}

}  // namespace
}  // namespace tetherfs::chunk
