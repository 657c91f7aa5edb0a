#include "mount/threads/operand_tracker.h"

#include <utility>

namespace tetherfs::mount {

bool OperandTracker::record_lookup(pid_t thread, const NodeEntry& entry,
                                   const Result<Attributes>& object) {
  Thread& state = threads_[thread];
  // The repetition looks up `refused_entry` last, and twice: to revalidate its dentry, and to
  // replace that. The name may be absent only the first time. It may then end without another
  // upcall.
  const bool is_refused_entry = state.refused_entry == entry;
  const bool has_ended =
      is_refused_entry ? state.is_revalidated && !object : state.is_revalidated || !object;
  if (has_ended) state.refused_entry.reset();
  state.is_revalidated = is_refused_entry && !has_ended;
  const bool is_directory = object && object->type == ObjectType::kDirectory;
  const bool needs_alias = is_directory && state.is_revalidated;
  state.last_entry = entry;
  state.last_directory = is_directory && !needs_alias ? std::optional(object->id) : std::nullopt;
  if (object && !is_directory) state.last_non_directory = {entry, *object};
  return needs_alias;
}

std::optional<ObjectId> OperandTracker::start_removal(pid_t thread, const NodeEntry& entry,
                                                      std::optional<ObjectId> cached_directory) {
  const Thread state = std::exchange(threads_[thread], {});
  return state.last_entry == entry ? state.last_directory : cached_directory;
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
