#pragma once

#include <sys/types.h>

#include <cstdint>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "mount/fuse.h"
#include "mount/threads/thread_map.h"

namespace tetherfs::mount {

// After a failed AIO or io_uring write beyond its size of a file, the kernel truncates the file to
// that size, which would erase the appends of other mounts. Its SETATTR equals that of
// ftruncate(2), but only ftruncate(2) first reads the attribute security.capability.
class TruncationFilter {
 public:
  void record_capability_read(fuse_ino_t node, pid_t thread) {
    if (thread == 0) {
      ++unnamed_read_counts_[node];
    } else {
      read_nodes_[thread] = node;
    }
  }

  // Call for each SETATTR and FALLOCATE. Returns whether such a read preceded it.
  bool take_capability_read(fuse_ino_t node, pid_t thread) {
    if (thread != 0) return std::exchange(read_nodes_[thread], 0) == node;
    const auto count = unnamed_read_counts_.find(node);
    if (count == unnamed_read_counts_.end()) return false;
    if (--count->second == 0) unnamed_read_counts_.erase(count);
    return true;
  }

  // A write(2) through the page cache reads the attribute too.
  void record_write(fuse_ino_t node, pid_t thread, bool has_failed) {
    read_nodes_[thread] = 0;
    if (thread == 0 && has_failed) remove_node(node);
  }

  void remove_node(fuse_ino_t node) { unnamed_read_counts_.erase(node); }

 private:
  ThreadMap<fuse_ino_t> read_nodes_;
  // Of the threads outside the daemon's PID namespace.
  absl::flat_hash_map<fuse_ino_t, std::uint64_t> unnamed_read_counts_;
};

}  // namespace tetherfs::mount
