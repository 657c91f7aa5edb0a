#pragma once

#include <optional>

#include <absl/container/flat_hash_map.h>

#include "mount/permission_refresher.h"
#include "mount/reply.h"

namespace tetherfs::mount {

// Cancels the timeouts of the kernel's directory dentries, through lookups by a thread of the
// daemon.
//
// The kernel sends no LOOKUP for a name that has a timeout, unless it repeats a call after ESTALE.
// The thread's first upcall therefore gets that error. No answer needs a server, and the lookup of
// a cached dentry needs no lock.
class EntryRefresher {
 public:
  // The references must outlive it.
  EntryRefresher(fuse_session& session, Client& client, NodeTable& nodes,
                 SyscallThreadPool& threads, const PermissionRefresher& permissions)
      : session_(session),
        client_(client),
        nodes_(nodes),
        threads_(threads),
        permissions_(permissions) {}

  // Returns whether the dentry of `node` at `entry` has lost its timeout. One call may run at a
  // time.
  Task<bool> cancel_timeout(fuse_ino_t node, NodeEntry entry);
  // Await this after a series of those calls.
  Task<void> close_directories();
  // Until this call, an unmount does not end the daemon.
  void release_thread() { thread_.reset(); }

  [[nodiscard]] pid_t get_thread() const { return thread_->get_id(); }
  [[nodiscard]] bool has_thread(pid_t thread) const {
    return thread_ && thread_->get_id() == thread;
  }
  [[nodiscard]] bool is_waiting_for_lock() const {
    return thread_ && thread_->is_waiting_for_lock();
  }

  // These answer the thread's upcalls. The second has counted the reference in its reply.
  [[nodiscard]] Reply answer_get_attributes(fuse_ino_t node);
  [[nodiscard]] Reply answer_lookup(const NodeEntry& entry);

 private:
  struct Lookup {
    fuse_ino_t node = 0;
    NodeEntry entry;
    bool is_forced = false;  // False if the directory is only opened.
    bool is_restarted = false;
    bool is_answered = false;
  };

  // These return an O_PATH descriptor of `thread_`, or a negative value.
  Task<int> open_directory(fuse_ino_t node);
  Task<int> open_child(int parent, Lookup lookup);
  // Returns attributes that the kernel will discard, or nothing if it has no such inode.
  [[nodiscard]] std::optional<Attributes> make_discarded_attributes(fuse_ino_t node);

  fuse_session& session_;
  Client& client_;
  NodeTable& nodes_;
  SyscallThreadPool& threads_;
  const PermissionRefresher& permissions_;
  SyscallThreadPool::Handle thread_;
  int root_ = -1;  // Of a clone of the mount, which does not make umount(2) fail.
  absl::flat_hash_map<fuse_ino_t, int> directories_;
  std::vector<int> open_descriptors_;
  Lookup lookup_;
};

}  // namespace tetherfs::mount
