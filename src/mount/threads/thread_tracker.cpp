#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {

void ThreadTracker::record_get_attributes(pid_t thread) { threads_[thread].last_lookup.reset(); }

std::optional<fuse_ino_t> ThreadTracker::start_lookup(pid_t thread, ObjectId directory,
                                                      std::string_view name) {
  std::optional<Lookup>& last = threads_[thread].last_lookup;
  // A name is looked up twice if its cached entry fails revalidation.
  if (!last || last->directory != directory || last->name != name) {
    last = {.directory = directory,
            .name = std::string(name),
            .previous_node = last ? std::optional(last->node) : std::nullopt};
  }
  return last->previous_node;
}

void ThreadTracker::record_lookup(pid_t thread, ObjectId object, fuse_ino_t node) {
  Thread& state = threads_[thread];
  state.last_found_object = object;
  if (state.last_lookup) state.last_lookup->node = node;
}

bool ThreadTracker::record_open(pid_t thread, ObjectId object, bool is_orphan) {
  Thread& state = threads_[thread];
  const bool is_stale =
      is_orphan && !(state.is_repeating_open && state.last_found_object == object);
  state.is_repeating_open = is_stale && !state.is_repeating_open;
  state.last_found_object.reset();
  return is_stale;
}

void ThreadTracker::record_stale_open(pid_t thread) {
  Thread& state = threads_[thread];
  state.is_repeating_open = true;
  state.last_found_object.reset();
}

}  // namespace tetherfs::mount
