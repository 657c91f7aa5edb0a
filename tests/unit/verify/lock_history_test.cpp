#include <cstdint>
#include <utility>

#include <gtest/gtest.h>

#include "verify/history_checker.h"
#include "verify/history_recorder.h"

namespace tetherfs::verify {
namespace {

constexpr ObjectId kFile{2};
constexpr std::monostate kSuccess;
constexpr LockRange kExclusive{LockMode::kExclusive};
constexpr LockRange kShared{LockMode::kShared};
constexpr Attributes kAttributes{.id = kFile, .mode = 0644, .link_count = 1, .size = 1};

// Each client has one lock owner.
class LockHistoryTest : public testing::Test {
 protected:
  LockHistoryTest() {
    add_call(0, calls::CreateFile{kRootId, "a", {.content = "x"}}, CreateResult{kAttributes, true});
  }

  void add_call(std::uint32_t client, Call call, Result<Reply> result) {
    recorder_.record_return(recorder_.record_invocation(client, {}, std::move(call)),
                            std::move(result));
  }
  void add_lock(std::uint32_t client, LockRange range, Result<Reply> result = kSuccess) {
    add_call(client, calls::SetLock{kFile, {}, range}, std::move(result));
  }
  void add_write(std::uint32_t client, Result<Reply> result = kAttributes) {
    add_call(client, calls::Write{kFile, 0, "y"}, std::move(result));
  }

  bool is_linearizable(const CheckOptions& options = {}) {
    return check_history(recorder_.get_history(), options).verdict == Verdict::kLinearizable;
  }
  bool is_linearizable_with_expiry() { return is_linearizable({.allow_lock_expiry = true}); }

  HistoryRecorder recorder_;
};

TEST_F(LockHistoryTest, ConflictingGrantNeedsAnExpiry) {
  add_lock(1, kShared);
  add_lock(2, kShared);
  add_lock(2, kExclusive, Error::kWouldBlock);
  add_call(3, calls::SetLock{kFile, {.kind = LockKind::kFlock}, kExclusive}, kSuccess);
  EXPECT_TRUE(is_linearizable());
  add_lock(2, kExclusive);
  EXPECT_FALSE(is_linearizable());
  EXPECT_TRUE(is_linearizable_with_expiry());
}

TEST_F(LockHistoryTest, UnlockOfTheMiddleKeepsBothEnds) {
  add_lock(1, {LockMode::kExclusive, 0, 9});
  add_lock(1, {LockMode::kUnlocked, 3, 5});
  add_lock(2, {LockMode::kShared, 2, 3}, Error::kWouldBlock);
  add_lock(2, {LockMode::kShared, 5, 6}, Error::kWouldBlock);
  add_lock(2, {LockMode::kExclusive, 3, 5});
  EXPECT_TRUE(is_linearizable());
  add_lock(2, {LockMode::kExclusive, 10, 10}, Error::kWouldBlock);
  EXPECT_FALSE(is_linearizable_with_expiry());
}

TEST_F(LockHistoryTest, HolderOfAnExpiredLockIsFencedUntilItUnlocks) {
  add_lock(1, kExclusive);
  add_lock(2, kExclusive);
  add_write(1, Error::kLockLost);
  add_lock(1, {});
  add_write(1);
  add_write(2);
  EXPECT_TRUE(is_linearizable_with_expiry());
  add_call(1, calls::TestLock{kFile, {}, kShared}, kSuccess);
  EXPECT_TRUE(is_linearizable_with_expiry());
  add_write(2);
  EXPECT_FALSE(is_linearizable_with_expiry());
}

TEST_F(LockHistoryTest, LinkMayBeFencedOnlyUntilTheUnlockAndIfLocksExpire) {
  const calls::CreateLink link{.object = kFile, .directory = kRootId, .name = "published"};
  add_lock(1, kExclusive);
  add_call(1, link, Error::kLockLost);
  EXPECT_FALSE(is_linearizable());
  EXPECT_TRUE(is_linearizable_with_expiry());
  add_lock(1, {});
  add_call(1, link, Error::kLockLost);
  EXPECT_FALSE(is_linearizable_with_expiry());
}

TEST_F(LockHistoryTest, ClientWithoutALockIsNeverFenced) {
  add_lock(1, kExclusive);
  add_write(2, Error::kLockLost);
  EXPECT_FALSE(is_linearizable_with_expiry());
}

TEST_F(LockHistoryTest, RefusedRequestMayBlockOthersOnlyWhileItRunsAndIfLocksExpire) {
  const std::size_t refused =
      recorder_.record_invocation(1, {}, calls::SetLock{kFile, {}, kExclusive});
  add_lock(2, kShared, Error::kWouldBlock);
  add_lock(2, kShared);
  recorder_.record_return(refused, Error::kWouldBlock);
  EXPECT_TRUE(is_linearizable_with_expiry());
  EXPECT_FALSE(is_linearizable());
  add_lock(3, kShared, Error::kWouldBlock);
  EXPECT_FALSE(is_linearizable_with_expiry());
}

TEST_F(LockHistoryTest, GrantedRequestMayHaveHeldAnExpiredLockWhileItRan) {
  const std::size_t granted =
      recorder_.record_invocation(1, {}, calls::SetLock{kFile, {}, kExclusive});
  add_lock(2, kShared, Error::kWouldBlock);
  add_lock(2, kShared);
  add_lock(2, {});
  recorder_.record_return(granted, Reply());
  add_write(1);
  EXPECT_TRUE(is_linearizable_with_expiry());
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LockHistoryTest, HoldersOfOverlappingConflictingRequestsCannotBothWrite) {
  const std::size_t granted =
      recorder_.record_invocation(1, {}, calls::SetLock{kFile, {}, kExclusive});
  add_lock(2, kShared, Error::kWouldBlock);
  add_lock(2, kShared);
  recorder_.record_return(granted, Reply());
  add_write(1);
  add_write(2);
  EXPECT_FALSE(is_linearizable_with_expiry());
}

TEST_F(LockHistoryTest, OverlappingRefusalsWithoutAGrantAreAViolation) {
  const std::size_t refused =
      recorder_.record_invocation(1, {}, calls::SetLock{kFile, {}, kExclusive});
  add_lock(2, kExclusive, Error::kWouldBlock);
  recorder_.record_return(refused, Error::kWouldBlock);
  EXPECT_FALSE(is_linearizable_with_expiry());
}

TEST_F(LockHistoryTest, InvalidRequestBlocksNoOtherRequest) {
  const std::size_t invalid =
      recorder_.record_invocation(1, {}, calls::SetLock{kFile, {}, {LockMode::kExclusive, 5, 3}});
  add_lock(2, kExclusive, Error::kWouldBlock);
  recorder_.record_return(invalid, Error::kInvalidArgument);
  EXPECT_FALSE(is_linearizable_with_expiry());
}

TEST_F(LockHistoryTest, RequestThatTimedOutMayBlockOthersButGuardsNothing) {
  add_lock(1, kExclusive, Error::kUnavailable);
  add_lock(2, kExclusive, Error::kWouldBlock);
  add_lock(2, kExclusive);
  add_write(1);
  EXPECT_TRUE(is_linearizable());
}

}  // namespace
}  // namespace tetherfs::verify
