#include "vfs/inode_table.h"

namespace tetherfs::vfs {

InodePointer InodeTable::find_inode(NodeId node) const {
  const auto entry = inodes_.find(node);
  return entry != inodes_.end() ? entry->second : nullptr;
}

InodePointer InodeTable::get_or_add_inode(NodeId node, const Attributes& file) {
  InodePointer& inode = inodes_[node];
  if (!inode) inode = std::make_shared<Inode>(loop_, node, file, kernel_.get_features().page_bytes);
  mark_as_touched(*inode);
  return inode;
}

void InodeTable::remove_inode(NodeId node) {
  const InodePointer inode = find_inode(node);
  if (!inode) return;
  inode->is_forgotten = true;
  if (inode->descriptor_count > 0) return;
  opened_inodes_.erase({inode->file, node});
  inodes_.erase(node);
}

void InodeTable::update_open_state(const InodePointer& inode) {
  if (inode->descriptor_count > 0) {
    open_inodes_.emplace(inode->node, inode);
    opened_inodes_.emplace(std::pair(inode->file, inode->node), inode);
    return mark_as_touched(*inode);
  }
  touched_nodes_.erase(inode->node);
  open_inodes_.erase(inode->node);
  if (inode->is_forgotten) remove_inode(inode->node);
}

std::vector<InodePointer> InodeTable::list_opened_inodes(ObjectId file) const {
  std::vector<InodePointer> inodes;
  for (auto entry = opened_inodes_.lower_bound({file, 0});
       entry != opened_inodes_.end() && entry->first.first == file; ++entry) {
    inodes.push_back(entry->second);
  }
  return inodes;
}

std::vector<InodePointer> InodeTable::list_open_inodes(ObjectId file) const {
  std::vector<InodePointer> inodes = list_opened_inodes(file);
  std::erase_if(inodes, [](const InodePointer& inode) { return inode->descriptor_count == 0; });
  return inodes;
}

}  // namespace tetherfs::vfs
