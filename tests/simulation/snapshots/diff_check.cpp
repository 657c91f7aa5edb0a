#include "simulation/snapshots/diff_check.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace tetherfs::simulation {
namespace {

using Kind = client::TreeChange::Kind;
using Lines = std::multiset<std::string>;

struct WalkedObject {
  std::map<client::ObjectLink, std::string> paths;
  std::string state;  // Everything whose change is a modification.
};

using WalkedTree = std::map<ObjectId, WalkedObject>;

// Uses only the queries of a mount.
Task<Result<void>> walk_object(client::SnapshotObjectReader& objects, client::SnapshotObject object,
                               client::ObjectLink link, std::string path, WalkedTree& tree) {
  client::TreeSnapshotReader& reader = objects.get_reader();
  const Context& context = objects.get_context();
  const auto attributes = co_await reader.get_attributes(context, object);
  if (!attributes) co_return attributes.error();
  const auto xattr_names = co_await reader.list_xattrs(context, object);
  if (!xattr_names) co_return xattr_names.error();
  WalkedObject& walked = tree[object.id];
  walked.paths[link] = path;
  walked.state = fmt::format("{} {} {}", attributes->mode, attributes->uid, attributes->gid);
  for (const std::string& name : *xattr_names) {
    const auto value = co_await reader.get_xattr(context, object, name);
    if (!value) co_return value.error();
    walked.state += fmt::format(" {}={}", name, *value);
  }
  if (attributes->type != ObjectType::kDirectory) {
    walked.state += fmt::format(
        " {} {} {}", attributes->size, attributes->modification_time.time_since_epoch().count(),
        attributes->type == ObjectType::kFile ? attributes->content_version : 0);
    co_return {};
  }
  const auto entries = co_await objects.list_entries(object);
  if (!entries) co_return entries.error();
  for (const DirectoryEntry& entry : *entries) {
    const auto status =
        co_await walk_object(objects, {object.snapshot, entry.id}, {object.id, entry.name},
                             path + "/" + entry.name, tree);
    if (!status) co_return status;
  }
  co_return {};
}

// Which old and new names of a file form a move is arbitrary, so a move is a pair of lines.
Lines compare_walks(WalkedTree old_tree, WalkedTree new_tree) {
  for (const auto& [id, object] : old_tree) new_tree.try_emplace(id);
  Lines lines;
  for (const auto& [id, after] : new_tree) {
    const WalkedObject& before = old_tree[id];
    std::size_t removed_count = 0;
    for (const auto& [link, path] : before.paths) {
      if (after.paths.contains(link)) continue;
      lines.insert("old " + path);
      ++removed_count;
    }
    for (const auto& [link, path] : after.paths) {
      const bool is_kept = before.paths.contains(link);
      const bool is_moved = !is_kept && removed_count > 0;
      if (!is_kept) lines.insert((is_moved ? "moved " : "added ") + path);
      if (is_moved) --removed_count;
      if ((is_kept || is_moved) && before.state != after.state) lines.insert("modified " + path);
    }
  }
  return lines;
}

Lines format_changes(const std::vector<client::TreeChange>& changes) {
  Lines lines;
  for (const auto& [path, kind, old_path] : changes) {
    if (kind == Kind::kRemoved) lines.insert("old " + path);
    if (kind == Kind::kAdded) lines.insert("added " + path);
    if (kind == Kind::kMoved) lines.insert({"old " + old_path, "moved " + path});
    if (kind == Kind::kModified) lines.insert("modified " + path);
  }
  return lines;
}

Task<Result<WalkedTree>> walk_tree(client::SnapshotObjectReader& objects,
                                   const client::SnapshotTree& tree) {
  WalkedTree walked;
  if (!tree.top) co_return walked;
  const auto status =
      co_await walk_object(objects, {tree.snapshot.id(), *tree.top}, {}, "", walked);
  if (!status) co_return status.error();
  co_return walked;
}

}  // namespace

Task<Result<std::string>> check_diff(client::SnapshotObjectReader& objects,
                                     client::SnapshotTree old_tree, client::SnapshotTree new_tree) {
  std::uint64_t read_count = 0;
  const auto compared = co_await client::compare_trees(objects, old_tree, new_tree, read_count);
  if (!compared) co_return compared.error();
  auto old_walk = co_await walk_tree(objects, old_tree);
  if (!old_walk) co_return old_walk.error();
  auto new_walk = co_await walk_tree(objects, new_tree);
  if (!new_walk) co_return new_walk.error();
  const Lines actual = format_changes(client::list_changes(*compared));
  const Lines expected = compare_walks(std::move(*old_walk), std::move(*new_walk));
  if (actual == expected) co_return std::string();
  std::vector<std::string> missing;
  std::vector<std::string> unexpected;
  std::ranges::set_difference(expected, actual, std::back_inserter(missing));
  std::ranges::set_difference(actual, expected, std::back_inserter(unexpected));
  co_return fmt::format("missing {}, unexpected {}", missing, unexpected);
}

}  // namespace tetherfs::simulation
