#include "cli/backup/full_pass.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <utility>

#include "cli/backup/object_copier.h"

namespace tetherfs::cli {
namespace {

using client::ObjectVersion;

constexpr std::size_t kBatchEntryCount = 1024;

class FullPass {
 public:
  FullPass(BackupJob& job, const proto::TreeSnapshot& snapshot, FullPassMode mode)
      : job_(job), snapshot_(snapshot), mode_(mode), copier_(job, snapshot) {}

  Task<void> visit_tree(const ObjectVersion& top) {
    const std::string path(kDataDirectory);
    co_await job_.isolate_failure(path, visit_directory(top, path));
    std::vector<const LinkedFile*> files;
    files.reserve(linked_files_.size());
    for (const auto& [id, file] : linked_files_) files.push_back(&file);
    co_await job_.run_for_entries(files.size(), [&](std::size_t index) {
      const auto& [version, paths] = *files[index];
      return job_.isolate_failure(paths[0], visit_file(version, paths));
    });
    co_await job_.run_for_entries(linking_directories_.size(), [&](std::size_t index) {
      const auto& [version, directory_path] = linking_directories_[index];
      return job_.isolate_failure(directory_path,
                                  copier_.update_directory(version, directory_path));
    });
  }

 private:
  struct LinkedFile {
    ObjectVersion version;
    ObjectCopier::Paths paths;
  };

  Task<void> visit_directory(const ObjectVersion& version, std::string path) {
    if (mode_ == FullPassMode::kVerify) {
      co_await copier_.verify_directory(version, path);
    } else if (mode_ != FullPassMode::kPrune) {
      co_await job_.run_blocking([&] { job_.get_target().create_directory(path); });
    }
    std::vector<DirectoryEntry> entries;
    if (version.attributes.size > 0) {
      entries = require_snapshot_read(
          co_await job_.get_objects().list_entries({snapshot_.id(), version.attributes.id}));
    }
    co_await visit_extra_names(entries, path);
    for (std::span rest(entries); !rest.empty();) {
      const std::span batch = rest.first(std::min(rest.size(), kBatchEntryCount));
      co_await visit_entries(batch, path);
      rest = rest.subspan(batch.size());
    }
    if (mode_ == FullPassMode::kVerify || mode_ == FullPassMode::kPrune) co_return;
    if (std::ranges::any_of(entries,
                            [&](const auto& entry) { return linked_files_.contains(entry.id); })) {
      linking_directories_.emplace_back(version, path);
    } else {
      co_await copier_.update_directory(version, path);
    }
  }

  Task<void> visit_extra_names(const std::vector<DirectoryEntry>& entries,
                               const std::string& path) {
    std::vector<std::string> names;
    co_await job_.run_blocking([&] {
      names = job_.get_target().list_names(path);
      if (names.empty()) return;
      std::set<std::string_view> expected_names;
      for (const DirectoryEntry& entry : entries) expected_names.insert(entry.name);
      std::erase_if(names, [&](const std::string& name) { return expected_names.contains(name); });
    });
    co_await job_.run_for_entries(names.size(), [&](std::size_t index) {
      return visit_extra_name(path + "/" + names[index]);
    });
  }

  Task<void> visit_extra_name(std::string path) {
    if (mode_ == FullPassMode::kVerify)
      co_return job_.report_failure(path, "is not in the snapshot");
    co_await job_.isolate_failure(path,
                                  job_.run_blocking([&] { job_.get_target().remove_entry(path); }));
  }

  Task<void> visit_entries(std::span<const DirectoryEntry> entries, const std::string& path) {
    // The record of a file has all its names, so it is read once.
    std::map<ObjectId, ObjectCopier::Paths> paths_by_id;
    for (const DirectoryEntry& entry : entries) {
      const auto file = linked_files_.find(entry.id);
      (file == linked_files_.end() ? paths_by_id[entry.id] : file->second.paths)
          .push_back(path + "/" + entry.name);
    }
    std::vector<ObjectId> ids;
    ids.reserve(paths_by_id.size());
    for (const auto& [id, paths] : paths_by_id) ids.push_back(id);
    auto versions =
        require_snapshot_read(co_await job_.get_objects().fetch_objects(snapshot_, ids));
    co_await job_.run_for_entries(ids.size(), [&](std::size_t index) {
      const ObjectCopier::Paths& paths = paths_by_id.at(ids[index]);
      return job_.isolate_failure(paths[0], visit_object(std::move(versions[index]), paths));
    });
  }

  Task<void> visit_object(std::optional<ObjectVersion> version, const ObjectCopier::Paths& paths) {
    if (!version) throw std::runtime_error("the snapshot lacks its object; run fsck --snapshot");
    if (version->is_directory()) co_return co_await visit_directory(*version, paths[0]);
    if (mode_ == FullPassMode::kPrune) co_return;
    if (version->attributes.link_count == 1) co_return co_await visit_file(*version, paths);
    LinkedFile& file = linked_files_[version->attributes.id];
    version->links = {};
    file.version = std::move(*version);
    file.paths.insert(file.paths.end(), paths.begin(), paths.end());
  }

  Task<void> visit_file(const ObjectVersion& version, const ObjectCopier::Paths& paths) {
    if (mode_ == FullPassMode::kVerify) return copier_.verify_file(version, paths);
    return copier_.update_file(
        version, paths, /*candidates=*/paths,
        mode_ == FullPassMode::kRepair ? ContentCheck::kBytes : ContentCheck::kSizeAndTime);
  }

  BackupJob& job_;
  const proto::TreeSnapshot& snapshot_;
  const FullPassMode mode_;
  ObjectCopier copier_;
  // Files with several names wait for the end of the walk, and their directories for them.
  std::map<ObjectId, LinkedFile> linked_files_;
  std::vector<std::pair<ObjectVersion, std::string>> linking_directories_;
};

}  // namespace

Task<void> run_full_pass(BackupJob& job, const proto::TreeSnapshot& snapshot,
                         const ObjectVersion& top, FullPassMode mode) {
  FullPass pass(job, snapshot, mode);
  co_await pass.visit_tree(top);
}

}  // namespace tetherfs::cli
