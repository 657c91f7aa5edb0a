#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "mount/fuse.h"
#include "runtime/state/saved_table.h"
#include "tetherfs/types.h"

namespace tetherfs::proto {
class SavedNode;
}

namespace tetherfs::mount {

class SyscallThread;

// An entry as the kernel names it in an upcall.
struct NodeEntry {
  fuse_ino_t parent = 0;
  std::string name;

  bool operator==(const NodeEntry&) const = default;
};

// Orders observations of the servers' tree by the time at which they started.
enum class ObservationId : std::uint64_t {};

// Where the kernel has one directory node. It keeps a single dentry per directory inode, whose
// parent decides "..", getcwd(2) and the cycle checks of lookup and rename(2).
struct Dentry {
  // Records that `observation` found the object at `entry`.
  void confirm_entry(ObservationId observation) {
    confirmed_by = std::max(confirmed_by, observation);
    name_confirmed_by = std::max(name_confirmed_by, observation);
  }
  // Returns whether the kernel is known to have it hashed at `entry`.
  [[nodiscard]] bool is_verified() const {
    return is_hashed && mover == nullptr && verified_by >= suspected_by;
  }

  ObjectId object{};
  NodeEntry entry;
  // False once a lookup of `entry` had another result. The dentry keeps its parent and its name,
  // but getcwd(2) in it fails.
  bool is_hashed = true;
  // May be the source of a rename(2) whose lookup of the target cannot be recognized.
  bool is_pinned = false;
  // Was given to one system call, and must be given to no other.
  bool is_private = false;
  // An alias that only a finished rename(2) has used. The next lookup of `entry` replaces it.
  bool is_obsolete = false;
  // The directory was removed from another parent. Only then is a removed one reconnected.
  bool needs_last_parent = false;
  // Nodes that were above it before a move, the earliest first.
  std::vector<fuse_ino_t> former_ancestors;
  // The thread whose system call may be changing `entry` or `is_hashed`.
  const SyscallThread* mover = nullptr;
  // Changes with `entry` and `is_hashed`.
  std::uint64_t version = 0;
  // The newest observation that agreed with the parent. An older one must not move the dentry.
  ObservationId confirmed_by{};
  // The same for the parent and the name. An older one must neither rename nor replace the dentry.
  ObservationId name_confirmed_by{};
  // The last upcall whose effect on the dentry is unknown, and the start of the last lookup by
  // which a DentryWalker reached it.
  ObservationId suspected_by{};
  ObservationId verified_by{};
};

// The daemon's model of the kernel's directory dentries. The root has no record.
class DentryTable {
 public:
  using NodeList = absl::InlinedVector<fuse_ino_t, 2>;

  explicit DentryTable(runtime::SavedTable* saved_nodes = nullptr) : saved_nodes_(saved_nodes) {}

  // Returns the name that `node` has while its real name is being looked up.
  [[nodiscard]] static std::string make_temporary_name(fuse_ino_t node);

  // With entry timeouts, the kernel may use a hashed dentry without a LOOKUP.
  void enable_entry_timeouts() { has_entry_timeouts_ = true; }
  [[nodiscard]] bool has_entry_timeouts() const { return has_entry_timeouts_; }

  [[nodiscard]] bool is_empty() const { return dentries_.empty(); }
  // The result is valid until the next call that adds or removes a node.
  [[nodiscard]] Dentry* find(fuse_ino_t node);
  // Return the last node that got `entry`. The second returns it only while it is hashed.
  [[nodiscard]] std::optional<fuse_ino_t> find_node(const NodeEntry& entry) const;
  [[nodiscard]] std::optional<fuse_ino_t> find_hashed_node(const NodeEntry& entry) const;
  // Returns the nodes of `object` that are neither private nor obsolete, the primary node first.
  [[nodiscard]] NodeList list_nodes(ObjectId object) const;
  [[nodiscard]] std::vector<fuse_ino_t> list_all_nodes() const;
  // Returns a node of `object` that the kernel can put at `entry` without a lock, because it has
  // that parent. Unless `may_change_name`, it also has that name or its temporary name.
  [[nodiscard]] std::optional<fuse_ino_t> find_attachable_node(const NodeEntry& entry,
                                                               ObjectId object,
                                                               bool may_change_name) const;
  // Returns `node` and its ancestors below the root, upwards.
  [[nodiscard]] std::vector<fuse_ino_t> list_path(fuse_ino_t node) const;
  // Returns whether one of their directories has several nodes.
  [[nodiscard]] bool has_duplicate_on_path(fuse_ino_t node) const;
  // Returns the node of `object` that ".." must reach from `node`. That is `caller_root` if it is
  // one, and otherwise the first that was above `node`, which may be the root of a bind mount.
  [[nodiscard]] std::optional<fuse_ino_t> find_ancestor(fuse_ino_t node, ObjectId object,
                                                        fuse_ino_t caller_root) const;
  // Returns whether find_ancestor differs from one of the present ancestors.
  [[nodiscard]] bool is_displaced(fuse_ino_t node, fuse_ino_t caller_root) const;
  // Returns false if the path of `parent` has another node of a directory above `node`. The present
  // one may be the root of a process or of a bind mount, which ".." would leave after the move.
  [[nodiscard]] bool can_move_below(fuse_ino_t node, fuse_ino_t parent) const;
  // Returns the first of list_nodes that can_move_below accepts.
  [[nodiscard]] std::optional<fuse_ino_t> find_movable_node(ObjectId object,
                                                            fuse_ino_t parent) const;

