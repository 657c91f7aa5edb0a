#include "bench/publish/sequence.h"

#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/checks.h"

namespace tetherfs::bench {
namespace {

using testing::HasSubstr;
using Pages = std::vector<std::vector<std::string>>;

// The rename of file 4 is in flight. Results 2 and 3 exist throughout.
constexpr ProgressRange kDuringRename{get_progress_after_create(4), get_progress_after_rename(4)};

// Returns the description of the violation, or "". Names are those of publisher 0, without prefix.
std::string find_violation(const Pages& pages, bool is_snapshot,
                           ProgressRange range = kDuringRename) {
  Listing listing;
  for (const std::vector<std::string>& names : pages) {
    std::vector<DirectoryEntry>& page = listing.pages.emplace_back();
    for (const std::string& name : names) page.push_back({.name = "result-0-" + name});
  }
  if (is_snapshot) listing.mark_as_snapshot();
  try {
    check_output_listing({}, listing, {&range, 1});
    return "";
  } catch (const Violation& violation) {
    return violation.what();
  }
}

TEST(OutputListingTest, AcceptsEitherNameOfARenameInFlight) {
  EXPECT_EQ(find_violation({{"2.bam", "3.bam", "4.tmp"}}, true), "");
  EXPECT_EQ(find_violation({{"2.bam", "3.bam", "4.bam"}}, true), "");
}

TEST(OutputListingTest, RejectsBothNamesOnlyWithinOnePage) {
  EXPECT_THAT(find_violation({{"2.bam"}, {"3.bam", "4.tmp", "4.bam"}}, false),
              HasSubstr("never existed together"));
  EXPECT_EQ(find_violation({{"2.bam", "4.tmp"}, {"3.bam", "4.bam"}}, false), "");
}

TEST(OutputListingTest, RejectsBothNamesAcrossThePagesOfASnapshot) {
  EXPECT_THAT(find_violation({{"2.bam", "4.tmp"}, {"3.bam", "4.bam"}}, true),
              HasSubstr("never existed together"));
}

TEST(OutputListingTest, RejectsNeitherNameOnlyInASnapshot) {
  EXPECT_THAT(find_violation({{"2.bam", "3.bam"}}, true), HasSubstr("omits a name"));
  EXPECT_EQ(find_violation({{"2.bam", "3.bam"}}, false), "");
}

TEST(OutputListingTest, RequiresStableNamesExactlyOnceAcrossPages) {
  EXPECT_THAT(find_violation({{"2.bam"}, {"4.bam"}}, false), HasSubstr("3.bam is not listed"));
  EXPECT_THAT(find_violation({{"2.bam", "3.bam"}, {"3.bam"}}, false), HasSubstr("listed twice"));
}

TEST(OutputListingTest, RejectsStaleFutureAndForeignNames) {
  EXPECT_THAT(find_violation({{"1.bam"}}, false), HasSubstr("after its rename or removal"));
  EXPECT_THAT(find_violation({{"5.bam"}}, false), HasSubstr("before its creation"));
  EXPECT_THAT(find_violation({{"3.tmp"}}, false), HasSubstr("does not exist"));
  EXPECT_THAT(find_violation({{"3.bam~"}}, false), HasSubstr("does not exist"));
}

TEST(OutputListingTest, AcceptsAnyStateDuringASlowListing) {
  const ProgressRange range{0, get_progress_after_removal(1000)};

  EXPECT_EQ(find_violation({{}}, true, range), "");
  EXPECT_EQ(find_violation({{"500.bam", "501.bam"}}, true, range), "");
  EXPECT_THAT(find_violation({{"500.bam", "502.bam"}}, true, range), HasSubstr("omits a name"));
}

}  // namespace
}  // namespace tetherfs::bench
