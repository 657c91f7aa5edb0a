#include "verify/search/order_search.h"

#include <algorithm>
#include <cstddef>
#include <ranges>
#include <utility>
#include <vector>

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>

#include "verify/search/lateness_index.h"

namespace tetherfs::verify {
namespace {

constexpr std::size_t kWindowGrowthFactor = 4;
constexpr std::uint64_t kMinAttemptStepCount = 1000;
constexpr std::uint64_t kEstimatedStepsPerMove = 20;
// A late operation can pass a target by accident and make a later one impossible, so a search that
// may apply one starts after this many steps, and then each of its steps counts this many times.
constexpr std::uint64_t kLateStartStepCount = 10000;
constexpr std::uint64_t kLateStepWeight = 4;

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

struct Scope {
  bool operator==(const Scope&) const = default;

  bool allows_late = false;  // See LatenessIndex.
  // Repeats the revised moves, and departs from them only for an operation that conflicts with the
  // goal. It therefore does not multiply the alternatives of unrelated objects.
  bool is_focused = false;
};

constexpr Scope kScopes[] = {
    {}, {.is_focused = true}, {.allows_late = true, .is_focused = true}, {.allows_late = true}};

struct Strategy {
  [[nodiscard]] std::uint64_t get_cost() const {
    return scope.allows_late ? kLateStartStepCount + kLateStepWeight * spent_step_count
                             : spent_step_count;
  }

