#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "client/notifier.h"
#include "mount/node_table.h"
#include "mount/recent_groups.h"
#include "mount/threads/inode_opener.h"
#include "mount/threads/syscall_thread.h"
#include "runtime/log_throttle.h"
#include "runtime/task_scope.h"
#include "tetherfs/client.h"

namespace tetherfs::mount {

// Makes sure that the kernel checks access against the permissions in a reply, or newer ones.
//
// The kernel discards the attributes in the reply to a GETATTR or LOOKUP if another reply or a
// write has changed the inode since the request, and then checks against those of the inode. Each
// caller installs its own reply whenever it next runs, so no order of replies prevents that. A
// reply with other permissions than the inode's is therefore held while a SyscallThread calls
// statx(2) on that inode, until the inode has the result. That also invalidates all older replies.
class PermissionRefresher {
 public:
  struct Permissions {
    mode_t mode = 0;
    uid_t uid = 0;
    gid_t gid = 0;

    bool operator==(const Permissions&) const = default;
  };

  PermissionRefresher(runtime::EventLoop& loop, Client& client, const NodeTable& nodes,
                      SyscallThreadPool& threads)
      : loop_(loop), client_(client), nodes_(nodes), threads_(threads) {}

  // Call before the reply to a GETATTR or LOOKUP of `thread`. If the first returns false, await the
  // second. If that returns false too, the inode is unreachable and may keep older permissions, so
  // the upcall must fail unless no permission check follows it.
  [[nodiscard]] bool record_reply(pid_t thread, fuse_ino_t node, const struct stat& attributes);
  Task<bool> wait_for_refresh(pid_t thread, fuse_ino_t node, struct stat attributes);
  // Starts an update of the inode without an upcall to hold, unless it is known to have `owner`.
  void refresh_owner(fuse_ino_t node, uid_t owner);

  // Call before the reply to a SETATTR, LINK or a creation, which the kernel never discards.
  void record_mutation_reply(pid_t thread, fuse_ino_t node, const struct stat& attributes);
  [[nodiscard]] bool is_mutation_reply(pid_t thread, fuse_ino_t node,
                                       const struct stat& attributes);
  // Call for attributes that are sent without waiting.
  void record_unordered_reply(fuse_ino_t node, const struct stat& attributes);
  void remove_node(fuse_ino_t node) { inodes_.erase(node); }
  [[nodiscard]] bool contains(fuse_ino_t node) const { return inodes_.contains(node); }
  // `permissions` is the result of a predecessor's find_permissions.
  void restore(fuse_ino_t node, std::optional<Permissions> permissions) {
    inodes_[node] = {permissions};
  }
  // Returns the permissions of the kernel's inode, or nothing if it may have any of several.
  [[nodiscard]] std::optional<Permissions> find_permissions(fuse_ino_t node) const {
    const auto inode = inodes_.find(node);
    return inode != inodes_.end() ? inode->second.permissions : std::nullopt;
  }
  // Includes the group of each recorded reply.
  [[nodiscard]] RecentGroups& get_recent_groups() { return recent_groups_; }

  // Await in a WRITE while is_refreshing. It waits for a short time, because each write(2) that
  // returns makes the kernel discard the reply to the statx.
  [[nodiscard]] bool is_refreshing(fuse_ino_t node) const { return refreshes_.contains(node); }
  Task<void> delay_write();
  // Returns whether a refresh needs current attributes in the replies to `thread`.
  [[nodiscard]] bool is_statx_thread(pid_t thread) const;

  // Returns an O_PATH descriptor of `thread`, or a negative value.
  Task<int> open_node(SyscallThread& thread, fuse_ino_t node);
  [[nodiscard]] InodeIdentity get_identity(fuse_ino_t node) const;

 private:
  struct Inode {
    std::optional<Permissions> permissions;  // Empty if the inode may have any of several.
    // The caller of the last mutation, which may be yet to install its reply. 0 if none.
    pid_t mutating_thread = 0;
    bool is_changed_by_mutation = false;  // That reply has other permissions than the inode had.
  };

  struct Refresh {
    std::uint64_t number = 0;
    pid_t caller = 0;
    pid_t statx_thread = 0;
    bool has_reached_node = false;      // A GETATTR of `statx_thread` was for this node.
    std::optional<bool> has_succeeded;  // Empty while in progress.
  };

  [[nodiscard]] static Permissions get_permissions(const struct stat& attributes);
  // For a new node, the kernel installs the first reply.
  Inode& get_inode(fuse_ino_t node, const struct stat& attributes);
  Task<void> wait_for_mutation(fuse_ino_t node);
  // If the inode cannot be reached, its permissions stay unknown and the next reply tries again.
  Task<void> refresh_inode(fuse_ino_t node, std::shared_ptr<Refresh> refresh);
  // Returns the permissions that the inode then has, or nothing if it could not be reached.
  Task<std::optional<Permissions>> install_current_permissions(fuse_ino_t node, Refresh& refresh);
  Task<std::optional<Permissions>> refresh_descriptor(SyscallThread& thread, int file,
                                                      Refresh& refresh);
  Task<int> run_unless_blocked(SyscallThread& thread, SyscallThread::Function function);

  runtime::EventLoop& loop_;
  Client& client_;
  const NodeTable& nodes_;
  SyscallThreadPool& threads_;
  absl::flat_hash_map<fuse_ino_t, Inode> inodes_;
  RecentGroups recent_groups_;
  std::uint64_t refresh_count_ = 0;
  absl::flat_hash_map<fuse_ino_t, std::shared_ptr<Refresh>> refreshes_;  // Those in progress.
  client::Notifier refresh_finished_{loop_};
  runtime::LogThrottle failure_log_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::mount
