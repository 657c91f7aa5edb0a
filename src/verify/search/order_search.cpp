#include "verify/search/order_search.h"

#include <algorithm>
#include <cstddef>
#include <ranges>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

namespace tetherfs::verify {
namespace {

constexpr std::size_t kWindowGrowthFactor = 4;
constexpr std::uint64_t kMinAttemptStepCount = 1000;
constexpr std::uint64_t kEstimatedStepsPerMove = 20;

// Remembers the configurations that a search has entered.
class VisitedSet {
 public:
  // Returns false if the same hash was visited with a subset of the applied unknown operations.
  // That visit had every option of this one, because the others need never be applied.
  bool insert(const Linearization& linearization, std::size_t fixed_unknown_count) {
    const std::vector<std::size_t>& all_unknowns = linearization.get_applied_unknowns();
    Unknowns unknowns(all_unknowns.begin() + std::ptrdiff_t(fixed_unknown_count),
                      all_unknowns.end());
    std::ranges::sort(unknowns);
    std::vector<Unknowns>& visits = visits_[linearization.get_hash()];
    for (const Unknowns& visit : visits) {
      if (std::ranges::includes(unknowns, visit)) return false;
    }
    visits.push_back(std::move(unknowns));
    return true;
  }

 private:
  using Unknowns = std::vector<std::uint32_t>;

  absl::flat_hash_map<std::uint64_t, std::vector<Unknowns>> visits_;
};

enum class AttemptOutcome : std::uint8_t {
  kPassedTarget,
  kNoOrder,  // Whatever the number of unknown operations.
  kNoOrderWithinSlack,
  kOutOfSteps,
};

// One depth-first search for moves that pass the current target, starting `window` moves back.
// At any target it applies at most `slack` more unknown operations than the moves that it revises.
class Attempt {
 public:
  Attempt(Linearization& linearization, std::size_t window, std::size_t slack)
      : linearization_(linearization), goal_rank_(linearization.get_target_rank()), slack_(slack) {
    const std::vector<Linearization::Move>& moves = linearization.get_moves();
    // The moves for one target are revised together.
    while (!moves.empty() && (revised_.size() < window ||
                              moves.back().target_rank == linearization.get_target_rank())) {
      revised_.push_back(moves.back());
      if (linearization.is_unknown(moves.back().operation)) {
        revised_unknown_ranks_.push_back(moves.back().target_rank);
      }
      linearization.undo_move();
    }
    std::ranges::reverse(revised_);
    std::ranges::reverse(revised_unknown_ranks_);
    fixed_move_count_ = moves.size();
    fixed_unknown_count_ = linearization.get_applied_unknowns().size();
  }

  // Restores the revised moves unless it passes the target.
  AttemptOutcome run(std::uint64_t step_limit) {
    const AttemptOutcome outcome = search(step_limit);
    if (outcome == AttemptOutcome::kPassedTarget) return outcome;
    while (linearization_.get_moves().size() > fixed_move_count_) linearization_.undo_move();
    for (const Linearization::Move& move : revised_) linearization_.try_move(move.operation);
    return outcome;
  }

 private:
  struct Frame {
    std::size_t tried_count = 0;
    std::vector<std::size_t> candidates;
  };

  AttemptOutcome search(std::uint64_t step_limit) {
    std::vector<Frame> stack(1);
    while (linearization_.get_step_count() < step_limit) {
      const std::optional<std::size_t> candidate = take_candidate(stack.back());
      if (!candidate) {
        stack.pop_back();
        if (stack.empty()) {
          return is_slack_exceeded_ ? AttemptOutcome::kNoOrderWithinSlack
                                    : AttemptOutcome::kNoOrder;
        }
        linearization_.undo_move();
      } else if (enter(*candidate)) {
        if (linearization_.get_target_rank() > goal_rank_) return AttemptOutcome::kPassedTarget;
        stack.emplace_back();
      }
    }
    return AttemptOutcome::kOutOfSteps;
  }

