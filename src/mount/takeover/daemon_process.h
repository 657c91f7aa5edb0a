#pragma once

#include <optional>

#include "protocol/saved_state.pb.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {

void log_to_syslog();

// Sets the fields of `description` that identify the calling process.
void describe_process(proto::MountDescription& description);

// Keeps a shortage of memory from deadlocking the daemon in the write-back of its own mount, and
// makes the kernel end the mount's users before the daemon. Call before any thread starts. Each
// part needs CAP_SYS_RESOURCE, and is skipped without it.
void protect_from_memory_shortage();

// Unlike daemon(3), this lets the caller's process wait until the daemon serves.
class BackgroundStart {
 public:
  // Forks a child in a new session, where it returns nothing. In the parent it returns 0 after
  // `finish`, or the exit status of a child that has exited first. Throws std::system_error.
  [[nodiscard]] std::optional<int> fork_daemon();
  // Leaves the working directory and the standard descriptors, and logs to syslog. Call it before a
  // SyscallThread copies those descriptors, because the caller may read a pipe to its end.
  static void detach_daemon();
  void finish();

 private:
  runtime::FileDescriptor parent_socket_;
};

}  // namespace tetherfs::mount
