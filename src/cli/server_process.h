#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include "cli/cluster_directory.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::cli {

// One server process of a ClusterDirectory. It is referred to by a pidfd, so a signal never reaches
// another process that has reused the pid. Destruction leaves the process running.
class ServerProcess {
 public:
  // Returns the process that holds the lock of the data directory. The pid file is never trusted.
  [[nodiscard]] static std::optional<ServerProcess> find(const ServerFiles& files);

  // Starts the server in a new session, with its output appended to its log and no other descriptor
  // of the caller.
  [[nodiscard]] static ServerProcess spawn(const ServerFiles& files);

  [[nodiscard]] const ServerFiles& get_files() const { return files_; }
  void write_pid_file() const;
  void send_signal(int signal_number) const;

  // Returns true once all threads have exited and all files are closed, or false after `timeout`.
  [[nodiscard]] bool wait_for_exit(std::chrono::milliseconds timeout) const;

  // Returns why a spawned server has exited: the last error in its log, or else its exit status.
  [[nodiscard]] std::string describe_exit() const;

 private:
  ServerProcess(ServerFiles files, pid_t pid, std::uintmax_t log_offset);

  ServerFiles files_;
  pid_t pid_;
  runtime::FileDescriptor descriptor_;
  std::uintmax_t log_offset_;  // The size of the log before the spawn.
};

}  // namespace tetherfs::cli
