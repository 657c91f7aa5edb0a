#include "mount/threads/operand_tracker.h"

#include <ranges>
#include <utility>

#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {

bool OperandTracker::record_lookup(pid_t thread, const NodeEntry& entry,
                                   const Result<Attributes>& object, bool is_repeated) {
  if (object) refused_renames_.record_lookup(object->id, entry.name);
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
  state.last_entry = entry;
  state.file = object && !is_directory ? std::optional(object->id) : std::nullopt;
  state.directory = is_directory && !is_refused_entry ? std::optional(object->id) : std::nullopt;
  if (state.refused_link_source && state.file && thread != kUnknownThread) {
    constexpr std::size_t kMaxLinkSourceCount = 16;  // The target's path may have symbolic links.
    if (state.link_sources.size() == kMaxLinkSourceCount)
      state.link_sources.erase(state.link_sources.begin());
    state.link_sources.emplace_back(*state.file, entry);
  }
  return is_directory && is_refused_entry;
}

std::optional<ObjectId> OperandTracker::find_file(pid_t thread, const NodeEntry& entry) {
  const Thread& state = threads_[thread];
  return state.last_entry == entry ? state.file : std::nullopt;
}

std::optional<ObjectId> OperandTracker::start_removal(pid_t thread, const NodeEntry& entry,
                                                      std::optional<ObjectId> cached_directory) {
  Thread& state = threads_[thread];
  const auto directory = state.last_entry == entry ? state.directory : cached_directory;
  // The lookup stays, because a successor may serve this upcall again.
  state.refused_entry.reset();
  state.refused_link_source.reset();
  state.link_sources.clear();
  state.may_have_ended = false;
  if (thread == kUnknownThread) state = {};
  return directory;
}

void OperandTracker::record_refusal(pid_t thread, NodeEntry entry) {
  Thread& state = threads_[thread];
  state.refused_entry = std::move(entry);
  state.may_have_ended = false;  // For a cached operand, the last lookup was in an earlier call.
}

std::optional<NodeEntry> OperandTracker::find_link_source(pid_t thread, ObjectId object) {
  for (const auto& [source, entry] : std::views::reverse(threads_[thread].link_sources)) {
    if (source == object) return entry;
  }
  return std::nullopt;
}

std::vector<std::string> OperandTracker::list_link_source_names(pid_t thread) {
  std::vector<std::string> names;
  for (const auto& [source, entry] : threads_[thread].link_sources) names.push_back(entry.name);
  return names;
}

std::optional<ObjectId> OperandTracker::start_link(pid_t thread) {
  return std::exchange(threads_[thread], {}).refused_link_source;
}

void OperandTracker::record_link_refusal(pid_t thread, ObjectId object) {
  threads_[thread].refused_link_source = object;
}

bool OperandTracker::has_refusal(pid_t thread) {
  const Thread& state = threads_[thread];
  return state.refused_entry || (state.refused_link_source && thread != kUnknownThread);
}

}  // namespace tetherfs::mount
