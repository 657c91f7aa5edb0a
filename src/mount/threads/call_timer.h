#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "mount/io_error_log.h"
#include "mount/reply.h"
#include "runtime/event_loop.h"
#include "runtime/state/saved_table.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

struct MountState;
class Upcall;

// Finds when the system call of an upcall began to wait for this mount, which may have been in an
// earlier upcall or before the kernel's retry. A change that has waited long must not reach a
// rerun. /proc is read only for a thread whose upcall was slow or has failed with ESTALE.
class CallTimer {
 public:
  // Returns whether `upcall` opens, changes, publishes or unlinks a file by its name or its inode.
  [[nodiscard]] static bool needs_start_time(const Upcall& upcall);
  // For kUnknownThread, only a slow LOOKUP of the same file precedes the arrival of `upcall`.
  // A LINK, RENAME or UNLINK needs its `operand`, which must outlive the Task.
  Task<runtime::MonotonicTime> find_start_time(const Upcall& upcall,
                                               const Operand* operand = nullptr);

  // Call with the reply to each upcall. If this returns true, await record_wait before that is
  // sent.
  [[nodiscard]] bool record_reply(const Upcall& upcall, const Operand& operand, const Reply& reply);
  Task<void> record_wait(const Upcall& upcall, const Reply& reply);

  // Restores the waits of a predecessor. Call directly before the first upcall is served.
  void attach_store(runtime::StateStore& store, MountState& state);
  // Call periodically, so that a successor does not extend a wait that has long ended.
  void refresh_saved_waits();

 private:
  // A successor may run an upcall again whose reply was recorded but not sent. So the last upcall
  // of a call does not erase its wait, but sets `final_upcall`, for which alone it then counts.
  struct Wait {
    std::size_t signature = 0;  // As in SystemCall.
    runtime::MonotonicTime start_time;
    runtime::MonotonicTime end_time;
    // The call has ended, or has looked up the name that it creates, which is its last.
    bool has_failed_lookup = false;
    std::uint64_t final_upcall = 0;
    std::uint64_t stale_upcall = 0;  // The first of the call that has failed with ESTALE.
  };

  [[nodiscard]] runtime::MonotonicTime get_start_time(const Upcall& upcall,
                                                      std::size_t signature) const;

  void erase_wait(pid_t thread);
  void attach_lookup_waits(runtime::StateStore& store, MountState& state);
  void record_unidentified_reply(const Upcall& upcall, const Operand& operand, const Reply& reply);
  // Returns the key in `lookup_waits_` for `upcall`, or 0 if no slow LOOKUP has found its name.
  [[nodiscard]] ObjectId find_file(const Upcall& upcall, const Operand* operand) const;

  // A slow LOOKUP of a file by kUnknownThread. It counts only for the next change of that file.
  struct LookupWait {
    runtime::MonotonicTime start_time;
    runtime::MonotonicTime end_time;
    std::uint64_t final_upcall = 0;
  };

  absl::flat_hash_map<pid_t, Wait> waits_;
  absl::flat_hash_map<ObjectId, LookupWait> lookup_waits_;
  // The keys of `lookup_waits_`, by the directory's node and the name.
  absl::flat_hash_map<std::pair<fuse_ino_t, std::string>, ObjectId> looked_up_files_;
  runtime::MonotonicTime prune_time_;
  runtime::SavedTable saved_waits_;
  absl::flat_hash_set<pid_t> recent_threads_;  // Those that were saved with SavedWait.is_recent.
  runtime::SavedTable saved_lookup_waits_;
};

}  // namespace tetherfs::mount
