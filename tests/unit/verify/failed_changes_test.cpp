// The errors of a rename or link that the mark of a failed change explains.
#include <utility>

#include <gtest/gtest.h>

#include "verify/history_checker.h"
#include "verify/history_recorder.h"
#include "verify/operation_traits.h"

namespace tetherfs::verify {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kWriter = 1;
constexpr std::uint32_t kOtherClient = 2;
constexpr Attributes kDirectory{
    .id = ObjectId{2}, .type = ObjectType::kDirectory, .mode = 0755, .link_count = 2};
constexpr Attributes kOutput{.id = ObjectId{3}, .mode = 0644, .link_count = 1};
constexpr Attributes kOtherFile{.id = ObjectId{4}, .mode = 0644, .link_count = 1};

// The tree has /directory/output and /other.
class FailedChangesTest : public testing::Test {
 protected:
  FailedChangesTest() {
    record_call(0, calls::CreateDirectory{kRootId, "directory", {}}, kDirectory);
    record_call(0, calls::CreateFile{kDirectory.id, "output", {}}, CreateResult{kOutput, true});
    record_call(0, calls::CreateFile{kRootId, "other", {}}, CreateResult{kOtherFile, true});
  }

  void record_call(std::uint32_t client, Call call, Result<Reply> result) {
    recorder_.record_return(recorder_.record_invocation(client, {}, std::move(call)),
                            std::move(result));
  }

  void record_truncation(std::uint32_t client) {
    record_call(client, calls::SetAttributes{kOutput.id, {.size = 0}}, kOutput);
  }

  void record_lost_append() {
    record_call(kWriter, calls::Append{kOutput.id, "lost"}, Error::kOutcomeUnknown);
  }

  void record_revoked_extension() {
    const auto extension = recorder_.record_invocation(kWriter, {}, calls::Extend{kOutput.id, 1});
    record_truncation(kOtherClient);
    recorder_.record_return(extension, Error::kWriterRevoked);
  }

  // Returns whether the recorded history may be followed by `call` with `error`.
  bool is_accepted(std::uint32_t client, Call call, Error error = Error::kWriteLost) {
    History history = recorder_.get_history();
    const EventIndex event = recorder_.get_next_event();
    history.push_back({client, {}, std::move(call), error, event, event + 1});
    return check_history(history, get_options()).verdict == Verdict::kLinearizable;
  }

  static CheckOptions get_options() {
    return {
        .get_elapsed_time = [](EventIndex first, EventIndex last) { return 1s * (last - first); },
        .is_guarded_against = [](const Operation& call,
                                 EventIndex /*event*/) { return is_revoked_change(call); }};
  }

  const calls::Rename directory_rename_{kRootId, "directory", kRootId, "published"};
  HistoryRecorder recorder_;
};

TEST_F(FailedChangesTest, RefusalNeedsAFailedChange) {
  EXPECT_FALSE(is_accepted(kWriter, directory_rename_));
  record_call(kWriter, calls::Append{kOutput.id, "stored"}, Reply());
  record_call(kWriter, calls::Append{kOutput.id, "unsent"}, Error::kUnavailable);
  record_call(kWriter, calls::Write{kOutput.id, 0, "no File"}, Error::kOutcomeUnknown);
  EXPECT_FALSE(is_accepted(kWriter, directory_rename_));
  EXPECT_FALSE(is_accepted(kWriter, directory_rename_, Error::kWriterRevoked));
}

TEST_F(FailedChangesTest, LostAppendRefusesOnlyThePublicationOfItsFile) {
  record_lost_append();
  EXPECT_TRUE(is_accepted(kOtherClient, directory_rename_));
  EXPECT_TRUE(is_accepted(kOtherClient, calls::Rename{kDirectory.id, "output", kRootId, "a"}));
  EXPECT_TRUE(is_accepted(kOtherClient, calls::CreateLink{kOutput.id, kRootId, "a"}));
  EXPECT_TRUE(is_accepted(
      kOtherClient, calls::Rename{kRootId, "other", kRootId, "directory", RenameMode::kExchange}));
  EXPECT_FALSE(is_accepted(kOtherClient, directory_rename_, Error::kWriterRevoked));
  EXPECT_FALSE(is_accepted(kOtherClient, calls::Rename{kRootId, "other", kDirectory.id, "output"}));
  EXPECT_FALSE(is_accepted(kOtherClient, calls::CreateLink{kOtherFile.id, kDirectory.id, "a"}));
  EXPECT_FALSE(is_accepted(kOtherClient, calls::Unlink{kDirectory.id, "output"}));
}

TEST_F(FailedChangesTest, RemovedFileRefusesNoPublication) {
  record_lost_append();
  record_call(0, calls::Unlink{kDirectory.id, "output"}, Reply());
  EXPECT_FALSE(is_accepted(kWriter, directory_rename_));
  EXPECT_FALSE(is_accepted(kOtherClient, calls::CreateLink{kOutput.id, kRootId, "a"}));
}

TEST_F(FailedChangesTest, LinkOfAnotherClientEndsTheFailureMark) {
  record_revoked_extension();
  Attributes linked = kOutput;
  linked.link_count = 2;
  record_call(kOtherClient, calls::CreateLink{kOutput.id, kRootId, "a"}, linked);
  EXPECT_EQ(check_history(recorder_.get_history(), get_options()).verdict, Verdict::kLinearizable);
  EXPECT_FALSE(is_accepted(kWriter, directory_rename_, Error::kWriterRevoked));
}

TEST_F(FailedChangesTest, ConcurrentRemovalMayFollowTheRefusal) {
  record_lost_append();
  const auto removal = recorder_.record_invocation(0, {}, calls::Unlink{kDirectory.id, "output"});
  const auto rename = recorder_.record_invocation(kOtherClient, {}, directory_rename_);
  recorder_.record_return(removal, Reply());
  recorder_.record_return(rename, Error::kWriteLost);
  EXPECT_EQ(check_history(recorder_.get_history(), {}).verdict, Verdict::kLinearizable);
}

TEST_F(FailedChangesTest, RerunLeavesOnlyTheFailureMarkOfTheWriter) {
  record_lost_append();
  record_truncation(kOtherClient);
  EXPECT_FALSE(is_accepted(kOtherClient, directory_rename_));
  EXPECT_TRUE(is_accepted(kWriter, directory_rename_));
  record_truncation(kWriter);
  EXPECT_FALSE(is_accepted(kWriter, directory_rename_));
}

TEST_F(FailedChangesTest, RevocationRefusesOnlyItsOwnClient) {
  record_revoked_extension();
  EXPECT_TRUE(is_accepted(kWriter, directory_rename_, Error::kWriterRevoked));
  EXPECT_FALSE(
      is_accepted(kWriter, calls::Rename{kRootId, "other", kRootId, "a"}, Error::kWriterRevoked));
  EXPECT_FALSE(is_accepted(kOtherClient, directory_rename_));
  EXPECT_FALSE(is_accepted(kOtherClient, directory_rename_, Error::kWriterRevoked));
}

}  // namespace
}  // namespace tetherfs::verify
