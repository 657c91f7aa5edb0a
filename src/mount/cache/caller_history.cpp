#include "mount/cache/caller_history.h"

#include <utility>
#include <vector>

namespace tetherfs::mount {

void CallerHistory::record_call(const SystemCall& call, Sequence sequence) {
  // A LOOKUP before the first GETATTR belongs to a call that a predecessor has begun.
  const bool is_inherited = !is_identified() && lookups_[0].sequence != 0;
  if ((call.signature != signature_ || !is_identified()) && !is_inherited) finish_call(sequence);
  identification_sequence_ = sequence;
  signature_ = call.signature;
  may_be_rename_ = call.is_rename || !call.number;
  may_replace_ = call.is_replacing_rename() || !call.number;
}

void CallerHistory::record_walk_step(Sequence sequence, bool is_root) {
  step_sequence_ = sequence;
  if (is_root) root_sequence_ = sequence;
}

void CallerHistory::start_lookup(const NodeEntry& entry, Sequence sequence) {
  if (lookups_[0].entry != entry) lookups_[1] = std::move(lookups_[0]);
  lookups_[0] = {entry, sequence};
}

void CallerHistory::finish_lookup(fuse_ino_t directory, bool has_found_object) {
  lookups_[0].directory = directory;
  lookups_[0].has_found_object = has_found_object;
}

void CallerHistory::finish_call(Sequence sequence) { call_sequence_ = step_sequence_ = sequence; }

CallerHistory::Operand CallerHistory::find_operand(const CachedEntries& entries,
                                                   const NodeEntry& entry) const {
  const Lookup* last_lookup = nullptr;
  for (const Lookup& lookup : lookups_) {
    if (last_lookup == nullptr && lookup.entry == entry && lookup.sequence > call_sequence_)
      last_lookup = &lookup;
  }
  const std::vector nodes =
      entries.list_nodes(entry, last_lookup != nullptr ? last_lookup->sequence : call_sequence_);
  if (nodes.empty()) return {};
  // The LOOKUP may have been for a component of a path, or for a predecessor.
  const bool has_other_result =
      last_lookup != nullptr ? last_lookup->directory != nodes.front() : call_sequence_ == 0;
  if (nodes.size() > 1 || has_other_result) return {.is_ambiguous = true};
  return {.cached_node = nodes.front()};
}

bool CallerHistory::may_hold_source_at(const CachedEntries& entries, fuse_ino_t node) const {
  const CachedEntries::Record* record = entries.find(node);
  return may_be_rename_ && ((record != nullptr && record->end_sequence > step_sequence_) ||
                            !entries.get_children(node).empty() ||
                            entries.get_last_end_sequence(node) > step_sequence_);
}

bool CallerHistory::may_have_outdated_source(const CachedEntries& entries,
                                             fuse_ino_t directory) const {
  const auto& [target, source] = lookups_;
  return may_replace_ && target.sequence > step_sequence_ && source.sequence <= step_sequence_ &&
         target.has_found_object && target.directory == 0 &&
         entries.get_last_end_sequence(directory) > step_sequence_;
}

bool CallerHistory::needs_get_attributes(const CachedEntries& entries, fuse_ino_t directory) const {
  return may_be_rename_ &&
         (entries.get_last_end_sequence(directory) > step_sequence_ ||
          (lookups_[0].sequence > step_sequence_ && lookups_[0].directory == directory));
}

}  // namespace tetherfs::mount
