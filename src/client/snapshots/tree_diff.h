#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "client/snapshots/snapshot_objects.h"

namespace tetherfs::client {

// One tree in one snapshot.
struct SnapshotTree {
  proto::TreeSnapshot snapshot;
  std::optional<ObjectId> top;  // Empty for a tree that does not exist.
};

// A name of an object within a compared tree.
struct TreeName {
  ObjectLink link;   // Empty for the top.
  std::string path;  // Empty for the top. Otherwise a slash precedes each component.
};

// An object in one of the two trees.
struct TreeObject {
  std::optional<ObjectVersion> version;
  std::vector<TreeName> names;  // Sorted by link. Empty if the object is not in that tree.
};

struct ComparedObject {
  ObjectId id{};
  TreeObject before;
  TreeObject after;

  // A name is kept if only its ancestors have moved.
  [[nodiscard]] std::vector<TreeName> list_removed_names() const;
  [[nodiscard]] std::vector<TreeName> list_added_names() const;
  [[nodiscard]] std::vector<TreeName> list_kept_names() const;  // With their new paths.
};

// Returns every object whose attributes, content or names differ between the two trees, every
// directory above one of its names, and possibly others. It counts the objects that it has read in
// `read_count`.
//
// The requests follow the changes of the whole cluster between the snapshots, and the size of each
// subtree that has entered or left the tree.
Task<Result<std::vector<ComparedObject>>> compare_trees(SnapshotObjectReader& reader,
                                                        SnapshotTree old_tree,
                                                        SnapshotTree new_tree,
                                                        std::uint64_t& read_count);

// For two versions of one object.
[[nodiscard]] bool has_same_content(const Attributes& before, const Attributes& after);

struct TreeChange {
  enum class Kind : std::uint8_t { kRemoved, kAdded, kMoved, kModified };

  std::string path;  // As in TreeName. In the old tree only for kRemoved.
  Kind kind = Kind::kAdded;
  std::string old_path{};  // For kMoved.

  auto operator<=>(const TreeChange&) const = default;
};

// Returns the changes that users see, sorted by path. It omits the times and the entry count of a
// directory, access times, and link counts.
[[nodiscard]] std::vector<TreeChange> list_changes(const std::vector<ComparedObject>& objects);

}  // namespace tetherfs::client