  // Returns a slash and a name for each of those nodes, downwards.
  [[nodiscard]] std::string get_path(fuse_ino_t node) const;
  // Returns whether `node` and its ancestors are verified, and unchanged since `observation`.
  [[nodiscard]] bool is_path_verified(fuse_ino_t node, ObservationId observation) const;

  // Call before the first request of an observation.
  [[nodiscard]] ObservationId start_observation() { return ObservationId{++last_sequence_}; }

  // Records that `node` is hashed at `entry`, and no other node is.
  Dentry& attach(fuse_ino_t node, ObjectId object, const NodeEntry& entry);
  void unhash_node(fuse_ino_t node);
  void unhash_entry(const NodeEntry& entry);
  void remove_node(fuse_ino_t node);

  // A LOOKUP does not say whether it revalidates a dentry, or which one. Its caller may have found
  // any node that was recently at the entry. Another result then unhashes that node wherever it is
  // by now, and the same result does not bring it back.
  //
  // Records that the kernel may have had `node` at `entry`. attach does so for the entry it leaves.
  void record_past_entry(fuse_ino_t node, const NodeEntry& entry);
  // Returns the nodes that have `entry` or have had it since `observation`, the latest first.
  [[nodiscard]] NodeList list_past_nodes(const NodeEntry& entry,
                                         ObservationId observation = {}) const;
  // Returns whether `node` may have had `parent` since `observation` on older evidence.
  [[nodiscard]] bool has_had_outdated_parent(fuse_ino_t node, fuse_ino_t parent,
                                             ObservationId observation) const;
  // Makes the past nodes of `entry` unverified, except for `unaffected_node`. Returns the latest of
  // them, or 0.
  fuse_ino_t suspect_entry(const NodeEntry& entry, fuse_ino_t unaffected_node = 0);
  // Like attach, for the reply to a caller's LOOKUP.
  Dentry& attach_lookup_result(fuse_ino_t node, ObjectId object, const NodeEntry& entry);

  // In takeover/saved_tables.cpp.
  void encode(fuse_ino_t node, proto::SavedNode& saved_node) const;
  void restore(fuse_ino_t node, const proto::SavedNode& saved_node);

 private:
  struct EntryHash {
    std::size_t operator()(const NodeEntry& entry) const {
      return absl::HashOf(entry.parent, entry.name);
    }
  };

  struct PastEntry {
    NodeEntry entry;
    fuse_ino_t node = 0;
    ObservationId end{};
  };

  static constexpr std::size_t kMaxPastEntryCount = 256;
  static constexpr std::size_t kMaxFormerAncestorCount = 128;

  void mark_changed(fuse_ino_t node) {
    if (saved_nodes_ != nullptr) saved_nodes_->mark_changed(node);
  }
  void record_ancestors(Dentry& dentry) const;
  void suspect_node(fuse_ino_t node);
  void release_entry(fuse_ino_t node, const NodeEntry& entry);

  runtime::SavedTable* saved_nodes_;
  std::uint64_t last_sequence_ = 0;
  std::size_t alias_count_ = 0;
  bool has_entry_timeouts_ = false;
  absl::flat_hash_map<fuse_ino_t, Dentry> dentries_;
  absl::flat_hash_map<NodeEntry, fuse_ino_t, EntryHash> nodes_by_entry_;
  absl::btree_set<std::pair<ObjectId, fuse_ino_t>> nodes_by_object_;
  std::deque<PastEntry> past_entries_;  // The latest first.
};

}  // namespace tetherfs::mount
