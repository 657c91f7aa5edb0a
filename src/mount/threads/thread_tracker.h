#pragma once

#include <sys/types.h>

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "mount/fuse.h"
#include "mount/threads/thread_map.h"
#include "tetherfs/types.h"

namespace tetherfs::proto {
class SavedThread;
}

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

  // Call for each OPEN that found `object`. Returns true if it must fail with ESTALE.
  //
  // An orphan must be stale for open_by_handle_at(2), but not for an open(2) whose lookup came just
  // before the unlink. The kernel repeats either call once after ESTALE, and only open(2) repeats a
  // lookup. An orphan is therefore refused unless a lookup has found it since the last refusal.
  [[nodiscard]] bool record_open(pid_t thread, ObjectId object, bool is_orphan);
  // Call when an OPEN or a CREATE fails with ESTALE. The kernel repeats that call only once.
  void record_stale_open(pid_t thread);
  [[nodiscard]] bool has_refusal(pid_t thread) { return threads_[thread].is_repeating_open; }
  // Call when `thread` is known to be in another system call.
  void finish_call(pid_t thread) { threads_[thread] = {}; }

  // The SystemCall::signature of the last call that has used up the kernel's retry after ESTALE,
  // or may be about to. See current_call.h.
  [[nodiscard]] std::size_t get_call_signature(pid_t thread) { return threads_[thread].signature; }
  void set_call_signature(pid_t thread, std::size_t signature) {
    threads_[thread].signature = signature;
  }

  [[nodiscard]] std::size_t get_thread_count() const { return threads_.size(); }

  // In takeover/saved_tables.cpp. The first returns false if the state affects no later upcall.
  [[nodiscard]] bool encode(pid_t thread, proto::SavedThread& saved);
  void restore(pid_t thread, const proto::SavedThread& saved);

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
    bool is_repeating_open = false;
    std::size_t signature = 0;
  };

  ThreadMap<Thread> threads_;
};

}  // namespace tetherfs::mount
