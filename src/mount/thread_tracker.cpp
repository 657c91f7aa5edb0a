#include "mount/thread_tracker.h"

#include <algorithm>
#include <cerrno>
#include <csignal>

namespace tetherfs::mount {

void ThreadTracker::record_get_attributes(pid_t thread) { get_thread(thread).first_lookup.reset(); }

bool ThreadTracker::record_lookup(pid_t thread, ObjectId directory, std::string_view name,
                                  ObjectId object) {
  Thread& state = get_thread(thread);
  state.last_found_object = object;
  std::optional<Lookup>& first = state.first_lookup;
  // A name is looked up twice if its cached entry fails revalidation.
  if (first && (first->directory != directory || first->name != name)) {
    return first->object == object;
  }
  first = {directory, std::string(name), object};
  return false;
}

bool ThreadTracker::record_open(pid_t thread, ObjectId object, bool is_orphan) {
  // All threads outside the daemon's PID namespace have id 0, so their order means nothing.
  if (thread == 0) return false;
  Thread& state = get_thread(thread);
  const bool is_stale =
      is_orphan && !(state.is_repeating_open && state.last_found_object == object);
  state.is_repeating_open = is_stale && !state.is_repeating_open;
  state.last_found_object.reset();
  return is_stale;
}

ThreadTracker::Thread& ThreadTracker::get_thread(pid_t thread) {
  if (threads_.size() >= prune_threshold_) {
    absl::erase_if(threads_, [](const auto& entry) {
      return kill(entry.first, /*sig=*/0) != 0 && errno == ESRCH;
    });
    prune_threshold_ = std::max(2 * threads_.size(), kMinPruneThreshold);
  }
  return threads_[thread];
}

}  // namespace tetherfs::mount
