#include "mount/thread_tracker.h"

#include <algorithm>
#include <cerrno>
#include <csignal>

namespace tetherfs::mount {

void ThreadTracker::record_get_attributes(pid_t thread) { get_thread(thread).last_lookup.reset(); }

std::optional<fuse_ino_t> ThreadTracker::start_lookup(pid_t thread, ObjectId directory,
                                                      std::string_view name) {
  std::optional<Lookup>& last = get_thread(thread).last_lookup;
  // A name is looked up twice if its cached entry fails revalidation.
  if (!last || last->directory != directory || last->name != name) {
    last = {.directory = directory,
            .name = std::string(name),
            .previous_node = last ? std::optional(last->node) : std::nullopt};
  }
  return last->previous_node;
}

void ThreadTracker::record_lookup(pid_t thread, ObjectId object, fuse_ino_t node) {
  Thread& state = get_thread(thread);
  state.last_found_object = object;
  if (state.last_lookup) state.last_lookup->node = node;
}

bool ThreadTracker::record_open(pid_t thread, ObjectId object, bool is_orphan) {
  if (thread == kUnknownThread) return false;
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
