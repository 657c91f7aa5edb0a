#include "verify/search/linearization.h"

#include <algorithm>
#include <list>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "base/hash_fields.h"

namespace tetherfs::verify {

Linearization::Linearization(const History& history, const CheckOptions& options)
    : history_(history), model_(history, options), cursors_(history.size()) {
  for (std::size_t operation = 0; operation < history.size(); ++operation) {
    set_finished(operation, false);
  }
  by_return_.assign(unfinished_known_.begin(), unfinished_known_.end());
  std::ranges::sort(by_return_, {},
                    [&history](std::size_t index) { return history[index].returned_at; });

  last_mentioned_ids_.resize(by_return_.size());
  absl::flat_hash_set<ObjectId> mentioned_ids;
  for (std::size_t rank = by_return_.size(); rank-- > 0;) {
    const Operation& operation = history[by_return_[rank]];
    for (const ObjectIds& ids :
         {get_argument_ids(operation.call), get_result_ids(operation.result)}) {
      for (const ObjectId id : ids) {
        if (mentioned_ids.insert(id).second) last_mentioned_ids_[rank].push_back(id);
      }
    }
  }
  advance_target();
}

bool Linearization::try_move(std::size_t operation) {
  const Move move{operation, target_rank_, trail_.size()};
  if (execute_step(operation) == StepOutcome::kRejected) return false;
  moves_.push_back(move);
  if (unfinished_known_.contains(get_target())) finish_if_read_only(get_target());
  if (!unfinished_known_.contains(get_target()) && could_delay_a_move()) {
    undo_move();
    return false;
  }
  advance_target();
  return true;
}

void Linearization::undo_move() {
  undo_steps_to(moves_.back().trail_size);
  target_rank_ = moves_.back().target_rank;
  moves_.pop_back();
}

std::vector<std::size_t> Linearization::find_relevant_operations(
    absl::FunctionRef<bool(std::size_t)> is_omitted) {
  // The most recent operation of unknown outcome is the most likely to have been applied.
  std::vector<std::size_t> pending = get_pending(unfinished_known_);
  std::vector<std::size_t> unknowns = get_pending(unfinished_unknown_);
  std::erase_if(unknowns, is_omitted);
  pending.insert(pending.end(), unknowns.rbegin(), unknowns.rend());
  std::erase(pending, get_target());
  step_count_ += pending.size();

  std::list<std::pair<std::size_t, Footprint>> others;
  for (const std::size_t operation : pending) {
    others.emplace_back(operation, get_footprint(operation));
  }
  std::vector<std::size_t> relevant = {get_target()};
  FootprintUnion reached;
  reached.add(get_footprint(get_target()));
  const auto take_if_conflicting = [&](const std::pair<std::size_t, Footprint>& other) {
    if (!reached.conflicts_with(other.second)) return false;
    relevant.push_back(other.first);
    reached.add(other.second);
    return true;
  };
  while (others.remove_if(take_if_conflicting) > 0) {
  }
  // No footprint covers the later steps of a path lookup.
  const auto is_path_lookup = [this](std::size_t operation) {
    return std::holds_alternative<calls::LookupPath>(history_[operation].call);
  };
  if (is_path_lookup(get_target()) || std::ranges::any_of(pending, is_path_lookup)) {
    for (const auto& other : others) relevant.push_back(other.first);
  }
  return relevant;
}

Footprint Linearization::get_footprint(std::size_t operation) const {
  return compute_footprint(model_, history_, operation, cursors_[operation]);
}

bool Linearization::is_unknown(std::size_t operation) const {
  return history_[operation].result.has_error(Error::kOutcomeUnknown);
}

bool Linearization::is_finished(std::size_t operation) const {
  return !(is_unknown(operation) ? unfinished_unknown_ : unfinished_known_).contains(operation);
}

std::uint64_t Linearization::get_hash() const {
  std::uint64_t hash = progress_hash_ ^ model_.get_tree().get_hash();
  for (const std::size_t operation : get_pending(unfinished_known_)) {
    const Cursor& cursor = cursors_[operation];
    if (cursor.step_count == 0) continue;
    // The tree's hash may omit the object, but this operation can still observe it.
    const Inode& inode = model_.get_tree().find_object(cursor.object)->inode;
    hash ^= hash_fields({}, inode.content.get_hash(), inode.content.get_size(), operation,
                        cursor.step_count, cursor.object, inode.mode, inode.uid, inode.gid);
  }
  return hash;
}

std::vector<std::size_t> Linearization::get_pending(
    const absl::btree_set<std::size_t>& unfinished) const {
  std::vector<std::size_t> pending;
  if (is_complete()) return pending;
  for (const std::size_t operation : unfinished) {
    if (history_[operation].invoked_at > history_[get_target()].returned_at) break;
    pending.push_back(operation);
  }
  return pending;
}

StepOutcome Linearization::execute_step(std::size_t operation) {
  ++step_count_;
  ExecutedStep step{operation, get_footprint(operation), cursors_[operation],
                    model_.get_tree().get_change_count(), progress_hash_};
  const StepOutcome outcome = model_.apply_step(operation, cursors_[operation]);
  if (outcome == StepOutcome::kRejected) return outcome;
  trail_.push_back(std::move(step));
  if (outcome == StepOutcome::kContinues) return outcome;
  set_finished(operation, true);
  if (is_unknown(operation)) {
    applied_unknowns_.push_back(operation);
  } else {
    progress_hash_ ^= hash_fields({}, operation);
  }
  return outcome;
}

void Linearization::undo_steps_to(std::size_t trail_size) {
  for (; trail_.size() > trail_size; trail_.pop_back()) {
    const ExecutedStep& step = trail_.back();
    model_.get_tree().undo_to(step.previous_change_count);
    cursors_[step.operation] = step.previous_cursor;
    progress_hash_ = step.previous_progress_hash;
    set_finished(step.operation, false);
    if (is_unknown(step.operation)) applied_unknowns_.pop_back();
  }
}

void Linearization::set_finished(std::size_t operation, bool is_finished) {
  auto& unfinished = is_unknown(operation) ? unfinished_unknown_ : unfinished_known_;
  if (is_finished) {
    unfinished.erase(operation);
  } else {
    unfinished.insert(operation);
  }
}

// A read that binds a placeholder or shows a collection or an expiry changes the tree, and so needs
// a move.
void Linearization::finish_if_read_only(std::size_t operation) {
  if (reports_change(history_[operation])) return;
  const std::size_t trail_size = trail_.size();
  const std::size_t change_count = model_.get_tree().get_change_count();
  StepOutcome outcome = StepOutcome::kContinues;
  while (outcome == StepOutcome::kContinues) outcome = execute_step(operation);
  if (outcome == StepOutcome::kRejected || model_.get_tree().get_change_count() != change_count) {
    undo_steps_to(trail_size);
  }
}

// The target's last step ends the trail. A step could wait unless a chain of conflicts leads from
// it to that one.
bool Linearization::could_delay_a_move() const {
  FootprintUnion needed;
  needed.add(trail_.back().footprint);
  std::size_t index = trail_.size() - 1;
  for (auto move = moves_.rbegin(); move != moves_.rend() && move->target_rank == target_rank_;
       ++move) {
    while (index > move->trail_size) {
      const Footprint& footprint = trail_[--index].footprint;
      if (needed.conflicts_with(footprint)) {
        needed.add(footprint);
      } else if (index == move->trail_size) {
        return true;
      }
    }
  }
  return false;
}

void Linearization::advance_target() {
  // Reads change nothing, so each is tried once.
  std::size_t first_untried = 0;
  while (!is_complete()) {
    for (const std::size_t operation : get_pending(unfinished_known_)) {
      if (operation < first_untried) continue;
      finish_if_read_only(operation);
      first_untried = operation + 1;
    }
    if (unfinished_known_.contains(get_target())) return;
    retire_objects(target_rank_++);
  }
}

void Linearization::retire_objects(std::size_t rank) {
  Tree& tree = model_.get_tree();
  for (const ObjectId id : last_mentioned_ids_[rank]) {
    const Object* object = tree.find_object(id);
    if (!object) continue;
    Inode inode = object->inode;
    inode.is_retired = true;
    tree.set_inode(*object, std::move(inode));
  }
}

}  // namespace tetherfs::verify
