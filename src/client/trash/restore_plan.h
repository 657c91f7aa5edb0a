#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/trash/trash_scanner.h"

namespace tetherfs::client {

// Starts the name that an object has until it is complete.
inline constexpr std::string_view kStagingPrefix = ".tetherfs-restore-";

// True for what a restore has removed from its StagingArea. Only a purge considers such an item.
[[nodiscard]] inline bool is_staging_item(const TrashItem& item) {
  return item.path.find("/" + std::string(kStagingPrefix)) != std::string::npos;
}

// The tree that a restore creates. Each name has its newest version, among those whose directory
// is itself the newest version of its name. A restore in place also fills every existing directory.
class RestorePlan {
 public:
  struct Node {
    [[nodiscard]] bool is_directory() const { return source == nullptr || source->is_directory(); }

    std::string path;                           // Of the source.
    const TrashItem* source = nullptr;          // Null for a directory that is not in the trash.
    std::optional<ObjectId> unnamed_directory;  // As TrashScanner::find_unnamed_directory.
    Node* parent = nullptr;
    std::vector<const Node*> children;
  };

  // `items` is the result of the last scan of `scanner`. Both must outlive the plan.
  RestorePlan(const TrashScanner& scanner, const std::vector<TrashItem>& items, bool is_in_place);

  // Returns null if nothing is restored at or below the normalized `path`.
  [[nodiscard]] const Node* find_node(const std::string& path) const;
  // Returns the nodes whose source is that of `file`.
  [[nodiscard]] const std::vector<const Node*>& list_links(const Node& file) const {
    return links_.at(file.source->attributes.id);
  }

 private:
  Node& add_node(const TrashScanner& scanner, const std::string& path);
  // True if the copy of a removed object takes the place of an existing ancestor of `path`.
  [[nodiscard]] bool has_removed_ancestor(std::string path) const;

  std::map<std::string, Node> nodes_;
  std::map<ObjectId, std::vector<const Node*>> links_;
};

}  // namespace tetherfs::client
