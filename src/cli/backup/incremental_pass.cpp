#include "cli/backup/incremental_pass.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include <fmt/core.h>

#include "cli/backup/object_copier.h"

namespace tetherfs::cli {
namespace {

using client::ComparedObject;
using client::ObjectVersion;
using client::TreeName;

struct NameChange {
  std::string path;
  std::string staging_path;  // Empty if the name is removed or created.
  bool keeps_name = false;   // Until apply_changes replaces the file.
};

// The two objects of a directory entry that both trees have.
struct Replacement {
  const ObjectVersion* old_version = nullptr;
  const ObjectVersion* new_version = nullptr;
  std::string common_path{};  // Empty if the entry's path differs between the trees.

  [[nodiscard]] bool is_atomic() const {
    return !old_version->is_directory() && !new_version->is_directory();
  }
};

using Replacements = std::map<client::ObjectLink, Replacement>;

using ChangesByDepth = std::map<std::ptrdiff_t, std::vector<NameChange>>;

std::string make_data_path(const TreeName& name) { return std::string(kDataDirectory) + name.path; }

std::string make_staging_path(ObjectId id) {
  return fmt::format("{}/{:x}", kStagingDirectory, to_underlying(id));
}

// Returns whether the first removed name of `object` moves to the staging directory.
bool is_staged(const ComparedObject& object) {
  return !object.before.names.empty() && !object.after.names.empty() &&
         object.list_kept_names().empty();
}

Replacements find_replacements(const std::vector<ComparedObject>& objects) {
  Replacements replacements;
  for (const ComparedObject& object : objects) {
    if (!object.before.version) continue;
    for (const TreeName& name : object.list_removed_names())
      replacements[name.link] = {.old_version = &*object.before.version, .common_path = name.path};
  }
  for (const ComparedObject& object : objects) {
    if (!object.after.version) continue;
    for (const TreeName& name : object.list_added_names()) {
      const auto entry = replacements.find(name.link);
      if (entry == replacements.end()) continue;
      entry->second.new_version = &*object.after.version;
      if (entry->second.common_path != name.path) entry->second.common_path.clear();
    }
  }
  std::erase_if(replacements,
                [](const auto& entry) { return entry.second.new_version == nullptr; });
  return replacements;
}

// Starts with the top, whose path is empty.
std::vector<std::string> list_ancestors(const std::string& path) {
  std::vector<std::string> ancestors;
  for (std::size_t length = 0; length != std::string::npos; length = path.find('/', length + 1))
    ancestors.push_back(path.substr(0, length));
  return ancestors;
}

// Returns whether ContentCheck::kSizeAndTime may accept a copy of `other` for `attributes`.
bool is_indistinguishable(const Attributes& attributes, const Attributes& other) {
  return attributes.type == other.type &&
         (attributes.type != ObjectType::kFile ||
          (attributes.size == other.size &&
           attributes.modification_time == other.modification_time));
}

void add_change(ChangesByDepth& changes, const TreeName& name, std::string staging_path,
                bool keeps_name = false) {
  changes[std::ranges::count(name.path, '/')].push_back(
      {make_data_path(name), std::move(staging_path), keeps_name});
}

Task<void> run_changes(BackupJob& job, const std::vector<NameChange>& changes,
                       std::function<void(const NameChange&)> apply_change) {
  co_await job.run_for_entries(changes.size(), [&](std::size_t index) {
    return job.isolate_failure(changes[index].path,
                               job.run_blocking([&, index] { apply_change(changes[index]); }));
  });
}

Task<void> attach_directories(BackupJob& job, const std::vector<ComparedObject>& objects) {
  ChangesByDepth changes;
  for (const ComparedObject& object : objects) {
    if (!object.after.version || !object.after.version->is_directory()) continue;
    for (const TreeName& name : object.list_added_names())
      add_change(changes, name, is_staged(object) ? make_staging_path(object.id) : "");
  }
  for (const auto& [depth, level] : changes) {
    co_await run_changes(job, level, [&](const NameChange& change) {
      if (change.staging_path.empty()) return job.get_target().create_directory(change.path);
      job.get_target().move_entry(change.staging_path, change.path);
    });
  }
}

Task<void> update_file(ObjectCopier& copier, const ComparedObject& object,
                       const ObjectVersion& version, const Replacements& replacements,
                       bool is_repeated) {
  ObjectCopier::Paths paths;
  std::ranges::transform(object.after.names, std::back_inserter(paths), make_data_path);
  const Attributes& attributes = version.attributes;
  const Attributes* old_attributes = object.before.version && !object.before.names.empty()
                                         ? &object.before.version->attributes
                                         : nullptr;
  ObjectCopier::Paths candidates;
  if (old_attributes != nullptr && client::has_same_content(*old_attributes, attributes)) {
    if (is_staged(object)) candidates.push_back(make_staging_path(object.id));
    std::ranges::transform(object.list_kept_names(), std::back_inserter(candidates),
                           make_data_path);
    co_return co_await copier.update_file(version, paths, candidates, ContentCheck::kSize);
  }
  if (const auto entry = replacements.find(object.after.names[0].link); entry != replacements.end())
    old_attributes = &entry->second.old_version->attributes;
  const bool resembles_old_copy =
      old_attributes != nullptr && is_indistinguishable(attributes, *old_attributes);
  if (is_repeated && !resembles_old_copy) candidates.push_back(paths[0]);
  co_await copier.update_file(version, paths, candidates, ContentCheck::kSizeAndTime);
}

bool has_changed(const ComparedObject& object) {
  return !object.before.version || !object.after.version ||
         object.before.version->attributes != object.after.version->attributes ||
         object.before.version->xattrs != object.after.version->xattrs ||
         !object.list_added_names().empty();
}

}  // namespace

Task<void> preserve_replaced_trees(BackupJob& job, const std::vector<ComparedObject>& objects) {
  std::set<std::string> paths;
  for (const auto& [link, replacement] : find_replacements(objects)) {
    if (!replacement.is_atomic() && !replacement.common_path.empty())
      paths.insert(replacement.common_path);
  }
  std::vector<std::string> tops;
  std::set<std::string> ancestors;
  for (const std::string& path : paths) {
    const std::vector path_ancestors = list_ancestors(path);
    if (std::ranges::any_of(path_ancestors,
                            [&](const auto& ancestor) { return paths.contains(ancestor); }))
      continue;
    tops.push_back(path);
    ancestors.insert(path_ancestors.begin(), path_ancestors.end());
  }
  const TargetDirectory& target = job.get_target();
  const std::string data(kDataDirectory);
  const std::string previous(kPreviousDirectory);
  co_await job.isolate_failure(previous, job.run_blocking([&] {
    target.remove_entry(previous);
    for (const std::string& path : ancestors) target.create_directory(previous + path);
  }));
  co_await job.run_for_entries(tops.size(), [&](std::size_t index) {
    return job.isolate_failure(data + tops[index], job.run_blocking([&, index] {
      target.link_tree(data + tops[index], previous + tops[index]);
    }));
  });
  co_await job.isolate_failure(previous, job.run_blocking([&] {
    for (const std::string& path : ancestors) target.clone_attributes(data + path, previous + path);
  }));
}

Task<void> detach_old_names(BackupJob& job, const std::vector<ComparedObject>& objects) {
  const Replacements replacements = find_replacements(objects);
  ChangesByDepth changes;
  for (const ComparedObject& object : objects) {
    std::string staging_path = is_staged(object) ? make_staging_path(object.id) : "";
    for (const TreeName& name : object.list_removed_names()) {
      const auto entry = replacements.find(name.link);
      const bool keeps_name = entry != replacements.end() && entry->second.is_atomic();
      if (!keeps_name || !staging_path.empty())
        add_change(changes, name, std::exchange(staging_path, ""), keeps_name);
    }
  }
  for (const auto& [depth, level] : std::views::reverse(changes)) {
    co_await run_changes(job, level, [&](const NameChange& change) {
      if (change.staging_path.empty()) return job.get_target().remove_entry(change.path);
      if (change.keeps_name) return job.get_target().link_tree(change.path, change.staging_path);
      job.get_target().move_entry(change.path, change.staging_path);
    });
    job.get_counters().entry_count += std::ranges::count(level, "", &NameChange::staging_path);
  }
}

Task<void> apply_changes(BackupJob& job, const proto::TreeSnapshot& snapshot,
                         const std::vector<ComparedObject>& objects, bool is_repeated) {
  co_await attach_directories(job, objects);
  ObjectCopier copier(job, snapshot);
  std::vector<const ComparedObject*> files;
  std::vector<const ComparedObject*> directories;
  for (const ComparedObject& object : objects) {
    if (!object.after.version || object.after.names.empty()) continue;
    // An unchanged directory also gets a new time when a file in it is replaced.
    if (object.after.version->is_directory()) {
      directories.push_back(&object);
    } else if (has_changed(object)) {
      files.push_back(&object);
    }
  }
  // A moved file has no name until it is updated, so it does not wait for the new content of
  // others.
  std::ranges::partition(files, [](const ComparedObject* file) { return is_staged(*file); });
  const Replacements replacements = find_replacements(objects);
  co_await job.run_for_entries(files.size(), [&](std::size_t index) {
    const auto& [version, names] = files[index]->after;
    return job.isolate_failure(
        make_data_path(names[0]),
        update_file(copier, *files[index], *version, replacements, is_repeated));
  });
  co_await job.run_for_entries(directories.size(), [&](std::size_t index) {
    const auto& [version, names] = directories[index]->after;
    return job.isolate_failure(make_data_path(names[0]),
                               copier.update_directory(*version, make_data_path(names[0])));
  });
}

}  // namespace tetherfs::cli
