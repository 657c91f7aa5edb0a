#pragma once

#include <linux/fuse.h>

#include <vector>

#include "runtime/file_descriptor.h"
#include "runtime/state/state_store.h"

namespace tetherfs::mount {

// The earlier daemons of a mount that still have threads. A SyscallThread that waits for a reply or
// for a kernel lock outlives a SIGKILL, and its upcalls must not be taken for those of a caller:
// its RENAME would move a directory on the servers, and its SETATTR would clear setuid bits.
class Predecessors {
 public:
  // Also saves this process for its successors.
  void attach_store(runtime::StateStore& store);

  // Returns whether `upcall` is from such a thread, and must get EINTR.
  [[nodiscard]] bool must_refuse(const fuse_in_header& upcall) {
    return !processes_.empty() && is_refused_thread(upcall);
  }
  // Call often enough that no process id is reused in between.
  void remove_exited_processes();

 private:
  struct Process {
    runtime::StateStore::Record record;  // Its key is the process id.
    runtime::FileDescriptor descriptor;
  };

  [[nodiscard]] bool is_refused_thread(const fuse_in_header& upcall);

  std::vector<Process> processes_;
  runtime::StateStore::Record own_record_;
};

}  // namespace tetherfs::mount
