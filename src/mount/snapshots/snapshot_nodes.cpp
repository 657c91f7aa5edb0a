#include "mount/snapshots/snapshot_nodes.h"

#include <algorithm>

#include "base/namespace_limits.h"
#include "protocol/saved_state.pb.h"

namespace tetherfs::mount {

SnapshotNodes::SnapshotNodes(runtime::StateStore& store, std::uint64_t random_value)
    : store_(store), next_serial_(random_value) {
  const auto encode = [this](fuse_ino_t id, proto::SavedSnapshotNode& saved) {
    const Node* node = find_node(id);
    if (node == nullptr) return false;
    saved.set_snapshot(node->object.snapshot);
    saved.set_object(to_underlying(node->object.id));
    saved.set_slot(node->slot);
    saved.set_gid(node->gid);
    saved.set_reference_count(node->reference_count);
    return true;
  };
  const auto restore = [this](fuse_ino_t id, const proto::SavedSnapshotNode& saved) {
    const Node& node = nodes_[id] = {{saved.snapshot(), ObjectId{saved.object()}},
                                     saved.slot(),
                                     saved.gid(),
                                     saved.reference_count()};
    nodes_by_object_[make_key(node)] = id;
  };
  saved_nodes_.attach<proto::SavedSnapshotNode>(store, proto::SAVED_SNAPSHOT_NODE, encode, restore);
}

// Bit 63, the 8-bit slot, the 15-bit partition, and the serial's bits that hold the object number.
ObjectId SnapshotNodes::make_inode_number(std::uint32_t slot, ObjectId id) {
  constexpr unsigned kSlotShift = 55;
  constexpr std::uint64_t kNumberMask = (std::uint64_t{1} << kMaxObjectNumberBits) - 1;
  static_assert(std::uint64_t{kMaxPartitionCount} << kMaxObjectNumberBits == std::uint64_t{1}
                                                                                 << kSlotShift);
  return ObjectId{std::uint64_t{1} << 63 | std::uint64_t{slot} << kSlotShift |
                  std::uint64_t{to_underlying(get_partition(id))} << kMaxObjectNumberBits |
                  (to_underlying(id) & kNumberMask)};
}

SnapshotNodes::Node* SnapshotNodes::find_node(fuse_ino_t node) {
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? nullptr : &entry->second;
}

fuse_ino_t SnapshotNodes::add_reference(const Node& found) {
  const auto [entry, is_new] = nodes_by_object_.try_emplace(make_key(found), kListNode);
  fuse_ino_t& id = entry->second;
  while (is_new && (id == kListNode || nodes_.contains(id))) {
    id = kListNode | (next_serial_++ & kMaxSerial);
  }
  ++nodes_.try_emplace(id, Node{found.object, found.slot, found.gid}).first->second.reference_count;
  saved_nodes_.mark_changed(id);
  store_.commit();
  return id;
}

void SnapshotNodes::remove_references(fuse_ino_t node, std::uint64_t count) {
  Node* record = find_node(node);
  if (record == nullptr) return;
  record->reference_count -= std::min(count, record->reference_count);
  if (record->reference_count == 0) {
    nodes_by_object_.erase(make_key(*record));
    nodes_.erase(node);
  }
  saved_nodes_.mark_changed(node);
}

}  // namespace tetherfs::mount
