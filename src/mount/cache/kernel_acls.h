#pragma once

#include <string>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "mount/fuse.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

// What the kernel has been told about access ACLs.
//
// Each permission check sends GETATTR. For a caller other than the owner, a GETXATTR follows. Only
// the mount of a sealed tree lets the kernel cache that reply, so no change needs an invalidation.
class KernelAcls {
 public:
  // The kernel checks ACLs only if FUSE_POSIX_ACL was negotiated.
  void enable_acls() { is_enabled_ = true; }
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }

  // Call for each reply that gives the kernel a mode.
  void record_mode(fuse_ino_t node, const Attributes& object) {
    if (is_enabled_ && object.has_access_acl) acls_.try_emplace(node);
  }
  // Returns whether a permission check may use group bits of `node` that are a mask. All threads
  // share an inode's mode and ACL, and no upcall shows that a check has ended.
  [[nodiscard]] bool has_had_acl(fuse_ino_t node) const { return acls_.contains(node); }
  void remove_node(fuse_ino_t node) { acls_.erase(node); }

  void record_acl(fuse_ino_t node, std::string_view acl) {
    if (!acl.empty() || has_had_acl(node)) acls_[node] = acl;
  }
  // Returns the last recorded ACL, which may be empty.
  [[nodiscard]] std::string_view get_acl(fuse_ino_t node) const {
    const auto acl = acls_.find(node);
    return acl == acls_.end() ? std::string_view() : acl->second;
  }

 private:
  bool is_enabled_ = false;
  absl::flat_hash_map<fuse_ino_t, std::string> acls_;
};

}  // namespace tetherfs::mount
