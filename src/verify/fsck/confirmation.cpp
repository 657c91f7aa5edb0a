#include "verify/fsck/confirmation.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include <fmt/format.h>

#include "verify/fsck/object_records.h"
#include "verify/history_format.h"

namespace tetherfs::verify {
namespace {

// Concurrent renames can make one walk of a valid tree miss the root.
constexpr int kMaxWalkCount = 8;

// Includes the change time, and the allocated bytes, which only decrease while that is constant.
// Empty for an absent object, which stays absent: a read of an id waits
// for the transaction that creates it, and no id is issued twice.
using Version = std::optional<Attributes>;

Task<void> read_version(ClusterReader& reader, ObjectId object, Version& version) {
  version = co_await reader.get_attributes(object);
}

// Such a directory keeps its entries until its leader has purged them.
bool is_removed_sealed_tree(const Version& directory) {
  return directory && directory->is_sealed && directory->link_count == 0;
}

Task<void> judge_seal(ClusterReader& reader, ObjectId id, FsckReport& report) {
  const Version object = co_await reader.get_attributes(id);
  if (!object || object->is_sealed || object->link_count == 0) co_return;
  report.defects.push_back(
      {DefectKind::kUnsealedEntry, id,
       "is in a sealed directory, but is not sealed; run `tetherfs fs seal` on it"});
}

// Reads the parent of `child` between two reads of `child`.
Task<void> judge_project(ClusterReader& reader, ObjectId child, FsckReport& report) {
  const auto before = co_await reader.get_project(child);
  if (!before || before->is_retag_pending() || before->tag().is_root() ||
      before->tag().parent() == 0) {
    co_return;
  }
  const ObjectId parent_id{before->tag().parent()};
  const auto parent = co_await reader.get_project(parent_id);
  if (!parent || parent->is_retag_pending() || parent->tag().project() == before->tag().project()) {
    co_return;
  }
  // The entries of a removed sealed tree have no path, and only await their purge.
  if (is_removed_sealed_tree(co_await reader.get_attributes(parent_id))) co_return;
  const auto get_version = [](const proto::GetProjectReply& reply) {
    return std::tuple(reply.retag_count(), reply.link_version(), reply.is_retag_pending());
  };
  const auto after = co_await reader.get_project(child);
  if (!after || get_version(*after) != get_version(*before)) {
    ++report.changed_count;
    co_return;
  }
  report.defects.push_back(
      {DefectKind::kWrongProject, child,
       fmt::format("it has project {}, but its parent {} has project {}", before->tag().project(),
                   format_id(parent_id), parent->tag().project())});
}

// A transaction that had committed before the object's first read may still have been pending in a
// directory's partition during the scan. A lookup waits for it.
Task<void> refresh_naming_entries(ClusterReader& reader, ObjectId id, ObjectRecords& records) {
  std::set<EntryName> names = records.links;
  for (const auto& [name, type] : records.naming_entries) names.insert(name);
  const auto scanned_entries = std::exchange(records.naming_entries, {});
  for (const EntryName& name : names) {
    const auto entry = co_await reader.lookup_entry(name.directory, name.name);
    if (entry && entry->id == id) records.naming_entries[name] = entry->type;
    if (entry || !records.attributes || !records.attributes->is_sealed ||
        !scanned_entries.contains(name))
      continue;
    if (is_removed_sealed_tree(co_await reader.get_attributes(name.directory)))
      records.naming_entries[name] = scanned_entries.at(name);
  }
}

// For a directory whose attributes change. Reports each entry in another directory than its parent.
// A cycle of entries has one, unless the parent links form the same cycle.
Task<void> judge_directory_names(ClusterReader& reader, ObjectId id, ObjectRecords& records,
                                 FsckReport& report) {
  const std::optional<DirectoryLink> link = co_await reader.get_parent(id);
  if (!link || !link->version) co_return;
  co_await refresh_naming_entries(reader, id, records);
  if (co_await reader.get_parent(id) != link || reader.has_failed()) co_return;
  for (const auto& [name, type] : records.naming_entries) {
    if (id == kRootId || name.directory != link->parent) {
      report.defects.push_back(make_missing_link_defect(id, name));
    }
  }
}

Task<void> judge_object(ClusterReader& reader, ObjectId id, const Version& before,
                        ObjectRecords& records, FsckReport& report) {
  bool is_unchanged = records.attributes == before && !records.extent_findings.is_newer;
  if (is_unchanged) {
    co_await refresh_naming_entries(reader, id, records);
    is_unchanged = co_await reader.get_attributes(id) == before;
  }
  if (reader.has_failed()) co_return;
  if (is_unchanged) {
    std::ranges::move(find_defects(id, records), std::back_inserter(report.defects));
  } else {
    ++report.changed_count;
    if (before && before->type == ObjectType::kDirectory) {
      co_await judge_directory_names(reader, id, records, report);
    }
  }
}

struct Ancestor {
  Version attributes;
  std::optional<DirectoryLink> link;  // Read after `attributes`.
};

Task<bool> is_link_unchanged(ClusterReader& reader, ObjectId id, const Ancestor& ancestor) {
  if (ancestor.link && ancestor.link->version) {
    co_return co_await reader.get_parent(id) == ancestor.link;
  }
  co_return co_await reader.get_attributes(id) == ancestor.attributes;
}

// Returns false if the walk from `start` missed the root, but one of its links may have changed.
Task<bool> try_judge_ancestry(ClusterReader& reader, ObjectId start, FsckReport& report) {
  std::map<ObjectId, Ancestor> ancestors;
  std::optional<ObjectId> directory = start;
  ObjectId last_directory = start;
  while (directory && !ancestors.contains(*directory)) {
    if (directory == kRootId) co_return true;
    last_directory = *directory;
    Ancestor& ancestor = ancestors[last_directory];
    ancestor.attributes = co_await reader.get_attributes(last_directory);
    ancestor.link = co_await reader.get_parent(last_directory);
    directory = ancestor.link ? std::optional(ancestor.link->parent) : std::nullopt;
  }
  const Version& attributes = ancestors[start].attributes;
  if (!attributes || attributes->link_count == 0) co_return true;
  if (is_removed_sealed_tree(co_await reader.get_attributes(last_directory))) co_return true;
  // If no link has changed since it was read, all links held at one instant.
  for (const auto& [id, ancestor] : ancestors) {
    if (!co_await is_link_unchanged(reader, id, ancestor)) co_return false;
  }
  if (reader.has_failed()) co_return true;
  report.defects.push_back(
      {DefectKind::kUnreachableDirectory, start,
       directory ? fmt::format("its parent links form a cycle through {}", format_id(*directory))
                 : fmt::format("its parent links end at {}", format_id(last_directory))});
  co_return true;
}

Task<void> judge_ancestry(ClusterReader& reader, ObjectId start, FsckReport& report) {
  for (int walk = 0; walk < kMaxWalkCount; ++walk) {
    if (co_await try_judge_ancestry(reader, start, report)) co_return;
  }
  report.has_unconfirmed_cycle = true;
}

}  // namespace

Task<void> confirm_object_defects(ClusterReader& reader, std::vector<ObjectId> suspects,
                                  FsckReport& report) {
  if (suspects.empty()) co_return;
  std::vector<Version> versions(suspects.size());
  co_await reader.run_concurrently(suspects.size(), [&](std::size_t index) {
    return read_version(reader, suspects[index], versions[index]);
  });
  if (reader.has_failed()) co_return;
  std::map<ObjectId, ObjectRecords> records = co_await collect_records(reader, suspects);
  co_await reader.run_concurrently(suspects.size(), [&](std::size_t index) {
    return judge_object(reader, suspects[index], versions[index], records[suspects[index]], report);
  });
}

Task<void> confirm_seals(ClusterReader& reader, std::vector<ObjectId> objects, FsckReport& report) {
  co_await reader.run_concurrently(objects.size(), [&](std::size_t index) {
    return judge_seal(reader, objects[index], report);
  });
}

Task<void> confirm_projects(ClusterReader& reader, std::vector<ObjectId> objects,
                            FsckReport& report) {
  co_await reader.run_concurrently(objects.size(), [&](std::size_t index) {
    return judge_project(reader, objects[index], report);
  });
}

Task<void> confirm_unreachable_directories(ClusterReader& reader, std::vector<ObjectId> suspects,
                                           FsckReport& report) {
  co_await reader.run_concurrently(suspects.size(), [&](std::size_t index) {
    return judge_ancestry(reader, suspects[index], report);
  });
}

}  // namespace tetherfs::verify
