#include "mount/directory_locations.h"

#include <sys/syscall.h>

#include <fstream>

#include <fmt/core.h>

namespace tetherfs::mount {

void DirectoryLocations::set_entry(fuse_ino_t node, Entry entry) {
  remove_node(node);
  nodes_[entry] = node;
  entries_[node] = std::move(entry);
}

void DirectoryLocations::record_rename(const Entry& source, const Entry& target, bool is_exchange) {
  const auto source_node = find_node(source);
  const auto target_node = find_node(target);
  if (source_node) set_entry(*source_node, target);
  if (target_node && is_exchange) set_entry(*target_node, source);
}

void DirectoryLocations::remove_node(fuse_ino_t node) {
  const auto record = entries_.extract(node);
  if (record && find_node(record.mapped()) == node) nodes_.erase(record.mapped());
}

bool DirectoryLocations::has_other_parent(fuse_ino_t node, fuse_ino_t parent) const {
  const auto record = entries_.find(node);
  return record != entries_.end() && record->second.first != parent;
}

std::optional<fuse_ino_t> DirectoryLocations::find_node(const Entry& entry) const {
  const auto record = nodes_.find(entry);
  return record != nodes_.end() ? std::optional(record->second) : std::nullopt;
}

bool is_renaming(pid_t thread) {
  long number = -1;
  if (!(std::ifstream(fmt::format("/proc/{}/syscall", thread)) >> number)) return false;
#ifdef SYS_rename
  if (number == SYS_rename) return true;
#endif
  return number == SYS_renameat || number == SYS_renameat2;
}

}  // namespace tetherfs::mount
