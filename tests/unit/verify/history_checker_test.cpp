#include "verify/history_checker.h"

#include <functional>
#include <string>
#include <utility>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "verify/history_recorder.h"

namespace tetherfs::verify {
namespace {

using testing::HasSubstr;

constexpr ObjectId kFirst{2};
constexpr ObjectId kSecond{3};
constexpr std::monostate kSuccess;

Attributes make_file(ObjectId id, std::uint64_t size = 0, std::uint32_t link_count = 1) {
  return {.id = id, .mode = 0644, .link_count = link_count, .size = size};
}

Reply make_content(ObjectId id, const std::string& data) {
  return FileContent{make_file(id, data.size()), data};
}

DirectoryEntry make_entry(const std::string& name, ObjectId id, std::uint64_t cookie = 0) {
  return {.name = name, .id = id, .cookie = cookie};
}

calls::Rename make_rename(const std::string& source, const std::string& target) {
  return {kRootId, source, kRootId, target};
}

class HistoryCheckerTest : public testing::Test {
 protected:
  std::size_t start_call(Call call) { return recorder_.record_invocation(0, {}, std::move(call)); }
  void finish_call(std::size_t index, Result<Reply> result) {
    recorder_.record_return(index, std::move(result));
  }
  void add_call(Call call, Result<Reply> result) {
    finish_call(start_call(std::move(call)), std::move(result));
  }

  void add_file(const std::string& name, ObjectId id) {
    add_call(calls::CreateFile{kRootId, name, {}}, CreateResult{make_file(id), true});
  }
  void add_directory(const std::string& name, ObjectId id) {
    add_call(calls::CreateDirectory{kRootId, name, {}},
             Attributes{.id = id, .type = ObjectType::kDirectory, .mode = 0755, .link_count = 2});
  }
  void add_found_name(const std::string& name, ObjectId id) {
    add_call(calls::LookupEntry{kRootId, name}, make_entry(name, id));
  }
  void add_missing_name(const std::string& name) {
    add_call(calls::LookupEntry{kRootId, name}, Error::kNotFound);
  }

  CheckResult check_calls(const CheckOptions& options = {}) {
    return check_history(recorder_.get_history(), options);
  }

  // Returns the verdict on the calls so far followed by this one, which is not kept.
  Verdict check_with(Call call, Result<Reply> result) {
    History history = recorder_.get_history();
    const EventIndex end = 2 * history.size();
    history.push_back({.call = std::move(call),
                       .result = std::move(result),
                       .invoked_at = end,
                       .returned_at = end + 1});
    return check_history(history, {}).verdict;
  }

  // Shows that the calls that `add_calls` makes, and no earlier one, cause the violation.
  void expect_violation_after(const std::function<void()>& add_calls) {
    const CheckResult before = check_calls();
    EXPECT_EQ(before.verdict, Verdict::kLinearizable) << before.explanation;
    add_calls();
    EXPECT_EQ(check_calls().verdict, Verdict::kViolation);
  }

