#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "mount/fuse.h"
#include "mount/threads/thread_map.h"

namespace tetherfs::mount {

// What the kernel has been told about access ACLs.
//
// Each permission check drops the inode's ACL and sends GETATTR. For a caller other than the owner,
// a GETXATTR follows. So only a sealed inode keeps its ACL, and no change needs an invalidation.
class KernelAcls {
 public:
  // The kernel checks ACLs only if FUSE_POSIX_ACL was negotiated.
  void enable_acls() { is_enabled_ = true; }
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }

  // Call for each reply to a GETATTR, and with false when `thread` changes an ACL.
  void record_mode(pid_t thread, fuse_ino_t node, bool has_acl) {
    if (is_enabled_ && (has_acl || masked_nodes_.size() > 0))
      masked_nodes_[thread] = has_acl ? node : 0;
  }
  // Returns whether the group bits that `thread` has just received for `node` are a mask.
  [[nodiscard]] bool take_masked_mode(pid_t thread, fuse_ino_t node) {
    return masked_nodes_.size() > 0 && std::exchange(masked_nodes_[thread], 0) == node;
  }

  void record_acl(fuse_ino_t node, std::string_view acl) {
    if (!acl.empty()) {
      acls_[node] = acl;
    } else if (!acls_.empty()) {
      acls_.erase(node);
    }
  }
  // Returns the last recorded ACL, which may be empty.
  [[nodiscard]] std::string_view get_acl(fuse_ino_t node) const {
    const auto acl = acls_.find(node);
    return acl == acls_.end() ? std::string_view() : acl->second;
  }

 private:
  bool is_enabled_ = false;
  ThreadMap<fuse_ino_t> masked_nodes_;
  absl::flat_hash_map<fuse_ino_t, std::string> acls_;
};

}  // namespace tetherfs::mount
