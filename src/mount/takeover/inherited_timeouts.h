#pragma once

#include <sys/types.h>

#include <vector>

#include <absl/container/flat_hash_map.h>

#include "mount/fuse.h"
#include "runtime/task_scope.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::proto {
class SavedNode;
}

namespace tetherfs::mount {

struct MountState;

// Ends the kernel's timeouts that a predecessor with version 1 of the saved state has set: 400 ms
// for the names of busy directories, and an hour for the names and attributes in sealed trees.
//
// The kernel sends GETATTR for a directory before it uses a name in it, unless that directory is
// sealed. Holding those upcalls therefore keeps every caller from an outdated name.
class InheritedTimeouts {
 public:
  InheritedTimeouts(runtime::EventLoop& loop, MountState& state) : state_(state), expired_(loop) {}

  // Call before the first restore if the predecessor let the kernel cache ACLs, as version 1 did.
  void enable_acl_invalidation() { invalidates_acls_ = true; }
  void encode(fuse_ino_t node, proto::SavedNode& saved) const;
  void restore(fuse_ino_t node, const proto::SavedNode& saved);
  // Call after the last restore.
  void start_expiry();

  [[nodiscard]] bool has_timeouts() const { return !nodes_.empty(); }
  // Await this before the reply to the GETATTR of a directory, if has_timeouts.
  Task<void> wait_for_expiry();

 private:
  struct Timeouts {
    bool is_sealed = false;
    std::vector<pid_t> installing_threads;
  };

  Task<void> expire_timeouts();
  Task<void> invalidate_acls();
  void expire_sealed_attributes() const;
  void expire_sealed_entries() const;

  MountState& state_;
  absl::flat_hash_map<fuse_ino_t, Timeouts> nodes_;
  bool invalidates_acls_ = false;
  std::vector<fuse_ino_t> acl_nodes_;
  runtime::Notifier expired_;
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::mount
