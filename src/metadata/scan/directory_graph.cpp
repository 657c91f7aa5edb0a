#include "metadata/scan/directory_graph.h"

#include "base/ids.h"

namespace tetherfs::metadata {

void DirectoryGraph::add_link(ObjectId directory, ObjectId ancestor) {
  Node& node = nodes_[directory];
  if (ancestor != ObjectId{}) node.ancestor = ancestor;
}

// Only the partition of a directory has its entries, so no other graph refers to an omitted one.
void DirectoryGraph::contract_links(absl::FunctionRef<void(ObjectId, ObjectId)> visitor) && {
  find_tops([](const auto& child, const Node& ancestor) {
    return child.first != kRootId && child.second.has_record && ancestor.has_record;
  });
  for (const auto& [directory, node] : nodes_) {
    if (node.top != directory) continue;
    const auto ancestor = nodes_.find(node.ancestor);
    visitor(directory, ancestor == nodes_.end() ? node.ancestor : ancestor->second.top);
  }
}

std::vector<ObjectId> DirectoryGraph::find_detached_directories() && {
  add_directory(kRootId);
  find_tops([](const auto& child, const Node& /*ancestor*/) { return child.first != kRootId; });
  std::vector<ObjectId> detached;
  for (const auto& [directory, node] : nodes_) {
    if (node.top == directory && directory != kRootId) detached.push_back(directory);
  }
  return detached;
}

void DirectoryGraph::find_tops(
    absl::FunctionRef<bool(const Nodes::value_type&, const Node&)> is_followed) {
  std::vector<Node*> path;
  for (auto start = nodes_.begin(); start != nodes_.end(); ++start) {
    auto current = start;
    for (path.clear(); !current->second.is_visited;) {
      Node& node = current->second;
      node.is_visited = true;
      node.top = current->first;
      path.push_back(&node);
      const auto ancestor = node.ancestor == ObjectId{} ? nodes_.end() : nodes_.find(node.ancestor);
      if (ancestor != nodes_.end() && is_followed(*current, ancestor->second)) current = ancestor;
    }
    for (Node* node : path) node->top = current->second.top;
  }
}

}  // namespace tetherfs::metadata
