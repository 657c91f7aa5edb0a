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
  TrashScanner(Session& session, Context context, TrashSelection selection);

  // Call once, before the next two.
  Task<Result<void>> select_projects();
  // Keeps the selected entries from expiring, until the Task is destroyed.
  Task<void> renew_holds();
  // Returns the items, ordered by path and then by removal time.
  Task<Result<std::vector<TrashItem>>> scan_entries(bool holds_entries);

  // Both refer to the last scan. A directory has no path, and may be outside the selection.
  [[nodiscard]] const TrashItem* find_removed_directory(ObjectId id) const;
  [[nodiscard]] std::optional<Timestamp> get_expired_time() const { return expired_time_; }

 private:
  using Items = std::vector<TrashItem>;
  struct Ancestry {
    ObjectId anchor{};
    std::string relative_path;
    Timestamp removal_time;  // For the interior of a sealed tree, that of the tree.
  };

  [[nodiscard]] Call start_call() const { return session_.start_call(context_); }
  Task<void> renew_partition_holds(GroupId partition);
  Task<Result<void>> scan_partitions(proto::ListTrashRequest request);
  Task<Result<void>> scan_partition(GroupId partition, proto::ListTrashRequest request);
  Task<Result<void>> select_items(Items items);
  Task<Result<void>> resolve_anchors(const Items& items);
  Task<Result<void>> add_anchor(ObjectId id, Result<std::string> path);
  // Also checks the ancestors of `directory`.
  Task<Result<void>> check_searchable(ObjectId directory);
  [[nodiscard]] Ancestry trace_ancestry(const TrashItem& item) const;
  void add_if_selected(TrashItem item, const std::string& anchor_path, const Ancestry& ancestry);

  Session& session_;
  const Context context_;
  TrashSelection selection_;
  proto::ListTrashRequest base_request_;
  std::map<ObjectId, TrashItem> directories_;
  // Error::kStale for a removed directory, and another error if nothing below it is selected.
  std::map<ObjectId, Result<std::string>> anchor_paths_;
  std::set<ObjectId> searchable_directories_;
  bool has_new_stale_anchor_ = false;
  Items items_with_stale_anchor_;
  Items selected_items_;
  std::optional<Timestamp> expired_time_;
};

}  // namespace tetherfs::client
