#include <gtest/gtest.h>

#include "verify/history_checker.h"
#include "verify/history_recorder.h"

namespace tetherfs::verify {
namespace {

constexpr Attributes kFile{.id = ObjectId{2}, .mode = 0644, .link_count = 1};

// Client 1 locks the file, and `call` of `client` gives Error::kLockLost.
Verdict check_refusal(std::uint32_t client, const Call& call) {
  HistoryRecorder recorder;
  recorder.record_return(recorder.record_invocation(0, {}, calls::CreateFile{kRootId, "a", {}}),
                         CreateResult{kFile, true});
  recorder.record_return(
      recorder.record_invocation(1, {}, calls::SetLock{kFile.id, {}, {LockMode::kShared}}),
      std::monostate());
  recorder.record_return(recorder.record_invocation(client, {}, call), Error::kLockLost);
  return check_history(recorder.get_history(), {.allow_lock_expiry = true}).verdict;
}

TEST(LockPublicationTest, OnlyTheHolderOfALockCanBeFenced) {
  for (const Call& call :
       {Call(calls::Read{kFile.id, 0, 1}), Call(calls::CreateLink{kFile.id, kRootId, "b"}),
        Call(calls::Rename{kRootId, "a", kRootId, "b"})}) {
    EXPECT_EQ(check_refusal(1, call), Verdict::kLinearizable);
    EXPECT_EQ(check_refusal(2, call), Verdict::kViolation);
  }
}

}  // namespace
}  // namespace tetherfs::verify
