#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "verify/history.h"
#include "verify/model/content.h"

namespace tetherfs::verify {

// An object whose create has an unknown outcome has a placeholder id, which no server can issue.
inline constexpr std::uint64_t kPlaceholderBit = std::uint64_t{1} << 63;

[[nodiscard]] constexpr bool is_placeholder(ObjectId id) {
  return (static_cast<std::uint64_t>(id) & kPlaceholderBit) != 0;
}

using Xattrs = std::map<std::string, std::string>;

enum class LockState : std::uint8_t {
  kHeld,
  kExpired,    // Blocks nobody, and fences its client until it is unlocked.
  kTransient,  // Of a request without a result. May block others, but guards nothing.
};

struct HeldLock {
  std::uint32_t client = 0;
  LockOwner owner;
  LockRange range;
  LockState state = LockState::kHeld;
  EventIndex requested_at = 0;
  EventIndex granted_at = 0;
  EventIndex expired_at = kNeverReturned;  // The return of the call that has shown the expiry.
};

struct Inode {
  ObjectType type = ObjectType::kFile;
  std::uint32_t mode = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint64_t device = 0;
  Content content;  // The bytes of a file or the target of a symbolic link.
  Xattrs xattrs;
  std::vector<HeldLock> locks;
  bool is_collected = false;
  bool is_linkable_orphan = false;
  // The server's id for a placeholder, once a result has shown it.
  std::optional<ObjectId> bound_id;
  // No remaining operation mentions the object. What can no longer be observed is left out of the
  // tree's hash, so that states which differ only there count as one.
  bool is_retired = false;
};

struct Link {
  ObjectId directory{};
  std::string name;

  bool operator==(const Link&) const = default;
};

struct Object {
  ObjectId id{};
  Inode inode;
  std::vector<Link> links;
  absl::btree_map<std::string, ObjectId> entries;
  std::uint32_t subdirectory_count = 0;

  [[nodiscard]] bool is_directory() const { return inode.type == ObjectType::kDirectory; }
  [[nodiscard]] bool has_name() const { return id == kRootId || !links.empty(); }
  // The timestamps are zero.
  [[nodiscard]] Attributes get_attributes() const;
};

// The state of the sequential model, with an undo log and an incrementally maintained hash. It
// enforces no rule of the file system. Pointers stay valid until the object's creation is undone.
class Tree {
 public:
  Tree(std::uint32_t root_uid, std::uint32_t root_gid);

  // Also finds a placeholder by its bound id. These return null if there is no such object.
  [[nodiscard]] const Object* find_object(ObjectId id) const;
  [[nodiscard]] const Object* find_child(const Object& directory, const std::string& name) const;
  // Follows the first link. Returns null for the root and for an object without a name.
  [[nodiscard]] const Object* find_parent(const Object& object) const;

  // Returns one path from the root per link.
  [[nodiscard]] std::vector<std::string> get_paths(const Object& object) const;

  const Object& add_object(ObjectId id, Inode inode);
  void set_inode(const Object& object, Inode inode);
  void add_entry(const Object& directory, const std::string& name, const Object& child);
  void remove_entry(const Object& directory, const std::string& name);

  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }
  [[nodiscard]] std::size_t get_change_count() const { return changes_.size(); }
  // Returns to the state in which get_change_count() was `change_count`.
  void undo_to(std::size_t change_count);

 private:
  struct ObjectAdded {
    ObjectId id;
  };
  struct InodeReplaced {
    ObjectId id;
    Inode previous;
  };
  struct EntryToggled {
    Link link;
    ObjectId child;
  };
  struct Change {
    std::uint64_t previous_hash = 0;
    std::variant<ObjectAdded, InodeReplaced, EntryToggled> action;
  };

  Inode exchange_inode(Object& object, Inode inode);
  // Adds the entry if it is absent and removes it otherwise, so a second call undoes the first.
  void toggle_entry(const EntryToggled& entry);
  void log_and_toggle_entry(EntryToggled entry);

  void undo(const ObjectAdded& change);
  void undo(InodeReplaced& change);
  void undo(const EntryToggled& change);

  absl::node_hash_map<ObjectId, Object> objects_;
  absl::flat_hash_map<ObjectId, ObjectId> placeholder_by_bound_id_;
  std::vector<Change> changes_;
  std::uint64_t hash_ = 0;
};

}  // namespace tetherfs::verify
