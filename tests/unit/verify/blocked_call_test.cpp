#include <gtest/gtest.h>

#include "verify/history_checker.h"
#include "verify/history_recorder.h"

namespace tetherfs::verify {
namespace {

using namespace std::chrono_literals;

constexpr Attributes kOutput{.id = ObjectId{2}, .mode = 0644, .link_count = 1};
constexpr Attributes kOtherFile{.id = ObjectId{3}, .mode = 0644, .link_count = 1};

struct BlockedCallHistory {
  Attributes truncated_file = kOutput;
  Call call = calls::SetAttributes{kOutput.id, {.mode = 0600}};
  bool is_concurrent = true;
  std::uint32_t truncating_client = 0;
  int later_event_count = 0;  // If not 0, that many events separate a slow query from `call`.
  std::chrono::milliseconds event_interval = 1s;
};

// `options.call` fails with Error::kWriterRevoked, during or after a truncation to zero.
Verdict check_blocked_call(BlockedCallHistory options) {
  HistoryRecorder recorder;
  recorder.record_return(recorder.record_invocation(0, {}, calls::CreateFile{kRootId, "a", {}}),
                         CreateResult{kOutput, true});
  recorder.record_return(recorder.record_invocation(0, {}, calls::CreateFile{kRootId, "b", {}}),
                         CreateResult{kOtherFile, true});
  const auto record_truncation = [&] {
    const calls::SetAttributes truncation{options.truncated_file.id, {.size = 0}};
    recorder.record_return(recorder.record_invocation(options.truncating_client, {}, truncation),
                           options.truncated_file);
  };
  if (!options.is_concurrent) record_truncation();
  const calls::GetAttributes query{kOtherFile.id};
  const bool is_call_late = options.later_event_count > 0;
  auto change = recorder.record_invocation(1, {}, is_call_late ? query : options.call);
  if (options.is_concurrent) record_truncation();
  if (is_call_late) {
    recorder.record_return(change, kOtherFile);
    for (int count = 0; count < options.later_event_count; count += 2)
      recorder.record_return(recorder.record_invocation(0, {}, query), kOtherFile);
    change = recorder.record_invocation(1, {}, options.call);
  }
  recorder.record_return(change, Error::kWriterRevoked);
  const auto get_elapsed_time = [&](EventIndex first, EventIndex last) {
    return options.event_interval * (last - first);
  };
  return check_history(recorder.get_history(), {.get_elapsed_time = get_elapsed_time}).verdict;
}

TEST(BlockedCallHistoryTest, MayFailOnlyAfterALongWaitBesideATruncationOfItsFile) {
  EXPECT_EQ(check_blocked_call({}), Verdict::kLinearizable);
  EXPECT_EQ(check_blocked_call({.truncated_file = kOtherFile}), Verdict::kViolation);
  for (const Call& call : {Call(calls::Rename{kRootId, "a", kRootId, "c", RenameMode::kReplace}),
                           Call(calls::Unlink{kRootId, "a"})}) {
    EXPECT_EQ(check_blocked_call({.call = call}), Verdict::kLinearizable);
    EXPECT_EQ(check_blocked_call({.truncated_file = kOtherFile, .call = call}),
              Verdict::kViolation);
    EXPECT_EQ(check_blocked_call({.call = call, .event_interval = 500ms}), Verdict::kViolation);
  }
  EXPECT_EQ(check_blocked_call({.event_interval = 500ms}), Verdict::kViolation);
  EXPECT_EQ(check_blocked_call({.is_concurrent = false, .event_interval = 5s}),
            Verdict::kViolation);
}

TEST(BlockedCallHistoryTest, MayFailOnlyForAnotherClientsTruncationUntilTheGuardEnds) {
  EXPECT_EQ(check_blocked_call({.later_event_count = 8}), Verdict::kLinearizable);
  EXPECT_EQ(check_blocked_call({.later_event_count = 12}), Verdict::kViolation);
  EXPECT_EQ(check_blocked_call({.truncating_client = 1, .later_event_count = 8}),
            Verdict::kViolation);
}

}  // namespace
}  // namespace tetherfs::verify
