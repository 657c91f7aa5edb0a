#include "mount/cache/cached_entries.h"

#include "protocol/saved_directories.pb.h"
#include "protocol/saved_state.pb.h"

namespace tetherfs::mount {

const CachedEntries::Record* CachedEntries::find(fuse_ino_t node) const {
  const auto record = records_.find(node);
  return record != records_.end() ? &record->second : nullptr;
}

std::span<const fuse_ino_t> CachedEntries::get_children(fuse_ino_t parent) const {
  const auto record = parents_.find(parent);
  if (record == parents_.end()) return {};
  return record->second.children;
}

CachedEntries::Sequence CachedEntries::get_last_end_sequence(fuse_ino_t parent) const {
  const auto record = parents_.find(parent);
  return record != parents_.end() ? record->second.last_end_sequence : 0;
}

std::vector<fuse_ino_t> CachedEntries::list_nodes(const NodeEntry& entry, Sequence sequence) const {
  if (!parents_.contains(entry.parent)) return {};
  const auto record = nodes_by_entry_.find(std::pair(entry.parent, entry.name));
  if (record == nodes_by_entry_.end()) return {};
  std::vector nodes = record->second;
  std::erase_if(nodes, [&](fuse_ino_t node) { return find(node)->end_sequence <= sequence; });
  return nodes;
}

std::vector<fuse_ino_t> CachedEntries::list_expired_nodes(std::chrono::nanoseconds time) const {
  std::vector<fuse_ino_t> nodes;
  for (const auto& [parent_node, parent] : parents_) {
    for (const fuse_ino_t node : parent.children) {
      const Record& record = records_.at(node);
      if (record.deadline < time && record.installing_thread == 0) nodes.push_back(node);
    }
  }
  return nodes;
}

void CachedEntries::add_record(fuse_ino_t node, Record record) {
  remove_record(node);
  parents_[record.entry.parent].children.push_back(node);
  nodes_by_entry_[std::pair(record.entry.parent, record.entry.name)].push_back(node);
  record.end_sequence = kNoEnd;
  records_[node] = std::move(record);
  ++timeout_count_;
  saved_records_.mark_changed(node);
}

void CachedEntries::finish_installation(fuse_ino_t node, std::chrono::nanoseconds deadline) {
  const auto record = records_.find(node);
  if (record == records_.end()) return;
  record->second.installing_thread = 0;
  record->second.deadline = deadline;
  saved_records_.mark_changed(node);
}

void CachedEntries::end_timeout(fuse_ino_t node) {
  if (!has_timeout(node)) return;
  Record& record = records_.at(node);
  Parent& parent = parents_[record.entry.parent];
  parent.last_end_sequence = record.end_sequence = allocate_sequence();
  std::erase(parent.children, node);
  --timeout_count_;
  saved_records_.mark_changed(node);
}

void CachedEntries::remove_record(fuse_ino_t node) {
  end_timeout(node);
  const auto record = records_.extract(node);
  if (!record) return;
  const NodeEntry& entry = record.mapped().entry;
  const auto nodes = nodes_by_entry_.find(std::pair(entry.parent, entry.name));
  std::erase(nodes->second, node);
  if (nodes->second.empty()) nodes_by_entry_.erase(nodes);
  saved_records_.mark_changed(node);
}

void CachedEntries::remove_node(fuse_ino_t node) {
  remove_record(node);
  // A dentry keeps its parent, so the kernel has no child of `node` either.
  while (!get_children(node).empty()) remove_record(get_children(node).back());
  parents_.erase(node);
}

std::vector<fuse_ino_t> CachedEntries::attach_store(runtime::StateStore& store,
                                                    std::chrono::nanoseconds deadline) {
  const auto encode = [this](fuse_ino_t node, proto::SavedCachedEntry& saved) {
    const Record* record = find(node);
    if (record == nullptr) return false;
    saved.set_parent(record->entry.parent);
    saved.set_name(record->entry.name);
    saved.set_has_timeout(record->end_sequence == kNoEnd);
    saved.set_installing_thread(record->installing_thread);
    return true;
  };
  std::vector<fuse_ino_t> nodes;
  const auto restore = [&](fuse_ino_t node, const proto::SavedCachedEntry& saved) {
    add_record(node, {.entry = {saved.parent(), saved.name()},
                      .deadline = deadline,
                      .installing_thread = saved.installing_thread()});
    if (!saved.has_timeout()) end_timeout(node);
    nodes.push_back(node);
  };
  saved_records_.attach<proto::SavedCachedEntry>(store, proto::SAVED_CACHED_ENTRY, encode, restore);
  return nodes;
}

}  // namespace tetherfs::mount
