#pragma once

#include <optional>

#include "protocol/saved_state.pb.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {

void log_to_syslog();

// Sets the fields of `description` that identify the calling process.
void describe_process(proto::MountDescription& description);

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
