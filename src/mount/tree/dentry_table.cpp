#include "mount/tree/dentry_table.h"

#include <iterator>
#include <ranges>

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include "base/ids.h"

namespace tetherfs::mount {

std::string DentryTable::make_temporary_name(fuse_ino_t node) {
  return fmt::format(".tetherfs-moving-{:x}", node);
}

Dentry* DentryTable::find(fuse_ino_t node) {
  const auto record = dentries_.find(node);
  return record != dentries_.end() ? &record->second : nullptr;
}

std::optional<fuse_ino_t> DentryTable::find_node(const NodeEntry& entry) const {
  const auto record = nodes_by_entry_.find(entry);
  return record != nodes_by_entry_.end() ? std::optional(record->second) : std::nullopt;
}

std::optional<fuse_ino_t> DentryTable::find_hashed_node(const NodeEntry& entry) const {
  const auto node = find_node(entry);
  return node && dentries_.at(*node).is_hashed ? node : std::nullopt;
}

DentryTable::NodeList DentryTable::list_nodes(ObjectId object) const {
  NodeList nodes;
  for (auto record = nodes_by_object_.lower_bound({object, 0});
       record != nodes_by_object_.end() && record->first == object; ++record) {
    const Dentry& dentry = dentries_.at(record->second);
    if (!dentry.is_private && !dentry.is_obsolete) nodes.push_back(record->second);
  }
  return nodes;
}

std::vector<fuse_ino_t> DentryTable::list_all_nodes() const {
  std::vector<fuse_ino_t> nodes;
  nodes.reserve(dentries_.size());
  for (const auto& [node, dentry] : dentries_) nodes.push_back(node);
  return nodes;
}

std::optional<fuse_ino_t> DentryTable::find_attachable_node(const NodeEntry& entry, ObjectId object,
                                                            bool may_change_name) const {
  std::optional<fuse_ino_t> result;
  for (const fuse_ino_t node : list_nodes(object)) {
    const Dentry& dentry = dentries_.at(node);
    if (dentry.mover != nullptr || dentry.entry.parent != entry.parent) continue;
    const bool has_name = dentry.entry.name == entry.name;
    if (has_name && dentry.is_hashed) return node;
    if (!result && (has_name || (may_change_name && !dentry.is_pinned) ||
                    dentry.entry.name == make_temporary_name(node))) {
      result = node;
    }
  }
  return result;
}

std::vector<fuse_ino_t> DentryTable::list_path(fuse_ino_t node) const {
  std::vector<fuse_ino_t> path;
  // Records whose FORGET is still queued can form a cycle.
  for (auto record = dentries_.find(node);
       record != dentries_.end() && path.size() < dentries_.size();
       record = dentries_.find(record->second.entry.parent)) {
    path.push_back(record->first);
  }
  return path;
}

bool DentryTable::has_duplicate_on_path(fuse_ino_t node) const {
  return alias_count_ > 0 && absl::c_any_of(list_path(node), [this](fuse_ino_t ancestor) {
           return list_nodes(dentries_.at(ancestor).object).size() > 1;
         });
}

std::optional<fuse_ino_t> DentryTable::find_ancestor(fuse_ino_t node, ObjectId object,
                                                     fuse_ino_t caller_root) const {
  const NodeList nodes = list_nodes(object);
  const std::vector<fuse_ino_t> path = list_path(node);
  std::vector candidates{caller_root};
  for (const fuse_ino_t ancestor : path) {
    absl::c_copy(dentries_.at(ancestor).former_ancestors, std::back_inserter(candidates));
  }
  absl::c_copy(path, std::back_inserter(candidates));
  const auto candidate = std::ranges::find_first_of(candidates, nodes);
  return candidate != candidates.end() ? std::optional(*candidate) : std::nullopt;
}

bool DentryTable::is_displaced(fuse_ino_t node, fuse_ino_t caller_root) const {
  return absl::c_any_of(list_path(node), [&](fuse_ino_t ancestor) {
    const ObjectId object = dentries_.at(ancestor).object;
    return ancestor != node && list_nodes(object).size() > 1 &&
           find_ancestor(node, object, caller_root) != ancestor;
  });
}

bool DentryTable::can_move_below(fuse_ino_t node, fuse_ino_t parent) const {
  absl::flat_hash_map<ObjectId, NodeList> ancestors;
  for (const fuse_ino_t ancestor : list_path(node)) {
    ancestors[dentries_.at(ancestor).object].push_back(ancestor);
  }
  return absl::c_all_of(list_path(parent), [&](fuse_ino_t new_ancestor) {
    const auto nodes = ancestors.find(dentries_.at(new_ancestor).object);
    return nodes == ancestors.end() || absl::c_linear_search(nodes->second, new_ancestor);
  });
}

std::optional<fuse_ino_t> DentryTable::find_movable_node(ObjectId object, fuse_ino_t parent) const {
  for (const fuse_ino_t node : list_nodes(object)) {
    if (can_move_below(node, parent)) return node;
  }
  return std::nullopt;
}

std::string DentryTable::get_path(fuse_ino_t node) const {
  std::string path;
  const std::vector<fuse_ino_t> nodes = list_path(node);
  for (const fuse_ino_t ancestor : std::views::reverse(nodes)) {
    path += '/' + dentries_.at(ancestor).entry.name;
  }
  return path;
}

bool DentryTable::is_path_verified(fuse_ino_t node, ObservationId observation) const {
  return std::ranges::all_of(list_path(node), [&](fuse_ino_t ancestor) {
    const Dentry& dentry = dentries_.at(ancestor);
    return dentry.is_verified() && ObservationId{dentry.version} < observation;
  });
}

Dentry& DentryTable::attach(fuse_ino_t node, ObjectId object, const NodeEntry& entry) {
  Dentry& dentry = dentries_[node];
  if (dentry.entry == entry && dentry.is_hashed) return dentry;
  unhash_entry(entry);
  if (dentry.entry.parent == 0 && node != to_underlying(object)) ++alias_count_;
  if (dentry.entry.parent != entry.parent) record_ancestors(dentry);
  if (dentry.entry != entry) {
    dentry.is_pinned = false;
    if (dentry.entry.parent != 0) record_past_entry(node, dentry.entry);
  }
  release_entry(node, dentry.entry);
  nodes_by_entry_[entry] = node;
  nodes_by_object_.emplace(object, node);
  dentry.object = object;
  dentry.entry = entry;
  dentry.is_hashed = true;
  dentry.version = ++last_sequence_;
  mark_changed(node);
  return dentry;
}

void DentryTable::unhash_node(fuse_ino_t node) {
  if (Dentry* dentry = find(node); dentry != nullptr && dentry->is_hashed) {
    dentry->is_hashed = false;
    dentry->version = ++last_sequence_;
    mark_changed(node);
  }
}

void DentryTable::unhash_entry(const NodeEntry& entry) {
  if (const auto node = find_node(entry)) unhash_node(*node);
}

void DentryTable::remove_node(fuse_ino_t node) {
  const auto record = dentries_.extract(node);
  if (!record) return;
  if (node != to_underlying(record.mapped().object)) --alias_count_;
  release_entry(node, record.mapped().entry);
  nodes_by_object_.erase({record.mapped().object, node});
}

void DentryTable::record_past_entry(fuse_ino_t node, const NodeEntry& entry) {
  if (past_entries_.size() == kMaxPastEntryCount) past_entries_.pop_back();
  past_entries_.push_front({entry, node, start_observation()});
}

DentryTable::NodeList DentryTable::list_past_nodes(const NodeEntry& entry,
                                                   ObservationId observation) const {
  NodeList nodes;
  if (const auto node = find_node(entry)) nodes.push_back(*node);
  for (const PastEntry& past : past_entries_) {
    if (past.end < observation) break;
    if (past.entry == entry && dentries_.contains(past.node)) nodes.push_back(past.node);
  }
  return nodes;
}

bool DentryTable::has_had_outdated_parent(fuse_ino_t node, fuse_ino_t parent,
                                          ObservationId observation) const {
  const auto record = dentries_.find(node);
  if (record != dentries_.end() && record->second.entry.parent == parent) {
    return record->second.confirmed_by < observation;
  }
  // A move in progress recorded its target when it started.
  const bool is_moving = record != dentries_.end() && record->second.mover != nullptr;
  for (const PastEntry& past : past_entries_) {
    if (past.end < observation && !is_moving) return false;
    if (past.node == node && past.entry.parent == parent) return true;
  }
  return parent != node && past_entries_.size() == kMaxPastEntryCount &&
         past_entries_.back().end > observation;
}

fuse_ino_t DentryTable::suspect_entry(const NodeEntry& entry, fuse_ino_t unaffected_node) {
  fuse_ino_t latest_node = 0;
  for (const fuse_ino_t node : list_past_nodes(entry)) {
    if (node == unaffected_node) continue;
    suspect_node(node);
    if (latest_node == 0) latest_node = node;
  }
  return latest_node;
}

Dentry& DentryTable::attach_lookup_result(fuse_ino_t node, ObjectId object,
                                          const NodeEntry& entry) {
  const Dentry* dentry = find(node);
  if (dentry != nullptr &&
      (dentry->entry == entry ? !dentry->is_hashed
                              : absl::c_linear_search(list_past_nodes(entry), node))) {
    suspect_node(node);
  }
  return attach(node, object, entry);
}

void DentryTable::record_ancestors(Dentry& dentry) const {
  std::vector<fuse_ino_t>& ancestors = dentry.former_ancestors;
  std::erase_if(ancestors, [this](fuse_ino_t node) { return !dentries_.contains(node); });
  for (const fuse_ino_t node : list_path(dentry.entry.parent)) {
    if (ancestors.size() < kMaxFormerAncestorCount && !absl::c_linear_search(ancestors, node)) {
      ancestors.push_back(node);
    }
  }
}

void DentryTable::suspect_node(fuse_ino_t node) {
  dentries_.at(node).suspected_by = start_observation();
  mark_changed(node);
}

void DentryTable::release_entry(fuse_ino_t node, const NodeEntry& entry) {
  if (find_node(entry) == node) nodes_by_entry_.erase(entry);
}

}  // namespace tetherfs::mount
