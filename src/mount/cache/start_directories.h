#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "mount/cache/system_call.h"
#include "mount/fuse.h"
#include "runtime/state/saved_table.h"

namespace tetherfs::mount {

// The directories in which a path walk may start, apart from those that are open. It does no I/O.
//
// chdir(2), chroot(2), mount(2) and open(2) with O_PATH retain the directory in which their walk
// ends, and no upcall reports that. While such a call runs, every directory that its next step can
// reach counts as a start directory. Each step therefore sends a GETATTR, and the last one shows
// where the call can have ended.
class StartDirectories {
 public:
  // One GETATTR, and the nodes that the kernel can then reach without a LOOKUP.
  struct Step {
    std::uint64_t upcall = 0;
    fuse_ino_t directory = 0;
    fuse_ino_t parent = 0;
    std::vector<fuse_ino_t> children{};
  };
  // A retaining call that may still be in progress.
  struct Walk {
    std::size_t signature = kUnknownSignature;
    bool is_chdir = false;
    Step step;
    std::optional<fuse_ino_t> lookup_result{};  // Since `step`. 0 unless that is a directory.
  };
  // The thread that was last seen in each directory.
  using WorkingDirectoryScan = absl::flat_hash_map<fuse_ino_t, pid_t>;

  [[nodiscard]] bool contains(fuse_ino_t node) const {
    return node == FUSE_ROOT_ID || directories_.contains(node) || is_reachable(node);
  }
  // Returns whether a retaining call may be about to reach `node`, or may have ended there.
  [[nodiscard]] bool is_reachable(fuse_ino_t node) const { return walk_counts_.contains(node); }
  // If true, no entry in `directory` may get a timeout.
  [[nodiscard]] bool has_walk_in(fuse_ino_t directory) const;
  [[nodiscard]] const absl::flat_hash_map<pid_t, Walk>& get_walks() const { return walks_; }

  // Call for each GETATTR of a start directory, and for each of a thread that has a walk.
  // `is_origin` returns whether `call` may have started its walk in a node, because that is the
  // thread's working directory, its root, or a descriptor among the arguments.
  void record_step(pid_t thread, const SystemCall& call, Step step,
                   absl::FunctionRef<bool(fuse_ino_t)> is_origin);
  // Call for each reply to a LOOKUP by a thread that has a walk. `directory` may be 0.
  void record_lookup(pid_t thread, fuse_ino_t directory);
  // Call when `thread` is known to have left the call of its walk.
  void finish_walk(pid_t thread);

  void add_permanent_directory(fuse_ino_t node);
  void remove_node(fuse_ino_t node);

  // Returns the thread that the last scan found in `node`, 0 if there is none, and nothing unless
  // `node` is a start directory only because of a chdir(2).
  [[nodiscard]] std::optional<pid_t> find_working_thread(fuse_ino_t node) const;
  // Call before and after each scan of all threads. A scan can miss a process that forks and exits
  // meanwhile, so a working directory is removed only after two successive scans without it.
  void start_scan();
  void finish_scan(const WorkingDirectoryScan& scan);

  // Returns false unless the predecessor has recorded every start directory.
  [[nodiscard]] bool attach_store(runtime::StateStore& store);
  // Sets that result for the successor.
  void set_complete(bool is_complete);

 private:
  struct Directory {
    bool is_permanent = false;  // Until the kernel forgets the node.
    pid_t thread = 0;
    int scan_count = 0;  // Of those that have started since it was last known to be in use.
  };

  [[nodiscard]] static bool is_same_walk(const Walk& walk, const SystemCall& call, const Step& step,
                                         absl::FunctionRef<bool(fuse_ino_t)> is_origin);
  void add_walk(pid_t thread, Walk walk);
  std::optional<Walk> take_walk(pid_t thread);

  absl::flat_hash_map<fuse_ino_t, Directory> directories_;
  absl::flat_hash_map<pid_t, Walk> walks_;
  absl::flat_hash_map<fuse_ino_t, std::size_t> walk_counts_;  // Of those that can reach each node.
  bool is_complete_ = false;
  runtime::SavedTable saved_directories_;
  runtime::SavedTable saved_walks_;
};

}  // namespace tetherfs::mount