  HistoryRecorder recorder_;
};

TEST_F(HistoryCheckerTest, AcceptsEmptyHistory) {
  EXPECT_EQ(check_calls().verdict, Verdict::kLinearizable);
}

TEST_F(HistoryCheckerTest, RejectsStaleReadAndExplainsIt) {
  add_file("a", kFirst);
  add_file("unrelated", kSecond);
  add_call(make_rename("a", "b"), kSuccess);
  expect_violation_after([&] { add_found_name("a", kFirst); });
  EXPECT_EQ(check_calls().explanation, R"(No order was found that explains:
  [6, 7] client 0 as 0:0: lookup_entry(0:1, "a") -> "a" = file 0:2
Related operations before it, in the longest order found:
  [0, 1] client 0 as 0:0: create_file(0:1, "a", 0644, "") -> created file 0:2 (mode 0644, owner 0:0, links 1, size 0)
  [4, 5] client 0 as 0:0: rename(0:1, "a", 0:1, "b") -> ok
After them the model gives:
  error: no such file or directory
)");
}

TEST_F(HistoryCheckerTest, RejectsBothNamesDuringRename) {
  add_file("a", kFirst);
  start_call(make_rename("a", "b"));
  add_found_name("a", kFirst);
  add_found_name("b", kFirst);
  expect_violation_after([&] { add_found_name("a", kFirst); });
}

TEST_F(HistoryCheckerTest, RejectsNeitherNameDuringRename) {
  add_file("a", kFirst);
  const std::size_t rename = start_call(make_rename("a", "b"));
  add_missing_name("b");
  add_missing_name("a");
  expect_violation_after([&] {
    add_missing_name("b");
    finish_call(rename, kSuccess);
  });
}

TEST_F(HistoryCheckerTest, RejectsAppendThatWasAppliedTwice) {
  add_file("a", kFirst);
  add_call(calls::Write{kFirst, {}, "x"}, Error::kOutcomeUnknown);
  const calls::ReadFile read{kRootId, "a"};
  EXPECT_EQ(check_with(read, make_content(kFirst, "")), Verdict::kLinearizable);
  EXPECT_EQ(check_with(read, make_content(kFirst, "x")), Verdict::kLinearizable);
  EXPECT_EQ(check_with(read, make_content(kFirst, "xx")), Verdict::kViolation);
}

TEST_F(HistoryCheckerTest, RejectsTwoWinnersOfOneRename) {
  add_file("job", kFirst);
  const std::size_t first = start_call(make_rename("job", "a"));
  add_call(make_rename("job", "b"), kSuccess);
  expect_violation_after([&] { finish_call(first, kSuccess); });
}

TEST_F(HistoryCheckerTest, RejectsCrossingMovesThatBothSucceed) {
  add_directory("a", kFirst);
  add_directory("b", kSecond);
  const std::size_t first = start_call(calls::Rename{kRootId, "a", kSecond, "a"});
  add_call(calls::Rename{kRootId, "b", kFirst, "b"}, kSuccess);
  expect_violation_after([&] { finish_call(first, kSuccess); });
}

TEST_F(HistoryCheckerTest, RejectsHandleThatReachesAnotherObject) {
  add_file("a", kFirst);
  add_call(calls::Unlink{kRootId, "a"}, kSuccess);
  add_file("a", kSecond);
  EXPECT_EQ(check_with(calls::GetAttributes{kFirst}, Error::kStale), Verdict::kLinearizable);
  EXPECT_EQ(check_with(calls::GetAttributes{kFirst}, make_file(kSecond)), Verdict::kViolation);
  EXPECT_EQ(check_with(calls::ResolvePath{kFirst}, std::string("/a")), Verdict::kViolation);
  EXPECT_EQ(check_with(calls::ResolvePath{kSecond}, Error::kStale), Verdict::kViolation);
}

TEST_F(HistoryCheckerTest, RejectsReusedId) {
  add_file("a", kFirst);
  add_call(calls::Unlink{kRootId, "a"}, kSuccess);
  expect_violation_after([&] { add_file("b", kFirst); });
  EXPECT_THAT(check_calls().explanation, HasSubstr("issued twice"));
}

TEST_F(HistoryCheckerTest, RejectsIdReusedByCreateOfUnknownOutcome) {
  add_call(calls::CreateFile{kRootId, "a", {}}, Error::kOutcomeUnknown);
  add_found_name("a", kFirst);
  add_call(calls::Unlink{kRootId, "a"}, kSuccess);
  add_call(calls::CreateFile{kRootId, "b", {}}, Error::kOutcomeUnknown);
  expect_violation_after([&] { add_found_name("b", kFirst); });
}

TEST_F(HistoryCheckerTest, RejectsLostWriteButLetsConcurrentWritesEndInEitherOrder) {
  add_file("a", kFirst);
  const std::size_t first = start_call(calls::Write{kFirst, 0, "x"});
  add_call(calls::Write{kFirst, 0, "y"}, make_file(kFirst, 1));
  finish_call(first, make_file(kFirst, 1));
  for (int index = 0; index < 100; ++index) add_file(std::to_string(index), ObjectId(10 + index));
  const calls::Read read{kFirst, 0, 9};
  EXPECT_EQ(check_with(read, make_content(kFirst, "x")), Verdict::kLinearizable);
  EXPECT_EQ(check_with(read, make_content(kFirst, "y")), Verdict::kLinearizable);
  EXPECT_EQ(check_with(read, make_content(kFirst, "")), Verdict::kViolation);
}

TEST_F(HistoryCheckerTest, LearnsIdOfUnknownCreateFromALaterReadAndKeepsIt) {
  add_call(calls::CreateFile{kRootId, "a", {}}, Error::kOutcomeUnknown);
  add_missing_name("a");
  add_call(make_rename("a", "b"), kSuccess);
  add_found_name("b", kFirst);
  add_call(calls::Write{kFirst, 0, "x"}, make_file(kFirst, 1));
  expect_violation_after([&] { add_found_name("b", kSecond); });
}

TEST_F(HistoryCheckerTest, UnavailableMutationHasNoEffect) {
  add_call(calls::CreateFile{kRootId, "a", {}}, Error::kUnavailable);
  expect_violation_after([&] { add_found_name("a", kFirst); });
}

TEST_F(HistoryCheckerTest, AcceptsNoSpaceOnlyWithTheOption) {
  expect_violation_after([&] { add_call(calls::CreateFile{kRootId, "a", {}}, Error::kNoSpace); });
  EXPECT_EQ(check_calls({.allow_no_space = true}).verdict, Verdict::kLinearizable);
}

TEST_F(HistoryCheckerTest, CollectedOrphanStaysStale) {
  add_file("a", kFirst);
  const calls::GetAttributes call{kFirst, Via::kDescriptor};
  EXPECT_EQ(check_with(call, Error::kStale), Verdict::kViolation);
  add_call(calls::Unlink{kRootId, "a"}, kSuccess);
  const std::size_t slow_read = start_call(call);
  add_call(call, Error::kStale);
  finish_call(slow_read, make_file(kFirst, 0, 0));
  expect_violation_after([&] { add_call(call, make_file(kFirst, 0, 0)); });
}

TEST_F(HistoryCheckerTest, ReadFileFindsTheEntryBeforeItReadsTheObject) {
  add_file("a", kFirst);
  const std::size_t earlier_entry = start_call(calls::ReadFile{kRootId, "a"});
  const std::size_t earlier_content = start_call(calls::ReadFile{kRootId, "b"});
  add_call(calls::Write{kFirst, 0, "x"}, make_file(kFirst, 1));
  add_call(make_rename("a", "b"), kSuccess);
  add_call(calls::Write{kFirst, 0, "y"}, make_file(kFirst, 1));
  finish_call(earlier_entry, make_content(kFirst, "y"));
  expect_violation_after([&] { finish_call(earlier_content, make_content(kFirst, "")); });
}

TEST_F(HistoryCheckerTest, ReadFileIsNeverStaleWhileItsNameIsReplaced) {
  add_file("a", kFirst);
  add_file("b", kSecond);
  const std::size_t read = start_call(calls::ReadFile{kRootId, "a"});
  add_call(make_rename("b", "a"), kSuccess);
  expect_violation_after([&] { finish_call(read, Error::kStale); });
}

TEST_F(HistoryCheckerTest, PathIsNeverAbsentWhileItsNameIsReplaced) {
  add_file("a", kFirst);
  add_file("b", kSecond);
  const std::size_t lookup = start_call(calls::LookupPath{"/a"});
  add_call(make_rename("b", "a"), kSuccess);
  expect_violation_after([&] { finish_call(lookup, Error::kNotFound); });
}

TEST_F(HistoryCheckerTest, LaterPageOfAListingMustShowTheInstantOfItsFirst) {
  add_file("a", kFirst);
  add_file("b", kSecond);
  const std::size_t listing = start_call(calls::ReadDirectory{kRootId, 0, 9});
  finish_call(listing, DirectoryPage{{make_entry("a", kFirst, 10)}, false});
  add_call(make_rename("a", "c"), kSuccess);
  recorder_.extend_listing(listing, {{make_entry("b", kSecond, 20)}, false});
  expect_violation_after(
      [&] { recorder_.extend_listing(listing, {{make_entry("c", kFirst, 30)}, true}); });
}

TEST_F(HistoryCheckerTest, PageMustHoldExactlyTheEntriesInItsCookieRange) {
  add_file("a", kFirst);
  add_file("b", kSecond);
  const DirectoryEntry first = make_entry("b", kSecond, 10);
  const DirectoryEntry second = make_entry("a", kFirst, 20);
  const calls::ReadDirectory from_start{kRootId, 0, 9};
  EXPECT_EQ(check_with(from_start, DirectoryPage{{first}, true}), Verdict::kViolation);
  EXPECT_EQ(check_with(from_start, DirectoryPage{{second, first}, true}), Verdict::kViolation);
  add_call(from_start, DirectoryPage{{first}, false});
  add_call(calls::ReadDirectory{kRootId, 10, 9}, DirectoryPage{{second}, true});
  EXPECT_EQ(check_with(from_start, DirectoryPage{{first, second}, true}), Verdict::kLinearizable);
  EXPECT_EQ(check_with(from_start, DirectoryPage{{second}, false}), Verdict::kViolation);
}

}  // namespace
}  // namespace tetherfs::verify
