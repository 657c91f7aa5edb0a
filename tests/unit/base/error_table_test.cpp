#include "base/error_table.h"

#include <cerrno>

#include <gtest/gtest.h>

namespace tetherfs {
namespace {

TEST(ErrorTableTest, StatusSurvivesEncoding) {
  EXPECT_TRUE(decode_status(encode_status(Result<int>(7))));
  EXPECT_TRUE(decode_status(encode_status(Result<int>(Error::kStale))).has_error(Error::kStale));
}

TEST(ErrorTableTest, UnknownNumberIsIncompatible) {
  EXPECT_EQ(decode_error(9999), Error::kIncompatible);
}

TEST(ErrorTableTest, StaleAndNotFoundHaveDistinctErrnoValues) {
  EXPECT_EQ(to_errno(Error::kStale), ESTALE);
  EXPECT_EQ(to_errno(Error::kNotFound), ENOENT);
}

TEST(ErrorTableTest, OnlyAnInterruptedRequestMayHaveBeenApplied) {
  EXPECT_EQ(get_retry_class(Error::kInterrupted), RetryClass::kMaybeApplied);
  EXPECT_EQ(get_retry_class(Error::kNotLeader), RetryClass::kNotApplied);
  EXPECT_EQ(get_retry_class(Error::kOutcomeUnknown), RetryClass::kFinal);
}

}  // namespace
}  // namespace tetherfs
