#pragma once

#include <sys/types.h>

#include <cstddef>
#include <optional>
#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "mount/io_error_log.h"
#include "mount/reply.h"
#include "runtime/event_loop.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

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

 private:
  struct Wait {
    std::size_t signature = 0;  // As in SystemCall.
    runtime::MonotonicTime start_time;
    runtime::MonotonicTime end_time;
    // The call has ended, or has looked up the name that it creates, which is its last.
    bool has_failed_lookup = false;
  };

  [[nodiscard]] runtime::MonotonicTime get_start_time(const Upcall& upcall,
                                                      std::size_t signature) const;

  void record_unidentified_reply(const Upcall& upcall, const Operand& operand, const Reply& reply);
  // Returns the key in `lookup_waits_` for `upcall`, or 0 if no slow LOOKUP has found its name.
  [[nodiscard]] ObjectId find_file(const Upcall& upcall, const Operand* operand) const;

  // A slow LOOKUP of a file by kUnknownThread. It counts only for the next change of that file.
  struct LookupWait {
    std::optional<runtime::MonotonicTime> start_time;
    runtime::MonotonicTime end_time;
  };

  absl::flat_hash_map<pid_t, Wait> waits_;
  absl::flat_hash_map<ObjectId, LookupWait> lookup_waits_;
  // The keys of `lookup_waits_`, by the directory's node and the name.
  absl::flat_hash_map<std::pair<fuse_ino_t, std::string>, ObjectId> looked_up_files_;
  runtime::MonotonicTime prune_time_;
};

}  // namespace tetherfs::mount
