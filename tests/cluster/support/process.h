#pragma once

#include <sys/types.h>

#include <chrono>
#include <functional>
#include <ostream>
#include <string>
#include <vector>

#include "runtime/file_descriptor.h"

namespace tetherfs::cluster_test {

using Arguments = std::vector<std::string>;

// Bounds waits that are expected to succeed. It is long enough for a loaded machine.
inline constexpr std::chrono::seconds kDefaultTimeout{90};

struct CommandResult {
  int exit_status = 0;  // 128 plus the signal number if a signal ended the process.
  std::string output;
  std::string error_output;
};

std::ostream& operator<<(std::ostream& stream, const CommandResult& result);

// A child process with captured output. The destructor kills it if it still runs.
class Process {
 public:
  // Searches PATH for arguments[0]. Use env(1) to set variables or the working directory.
  explicit Process(const Arguments& arguments);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  [[nodiscard]] pid_t get_pid() const { return pid_; }

  // Waits until the process has exited and every holder of its output pipes has closed them. Throws
  // std::runtime_error after `timeout`. Call once.
  CommandResult wait_for_exit(std::chrono::seconds timeout = kDefaultTimeout);

 private:
  std::string command_line_;
  pid_t pid_ = 0;
  int output_pipe_ = -1;
  int error_pipe_ = -1;
};

CommandResult run_command(const Arguments& arguments,
                          std::chrono::seconds timeout = kDefaultTimeout);

// Returns `arguments` preceded by the path of the tetherfs binary.
[[nodiscard]] Arguments make_tetherfs_command(Arguments arguments);

// Returns a command that runs `arguments` in the same process, and appends its output to
// `log_path`.
[[nodiscard]] Arguments redirect_output(Arguments arguments, const std::string& log_path);

CommandResult run_tetherfs(Arguments arguments, std::chrono::seconds timeout = kDefaultTimeout);

// Refers to the process that has `pid` now, even after another one has got that id.
class ProcessReference {
 public:
  explicit ProcessReference(pid_t pid);

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  // Returns false once every thread has exited, even if the process has not been reaped.
  [[nodiscard]] bool is_running() const;
  // Does nothing if the process has exited.
  void send_signal(int signal) const;

 private:
  pid_t pid_;
  runtime::FileDescriptor descriptor_;
};

// Returns false once every thread of `pid` has exited, even if it has not been reaped.
[[nodiscard]] bool is_process_running(pid_t pid);

// Polls `condition`. Returns false if it is still false after `timeout`.
[[nodiscard]] bool wait_until(const std::function<bool()>& condition,
                              std::chrono::seconds timeout = kDefaultTimeout);

}  // namespace tetherfs::cluster_test
