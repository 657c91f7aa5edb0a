#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "client/session.h"
#include "tetherfs/trash.h"

namespace tetherfs::client {

struct TrashItem : TrashEntry {
  [[nodiscard]] bool is_directory() const { return attributes.type == ObjectType::kDirectory; }

  std::uint64_t project = 0;
  ObjectId parent{};
  std::string name;
  std::uint64_t directory_version = 0;  // As in TrashRecord.
  bool is_linked = false;               // It is in a removed sealed tree, and has no entry yet.
  std::string access_acl;
  // Why the file may be incomplete, or Error::kNotPermitted for a directory of another user.
  Result<void> status;
};

// Returns `path` without repeated and trailing slashes, and so an empty string for the root. Gives
// Error::kInvalidArgument for a relative path, and for the components "." and "..".
Result<std::string> normalize_trash_path(std::string_view path);

// Finds the entries of a TrashSelection in all partitions.
//
// An entry stores only the id of its directory. The scanner first reads the removed directories,
// and then follows those from each entry to an *anchor*, whose current path the servers resolve.
class TrashScanner {
 public:
  // Those of the selection, including the ones that the caller does not own.
  struct SealedDirectories {
    std::size_t count = 0;
    std::string unfinished_path;  // Of one that still has entries, or of an item below one.
  };

  TrashScanner(Session& session, Context context, TrashSelection selection);

  // Call once, before the next two.
  Task<Result<void>> select_projects();
  // Keeps the selected entries from expiring, until the Task is destroyed.
  Task<void> renew_holds();
  // Returns the items, ordered by path and then by removal time.
  Task<Result<std::vector<TrashItem>>> scan_entries(bool holds_entries);

  // These refer to the last scan. A directory has no path, and may be outside the selection.
  [[nodiscard]] const TrashItem* find_removed_directory(ObjectId id) const;
  [[nodiscard]] std::optional<Timestamp> get_expired_time() const { return expired_time_; }
  [[nodiscard]] const SealedDirectories& get_sealed_directories() const { return sealed_; }
  // Returns the existing directory for which `path` stands because its own path is too long. Such a
  // path is that of an ancestor, followed by "/#" and the id.
  [[nodiscard]] std::optional<ObjectId> find_unnamed_directory(const std::string& path) const;

 private:
  using Items = std::vector<TrashItem>;
  // The way from a directory to its anchor. An anchor has no `directory`.
  struct Ancestry {
    ObjectId anchor{};
    const TrashItem* directory = nullptr;
    const Ancestry* parent = nullptr;
    std::size_t path_length = 0;  // From the anchor.
    std::string path_prefix{};    // Of that path. It suffices to compare it with the selection.
    std::optional<Timestamp> sealed_tree_time{};  // The removal of the highest sealed ancestor.
    bool has_linked_directory = false;
  };

  [[nodiscard]] Call start_call() const { return session_.start_call(context_); }
  Task<void> renew_partition_holds(GroupId partition);
  Task<Result<void>> scan_partitions(proto::ListTrashRequest request);
  Task<Result<void>> scan_partition(GroupId partition, proto::ListTrashRequest request);
  Task<Result<void>> select_items(Items items);
  Task<Result<void>> resolve_anchors(const Items& items);
  Task<Result<void>> add_anchor(ObjectId id, Result<std::string> path);
  // For a directory without a path: adds it and its ancestors below the top of their removed sealed
  // tree to `interior_directories_`.
  Task<Result<void>> read_interior_directories(ObjectId directory);
  Task<Result<void>> fetch_current_map();
  // Also checks the ancestors of `directory`.
  Task<Result<void>> check_searchable(ObjectId directory);
  Task<Result<std::string>> abbreviate_path(ObjectId directory);
  // The result is valid until the next suspension.
  const Ancestry& trace_ancestry(ObjectId directory);
  void add_if_selected(TrashItem item, const std::string& anchor_path, const Ancestry& ancestry);

  Session& session_;
  const Context context_;
  TrashSelection selection_;
  proto::ListTrashRequest base_request_;
  std::map<ObjectId, TrashItem> directories_;
  // The directories of removed sealed trees that the servers have yet to move to the trash. Each
  // has only its id, parent and name. They join `directories_` before the next selection.
  std::map<ObjectId, TrashItem> interior_directories_;
  std::map<ObjectId, Ancestry> ancestries_;  // Follows from `directories_`.
  // By directory whose path is too long: the path of its nearest ancestor that has one.
  std::map<ObjectId, std::string> long_path_prefixes_;
  std::map<std::string, ObjectId> unnamed_directories_;
  SealedDirectories sealed_;
  // Error::kStale for a removed directory, and another error if nothing below it is selected.
  std::map<ObjectId, Result<std::string>> anchor_paths_;
  std::set<ObjectId> searchable_directories_;
  bool has_new_stale_anchor_ = false;
  Items items_with_stale_anchor_;
  Items selected_items_;
  std::optional<Timestamp> expired_time_;
};

}  // namespace tetherfs::client
