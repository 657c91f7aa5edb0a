#include "mount/threads/operand_tracker.h"

#include <utility>

#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {

bool OperandTracker::record_lookup(pid_t thread, const NodeEntry& entry,
                                   const Result<Attributes>& object, bool is_repeated) {
  Thread& state = threads_[thread];
  // Such callers share one state, so another caller's GETATTR may separate two lookups.
  if (thread == kUnknownThread) is_repeated = state.last_entry == entry;
  // The repeated system call may end without another upcall after a failed lookup, or after that of
  // `refused_entry`, which is its last. If that lookup only invalidated a dentry, the next upcall
  // repeats it. The parent of `refused_entry` is locked, so that entry gets no third lookup.
  const bool is_final_failure = !object && state.refused_entry == entry;
  if (state.may_have_ended && (!is_repeated || is_final_failure)) state.refused_entry.reset();
  const bool is_refused_entry = state.refused_entry == entry;
  const bool is_directory = object && object->type == ObjectType::kDirectory;
  state.may_have_ended = is_refused_entry || !object;
  state.has_alias = is_refused_entry && is_directory;
  state.last_entry = entry;
  state.last_directory = is_directory ? std::optional(object->id) : std::nullopt;
  if (object && !is_directory) state.last_non_directory = {entry, *object};
  return state.has_alias;
}

std::optional<ObjectId> OperandTracker::start_removal(pid_t thread, const NodeEntry& entry,
                                                      std::optional<ObjectId> cached_directory) {
  const Thread state = std::exchange(threads_[thread], {});
  if (state.last_entry != entry) return cached_directory;
  if (state.has_alias) return std::nullopt;
  return state.last_directory;
}

void OperandTracker::record_refusal(pid_t thread, NodeEntry entry) {
  threads_[thread].refused_entry = std::move(entry);
}

std::optional<OperandTracker::Lookup> OperandTracker::find_link_source(pid_t thread,
                                                                       ObjectId object) {
  const Lookup& lookup = threads_[thread].last_non_directory;
  return lookup.object.id == object ? std::optional(lookup) : std::nullopt;
}

std::optional<OperandTracker::Link> OperandTracker::exchange_stale_link(pid_t thread,
                                                                        std::optional<Link> link) {
  return std::exchange(threads_[thread].stale_link, std::move(link));
}

}  // namespace tetherfs::mount
