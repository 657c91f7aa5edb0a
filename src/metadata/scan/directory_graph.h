#pragma once

#include <vector>

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "tetherfs/types.h"

namespace tetherfs::metadata {

// For each directory, an ancestor that reaches it through entries.
class DirectoryGraph {
 public:
  // For a directory whose record says that it has a name.
  void add_directory(ObjectId directory) { nodes_[directory].has_record = true; }
  // An `ancestor` of 0 only adds the node.
  void add_link(ObjectId directory, ObjectId ancestor);

  // For the graph of one partition. Visits links that give the same detached directories, but omit
  // every directory whose parent is in this graph, except one per cycle.
  void contract_links(absl::FunctionRef<void(ObjectId directory, ObjectId ancestor)> visitor) &&;

  // Returns the top directory of each subtree that no link connects to the root, and one directory
  // of each cycle, in ascending order.
  [[nodiscard]] std::vector<ObjectId> find_detached_directories() &&;

 private:
  struct Node {
    ObjectId ancestor{};
    ObjectId top{};  // Where the walk from this node ends, once is_visited is set.
    bool has_record = false;
    bool is_visited = false;
  };
  using Nodes = absl::btree_map<ObjectId, Node>;

  // Sets each top by following the links that `is_followed` accepts, until one closes a cycle.
  void find_tops(
      absl::FunctionRef<bool(const Nodes::value_type& child, const Node& ancestor)> is_followed);

  Nodes nodes_;
};

}  // namespace tetherfs::metadata
