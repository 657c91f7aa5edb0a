#include "verify/model/tree.h"

#include <algorithm>
#include <utility>

#include "base/hash_fields.h"

namespace tetherfs::verify {
namespace {

constexpr std::uint32_t kRootMode = 0755;

// Covers what only a call on the object itself can observe.
std::uint64_t hash_details(const Inode& inode) {
  std::uint64_t hash = inode.content.get_hash();
  for (const auto& [name, value] : inode.xattrs) hash += hash_fields(name, hash_fields(value, 0));
  for (const auto& [client, owner, range, state, requested_at, granted_at, expired_at] :
       inode.locks) {
    hash += hash_fields({}, client, owner.token, owner.kind, range.mode, range.first_byte,
                        range.last_byte, state, requested_at, granted_at, expired_at);
  }
  return hash;
}

std::uint64_t hash_object(const Object& object) {
  const Inode& inode = object.inode;
  const bool is_anonymous = is_placeholder(object.id) && !inode.bound_id;
  if (!object.has_name() && (inode.is_retired || is_anonymous)) return 0;
  return hash_fields({}, inode.is_retired ? 0 : hash_details(inode), object.id, inode.mode,
                     inode.uid, inode.gid, inode.content.get_size(), inode.is_collected,
                     inode.is_linkable_orphan, inode.bound_id.value_or(ObjectId{}));
}

}  // namespace

Attributes Object::get_attributes() const {
  const std::size_t link_count = is_directory() ? 2 + subdirectory_count : links.size();
  return {.id = inode.bound_id.value_or(id),
          .type = inode.type,
          .mode = inode.mode,
          .uid = inode.uid,
          .gid = inode.gid,
          .link_count = has_name() ? static_cast<std::uint32_t>(link_count) : 0,
          .size = is_directory() ? entries.size() : inode.content.get_size(),
          .device = inode.device};
}

Tree::Tree(std::uint32_t root_uid, std::uint32_t root_gid) {
  add_object(kRootId,
             {.type = ObjectType::kDirectory, .mode = kRootMode, .uid = root_uid, .gid = root_gid});
}

const Object* Tree::find_object(ObjectId id) const {
  if (const auto object = objects_.find(id); object != objects_.end()) return &object->second;
  const auto binding = placeholder_by_bound_id_.find(id);
  return binding == placeholder_by_bound_id_.end() ? nullptr : &objects_.at(binding->second);
}

const Object* Tree::find_child(const Object& directory, const std::string& name) const {
  const auto entry = directory.entries.find(name);
  return entry == directory.entries.end() ? nullptr : &objects_.at(entry->second);
}

const Object* Tree::find_parent(const Object& object) const {
  return object.links.empty() ? nullptr : &objects_.at(object.links.front().directory);
}

std::vector<std::string> Tree::get_paths(const Object& object) const {
  if (object.id == kRootId) return {"/"};
  std::vector<std::string> paths;
  for (const Link& link : object.links) {
    std::string path = "/" + link.name;
    for (const Object* ancestor = &objects_.at(link.directory); ancestor->id != kRootId;
         ancestor = find_parent(*ancestor)) {
      path.insert(0, "/" + ancestor->links.front().name);
    }
    paths.push_back(std::move(path));
  }
  return paths;
}

const Object& Tree::add_object(ObjectId id, Inode inode) {
  changes_.push_back({hash_, ObjectAdded{id}});
  const Object& object = objects_[id] = {.id = id, .inode = std::move(inode)};
  hash_ ^= hash_object(object);
  return object;
}

void Tree::set_inode(const Object& object, Inode inode) {
  const std::uint64_t previous_hash = hash_;
  hash_ ^= hash_object(object);
  Inode previous = exchange_inode(objects_.at(object.id), std::move(inode));
  hash_ ^= hash_object(object);
  changes_.push_back({previous_hash, InodeReplaced{object.id, std::move(previous)}});
}

void Tree::add_entry(const Object& directory, const std::string& name, const Object& child) {
  log_and_toggle_entry({{directory.id, name}, child.id});
}

void Tree::remove_entry(const Object& directory, const std::string& name) {
  log_and_toggle_entry({{directory.id, name}, directory.entries.at(name)});
}

void Tree::undo_to(std::size_t change_count) {
  for (; changes_.size() > change_count; changes_.pop_back()) {
    std::visit([this](auto& action) { undo(action); }, changes_.back().action);
    hash_ = changes_.back().previous_hash;
  }
}

Inode Tree::exchange_inode(Object& object, Inode inode) {
  if (object.inode.bound_id) placeholder_by_bound_id_.erase(*object.inode.bound_id);
  if (inode.bound_id) placeholder_by_bound_id_[*inode.bound_id] = object.id;
  return std::exchange(object.inode, std::move(inode));
}

void Tree::toggle_entry(const EntryToggled& entry) {
  Object& directory = objects_.at(entry.link.directory);
  Object& child = objects_.at(entry.child);
  if (directory.entries.erase(entry.link.name) == 0) {
    directory.entries.emplace(entry.link.name, child.id);
    if (child.is_directory()) ++directory.subdirectory_count;
    child.links.push_back(entry.link);
  } else {
    if (child.is_directory()) --directory.subdirectory_count;
    std::erase(child.links, entry.link);
  }
}

void Tree::log_and_toggle_entry(EntryToggled entry) {
  const std::uint64_t previous_hash = hash_;
  const Object& child = objects_.at(entry.child);
  hash_ ^= hash_object(child);
  toggle_entry(entry);
  hash_ ^= hash_object(child) ^ hash_fields(entry.link.name, entry.link.directory, entry.child);
  changes_.push_back({previous_hash, std::move(entry)});
}

void Tree::undo(const ObjectAdded& change) { objects_.erase(change.id); }

void Tree::undo(InodeReplaced& change) {
  exchange_inode(objects_.at(change.id), std::move(change.previous));
}

void Tree::undo(const EntryToggled& change) { toggle_entry(change); }

}  // namespace tetherfs::verify