  Scope scope;
  std::size_t window = 0;
  std::size_t slack = 0;
  std::uint64_t spent_step_count = 0;
};

enum class AttemptOutcome : std::uint8_t {
  kPassedTarget,
  kNoOrder,  // Whatever the scope and the number of unknown operations.
  kNoOrderWithinScope,
  kNoOrderWithinSlack,
  kOutOfSteps,
};

// One depth-first search for moves that pass the current target, its *goal*, starting `window`
// moves back. At any target it applies at most `slack` more unknown operations than the moves that
// it revises.
class Attempt {
 public:
  Attempt(Linearization& linearization, const LatenessIndex& lateness, const Strategy& strategy)
      : linearization_(linearization),
        lateness_(lateness),
        goal_rank_(linearization.get_target_rank()),
        scope_(strategy.scope),
        slack_(strategy.slack) {
    if (scope_.is_focused)
      goal_accesses_.add(linearization.get_footprint(linearization.get_target()));
    const std::vector<Linearization::Move>& moves = linearization.get_moves();
    // The moves for one target are revised together.
    while (!moves.empty() && (revised_.size() < strategy.window ||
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
    bool has_accepted_move = false;
    bool has_alternatives = false;
    std::vector<std::size_t> candidates;
  };

  AttemptOutcome search(std::uint64_t step_limit) {
    std::vector<Frame> stack(1);
    while (linearization_.get_step_count() < step_limit) {
      const std::optional<std::size_t> candidate = take_candidate(stack.back());
      if (!candidate) {
        stack.pop_back();
        if (stack.empty()) {
          if (is_slack_exceeded_) return AttemptOutcome::kNoOrderWithinSlack;
          return is_scope_exceeded_ ? AttemptOutcome::kNoOrderWithinScope
                                    : AttemptOutcome::kNoOrder;
        }
        linearization_.undo_move();
      } else if (enter(*candidate, stack.back())) {
        if (linearization_.get_target_rank() > goal_rank_) return AttemptOutcome::kPassedTarget;
        stack.emplace_back();
      }
    }
    return AttemptOutcome::kOutOfSteps;
  }

  // A default nearly always fits, so the alternatives are computed on demand.
  std::optional<std::size_t> take_candidate(Frame& frame) {
    if (frame.candidates.empty()) frame.candidates = list_defaults();
    if ((frame.has_accepted_move || frame.tried_count == frame.candidates.size()) &&
        !std::exchange(frame.has_alternatives, true)) {
      frame.candidates.resize(frame.tried_count);
      add_alternatives(frame.candidates);
    }
    if (frame.tried_count == frame.candidates.size()) return std::nullopt;
    return frame.candidates[frame.tried_count++];
  }

  [[nodiscard]] std::vector<std::size_t> list_defaults() const {
    std::vector<std::size_t> operations;
    if (scope_.is_focused) {
      for (const Linearization::Move& move : std::ranges::equal_range(
               revised_, linearization_.get_target_rank(), {}, &Linearization::Move::target_rank)) {
        if (!linearization_.is_finished(move.operation)) operations.push_back(move.operation);
      }
    }
    operations.push_back(linearization_.get_target());
    return operations;
  }

  void add_alternatives(std::vector<std::size_t>& candidates) {
    const auto is_omitted = [this](std::size_t operation) {
      const bool is_in_scope = (scope_.allows_late || !lateness_.is_late(operation)) &&
                               (!scope_.is_focused || conflicts_with_goal(operation));
      is_scope_exceeded_ |= !is_in_scope;
      return !is_in_scope;
    };
    for (const std::size_t operation : linearization_.find_relevant_operations(is_omitted)) {
      if (!absl::c_linear_search(candidates, operation) && !is_omitted(operation)) {
        candidates.push_back(operation);
      }
    }
  }

  // Uses the footprint that `operation` had at the first call.
  bool conflicts_with_goal(std::size_t operation) {
    const auto [conflict, is_new] = goal_conflicts_.try_emplace(operation);
    if (is_new)
      conflict->second = goal_accesses_.conflicts_with(linearization_.get_footprint(operation));
    return conflict->second;
  }

  bool enter(std::size_t operation, Frame& frame) {
    const bool exceeds_slack = linearization_.is_unknown(operation) && !has_slack();
    if (exceeds_slack && is_slack_exceeded_) return false;
    if (!linearization_.try_move(operation)) return false;
    is_slack_exceeded_ |= exceeds_slack;
    frame.has_accepted_move |= !exceeds_slack;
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
  const LatenessIndex& lateness_;
  std::size_t goal_rank_;
  FootprintUnion goal_accesses_;
  absl::flat_hash_map<std::size_t, bool> goal_conflicts_;  // By operation.
  Scope scope_;
  std::size_t slack_;
  std::vector<Linearization::Move> revised_;
  std::vector<std::size_t> revised_unknown_ranks_;
  std::size_t fixed_move_count_ = 0;
  std::size_t fixed_unknown_count_ = 0;
  VisitedSet visited_;
  bool is_slack_exceeded_ = false;
  bool is_scope_exceeded_ = false;
};

// The last strategy revises every move and omits no operation.
std::vector<Strategy> make_strategies(std::size_t move_count) {
  std::vector<Strategy> strategies;
  for (std::size_t window = 0;; window = std::max<std::size_t>(window, 1) * kWindowGrowthFactor) {
    for (const Scope scope : kScopes) {
      strategies.push_back(
          {.scope = scope, .window = window, .spent_step_count = window * kEstimatedStepsPerMove});
    }
    if (window >= move_count) return strategies;
  }
}

// Returns Verdict::kLinearizable if the history is so up to the current target.
Verdict pass_target(Linearization& linearization, const LatenessIndex& lateness,
                    std::uint64_t max_step_count) {
  std::vector<Strategy> strategies = make_strategies(linearization.get_moves().size());
  while (linearization.get_step_count() < max_step_count) {
    const auto strategy = std::ranges::min_element(strategies, {}, &Strategy::get_cost);
    const std::uint64_t start = linearization.get_step_count();
    const std::uint64_t allowance = std::max(kMinAttemptStepCount, 2 * strategy->spent_step_count);
    const AttemptOutcome outcome = Attempt(linearization, lateness, *strategy)
                                       .run(std::min(max_step_count, start + allowance));
    strategy->spent_step_count += linearization.get_step_count() - start;
    switch (outcome) {
      case AttemptOutcome::kPassedTarget:
        return Verdict::kLinearizable;
      case AttemptOutcome::kNoOrder:
      case AttemptOutcome::kNoOrderWithinScope:  // Shorter windows cannot succeed either.
        std::erase_if(strategies, [outcome, failed = *strategy](const Strategy& other) {
          return other.window <= failed.window &&
                 (outcome == AttemptOutcome::kNoOrder || other.scope == failed.scope);
        });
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
  LatenessIndex lateness(linearization);
  Verdict verdict = Verdict::kLinearizable;
  while (verdict == Verdict::kLinearizable && !linearization.is_complete()) {
    lateness.update_estimates();
    verdict = pass_target(linearization, lateness, max_step_count);
  }
  return verdict;
}

}  // namespace tetherfs::verify
