#pragma once

#include <sys/types.h>

#include <cstddef>
#include <vector>

#include "mount/cache/start_directories.h"
#include "mount/data/worker_pool.h"

// Reads from /proc what no upcall reports: that a call has ended, or that a working directory was
// left. These run on a worker. A read of /proc/TID/syscall waits for an execve(2) in progress,
// which may itself wait for the FLUSH of a descriptor.
namespace tetherfs::mount {

struct ThreadCall {
  pid_t thread = 0;
  std::size_t signature = kUnknownSignature;
};

// Returns those of `calls` whose thread has exited, or sleeps outside that call.
Task<std::vector<ThreadCall>> list_finished_calls(WorkerPool& workers,
                                                  std::vector<ThreadCall> calls);

// Reads the working directories of all threads, unless each of `nodes` is still that of the thread
// that was last seen in it. Removes those from `starts` that are no longer in use.
Task<void> scan_working_directories(WorkerPool& workers, dev_t device, StartDirectories& starts,
                                    std::vector<fuse_ino_t> nodes);

}  // namespace tetherfs::mount
