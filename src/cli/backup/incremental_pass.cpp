#include "cli/backup/incremental_pass.h"

#include <algorithm>
#include <map>
#include <ranges>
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
};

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

void add_change(ChangesByDepth& changes, const TreeName& name, std::string staging_path) {
  changes[std::ranges::count(name.path, '/')].push_back(
      {make_data_path(name), std::move(staging_path)});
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
                       const ObjectVersion& version, bool is_repeated) {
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
  const bool resembles_old_copy = old_attributes != nullptr &&
                                  old_attributes->size == attributes.size &&
                                  old_attributes->modification_time == attributes.modification_time;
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

Task<void> detach_old_names(BackupJob& job, const std::vector<ComparedObject>& objects) {
  ChangesByDepth changes;
  for (const ComparedObject& object : objects) {
    std::string staging_path = is_staged(object) ? make_staging_path(object.id) : "";
    for (const TreeName& name : object.list_removed_names())
      add_change(changes, name, std::exchange(staging_path, ""));
  }
  for (const auto& [depth, level] : std::views::reverse(changes)) {
    co_await run_changes(job, level, [&](const NameChange& change) {
      if (change.staging_path.empty()) return job.get_target().remove_entry(change.path);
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
  co_await job.run_for_entries(files.size(), [&](std::size_t index) {
    const auto& [version, names] = files[index]->after;
    return job.isolate_failure(make_data_path(names[0]),
                               update_file(copier, *files[index], *version, is_repeated));
  });
  co_await job.run_for_entries(directories.size(), [&](std::size_t index) {
    const auto& [version, names] = directories[index]->after;
    return job.isolate_failure(make_data_path(names[0]),
                               copier.update_directory(*version, make_data_path(names[0])));
  });
}

}  // namespace tetherfs::cli
