#include "server/recovery/backup_copy.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <iterator>
#include <set>
#include <string>
#include <string_view>
#include <system_error>

#include <fmt/core.h>

#include "runtime/disk/posix_disk.h"
#include "server/data_directory.h"
#include "server/disks/disk_directory.h"
#include "server/message_file.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPendingFileName = "restore-pending";
constexpr const char* kLostAndFoundName = "lost+found";

[[noreturn]] void throw_error(const fs::path& path, std::string_view cause) {
  throw SetupError(fmt::format("{}: {}", path.string(), cause));
}

// These name the old file system or the old inodes, or hold no data.
bool is_omitted(const std::string& name) {
  constexpr auto kPrefixes = std::to_array<std::string_view>(
      {kIdentityFileName, kDiskIdentityFileName, kOwnerFilePrefix, kClusterMapFileName,
       kLostAndFoundName, kPendingFileName, "stamp-", "witness", "lock", "probe", "ballast",
       "wal-spare-"});
  return std::ranges::any_of(kPrefixes, [&](auto prefix) { return name.starts_with(prefix); });
}

// Leaves only the pending file and lost+found.
void prepare_target(const fs::path& target, runtime::Disk& disk) {
  const bool is_interrupted = disk.has_file(kPendingFileName);
  for (const fs::path& path : fs::directory_iterator(target)) {
    if (path.filename() == kPendingFileName || path.filename() == kLostAndFoundName) continue;
    if (!is_interrupted) throw_error(target, "the directory is not empty");
    fs::remove_all(path);
  }
  fs::permissions(target, fs::perms::owner_all);
  disk.open_file(kPendingFileName)->sync();
  disk.sync_directory();
}

// Calls `visit` for each entry that a copy includes, and for a directory before its entries.
void visit_entries(
    const fs::path& directory,
    const std::function<void(const fs::directory_entry&, const fs::path& relative_path)>& visit) {
  for (fs::recursive_directory_iterator entry(directory,
                                              fs::directory_options::follow_directory_symlink);
       entry != fs::recursive_directory_iterator(); ++entry) {
    if (entry.depth() == 0 && is_omitted(entry->path().filename())) {
      entry.disable_recursion_pending();
    } else {
      visit(*entry, entry->path().lexically_relative(directory));
    }
  }
}

std::set<fs::path> list_files(const fs::path& directory) {
  std::set<fs::path> paths;
  visit_entries(directory, [&](const fs::directory_entry& entry, const fs::path& relative_path) {
    if (!entry.is_directory()) paths.insert(relative_path);
  });
  return paths;
}

bool has_equal_content(const fs::path& first_path, const fs::path& second_path) {
  std::ifstream first(first_path, std::ios::binary);
  std::ifstream second(second_path, std::ios::binary);
  if (!first || !second) throw_error(first ? second_path : first_path, "cannot open the file");
  using Iterator = std::istreambuf_iterator<char>;
  return std::equal(Iterator(first), Iterator(), Iterator(second), Iterator());
}