  // The target is tried first and nearly always fits, so the others are computed on demand.
  std::optional<std::size_t> take_candidate(Frame& frame) {
    const std::size_t index = frame.tried_count++;
    if (index == 0) return linearization_.get_target();
    if (index == 1) frame.candidates = linearization_.find_relevant_operations();
    if (index == frame.candidates.size()) return std::nullopt;
    return frame.candidates[index];
  }

  bool enter(std::size_t operation) {
    const bool exceeds_slack = linearization_.is_unknown(operation) && !has_slack();
    if (exceeds_slack && is_slack_exceeded_) return false;
    if (!linearization_.try_move(operation)) return false;
    is_slack_exceeded_ |= exceeds_slack;
    if (!exceeds_slack && visited_.insert(linearization_, fixed_unknown_count_)) return true;
    linearization_.undo_move();
    return false;
  }

  [[nodiscard]] bool has_slack() const {
    const std::size_t revised_count =
        std::ranges::upper_bound(revised_unknown_ranks_, linearization_.get_target_rank()) -
        revised_unknown_ranks_.begin();
    return linearization_.get_applied_unknowns().size() <
           fixed_unknown_count_ + revised_count + slack_;
  }

  Linearization& linearization_;
  std::size_t goal_rank_;
  std::size_t slack_;
  std::vector<Linearization::Move> revised_;
  std::vector<std::size_t> revised_unknown_ranks_;
  std::size_t fixed_move_count_ = 0;
  std::size_t fixed_unknown_count_ = 0;
  VisitedSet visited_;
  bool is_slack_exceeded_ = false;
};

struct Strategy {
  std::size_t window = 0;
  std::size_t slack = 0;
  std::uint64_t spent_step_count = 0;
};

// The last strategy revises every move.
std::vector<Strategy> make_strategies(std::size_t move_count) {
  std::vector<Strategy> strategies = {{}};
  while (strategies.back().window < move_count) {
    const std::size_t window =
        std::max<std::size_t>(strategies.back().window, 1) * kWindowGrowthFactor;
    strategies.push_back({.window = window, .spent_step_count = window * kEstimatedStepsPerMove});
  }
  return strategies;
}

// Returns Verdict::kLinearizable if the history is so up to the current target.
Verdict pass_target(Linearization& linearization, std::uint64_t max_step_count) {
  std::vector<Strategy> strategies = make_strategies(linearization.get_moves().size());
  while (linearization.get_step_count() < max_step_count) {
    const auto strategy = std::ranges::min_element(strategies, {}, &Strategy::spent_step_count);
    const std::uint64_t start = linearization.get_step_count();
    const std::uint64_t allowance = std::max(kMinAttemptStepCount, 2 * strategy->spent_step_count);
    const AttemptOutcome outcome = Attempt(linearization, strategy->window, strategy->slack)
                                       .run(std::min(max_step_count, start + allowance));
    strategy->spent_step_count += linearization.get_step_count() - start;
    switch (outcome) {
      case AttemptOutcome::kPassedTarget:
        return Verdict::kLinearizable;
      case AttemptOutcome::kNoOrder:  // Shorter windows cannot succeed either.
        strategies.erase(strategies.begin(), strategy + 1);
        if (strategies.empty()) return Verdict::kViolation;
        break;
      case AttemptOutcome::kNoOrderWithinSlack:
        ++strategy->slack;
        break;
      case AttemptOutcome::kOutOfSteps:
        break;
    }
  }
  return Verdict::kBudgetExhausted;
}

}  // namespace

Verdict complete_linearization(Linearization& linearization, std::uint64_t max_step_count) {
  Verdict verdict = Verdict::kLinearizable;
  while (verdict == Verdict::kLinearizable && !linearization.is_complete()) {
    verdict = pass_target(linearization, max_step_count);
  }
  return verdict;
}

}  // namespace tetherfs::verify
