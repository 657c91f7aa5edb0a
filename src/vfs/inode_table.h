#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "vfs/inode.h"

namespace tetherfs::vfs {

// The kernel's inodes of regular files, from the first reply that names one until it is forgotten.
class InodeTable {
 public:
  InodeTable(runtime::EventLoop& loop, const Kernel& kernel) : loop_(loop), kernel_(kernel) {}

  // Returns null for an unknown node.
  [[nodiscard]] InodePointer find_inode(NodeId node) const;
  // A new inode has `file.size`, as the kernel's does after the first reply.
  InodePointer get_or_add_inode(NodeId node, const Attributes& file);
  void remove_inode(NodeId node);

  // Call after Inode::descriptor_count has changed.
  void update_open_state(const InodePointer& inode);
  [[nodiscard]] const absl::btree_map<NodeId, InodePointer>& get_open_inodes() const {
    return open_inodes_;
  }
  // Makes the next take_touched_nodes return `inode`, if it is open. get_or_add_inode and
  // update_open_state do so too.
  void mark_as_touched(const Inode& inode) {
    if (inode.descriptor_count > 0) touched_nodes_.insert(inode.node);
  }
  [[nodiscard]] absl::btree_set<NodeId> take_touched_nodes() {
    return std::exchange(touched_nodes_, {});
  }
  // Returns the inodes of `file` that have ever had a descriptor. Only those can have pages.
  [[nodiscard]] std::vector<InodePointer> list_opened_inodes(ObjectId file) const;
  // Returns those that have one now.
  [[nodiscard]] std::vector<InodePointer> list_open_inodes(ObjectId file) const;

 private:
  runtime::EventLoop& loop_;
  const Kernel& kernel_;
  absl::flat_hash_map<NodeId, InodePointer> inodes_;
  absl::btree_map<NodeId, InodePointer> open_inodes_;
  absl::btree_map<std::pair<ObjectId, NodeId>, InodePointer> opened_inodes_;
  absl::btree_set<NodeId> touched_nodes_;
};

}  // namespace tetherfs::vfs
