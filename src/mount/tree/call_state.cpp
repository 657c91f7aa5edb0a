#include "mount/tree/call_state.h"

#include <algorithm>
#include <utility>

namespace tetherfs::mount {

CallState::Phase CallState::record_get_attributes(fuse_ino_t node) {
  if (is_restarting_) finish_call();
  is_locked_rename_check_ = false;
  if (std::exchange(has_outdated_source_, false) &&
      node == source_lookup_.value_or(lookup_).entry.parent) {
    record_restart();
    return Phase::kRestart;
  }
  if (std::exchange(outdated_parent_, 0) == node) has_visited_outdated_parent_ = true;
  const bool was_after_lookup = std::exchange(is_after_lookup_, false);
  const bool is_lookup_result = was_after_lookup && lookup_.directory == node;
  const bool is_same_node = std::exchange(last_get_attributes_node_, node) == node;
  // A mutation need not check all of them.
  if (auto* const next = std::ranges::find(locked_nodes_, node); next != locked_nodes_.end()) {
    locked_nodes_.erase(locked_nodes_.begin(), next + 1);
    return source_lookup_ ? Phase::kUnderRenameLock : Phase::kUnderDirectoryLock;
  }
  locked_nodes_.clear();
  if (std::exchange(has_visited_outdated_parent_, false)) {
    is_repeating_walk_ = true;
    return Phase::kRestart;
  }
  if (is_same_node && !was_after_lookup) return Phase::kRepeated;
  return is_lookup_result ? Phase::kAfterLookup : Phase::kUnlocked;
}

bool CallState::start_lookup(const NodeEntry& entry) {
  outdated_parent_ = 0;
  outdated_check_.reset();
  is_repeating_walk_ = false;
  // Stays set, because the kernel repeats a revalidation that fails.
  is_restarting_ = has_visited_outdated_parent_;
  if (!is_after_lookup_ || lookup_.entry != entry) {
    source_lookup_ = is_after_lookup_ ? std::optional(std::move(lookup_)) : std::nullopt;
    lookup_ = {entry};
    invalidated_node_ = 0;
    has_outdated_source_ = false;
  }
  is_after_lookup_ = true;
  return !is_restarting_;
}

void CallState::finish_lookup(fuse_ino_t directory, fuse_ino_t invalidated_node) {
  lookup_.directory = directory;
  invalidated_node_ = invalidated_node;
  locked_nodes_ = {lookup_.entry.parent};
  if (!source_lookup_) return;
  locked_nodes_.insert(locked_nodes_.begin(), source_lookup_->entry.parent);
  if (source_lookup_->entry.parent == lookup_.entry.parent) return;
  // A directory that changes its parent needs write permission.
  for (const fuse_ino_t node : {source_lookup_->directory, directory}) {
    if (node != 0) locked_nodes_.push_back(node);
  }
}

fuse_ino_t CallState::take_invalidated_node() { return std::exchange(invalidated_node_, 0); }

fuse_ino_t CallState::get_other_parent() const {
  // The walk to the target's parent comes last before the lookup of the source.
  const fuse_ino_t node = source_lookup_ ? source_lookup_->entry.parent : last_get_attributes_node_;
  return node != lookup_.entry.parent ? node : 0;
}

std::optional<fuse_ino_t> CallState::find_result(const NodeEntry& entry) const {
  if (lookup_.entry == entry) return lookup_.directory;
  if (source_lookup_ && source_lookup_->entry == entry) return source_lookup_->directory;
  return std::nullopt;
}

}  // namespace tetherfs::mount
