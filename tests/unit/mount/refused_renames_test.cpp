#include "mount/threads/refused_renames.h"

#include <unistd.h>

#include <thread>

#include <gtest/gtest.h>

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;

constexpr ObjectId kFile{7};
constexpr runtime::MonotonicTime kRefusalTime{100s};

class RefusedRenamesTest : public testing::Test {
 protected:
  RefusedRenamesTest() { refusals_.record_refusal(thread_, kFile, {1, "out"}, kRefusalTime); }

  const pid_t thread_ = gettid();
  RefusedRenames refusals_;
};

TEST_F(RefusedRenamesTest, RefusesOnlyThatObjectForOneSecond) {
  EXPECT_TRUE(refusals_.is_open_refused(thread_, kFile, kRefusalTime + 999ms));
  EXPECT_FALSE(refusals_.is_open_refused(thread_, kFile, kRefusalTime + 1s));
  EXPECT_FALSE(refusals_.is_open_refused(thread_, ObjectId{8}, kRefusalTime));
  refusals_.remove_object(kFile);
  EXPECT_FALSE(refusals_.is_open_refused(thread_, kFile, kRefusalTime));
}

TEST_F(RefusedRenamesTest, SuccessfulRenameOfTheSameEntryEndsTheRefusal) {
  refusals_.remove_source({1, "other"});
  EXPECT_TRUE(refusals_.is_open_refused(thread_, kFile, kRefusalTime));
  refusals_.remove_source({1, "out"});
  EXPECT_FALSE(refusals_.is_open_refused(thread_, kFile, kRefusalTime));
}

TEST_F(RefusedRenamesTest, LookupUnderAnotherNameEndsTheRefusal) {
  refusals_.record_lookup(kFile, "out");
  EXPECT_TRUE(refusals_.is_open_refused(thread_, kFile, kRefusalTime));
  refusals_.record_lookup(kFile, "published");
  EXPECT_FALSE(refusals_.is_open_refused(thread_, kFile, kRefusalTime));
}

TEST_F(RefusedRenamesTest, RefusesEachThreadOfThatProcessAndNoOtherProcess) {
  std::thread([this] {
    EXPECT_TRUE(refusals_.is_open_refused(gettid(), kFile, kRefusalTime));
  }).join();
  EXPECT_FALSE(refusals_.is_open_refused(getppid(), kFile, kRefusalTime));
}

TEST_F(RefusedRenamesTest, WaitOfThatThreadForTheMountDoesNotCount) {
  refusals_.record_reply(getppid(), kRefusalTime, kRefusalTime + 20s);
  refusals_.record_reply(thread_, kRefusalTime + 500ms, kRefusalTime + 30s);
  EXPECT_TRUE(refusals_.is_open_refused(thread_, kFile, kRefusalTime + 30'400ms));
  EXPECT_FALSE(refusals_.is_open_refused(thread_, kFile, kRefusalTime + 30'600ms));
}

}  // namespace
}  // namespace tetherfs::mount
