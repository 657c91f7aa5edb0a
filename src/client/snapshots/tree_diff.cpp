#include "client/snapshots/tree_diff.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <ranges>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

namespace tetherfs::client {
namespace {

// The partitions that are read, or the directories that are listed, in one round.
constexpr std::size_t kMaxRoundWidth = 64;

class TreeComparison {
 public:
  TreeComparison(SnapshotObjectReader& reader, SnapshotTree old_tree, SnapshotTree new_tree,
                 std::uint64_t& read_count)
      : reader_(reader),
        sides_{Side{std::move(old_tree), &ComparedObject::before},
               Side{std::move(new_tree), &ComparedObject::after}},
        read_count_(read_count) {}

  Task<Result<std::vector<ComparedObject>>> compare_objects() {
    std::vector<ObjectId> tops;
    for (const Side& side : sides_) {
      if (side.tree.top) tops.push_back(*side.tree.top);
    }
    Result<void> status = co_await add_objects(std::move(tops));
    if (status) status = co_await add_changed_objects();
    if (status) status = co_await add_unlisted_entries();
    if (!status) co_return status.error();
    std::vector<ComparedObject> objects;
    for (auto& [id, object] : objects_) {
      if (is_in_any_tree(object)) objects.push_back(std::move(object));
    }
    std::ranges::sort(objects, {}, &ComparedObject::id);
    co_return objects;
  }

 private:
  struct Side {
    SnapshotTree tree;
    TreeObject ComparedObject::* object = nullptr;
    // Empty for a directory outside the tree.
    absl::flat_hash_map<ObjectId, std::optional<std::string>> directory_paths{};
  };

  struct Cursor {
    GroupId partition{};
    proto::ListChangedObjectsRequest request{};
    bool is_finished = false;
  };

  static bool is_in_any_tree(const ComparedObject& object) {
    return !object.before.names.empty() || !object.after.names.empty();
  }

  [[nodiscard]] std::vector<Cursor> make_cursors() const {
    const auto [smaller, larger] = std::ranges::minmax(
        {&sides_[0].tree.snapshot, &sides_[1].tree.snapshot}, {},
        [](const proto::TreeSnapshot* snapshot) { return snapshot->partition_count(); });
    std::vector<Cursor> cursors;
    for (std::uint32_t partition = 0; partition < larger->partition_count(); ++partition) {
      Cursor& cursor = cursors.emplace_back(Cursor{GroupId{partition}});
      if (partition < smaller->partition_count()) cursor.request.set_old_snapshot(smaller->id());
      cursor.request.set_new_snapshot(larger->id());
    }
    return cursors;
  }

  Task<Result<void>> add_changed_objects() {
    for (std::vector cursors = make_cursors(); !cursors.empty();
         std::erase_if(cursors, [](const Cursor& cursor) { return cursor.is_finished; })) {
      std::vector<ObjectId> ids;
      auto status = co_await reader_.get_workers().run_jobs(
          std::min(cursors.size(), kMaxRoundWidth),
          [&](std::size_t index) { return read_page(cursors[index], ids); });
      if (status) status = co_await add_objects(std::move(ids));
      if (!status) co_return status;
    }
    co_return {};
  }

  Task<Result<void>> read_page(Cursor& cursor, std::vector<ObjectId>& ids) {
    const auto page = co_await reader_.get_reader().list_changed_objects(
        reader_.get_context(), cursor.partition, cursor.request);
    if (!page) co_return page.error();
    for (const std::uint64_t id : page->objects()) ids.push_back(ObjectId{id});
    cursor.request.set_first_number(page->next_number());
    cursor.is_finished = page->next_number() == 0;
    co_return {};
  }

  // The entries of a directory that has entered or left the tree need not have changed.
  Task<Result<void>> add_unlisted_entries() {
    while (!unlisted_directories_.empty()) {
      const std::size_t count = std::min(unlisted_directories_.size(), kMaxRoundWidth);
      const std::size_t first_index = unlisted_directories_.size() - count;
      std::vector<ObjectId> ids;
      auto status = co_await reader_.get_workers().run_jobs(count, [&](std::size_t index) {
        return list_directory(unlisted_directories_[first_index + index], ids);
      });
      unlisted_directories_.resize(first_index);
      if (status) status = co_await add_objects(std::move(ids));
      if (!status) co_return status;
    }
    co_return {};
  }

  Task<Result<void>> list_directory(SnapshotObject directory, std::vector<ObjectId>& ids) {
    const auto entries = co_await reader_.list_entries(directory);
    if (!entries) co_return entries.error();
    for (const DirectoryEntry& entry : *entries) ids.push_back(entry.id);
    co_return {};
  }

  // Reads the objects and their ancestors. Of those outside both trees, it keeps the directories.
  Task<Result<void>> add_objects(std::vector<ObjectId> ids) {
    std::vector<ObjectId> added_ids;
    while (true) {
      std::erase_if(ids, [&](ObjectId id) { return !objects_.try_emplace(id).second; });
      if (ids.empty()) break;
      std::vector<ObjectId> parents;
      const auto status = co_await reader_.get_workers().run_jobs(
          sides_.size(),
          [&](std::size_t index) { return read_objects(sides_[index], ids, parents); });
      if (!status) co_return status;
      read_count_ += ids.size();
      std::ranges::copy(ids, std::back_inserter(added_ids));
      ids = std::move(parents);
    }
    for (const ObjectId id : added_ids) resolve_names(objects_.at(id));
    for (const ObjectId id : added_ids) {
      const ComparedObject& object = objects_.at(id);
      const auto& version = object.before.version ? object.before.version : object.after.version;
      if (version && !version->is_directory() && !is_in_any_tree(object)) objects_.erase(id);
    }
    co_return {};
  }

