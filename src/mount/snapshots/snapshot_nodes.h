#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "client/snapshots/tree_snapshot_reader.h"
#include "mount/fuse.h"
#include "runtime/state/saved_table.h"

namespace tetherfs::mount {

// The inodes of snapshots that the kernel holds. Their node ids are the ObjectIds of the last
// partition, which no cluster has. Each mount numbers them from a random start, so their file
// handles are stale on every other mount.
class SnapshotNodes {
 public:
  struct Node {
    client::SnapshotObject object;
    std::uint32_t slot = 0;  // As in TreeSnapshot.
    std::uint32_t gid = 0;
    std::uint64_t reference_count = 0;
    std::uint64_t read_end_offset = 0;  // Of the last READ. It is not saved.
  };

  static constexpr GroupId kPartition{kMaxPartitionCount - 1};
  // The directory .snapshots, which needs no record.
  static constexpr fuse_ino_t kListNode = to_underlying(make_object_id(kPartition, 0));

  // Restores the nodes of a predecessor. `store` must outlive this object.
  SnapshotNodes(runtime::StateStore& store, std::uint64_t random_value);

  [[nodiscard]] static constexpr bool is_snapshot_node(fuse_ino_t node) {
    return get_partition(ObjectId{node}) == kPartition;
  }

  // Returns the st_ino of object `id` in the snapshot with `slot`. No live object has it.
  [[nodiscard]] static ObjectId make_inode_number(std::uint32_t slot, ObjectId id);

  // The pointer is valid until the next change. It is null unless the kernel holds `node`.
  [[nodiscard]] Node* find_node(fuse_ino_t node);

  // Call directly before a reply that the kernel counts as a lookup. Commits the store.
  [[nodiscard]] fuse_ino_t add_reference(const Node& found);
  // Does nothing for any other node id.
  void remove_references(fuse_ino_t node, std::uint64_t count);

 private:
  using Key = std::pair<std::uint64_t, ObjectId>;

  [[nodiscard]] static Key make_key(const Node& node) {
    return {node.object.snapshot, node.object.id};
  }

  runtime::StateStore& store_;
  std::uint64_t next_serial_;
  absl::flat_hash_map<fuse_ino_t, Node> nodes_;
  absl::flat_hash_map<Key, fuse_ino_t> nodes_by_object_;
  runtime::SavedTable saved_nodes_;
};

}  // namespace tetherfs::mount
