#pragma once

#include <sys/types.h>

#include <vector>

namespace tetherfs::mount {

// The threads that have written through one open file description.
class WriterSet {
 public:
  // `thread` is 0 if the kernel did not name it.
  void add(pid_t thread);

  // Returns true only if every writer is running in a process other than that of `thread`.
  [[nodiscard]] bool has_only_other_processes(pid_t thread) const;
  // Returns false only if no thread of the process of `thread` has written.
  [[nodiscard]] bool may_include_process(pid_t thread) const;

  // Returns true only if no writer is running, and one is exiting with a signal or a status other
  // than 0. Must not run on the event loop.
  [[nodiscard]] bool has_only_failed_processes() const;

 private:
  std::vector<pid_t> threads_;
  std::vector<pid_t> main_threads_;  // A subset of `threads_`.
};

}  // namespace tetherfs::mount