void copy_files(const fs::path& source, const fs::path& target,
                const std::function<void(std::uint64_t)>& report_progress) {
  std::uint64_t copied_bytes = 0;
  visit_entries(source, [&](const fs::directory_entry& entry, const fs::path& relative_path) {
    if (entry.is_directory()) {
      fs::create_directory(target / relative_path, entry.path());
    } else {
      fs::copy_file(entry.path(), target / relative_path);
      report_progress(copied_bytes += entry.file_size());
    }
  });
  if (syncfs(runtime::open_path(target, O_RDONLY).get()) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot sync " + target.string());
}

template <typename Identity>
bool has_identity(runtime::Disk& target, const char* name, const BackupDirectory& backup,
                  const proto::ClusterMap& map) {
  Identity identity;
  return try_read_message_file(target, name, identity) &&
         identity.file_system_id() == map.parameters().file_system_id() &&
         ServerId{identity.server()} == backup.server;
}

// Returns whether `target` is a finished copy of any backup of the server of `backup`.
bool is_finished_copy(runtime::Disk& target, const BackupDirectory& backup,
                      const proto::ClusterMap& map) {
  return backup.disk_id
             ? has_identity<proto::DiskIdentity>(target, kDiskIdentityFileName, backup, map)
             : has_identity<proto::DataDirectoryIdentity>(target, kIdentityFileName, backup, map);
}

void write_identity(const BackupDirectory& backup, runtime::Disk& target,
                    const proto::ClusterMap& map) {
  const auto source = runtime::open_posix_disk(backup.path);
  if (backup.disk_id) {
    proto::DiskIdentity identity;
    read_message_file(*source, kDiskIdentityFileName, identity);
    identity.set_file_system_id(map.parameters().file_system_id());
    return write_message_file(target, kDiskIdentityFileName, identity);
  }
  // The stamp that it names is absent, so the first start treats the directory as old.
  proto::DataDirectoryIdentity identity;
  read_message_file(*source, kIdentityFileName, identity);
  identity.set_file_system_id(map.parameters().file_system_id());
  write_message_file(target, kClusterMapFileName, map);
  write_message_file(target, kIdentityFileName, identity);
}

}  // namespace

BackupDirectory inspect_backup(const fs::path& path) {
  constexpr std::string_view kInUse = "a server is using the directory; stop it, or name a backup";
  if (fs::exists(path / kDiskIdentityFileName)) {
    if (flock(runtime::open_path(path, O_RDONLY).get(), LOCK_SH | LOCK_NB) != 0 &&
        errno == EWOULDBLOCK)
      throw_error(path, kInUse);
    proto::DiskIdentity identity;
    read_message_file(*runtime::open_posix_disk(path), kDiskIdentityFileName, identity);
    return {path, FileSystemId{identity.file_system_id()}, ServerId{identity.server()},
            identity.id()};
  }
  if (!fs::exists(path / kIdentityFileName)) {
    throw_error(path, fmt::format("expected the copy of a data directory, which has the file {}, "
                                  "or of a data disk, which has {}",
                                  kIdentityFileName, kDiskIdentityFileName));
  }
  if (find_data_directory_owner(path)) throw_error(path, kInUse);
  const auto disk = runtime::open_posix_disk(path);
  proto::DataDirectoryIdentity identity;
  read_message_file(*disk, kIdentityFileName, identity);
  BackupDirectory backup{path, FileSystemId{identity.file_system_id()},
                         ServerId{identity.server()}};
  read_message_file(*disk, kClusterMapFileName, backup.map);
  return backup;
}

void verify_existing_copy(const BackupDirectory& backup, const fs::path& target,
                          const proto::ClusterMap& map,
                          const std::function<void(std::uint64_t)>& report_progress) {
  if (!fs::exists(target) || !is_finished_copy(*runtime::open_posix_disk(target), backup, map))
    return;
  const auto throw_mismatch = [&](const fs::path& file) {
    throw_error(target, fmt::format("it already holds a restore that differs from {} in the file "
                                    "{}: it is of another backup, or its server has run; restore "
                                    "into a new directory",
                                    backup.path.string(), file.string()));
  };
  std::set<fs::path> unmatched_files = list_files(target);
  std::uint64_t compared_bytes = 0;
  for (const fs::path& file : list_files(backup.path)) {
    if (unmatched_files.erase(file) == 0 || !has_equal_content(backup.path / file, target / file))
      throw_mismatch(file);
    report_progress(compared_bytes += fs::file_size(target / file));
  }
  if (!unmatched_files.empty()) throw_mismatch(*unmatched_files.begin());
}

void copy_backup(const BackupDirectory& backup, const fs::path& target,
                 const proto::ClusterMap& map,
                 const std::function<void(std::uint64_t)>& report_progress) {
  const auto disk = runtime::open_posix_disk(target);
  if (!is_finished_copy(*disk, backup, map)) {
    prepare_target(target, *disk);
    copy_files(backup.path, target, report_progress);
    write_identity(backup, *disk, map);
  }
  fs::remove(target / kPendingFileName);
  disk->sync_directory();
}

}  // namespace tetherfs::server
