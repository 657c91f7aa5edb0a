#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "client/trash/trash_scanner.h"

namespace tetherfs::client {

// Starts the name that an object has until it is complete.
inline constexpr std::string_view kStagingPrefix = ".tetherfs-restore-";

// The tree that a restore creates. Each name has its newest version, among those whose directory
// still exists or is itself the newest version of its name.
class RestorePlan {
 public:
  struct Node {
    [[nodiscard]] bool is_directory() const { return source == nullptr || source->is_directory(); }

    std::string path;                   // Of the source.
    const TrashItem* source = nullptr;  // Null for a directory that is not in the trash.
    Node* parent = nullptr;
    std::vector<const Node*> children;
  };

  // `items` is the result of the last scan of `scanner`. Both must outlive the plan.
  RestorePlan(const TrashScanner& scanner, const std::vector<TrashItem>& items);

  // Returns null if nothing is restored at or below the normalized `path`.
  [[nodiscard]] const Node* find_node(const std::string& path) const;
  // Returns the nodes whose source is that of `file`.
  [[nodiscard]] const std::vector<const Node*>& list_links(const Node& file) const {
    return links_.at(file.source->attributes.id);
  }

 private:
  Node& add_node(const std::string& path);

  std::map<std::string, Node> nodes_;
  std::map<ObjectId, std::vector<const Node*>> links_;
};

}  // namespace tetherfs::client
