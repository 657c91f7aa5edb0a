#include "bench/rename_race/move_history.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

namespace tetherfs::bench {
namespace {

using MoveList = absl::InlinedVector<const Move*, 2 * kSetSize>;

// The state after one order of the moves that have ended and some of those in flight.
struct Candidate {
  SetPositions positions;
  MoveList pending_moves;  // In flight and not yet in the order, by start.

  bool operator<(const Candidate& other) const {
    if (pending_moves != other.pending_moves) return pending_moves < other.pending_moves;
    return positions < other.positions;
  }
};

MoveOutcome predict_outcome(const SetPositions& positions, const Move& move) {
  if (positions[move.member % kSetSize] != move.source) return MoveOutcome::kSourceMissing;
  for (std::size_t ancestor = move.target.parent; ancestor < kFirstAnchor;
       ancestor = positions[ancestor % kSetSize].parent) {
    if (ancestor == move.member) return MoveOutcome::kCycleRefused;
  }
  return MoveOutcome::kMoved;
}

bool may_have_moved(const Move& move) {
  return move.outcome == MoveOutcome::kMoved || move.outcome == MoveOutcome::kUnknown;
}

void remove_pending_moves(Candidate& candidate, const auto& predicate) {
  MoveList& moves = candidate.pending_moves;
  moves.erase(std::remove_if(moves.begin(), moves.end(), predicate), moves.end());
}

// Adds to `results` each extension of `candidate` that just includes `required_move`.
void extend_order(Candidate candidate, const Move& required_move, std::set<Candidate>& visited,
                  std::set<Candidate>& results) {
  // A refusal changes nothing, so ordering it at the first opportunity loses no order.
  remove_pending_moves(candidate, [&](const Move* move) {
    return !may_have_moved(*move) && predict_outcome(candidate.positions, *move) == move->outcome;
  });
  if (std::ranges::count(candidate.pending_moves, &required_move) == 0) {
    results.insert(std::move(candidate));
    return;
  }
  if (!visited.insert(candidate).second) return;
  for (const Move* move : candidate.pending_moves) {
    if (!may_have_moved(*move) ||
        predict_outcome(candidate.positions, *move) != MoveOutcome::kMoved) {
      continue;
    }
    Candidate next = candidate;
    next.positions[move->member % kSetSize] = move->target;
    remove_pending_moves(next, [&](const Move* other) { return other == move; });
    extend_order(std::move(next), required_move, visited, results);
  }
}

std::string_view describe_outcome(MoveOutcome outcome) {
  switch (outcome) {
    case MoveOutcome::kCycleRefused:
      return "returned EINVAL, but could not have formed a cycle";
    case MoveOutcome::kSourceMissing:
      return "returned ENOENT, but its source existed throughout";
    default:
      return "succeeded, but formed a cycle or reused a source";
  }
}

}  // namespace

std::optional<std::string> find_unexplained_move(const SetPositions& initial_positions,
                                                 std::span<const Move> moves) {
  absl::btree_map<std::uint64_t, const Move*> events;
  for (const Move& move : moves) {
    events[move.start_tick] = &move;
    if (move.outcome != MoveOutcome::kUnknown) events[move.end_tick] = &move;
  }
  std::vector<Candidate> candidates = {{.positions = initial_positions}};
  for (const auto& [tick, move] : events) {
    if (tick == move->start_tick) {
      for (Candidate& candidate : candidates) candidate.pending_moves.push_back(move);
      continue;
    }
    std::set<Candidate> visited;
    std::set<Candidate> results;
    for (Candidate& candidate : candidates) {
      extend_order(std::move(candidate), *move, visited, results);
    }
    if (results.empty()) {
      return fmt::format(
          "the move of directory-{} from hot parent {} to hot parent {} with serial {} {}",
          move->member, move->source.parent, move->target.parent, move->target.serial,
          describe_outcome(move->outcome));
    }
    candidates.assign(results.begin(), results.end());
  }
  return std::nullopt;
}

}  // namespace tetherfs::bench
