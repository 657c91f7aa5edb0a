#pragma once

#include <sys/types.h>

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "mount/fuse.h"
#include "mount/threads/thread_map.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

// The id of every thread outside the daemon's PID namespace.
inline constexpr pid_t kUnknownThread = 0;

// Infers from the order of one thread's upcalls which system call they belong to, because FUSE does
// not say. Memory is proportional to the number of live threads.
class ThreadTracker {
 public:
  // Call for each GETATTR. None comes between the two lookups of a rename(2), so this only avoids
  // needless aliases.
  void record_get_attributes(pid_t thread);

  // Call both for each successful LOOKUP by a thread other than kUnknownThread. The first returns
  // the node of the rename's source if this lookup may be that of its target, which must then get
  // another node.
  [[nodiscard]] std::optional<fuse_ino_t> start_lookup(pid_t thread, ObjectId directory,
                                                       std::string_view name);
  void record_lookup(pid_t thread, ObjectId object, fuse_ino_t node);

  [[nodiscard]] bool is_last_found_object(pid_t thread, ObjectId object) {
    return threads_[thread].last_found_object == object;
  }

  [[nodiscard]] std::size_t get_thread_count() const { return threads_.size(); }

 private:
  struct Lookup {
    ObjectId directory{};
    std::string name;
    fuse_ino_t node = 0;
    std::optional<fuse_ino_t> previous_node;  // Of the last lookup of another entry.
  };

  struct Thread {
    std::optional<Lookup> last_lookup;  // Since the last GETATTR.
    std::optional<ObjectId> last_found_object;
  };

  ThreadMap<Thread> threads_;
};

}  // namespace tetherfs::mount
