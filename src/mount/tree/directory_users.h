#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "mount/data/worker_pool.h"
#include "mount/fuse.h"
#include "mount/threads/syscall_thread.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {

// Finds the working directories and mountpoints on a mount, without reading all of /proc each time.
// A process gets such a working directory through an upcall or from its parent, so a scan needs
// only the recent callers, the new processes and the earlier results.
class DirectoryUsers {
 public:
  struct Usage {
    std::map<pid_t, fuse_ino_t> working_directories;
    std::vector<std::string> covered_paths;  // See list_covered_paths.
  };

  DirectoryUsers(WorkerPool& workers, const SyscallThreadPool& threads);

  // Call for each GETATTR of a directory.
  void record_caller(pid_t thread) {
    if (callers_.size() < kMaxCandidateCount) callers_.insert(thread);
  }
  // One call may run at a time.
  Task<Usage> read_usage();

 private:
  // With this many callers or new processes, all of /proc is read.
  static constexpr int kMaxCandidateCount = 512;

  WorkerPool& workers_;
  const SyscallThreadPool& threads_;
  runtime::FileDescriptor mount_table_;
  absl::flat_hash_set<pid_t> callers_;
  Usage usage_;
  // The newest process ids at the last two scans. /proc shows a process only after its fork(2).
  pid_t older_process_id_ = 0;
  pid_t newer_process_id_ = 0;
  unsigned scan_count_ = 0;
};

}  // namespace tetherfs::mount
