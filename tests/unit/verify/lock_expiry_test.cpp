#include <gtest/gtest.h>

#include "verify/history_checker.h"
#include "verify/history_recorder.h"

namespace tetherfs::verify {
namespace {

constexpr Attributes kLockedFile{.id = ObjectId{2}, .mode = 0644, .link_count = 1};

// Client 2 takes the lock of client 1 in events 4 and 5, and client 1 then makes `call`.
History record_call_after_expiry(const Call& call, const Result<Reply>& result) {
  HistoryRecorder recorder;
  recorder.record_return(recorder.record_invocation(0, {}, calls::CreateFile{kRootId, "a", {}}),
                         CreateResult{kLockedFile, true});
  const calls::SetLock lock{kLockedFile.id, {}, {LockMode::kExclusive}};
  for (const std::uint32_t client : {1, 2}) {
    recorder.record_return(recorder.record_invocation(client, {}, lock), std::monostate());
  }
  recorder.record_return(recorder.record_invocation(1, {}, call), result);
  return recorder.get_history();
}

TEST(LockExpiryTest, FormerHolderMustFailToReadAndPublish) {
  Attributes linked_file = kLockedFile;
  linked_file.link_count = 2;
  const std::vector<std::pair<Call, Reply>> successes{
      {calls::Read{kLockedFile.id, 0, 1}, FileContent{kLockedFile, ""}},
      {calls::ReadFile{kRootId, "a"}, FileContent{kLockedFile, ""}},
      {calls::CreateLink{kLockedFile.id, kRootId, "b"}, linked_file},
      {calls::Rename{kRootId, "a", kRootId, "b"}, std::monostate()}};
  const CheckOptions options{.allow_lock_expiry = true};
  for (const auto& [call, reply] : successes) {
    EXPECT_EQ(check_history(record_call_after_expiry(call, reply), options).verdict,
              Verdict::kViolation);
    EXPECT_EQ(check_history(record_call_after_expiry(call, Error::kLockLost), options).verdict,
              Verdict::kLinearizable);
  }
}

TEST(LockExpiryTest, LockLastsALeasePeriodFromItsRequest) {
  const History history =
      record_call_after_expiry(calls::Read{kLockedFile.id, 0, 1}, Error::kLockLost);
  const auto check_with_period = [&](EventIndex event_count) {
    const auto has_lease_elapsed = [=](EventIndex first, EventIndex last) {
      return last >= first + event_count;
    };
    return check_history(history,
                         {.allow_lock_expiry = true, .has_lease_elapsed = has_lease_elapsed})
        .verdict;
  };
  EXPECT_EQ(check_with_period(3), Verdict::kLinearizable);
  EXPECT_EQ(check_with_period(4), Verdict::kViolation);
}

}  // namespace
}  // namespace tetherfs::verify
