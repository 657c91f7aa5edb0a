#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "mount/permission_refresher.h"
#include "mount/reply.h"

namespace tetherfs::mount {

// Sets the timeouts of the kernel's directory dentries, through lookups by a thread of the daemon.
// A timeout starts when its caller next runs, so only this thread's return bounds its end.
//
// The kernel sends no LOOKUP for a name that has a timeout, unless it repeats a call after ESTALE.
// The thread's first upcall therefore gets that error. No answer needs a server, and the lookup of
// a cached dentry needs no lock.
class EntryRefresher {
 public:
  // Called directly before the reply to the LOOKUP.
  using TimeoutChooser = std::function<std::chrono::milliseconds()>;

  // The references must outlive it.
  EntryRefresher(fuse_session& session, Client& client, NodeTable& nodes,
                 SyscallThreadPool& threads, const PermissionRefresher& permissions)
      : session_(session),
        client_(client),
        nodes_(nodes),
        threads_(threads),
        permissions_(permissions) {}

  // Returns whether the dentry of `node` at `entry` got the timeout. One call may run at a time.
  Task<bool> set_timeout(fuse_ino_t node, NodeEntry entry, TimeoutChooser choose_timeout);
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
    TimeoutChooser choose_timeout{};  // Empty if the directory is only opened.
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
