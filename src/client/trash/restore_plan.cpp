#include "client/trash/restore_plan.h"

#include <utility>

namespace tetherfs::client {
namespace {

struct Version {
  const TrashItem* item = nullptr;
  // For a directory that is only needed as an ancestor, that of its newest selected descendant.
  Timestamp time;
};

std::string get_parent_path(const std::string& path) { return path.substr(0, path.rfind('/')); }

// The versions of each path, by object.
std::map<std::string, std::map<ObjectId, Version>> list_versions(
    const TrashScanner& scanner, const std::vector<TrashItem>& items) {
  std::map<std::string, std::map<ObjectId, Version>> versions;
  for (const TrashItem& selected : items) {
    if (selected.path.find("/" + std::string(kStagingPrefix)) != std::string::npos) continue;
    std::string path = selected.path;
    for (const TrashItem* item = &selected; item != nullptr && !path.empty();
         item = scanner.find_removed_directory(item->parent)) {
      Version& version = versions[path][item->attributes.id];
      if (version.item != nullptr && version.time >= selected.removal_time) break;
      version = {item, selected.removal_time};
      path = get_parent_path(path);
    }
  }
  return versions;
}

}  // namespace

// A path sorts after that of its parent.
RestorePlan::RestorePlan(const TrashScanner& scanner, const std::vector<TrashItem>& items) {
  for (const auto& [path, versions] : list_versions(scanner, items)) {
    const Version* newest = nullptr;
    for (const auto& [id, version] : versions) {
      const ObjectId parent = version.item->parent;
      const bool has_directory =
          scanner.find_removed_directory(parent) == nullptr || links_.contains(parent);
      if (has_directory && (newest == nullptr || version.time > newest->time)) newest = &version;
    }
    if (newest == nullptr) continue;
    Node& node = add_node(path);
    node.source = newest->item;
    links_[node.source->attributes.id].push_back(&node);
  }
}

const RestorePlan::Node* RestorePlan::find_node(const std::string& path) const {
  const auto node = nodes_.find(path);
  return node == nodes_.end() ? nullptr : &node->second;
}

RestorePlan::Node& RestorePlan::add_node(const std::string& path) {
  const auto [entry, is_new] = nodes_.try_emplace(path);
  Node& node = entry->second;
  if (!is_new || path.empty()) return node;
  node.path = path;
  node.parent = &add_node(get_parent_path(path));
  // An existing directory has taken the name of a removed file.
  if (!node.parent->is_directory())
    std::erase(links_[std::exchange(node.parent->source, nullptr)->attributes.id], node.parent);
  node.parent->children.push_back(&node);
  return node;
}

}  // namespace tetherfs::client
