#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "mount/fuse.h"
#include "mount/tree/dentry_table.h"
#include "runtime/state/saved_table.h"

namespace tetherfs::mount {

// The inodes that the kernel holds, by node id. An object's primary node id is its ObjectId. An
// alias is another node id for it, which the kernel treats as another inode with the same st_ino.
//
// rename(2) looks up its source and its target, and returns 0 without a RENAME upcall if both give
// one inode. They would if another client made the same rename between the lookups, and both
// clients would succeed. So a node that may be the source of a rename in progress is pinned to its
// entry, and any other entry of its object gets an alias. A pin ends when the kernel forgets the
// node, or changes the entry under the directory lock that such a rename would hold.
// Directories are pinned in the DentryTable instead.
//
// The first aliases of a directory or a regular file are portable: they contain its ObjectId, so
// that a file handle with one opens on every mount. Below the alias bit, such an id has a marker
// bit and then the ObjectId.
class NodeTable {
 public:
  // Aliases are numbered from `alias_seed`. It must be random, so that a file handle with the alias
  // of another mount is stale.
  explicit NodeTable(std::uint64_t alias_seed) : next_alias_(alias_seed) {}

  // An ObjectId has 63 bits.
  [[nodiscard]] static constexpr bool is_alias(fuse_ino_t node) { return (node & kAliasBit) != 0; }
  [[nodiscard]] static constexpr bool is_portable(fuse_ino_t node) {
    return !is_alias(node) || (node & ~kAliasBit) >= kLowestMarkerBit;
  }
  // Returns the node id of a bound root. See root_binding.h. It has the form of an alias that is
  // not portable, so it is stale on every mount that has another one.
  [[nodiscard]] static constexpr fuse_ino_t make_root_node(FileSystemId file_system) {
    return kAliasBit | (to_underlying(file_system) % kLowestMarkerBit);
  }
  // `directory` is the root of the mount, and `kernel_node` the kernel's id of it.
  void set_root(ObjectId directory, fuse_ino_t kernel_node) {
    root_object_ = directory;
    kernel_root_ = kernel_node;
  }
  [[nodiscard]] ObjectId get_root_object() const { return root_object_; }
  // The daemon always calls the root FUSE_ROOT_ID. Returns the kernel's id of `node`.
  [[nodiscard]] fuse_ino_t get_kernel_node(fuse_ino_t node) const {
    return node == FUSE_ROOT_ID ? kernel_root_ : node;
  }
  // For any other alias that the kernel does not hold, the result names no object.
  [[nodiscard]] ObjectId get_object(fuse_ino_t node) const;
  // Returns the primary node id and the aliases.
  [[nodiscard]] std::vector<fuse_ino_t> list_nodes(ObjectId object) const;
  [[nodiscard]] bool contains(fuse_ino_t node) const { return nodes_.contains(node); }
  [[nodiscard]] bool has_single_reference(fuse_ino_t node) const {
    return contains(node) && nodes_.at(node).reference_count == 1;
  }
  [[nodiscard]] std::size_t get_node_count() const { return nodes_.size(); }
  // This table reports removals and forgotten nodes to it.
  [[nodiscard]] DentryTable& get_directories() { return directories_; }
  [[nodiscard]] bool is_connected_directory(fuse_ino_t node) {
    return node == FUSE_ROOT_ID || directories_.find(node) != nullptr;
  }
  // An alias of the root is an empty directory without a name, which only the kernel lists.
  [[nodiscard]] bool is_placeholder(fuse_ino_t node) const {
    return is_alias(node) && get_object(node) == kRootId;
  }

  // Returns the node id for a reply that `entry` names `object`, or nothing if that needs a new
  // alias.
  [[nodiscard]] std::optional<fuse_ino_t> find_node(const NodeEntry& entry, ObjectId object) const;
  // The alias must be used in a reply.
  [[nodiscard]] fuse_ino_t add_alias(ObjectId object);
  // Like add_alias, but portable if possible. Pin the result before any suspension.
  [[nodiscard]] fuse_ino_t add_file_alias(ObjectId file);
  // Returns a node id for `directory` that has no dentry, a portable one if possible. It must be
  // used in a reply.
  [[nodiscard]] fuse_ino_t add_directory_node(ObjectId directory);
  // `node` is a result of find_node or add_alias for `entry`, and must be used in a reply.
  void pin_node(fuse_ino_t node, const NodeEntry& entry);

  // Call for each node id in a reply that the kernel counts as a lookup, and for each FORGET.
  void add_reference(fuse_ino_t node);
  void remove_references(fuse_ino_t node, std::uint64_t count);

  // Call before the reply to a successful UNLINK, RMDIR or RENAME.
  void record_removal(const NodeEntry& entry);
  void record_rename(const NodeEntry& source, const NodeEntry& target, bool is_exchange);

  // For SavedMount. This table and its DentryTable mark the nodes that they change.
  [[nodiscard]] runtime::SavedTable& get_saved_nodes() { return saved_nodes_; }
  // Returns false if the kernel has no reference to `node`.
  [[nodiscard]] bool encode(fuse_ino_t node, proto::SavedNode& saved) const;
  void restore(fuse_ino_t node, const proto::SavedNode& saved);

 private:
  using EntryKey = std::pair<ObjectId, std::string>;

  struct Pin {
    EntryKey entry;
    // The inode whose lock excludes every rename from `entry`. 0 if the directory had several.
    fuse_ino_t parent = 0;
  };

  struct Node {
    std::uint64_t reference_count = 0;
    std::optional<Pin> pin;
  };

  static constexpr fuse_ino_t kAliasBit = fuse_ino_t{1} << 63;
  static constexpr fuse_ino_t kLowestMarkerBit = fuse_ino_t{1} << 56;

  // Falls back to add_alias if no portable alias of `object` is unused.
  fuse_ino_t add_portable_alias(ObjectId object, absl::FunctionRef<bool(fuse_ino_t)> is_unused);
  [[nodiscard]] EntryKey make_key(const NodeEntry& entry) const;
  // Returns the node that was pinned to `entry`, if the lock of `entry.parent` ends that pin.
  std::optional<fuse_ino_t> unpin_entry(const NodeEntry& entry);

  std::uint64_t next_alias_;
  ObjectId root_object_ = kRootId;
  fuse_ino_t kernel_root_ = FUSE_ROOT_ID;
  absl::flat_hash_map<fuse_ino_t, Node> nodes_;
  absl::flat_hash_map<fuse_ino_t, ObjectId> alias_objects_;
  absl::btree_set<std::pair<ObjectId, fuse_ino_t>> aliases_;
  // The node that was last pinned to each entry. Earlier ones keep their pins.
  absl::flat_hash_map<EntryKey, fuse_ino_t> pinned_nodes_;
  runtime::SavedTable saved_nodes_;
  DentryTable directories_{&saved_nodes_};
};

}  // namespace tetherfs::mount
