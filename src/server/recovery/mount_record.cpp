#include "server/recovery/mount_record.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <memory>
#include <optional>
#include <string>
#include <system_error>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "runtime/disk/posix_disk.h"
#include "server/data_directory.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

std::optional<dev_t> find_device(const fs::path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? std::optional(status.st_dev) : std::nullopt;
}

// `path` is canonical, and need not exist. A bind mount within one file system does not count,
// because a service manager may create one whether or not the disk is mounted.
fs::path find_mount_point(fs::path path) {
  for (; path.has_relative_path(); path = path.parent_path()) {
    const std::optional<dev_t> device = find_device(path);
    if (device && device != find_device(path.parent_path())) break;
  }
  return path;
}

bool is_at_or_below(const fs::path& path, const fs::path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

bool has_dangling_link(fs::path path) {
  for (std::error_code error; !find_device(path); path = path.parent_path()) {
    if (fs::is_symlink(path, error)) return true;
  }
  return false;
}

// True if `directory` has no identity, and a symbolic link in its path may have vanished with an
// unmounted disk. The mount point of that disk would be the parent of `directory` or above it.
bool may_lack_link(const fs::path& directory) {
  return !find_device(directory / kIdentityFileName) && !has_dangling_link(directory) &&
         !is_at_or_below(find_mount_point(directory), directory.parent_path());
}

// An empty `mount_point` removes the record.
void write_mount_record(const fs::path& record_path, const fs::path& mount_point) {
  const std::unique_ptr<runtime::Disk> disk = runtime::open_posix_disk(record_path.parent_path());
  const std::string name = record_path.filename();
  if (mount_point.empty()) {
    disk->remove_file(name);
  } else {
    const std::string temporary_name = name + ".tmp";
    const std::unique_ptr<runtime::File> file = disk->open_file(temporary_name);
    file->truncate(0);
    file->write_at(0, mount_point.string() + '\n');
    file->sync();
    disk->rename_file(temporary_name, name);
  }
  disk->sync_directory();
}

}  // namespace

void check_and_record_mount_point(const ServerConfig& config) {
  const fs::path record_path = fs::absolute(config.path).replace_extension(".mount");
  std::error_code error;
  fs::path directory = fs::weakly_canonical(fs::absolute(config.data_directory), error);
  if (error) return;  // Opening the directory reports it.
  if (!directory.has_filename()) directory = directory.parent_path();  // A trailing slash.
  fs::path mount_point = find_mount_point(directory);
  // A container's volume stays a mount point if the host has not mounted the disk below it.
  if (!mount_point.has_relative_path() ||
      find_device(mount_point) == find_device(record_path.parent_path())) {
    mount_point.clear();
  }

  std::string line;
  std::getline(std::ifstream(record_path), line);
  const fs::path recorded_mount_point = line;
  if (!line.empty() && is_at_or_below(directory, recorded_mount_point) &&
      !is_at_or_below(mount_point, recorded_mount_point) &&
      // A record that has moved onto the disk shows that the disk is mounted.
      find_mount_point(fs::weakly_canonical(record_path, error)) != recorded_mount_point) {
    throw SetupError(fmt::format(
        "{}: the data directory was on a disk at {}, which is not mounted; mount it or its "
        "replacement, or delete {} to start without it",
        config.data_directory.string(), line, record_path.string()));
  }

  if (!line.empty() && !is_at_or_below(directory, recorded_mount_point) &&
      may_lack_link(directory)) {
    throw SetupError(fmt::format(
        "{}: the data directory was on a disk at {}, but its path now leads to a missing or empty "
        "directory elsewhere; mount every disk in that path, or delete {} to start there",
        config.data_directory.string(), line, record_path.string()));
  }

  // A dangling symbolic link may lead to the recorded disk.
  if (mount_point == recorded_mount_point || (!line.empty() && has_dangling_link(directory)))
    return;
  try {
    write_mount_record(record_path, mount_point);
  } catch (const std::system_error& write_error) {
    spdlog::warn("cannot record the mount point of the data directory: {}", write_error.what());
  }
}

}  // namespace tetherfs::server