  Task<Result<void>> read_objects(const Side& side, const std::vector<ObjectId>& ids,
                                  std::vector<ObjectId>& parents) {
    auto versions = co_await reader_.fetch_objects(side.tree.snapshot, ids);
    if (!versions) co_return versions.error();
    for (std::size_t index = 0; index < ids.size(); ++index) {
      ComparedObject& object = objects_.at(ids[index]);
      object.id = ids[index];
      const auto& version = (object.*side.object).version = std::move((*versions)[index]);
      if (!version || object.id == side.tree.top) continue;
      for (const ObjectLink& link : version->links) parents.push_back(link.directory);
    }
    co_return {};
  }

  void resolve_names(ComparedObject& object) {
    for (Side& side : sides_) {
      auto& [version, names] = object.*side.object;
      if (!version) continue;
      if (object.id == side.tree.top) {
        names.emplace_back();
        continue;
      }
      for (const ObjectLink& link : version->links) {
        if (const auto& path = resolve_directory(side, link.directory))
          names.push_back({link, *path + "/" + link.name});
      }
      std::ranges::sort(names, {}, &TreeName::link);
    }
    if (object.before.names.empty() == object.after.names.empty()) return;
    const Side& side = sides_[object.before.names.empty() ? 1 : 0];
    const std::optional<ObjectVersion>& version = (object.*side.object).version;
    if (version && version->is_directory() && version->attributes.size > 0)
      unlisted_directories_.push_back({side.tree.snapshot.id(), object.id});
  }

  // The result is valid until the next call.
  const std::optional<std::string>& resolve_directory(Side& side, ObjectId directory) {
    std::vector<std::pair<ObjectId, const std::string*>> unresolved_names;
    ObjectId id = directory;
    while (side.directory_paths.try_emplace(id).second) {
      if (id == side.tree.top) {
        side.directory_paths[id].emplace();
        break;
      }
      const std::optional<ObjectVersion>& version = (objects_.at(id).*side.object).version;
      if (!version || version->links.empty()) break;
      unresolved_names.emplace_back(id, &version->links[0].name);
      id = version->links[0].directory;
    }
    if (const std::optional<std::string>& known_path = side.directory_paths[id];
        known_path && !unresolved_names.empty()) {
      std::string path = *known_path;
      for (const auto& [child, name] : std::views::reverse(unresolved_names))
        side.directory_paths[child] = path.append("/").append(*name);
    }
    return side.directory_paths[directory];
  }

  SnapshotObjectReader& reader_;
  std::array<Side, 2> sides_;
  std::uint64_t& read_count_;
  absl::node_hash_map<ObjectId, ComparedObject> objects_;
  std::vector<SnapshotObject> unlisted_directories_;
};

std::vector<TreeName> subtract_names(const std::vector<TreeName>& names,
                                     const std::vector<TreeName>& omitted_names) {
  std::vector<TreeName> result;
  std::ranges::set_difference(names, omitted_names, std::back_inserter(result), {}, &TreeName::link,
                              &TreeName::link);
  return result;
}

bool is_modified(const ObjectVersion& before, const ObjectVersion& after) {
  const Attributes& old_attributes = before.attributes;
  const Attributes& new_attributes = after.attributes;
  if (old_attributes.mode != new_attributes.mode || old_attributes.uid != new_attributes.uid ||
      old_attributes.gid != new_attributes.gid || before.xattrs != after.xattrs) {
    return true;
  }
  if (after.is_directory()) return false;
  return old_attributes.modification_time != new_attributes.modification_time ||
         !has_same_content(old_attributes, new_attributes);
}

}  // namespace

bool has_same_content(const Attributes& before, const Attributes& after) {
  return after.type != ObjectType::kFile ||
         (before.size == after.size && before.content_version == after.content_version);
}

std::vector<TreeName> ComparedObject::list_removed_names() const {
  return subtract_names(before.names, after.names);
}

std::vector<TreeName> ComparedObject::list_added_names() const {
  return subtract_names(after.names, before.names);
}

std::vector<TreeName> ComparedObject::list_kept_names() const {
  return subtract_names(after.names, list_added_names());
}

Task<Result<std::vector<ComparedObject>>> compare_trees(SnapshotObjectReader& reader,
                                                        SnapshotTree old_tree,
                                                        SnapshotTree new_tree,
                                                        std::uint64_t& read_count) {
  TreeComparison comparison(reader, std::move(old_tree), std::move(new_tree), read_count);
  co_return co_await comparison.compare_objects();
}

std::vector<TreeChange> list_changes(const std::vector<ComparedObject>& objects) {
  using Kind = TreeChange::Kind;
  std::vector<TreeChange> changes;
  for (const ComparedObject& object : objects) {
    const std::vector removed_names = object.list_removed_names();
    const std::vector added_names = object.list_added_names();
    std::vector modified_names = object.list_kept_names();
    const std::size_t moved_count = std::min(removed_names.size(), added_names.size());
    for (std::size_t index = 0; index < moved_count; ++index) {
      changes.push_back({added_names[index].path, Kind::kMoved, removed_names[index].path});
      modified_names.push_back(added_names[index]);
    }
    for (const TreeName& name : std::span(removed_names).subspan(moved_count))
      changes.push_back({name.path, Kind::kRemoved});
    for (const TreeName& name : std::span(added_names).subspan(moved_count))
      changes.push_back({name.path, Kind::kAdded});
    if (object.before.version && object.after.version &&
        is_modified(*object.before.version, *object.after.version)) {
      for (const TreeName& name : modified_names) changes.push_back({name.path, Kind::kModified});
    }
  }
  std::ranges::sort(changes);
  return changes;
}

}  // namespace tetherfs::client
