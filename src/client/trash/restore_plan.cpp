#include "client/trash/restore_plan.h"

#include <utility>

namespace tetherfs::client {
namespace {

struct Version {
  const TrashItem* item = nullptr;
  // For a directory that is only needed as an ancestor, that of its newest selected descendant.
  Timestamp time;
};

// The history of one directory is ordered whatever the clocks were.
bool is_newer(const Version& version, const Version& other) {
  const TrashItem& item = *version.item;
  if (item.parent == other.item->parent && item.directory_version != other.item->directory_version)
    return item.directory_version > other.item->directory_version;
  return version.time > other.time;
}

std::string get_parent_path(const std::string& path) { return path.substr(0, path.rfind('/')); }

struct Versions {
  std::map<std::string, std::map<ObjectId, Version>> removed;  // By path and by object.
  // By path of an existing directory: the time of its newest selected descendant.
  std::map<std::string, Timestamp> existing;
};

Versions list_versions(const TrashScanner& scanner, const std::vector<TrashItem>& items) {
  Versions versions;
  for (const TrashItem& selected : items) {
    if (is_staging_item(selected)) continue;
    std::string path = selected.path;
    const TrashItem* item = &selected;
    for (; item != nullptr && !path.empty(); item = scanner.find_removed_directory(item->parent)) {
      Version& version = versions.removed[path][item->attributes.id];
      if (version.item != nullptr && version.time >= selected.removal_time) break;
      version = {item, selected.removal_time};
      path = get_parent_path(path);
    }
    for (; item == nullptr && !path.empty(); path = get_parent_path(path)) {
      const auto [time, is_new] = versions.existing.try_emplace(path, selected.removal_time);
      if (!is_new && time->second >= selected.removal_time) break;
      time->second = selected.removal_time;
    }
  }
  return versions;
}

}  // namespace

// A path sorts after that of its parent.
RestorePlan::RestorePlan(const TrashScanner& scanner, const std::vector<TrashItem>& items,
                         bool is_in_place) {
  const Versions all_versions = list_versions(scanner, items);
  for (const auto& [path, versions] : all_versions.removed) {
    const Version* newest = nullptr;
    for (const auto& [id, version] : versions) {
      const ObjectId parent = version.item->parent;
      const bool has_directory = scanner.find_removed_directory(parent) == nullptr
                                     ? is_in_place || !has_removed_ancestor(path)
                                     : links_.contains(parent);
      if (has_directory && (newest == nullptr || is_newer(version, *newest))) newest = &version;
    }
    if (newest == nullptr) continue;
    const auto existing = all_versions.existing.find(path);
    if (!is_in_place && existing != all_versions.existing.end() &&
        existing->second >= newest->time && !has_removed_ancestor(path)) {
      continue;
    }
    Node& node = add_node(scanner, path);
    node.source = newest->item;
    links_[node.source->attributes.id].push_back(&node);
  }
}

bool RestorePlan::has_removed_ancestor(std::string path) const {
  while (!path.empty()) {
    path = get_parent_path(path);
    if (const Node* node = find_node(path)) return node->source != nullptr;
  }
  return false;
}

const RestorePlan::Node* RestorePlan::find_node(const std::string& path) const {
  const auto node = nodes_.find(path);
  return node == nodes_.end() ? nullptr : &node->second;
}

RestorePlan::Node& RestorePlan::add_node(const TrashScanner& scanner, const std::string& path) {
  const auto [entry, is_new] = nodes_.try_emplace(path);
  Node& node = entry->second;
  if (!is_new || path.empty()) return node;
  node.path = path;
  node.unnamed_directory = scanner.find_unnamed_directory(path);
  node.parent = &add_node(scanner, get_parent_path(path));
  // An existing directory has taken the name of a removed file.
  if (!node.parent->is_directory())
    std::erase(links_[std::exchange(node.parent->source, nullptr)->attributes.id], node.parent);
  node.parent->children.push_back(&node);
  return node;
}

}  // namespace tetherfs::client
