#include "bench/rename_race/ring_scheduler.h"

#include <algorithm>
#include <utility>

namespace tetherfs::bench {
namespace {

// One ring in this many moves its members to anchors instead. Otherwise each set would become a
// chain in which few moves are possible.
constexpr std::uint64_t kRingsPerRelease = 4;

}  // namespace

RingScheduler::RingScheduler(std::uint64_t seed) : random_(seed) {
  for (std::size_t member = 0; member < members_.size(); ++member) {
    members_[member].position = get_initial_position(member);
  }
}

// Each set starts as a chain below its own anchor.
Position RingScheduler::get_initial_position(std::size_t member) {
  return {.parent = member % kSetSize == 0 ? kFirstAnchor + member / kSetSize : member - 1};
}

std::optional<Move> RingScheduler::start_move() {
  const std::scoped_lock lock(mutex_);
  if (planned_moves_.empty()) plan_ring(random_() % kSetCount);
  if (planned_moves_.empty()) return std::nullopt;
  const PlannedMove planned = planned_moves_.front();
  planned_moves_.pop_front();

  const Position source = members_[planned.member].position;
  // A rename within one directory would need no validation.
  const std::size_t target_parent =
      planned.target_parent == source.parent ? choose_anchor(source.parent) : planned.target_parent;
  ++tick_;
  return Move{.member = planned.member,
              .source = source,
              .target = {.parent = target_parent, .serial = tick_},
              .start_tick = tick_};
}

void RingScheduler::finish_move(Move move) {
  const std::scoped_lock lock(mutex_);
  move.end_tick = ++tick_;
  sets_[move.member / kSetSize].history.push_back(move);
  Member& member = members_[move.member];
  if (move.outcome == MoveOutcome::kUnknown) {
    member.is_position_known = false;
    return;
  }
  --member.move_count;
  if (move.outcome == MoveOutcome::kMoved) member.position = move.target;
}

void RingScheduler::plan_ring(std::size_t set_index) {
  MemberSet& member_set = sets_[set_index];
  std::vector<std::size_t> ring;
  for (std::size_t member = set_index * kSetSize; member < (set_index + 1) * kSetSize; ++member) {
    if (members_[member].move_count == 0) ring.push_back(member);
  }
  if (ring.size() < member_set.next_ring_size) return;
  std::ranges::shuffle(ring, random_);
  ring.resize(member_set.next_ring_size);
  member_set.next_ring_size = random_() % 2 == 0 ? 2 : 3 + random_() % (kSetSize - 2);

  const bool is_release = random_() % kRingsPerRelease == 0;
  if (!is_release) ++(ring.size() == 2 ? pair_count_ : longer_ring_count_);
  for (const std::size_t member : ring) plan_move_below_descendant(member);
  for (std::size_t index = 0; index < ring.size(); ++index) {
    const std::size_t member = ring[index];
    plan_move(member, is_release ? choose_anchor(members_[member].position.parent)
                                 : ring[(index + 1) % ring.size()]);
  }
}

// Whether this move closes a cycle, succeeds or loses its source depends on the concurrent ones.
void RingScheduler::plan_move_below_descendant(std::size_t member) {
  std::size_t descendant = member;
  for (std::size_t depth = 1 + random_() % kSetSize; depth > 0; --depth) {
    const auto* child = std::ranges::find(
        members_, descendant, [](const Member& other) { return other.position.parent; });
    if (child == members_.end()) break;
    descendant = child - members_.begin();
  }
  if (descendant != member) plan_move(member, descendant);
}

void RingScheduler::plan_move(std::size_t member, std::size_t target_parent) {
  ++members_[member].move_count;
  planned_moves_.push_back({.member = member, .target_parent = target_parent});
}

std::size_t RingScheduler::choose_anchor(std::size_t excluded_parent) {
  while (true) {
    const std::size_t anchor = kFirstAnchor + random_() % kAnchorCount;
    if (anchor != excluded_parent) return anchor;
  }
}

std::optional<Position> RingScheduler::get_position(std::size_t member) const {
  if (!members_[member].is_position_known) return std::nullopt;
  return members_[member].position;
}

std::vector<std::string> RingScheduler::check_histories() const {
  std::vector<std::string> descriptions;
  for (std::size_t set_index = 0; set_index < kSetCount; ++set_index) {
    SetPositions positions;
    for (std::size_t index = 0; index < kSetSize; ++index) {
      positions[index] = get_initial_position(set_index * kSetSize + index);
    }
    if (auto description = find_unexplained_move(positions, sets_[set_index].history)) {
      descriptions.push_back(std::move(*description));
    }
  }
  return descriptions;
}

}  // namespace tetherfs::bench
