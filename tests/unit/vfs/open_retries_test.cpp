#include "vfs/open_retries.h"

#include <gtest/gtest.h>

namespace tetherfs::vfs {
namespace {

using namespace std::chrono_literals;

constexpr runtime::MonotonicTime kTime{1h};
constexpr ObjectId kFile{7};
constexpr pid_t kThread = 12;
constexpr pid_t kUnidentified = 0;

TEST(OpenRetriesTest, ThreadHasOneRetryPerCall) {
  OpenRetries retries;
  EXPECT_EQ(retries.start_open(kThread, kFile, kTime), kTime - 3s);
  // Another cause, such as an outdated "..", has used the retry, which may then wait for long.
  retries.record_stale_reply(kThread, ObjectId{}, kTime);
  EXPECT_EQ(retries.start_open(kThread, ObjectId{8}, kTime + 1min), std::nullopt);
  EXPECT_EQ(retries.start_open(kThread + 1, kFile, kTime + 1min), kTime + 57s);
  retries.finish_call(kThread, kTime + 1min);
  // The truncation of that open, or the next call, does not precede its end.
  EXPECT_EQ(retries.start_open(kThread, kFile, kTime + 61s), kTime + 1min);
}

TEST(OpenRetriesTest, EachUnidentifiedOpenOfAFileHasOneRetry) {
  OpenRetries retries;
  retries.record_stale_reply(kUnidentified, kFile, kTime);
  retries.record_stale_reply(kUnidentified, kFile, kTime);
  EXPECT_EQ(retries.start_open(kUnidentified, ObjectId{8}, kTime), kTime);
  EXPECT_EQ(retries.start_open(kUnidentified, kFile, kTime + 5s), std::nullopt);
  EXPECT_EQ(retries.start_open(kUnidentified, kFile, kTime + 5s), std::nullopt);
  EXPECT_EQ(retries.start_open(kUnidentified, kFile, kTime + 5s), kTime + 5s);
}

TEST(OpenRetriesTest, SlowLookupCountsForOneUnidentifiedOpenOfItsFile) {
  OpenRetries retries;
  retries.record_lookup(kUnidentified, kFile, kTime, kTime + 5s);
  EXPECT_EQ(retries.start_open(kUnidentified, kFile, kTime + 5s), kTime);
  EXPECT_EQ(retries.start_open(kUnidentified, kFile, kTime + 5s), kTime + 5s);
  retries.record_lookup(kUnidentified, kFile, kTime + 5s, kTime + 10s);
  EXPECT_EQ(retries.start_open(kUnidentified, kFile, kTime + 20s), kTime + 20s);
}

}  // namespace
}  // namespace tetherfs::vfs
