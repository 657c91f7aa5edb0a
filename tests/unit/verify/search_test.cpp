#include <algorithm>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/runtime/random.h"
#include "unit/verify/history_generator.h"
#include "verify/history_checker.h"
#include "verify/model/model.h"

namespace tetherfs::verify {
namespace {

// Tries every order that respects real time, with none of the checker's reductions.
class ExhaustiveSearch {
 public:
  explicit ExhaustiveSearch(const History& history)
      : history_(history),
        model_(history, {}),
        cursors_(history.size()),
        is_finished_(history.size()) {}

  bool find_order() {
    EventIndex first_return = kNeverReturned;
    std::vector<std::pair<std::uint32_t, ObjectId>> positions;
    for (std::size_t index = 0; index < history_.size(); ++index) {
      if (is_finished_[index] || history_[index].result.has_error(Error::kOutcomeUnknown)) continue;
      first_return = std::min(first_return, history_[index].returned_at);
      positions.emplace_back(cursors_[index].step_count, cursors_[index].object);
    }
    if (first_return == kNeverReturned) return true;
    if (!visited_.emplace(model_.get_tree().get_hash(), is_finished_, positions).second)
      return false;
    for (std::size_t index = 0; index < history_.size(); ++index) {
      if (!is_finished_[index] && history_[index].invoked_at < first_return &&
          find_order_after(index)) {
        return true;
      }
    }
    return false;
  }

 private:
  bool find_order_after(std::size_t index) {
    const std::size_t change_count = model_.get_tree().get_change_count();
    const Cursor cursor = cursors_[index];
    const StepOutcome outcome = model_.apply_step(index, cursors_[index]);
    is_finished_[index] = outcome == StepOutcome::kFinished;
    if (outcome != StepOutcome::kRejected && find_order()) return true;
    is_finished_[index] = false;
    cursors_[index] = cursor;
    model_.get_tree().undo_to(change_count);
    return false;
  }

  const History& history_;
  Model model_;
  std::vector<Cursor> cursors_;
  std::vector<bool> is_finished_;
  std::set<
      std::tuple<std::uint64_t, std::vector<bool>, std::vector<std::pair<std::uint32_t, ObjectId>>>>
      visited_;
};

// Makes some calls return right after their invocation, which may or may not leave a valid order.
void shorten_random_calls(History& history, std::uint64_t seed) {
  simulation::Random random(seed);
  for (Operation& operation : history) {
    operation.invoked_at *= 2;
    operation.returned_at =
        random.generate_bool(0.3) ? operation.invoked_at + 1 : 2 * operation.returned_at;
  }
}

TEST(SearchTest, AgreesWithExhaustiveSearch) {
  int violation_count = 0;
  constexpr int kHistoryCount = 1000;
  for (std::uint64_t seed = 1; seed <= kHistoryCount; ++seed) {
    History history = generate_history({.seed = seed,
                                        .operation_count = 50,
                                        .client_count = 5,
                                        .name_count = 2,
                                        .unknown_probability = 0.2});
    shorten_random_calls(history, seed);
    const bool has_order = ExhaustiveSearch(history).find_order();
    const CheckResult result = check_history(history, {});
    ASSERT_EQ(result.verdict, has_order ? Verdict::kLinearizable : Verdict::kViolation)
        << "seed " << seed << "\n"
        << result.explanation;
    violation_count += has_order ? 0 : 1;
  }
  EXPECT_GT(violation_count, kHistoryCount / 10);
  EXPECT_LT(violation_count, kHistoryCount * 9 / 10);
}

TEST(SearchTest, AcceptsLongConcurrentHistories) {
  for (const double unknown_probability : {0.0, 0.01, 0.05}) {
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
      const CheckResult result = check_history(
          generate_history(
              {.seed = seed, .operation_count = 3000, .unknown_probability = unknown_probability}),
          {});
      EXPECT_EQ(result.verdict, Verdict::kLinearizable) << "seed " << seed << "\n"
                                                        << result.explanation;
    }
  }
}

TEST(SearchTest, DecidesHistoriesWithHundredsOfUnknownOutcomes) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const History history =
        generate_history({.seed = seed, .operation_count = 5000, .unknown_probability = 0.2});
    EXPECT_EQ(check_history(history, {.max_step_count = 1'000'000}).verdict, Verdict::kLinearizable)
        << "seed " << seed;
  }
}

// Appends a lookup that finds a name which no call used.
History generate_history_with_final_violation() {
  History history = generate_history({.operation_count = 3000, .unknown_probability = 0.005});
  const EventIndex end = 2 * history.size();
  history.push_back({.call = calls::LookupEntry{kRootId, "z"},
                     .result = Reply(DirectoryEntry{.name = "z", .id = ObjectId{2}}),
                     .invoked_at = end,
                     .returned_at = end + 1});
  return history;
}

TEST(SearchTest, ProvesViolationAtEndOfLongHistory) {
  const CheckResult result = check_history(generate_history_with_final_violation(), {});
  EXPECT_EQ(result.verdict, Verdict::kViolation);
  EXPECT_THAT(result.explanation, testing::HasSubstr(R"(lookup_entry(0:1, "z"))"));
  EXPECT_LT(std::ranges::count(result.explanation, '\n'), 40);
}

TEST(SearchTest, ReportsExhaustedBudgetInsteadOfPassing) {
  const CheckResult result = check_history(generate_history({}), {.max_step_count = 100});
  EXPECT_EQ(result.verdict, Verdict::kBudgetExhausted);
  EXPECT_THAT(result.explanation, testing::HasSubstr("limit of 100 steps"));
}

}  // namespace
}  // namespace tetherfs::verify
