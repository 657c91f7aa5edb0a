#include "mount/node_table.h"

#include <algorithm>
#include <bit>

namespace tetherfs::mount {

ObjectId NodeTable::get_object(fuse_ino_t node) const {
  if (node == FUSE_ROOT_ID) return root_object_;
  if (!is_alias(node)) return ObjectId{node};
  if (is_portable(node)) return ObjectId{node - kAliasBit - std::bit_floor(node - kAliasBit)};
  const auto alias = alias_objects_.find(node);
  return alias != alias_objects_.end() ? alias->second : ObjectId{node};
}

std::vector<fuse_ino_t> NodeTable::list_nodes(ObjectId object) const {
  std::vector<fuse_ino_t> nodes;
  if (object == root_object_) {
    nodes.push_back(FUSE_ROOT_ID);
  } else if (object != kRootId) {
    nodes.push_back(to_underlying(object));
  }
  for (auto alias = aliases_.lower_bound({object, 0});
       alias != aliases_.end() && alias->first == object; ++alias) {
    nodes.push_back(alias->second);
  }
  return nodes;
}

std::optional<fuse_ino_t> NodeTable::find_node(const NodeEntry& entry, ObjectId object) const {
  const EntryKey key = make_key(entry);
  const auto pinned = pinned_nodes_.find(key);
  if (pinned != pinned_nodes_.end() && get_object(pinned->second) == object) return pinned->second;
  const auto primary = nodes_.find(to_underlying(object));
  if (primary != nodes_.end()) {
    const std::optional<Pin>& pin = primary->second.pin;
    if (pin && pin->entry != key) return std::nullopt;
  }
  return to_underlying(object);
}

fuse_ino_t NodeTable::add_alias(ObjectId object) {
  const fuse_ino_t alias = (next_alias_++ % kLowestMarkerBit) | kAliasBit;
  alias_objects_.emplace(alias, object);
  aliases_.emplace(object, alias);
  return alias;
}

fuse_ino_t NodeTable::add_file_alias(ObjectId file) {
  return add_portable_alias(file, [this](fuse_ino_t node) { return !contains(node); });
}

fuse_ino_t NodeTable::add_directory_node(ObjectId directory) {
  const auto is_unused = [this](fuse_ino_t node) { return directories_.find(node) == nullptr; };
  const fuse_ino_t primary = to_underlying(directory);
  const bool is_available = directory != root_object_ && is_unused(primary);
  return is_available ? primary : add_portable_alias(directory, is_unused);
}

fuse_ino_t NodeTable::add_portable_alias(ObjectId object,
                                         absl::FunctionRef<bool(fuse_ino_t)> is_unused) {
  const fuse_ino_t primary = to_underlying(object);
  for (fuse_ino_t marker = kAliasBit / 2; marker >= kLowestMarkerBit && marker > primary;
       marker /= 2) {
    const fuse_ino_t alias = kAliasBit | marker | primary;
    if (is_unused(alias)) return alias;
  }
  return add_alias(object);
}

void NodeTable::pin_node(fuse_ino_t node, const NodeEntry& entry) {
  std::optional<Pin>& pin = nodes_[node].pin;
  if (!pin) pin = {make_key(entry), entry.parent};
  if (pin->parent != entry.parent) pin->parent = 0;
  pinned_nodes_[pin->entry] = node;
  saved_nodes_.mark_changed(node);
}

void NodeTable::add_reference(fuse_ino_t node) {
  saved_nodes_.mark_changed(node);
  if (++nodes_[node].reference_count == 1 && is_alias(node))
    aliases_.emplace(get_object(node), node);
}

void NodeTable::remove_references(fuse_ino_t node, std::uint64_t count) {
  const auto record = nodes_.find(node);
  if (record == nodes_.end()) return;  // The kernel holds the root without a lookup.
  Node& state = record->second;
  saved_nodes_.mark_changed(node);
  state.reference_count -= std::min(count, state.reference_count);
  if (state.reference_count > 0) return;
  if (state.pin) {
    const auto pinned = pinned_nodes_.find(state.pin->entry);
    if (pinned != pinned_nodes_.end() && pinned->second == node) pinned_nodes_.erase(pinned);
  }
  nodes_.erase(record);
  directories_.remove_node(node);
  aliases_.erase({get_object(node), node});
  alias_objects_.erase(node);
}

void NodeTable::record_removal(const NodeEntry& entry) {
  directories_.unhash_entry(entry);
  unpin_entry(entry);
}

void NodeTable::record_rename(const NodeEntry& source, const NodeEntry& target, bool is_exchange) {
  const auto source_node = unpin_entry(source);
  const auto target_node = unpin_entry(target);
  // The kernel moves its inodes to their new entries, where later lookups must find them.
  if (source_node) pin_node(*source_node, target);
  if (target_node && is_exchange) pin_node(*target_node, source);
}

NodeTable::EntryKey NodeTable::make_key(const NodeEntry& entry) const {
  return {get_object(entry.parent), entry.name};
}

std::optional<fuse_ino_t> NodeTable::unpin_entry(const NodeEntry& entry) {
  const auto pinned = pinned_nodes_.find(make_key(entry));
  if (pinned == pinned_nodes_.end()) return std::nullopt;
  const fuse_ino_t node = pinned->second;
  std::optional<Pin>& pin = nodes_.at(node).pin;
  if (!pin || pin->parent != entry.parent) return std::nullopt;
  pin.reset();
  saved_nodes_.mark_changed(node);
  pinned_nodes_.erase(pinned);
  return node;
}

}  // namespace tetherfs::mount
