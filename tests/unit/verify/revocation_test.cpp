#include <gtest/gtest.h>

#include "verify/history_checker.h"
#include "verify/history_recorder.h"

namespace tetherfs::verify {
namespace {

using namespace std::chrono_literals;

constexpr Attributes kOutput{.id = ObjectId{2}, .mode = 0644, .link_count = 1};

struct RevocationHistory {
  std::uint32_t truncating_client = 2;
  bool is_concurrent = true;
  std::chrono::milliseconds event_interval = 1s;
  bool reopens_file = false;  // Before a second append, which fails too.
};

// The append of client 1 fails with Error::kWriterRevoked, during or after a truncation to zero.
Verdict check_revocation(RevocationHistory options) {
  HistoryRecorder recorder;
  recorder.record_return(recorder.record_invocation(0, {}, calls::CreateFile{kRootId, "a", {}}),
                         CreateResult{kOutput, true});
  const auto record_truncation = [&] {
    recorder.record_return(
        recorder.record_invocation(options.truncating_client, {},
                                   calls::SetAttributes{kOutput.id, {.size = 0}}),
        kOutput);
  };
  if (!options.is_concurrent) record_truncation();
  const auto append = recorder.record_invocation(1, {}, calls::Append{kOutput.id, "late"});
  if (options.is_concurrent) record_truncation();
  recorder.record_return(append, Error::kWriterRevoked);
  const EventIndex opened_at = options.reopens_file ? recorder.get_next_event() : 0;
  recorder.record_return(
      recorder.record_invocation(1, {}, calls::Append{kOutput.id, "later"}, opened_at),
      Error::kWriterRevoked);
  const auto get_elapsed_time = [&](EventIndex first, EventIndex last) {
    return options.event_interval * (last - first);
  };
  return check_history(recorder.get_history(), {.get_elapsed_time = get_elapsed_time}).verdict;
}

TEST(RevocationTest, BlockedChangeMayFailBesideATruncationOfAnotherClient) {
  EXPECT_EQ(check_revocation({}), Verdict::kLinearizable);
  EXPECT_EQ(check_revocation({.truncating_client = 1}), Verdict::kViolation);
  EXPECT_EQ(check_revocation({.event_interval = 500ms}), Verdict::kViolation);
}

TEST(RevocationTest, LaterChangeMayFailOnlyIfTheTruncationHasWaited) {
  EXPECT_EQ(check_revocation({.is_concurrent = false, .event_interval = 2s}),
            Verdict::kLinearizable);
  EXPECT_EQ(check_revocation({.is_concurrent = false}), Verdict::kViolation);
}

TEST(RevocationTest, FileThatIsOpenedAfterTheFirstErrorMustNotFail) {
  EXPECT_EQ(check_revocation({.reopens_file = true}), Verdict::kViolation);
  EXPECT_EQ(check_revocation({.is_concurrent = false, .event_interval = 2s, .reopens_file = true}),
            Verdict::kViolation);
}

}  // namespace
}  // namespace tetherfs::verify
