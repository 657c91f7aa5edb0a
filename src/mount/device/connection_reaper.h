#pragma once

#include <sys/types.h>

#include <filesystem>

#include "runtime/file_descriptor.h"

namespace tetherfs::mount {

// A child process that ends the FUSE connection if the daemon dies and cannot exit.
//
// A thread that evicts pages waits uninterruptibly for the upcalls on them, inside a write to the
// device. After SIGKILL or a crash nobody answers those, and the device stays open, so the daemon
// and all callers would wait for ever.
class ConnectionReaper {
 public:
  // Call on the thread that answers upcalls, while it is the only one. Throws std::system_error.
  ConnectionReaper(int device, const std::filesystem::path& mountpoint);
  ConnectionReaper(const ConnectionReaper&) = delete;
  ConnectionReaper& operator=(const ConnectionReaper&) = delete;
  ~ConnectionReaper();

 private:
  runtime::FileDescriptor exit_pipe_;  // The child reads its end once every thread has exited.
  pid_t child_ = 0;
};

}  // namespace tetherfs::mount
