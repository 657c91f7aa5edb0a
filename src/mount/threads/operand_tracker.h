#pragma once

#include <sys/types.h>

#include <optional>

#include "mount/node_table.h"
#include "mount/threads/thread_map.h"
#include "tetherfs/result.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

// Records the objects that the kernel looked up for a thread's next RMDIR, RENAME or LINK. Another
// client may change their names before that upcall.
//
// After a successful RMDIR or RENAME the kernel marks the directory that it looked up as deleted,
// permanently. The server must therefore remove that directory or refuse. After a refusal, ESTALE
// makes the kernel repeat the system call, but only once. The repetition looks up an alias, whose
// mark affects no other caller, so it needs no condition and cannot be refused.
class OperandTracker {
 public:
  struct Lookup {
    NodeEntry entry;
    Attributes object;
  };
  struct Link {
    ObjectId object{};
    std::string target_name;
  };

  // Call with the result of each LOOKUP. `is_repeated` is true if the previous upcall of `thread`
  // was a LOOKUP of `entry`, or if this one has already recorded a result. Returns true if the
  // reply must have a new alias.
  [[nodiscard]] bool record_lookup(pid_t thread, const NodeEntry& entry,
                                   const Result<Attributes>& object, bool is_repeated);

  // Call for each RMDIR of `entry`, and each RENAME that may replace it. Returns the directory that
  // the server must remove, or nothing if the last lookup of `thread` returned an alias at `entry`.
  // Otherwise that is `cached_directory` if the lookup was of another entry.
  [[nodiscard]] std::optional<ObjectId> start_removal(pid_t thread, const NodeEntry& entry,
                                                      std::optional<ObjectId> cached_directory);
  // Call before that upcall is answered with ESTALE.
  void record_refusal(pid_t thread, NodeEntry entry);

  // Returns the last lookup by `thread` that found `object`, unless it has found another
  // non-directory since.
  [[nodiscard]] std::optional<Lookup> find_link_source(pid_t thread, ObjectId object);
  // Stores a LINK that is answered with ESTALE, and returns the previous value.
  std::optional<Link> exchange_stale_link(pid_t thread, std::optional<Link> link);

 private:
  struct Thread {
    NodeEntry last_entry;
    std::optional<ObjectId> last_directory;  // Found at `last_entry`.
    bool has_alias = false;                  // The reply with `last_directory` had a new alias.
    Lookup last_non_directory;
    std::optional<NodeEntry> refused_entry;
    bool may_have_ended = false;  // The last lookup failed or was of `refused_entry`.
    std::optional<Link> stale_link;
  };

  ThreadMap<Thread> threads_;
};

}  // namespace tetherfs::mount
