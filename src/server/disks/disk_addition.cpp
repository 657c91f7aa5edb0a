#include "server/disks/disk_addition.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <stdexcept>
#include <string>
#include <thread>

#include <fmt/format.h>

#include "base/config_file.h"
#include "base/escape.h"
#include "chunk/disks/disk_set.h"
#include "runtime/disk/posix_disk.h"
#include "server/data_directory.h"
#include "server/disks/disk_directory.h"
#include "server/disks/disk_registry.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kRegistryPollInterval(50);

[[noreturn]] void throw_error(const fs::path& path, std::string_view cause) {
  throw SetupError(fmt::format("{}: {}", path.string(), cause));
}

// Validates directories one after another, each against the config and the earlier ones.
class AdditionPlan {
 public:
  AdditionPlan(const ServerConfig& config, SharedFileSystem shared_file_system)
      : config_(config),
        shared_file_system_(shared_file_system),
        registry_(read_disk_registry(*runtime::open_posix_disk(config.data_directory))),
        directories_(config.chunk_directories) {}

  // The result has no id if the directory needs a new one.
  AddedDisk add_directory(const fs::path& directory) {
    std::optional<chunk::DiskId> id;
    bool keeps_files = true;
    try {
      id = read_disk_id(config_, directory);
      keeps_files = id.has_value();
    } catch (const CorruptDiskIdentityError&) {
      if (!is_path_of_retired_disk(directory)) throw;
      // The server would delete the files of a foreign disk.
      validate_disk_owner(config_, directory);
    }
    const bool is_listed = std::erase(directories_, directory) > 0;
    if (std::ranges::count(added_directories_, directory) > 0) {
      throw_error(directory, "the path is given twice");
    }
    const bool keeps_id = id && !is_retired(*id);
    if (keeps_id && is_listed) {
      throw_error(directory, fmt::format("it is already disk {}", format_config_id(*id)));
    }
    if (id) check_unique_id(directory, *id);
    check_location(directory);
    if (!keeps_files) check_empty(directory);
    if (::access(directory.c_str(), W_OK) != 0)
      throw_error(directory, "the directory is not writable");
    directories_.push_back(directory);
    added_directories_.push_back(directory);
    if (directories_.size() > chunk::kMaxDataDiskCount) {
      throw_error(directory, fmt::format("a server can have at most {} chunk_directories",
                                         chunk::kMaxDataDiskCount));
    }
    return {directory, keeps_id ? *id : chunk::kBuiltinDisk, keeps_files};
  }

 private:
  [[nodiscard]] bool is_retired(chunk::DiskId id) const {
    const auto record = std::ranges::find(registry_.disks(), id, &proto::DiskRecord::id);
    return record != registry_.disks().end() && record->state() >= proto::DiskRecord::FAILED;
  }

  [[nodiscard]] bool is_path_of_retired_disk(const fs::path& directory) const {
    bool has_record = false;
    for (const proto::DiskRecord& record : registry_.disks()) {
      if (record.path() != directory.string()) continue;
      if (!is_retired(record.id())) return false;
      has_record = true;
    }
    return has_record;
  }

  void check_unique_id(const fs::path& directory, chunk::DiskId id) const {
    for (const fs::path& other : directories_) {
      std::optional<chunk::DiskId> other_id;
      try {
        other_id = read_disk_id(config_, other);
      } catch (const std::runtime_error&) {
        continue;  // The server does not use that directory either.
      }
      if (other_id != id) continue;
      throw_error(directory, fmt::format("the disk is a duplicate of disk {} at {}",
                                         format_config_id(id), other.string()));
    }
  }

  void check_location(const fs::path& directory) const {
    const fs::path real_path = fs::canonical(directory);
    std::vector<fs::path> others = directories_;
    others.push_back(config_.data_directory);
    std::erase_if(others, [](const fs::path& other) { return ::access(other.c_str(), F_OK) != 0; });
    for (const fs::path& other : others) {
      const fs::path real_other = fs::canonical(other);
      if (fs::equivalent(directory, other) ||
          std::ranges::mismatch(real_other, real_path).in1 == real_other.end()) {
        throw_error(directory, fmt::format("the directory is, or is inside, {}", other.string()));
      }
    }
    if (shared_file_system_ == SharedFileSystem::kAllow) return;
    others.emplace_back("/");
    for (const fs::path& other : others) {
      if (compute_volume_id(other) != compute_volume_id(directory)) continue;
      throw_error(directory,
                  fmt::format("the directory is on the same file system as {}; mount its "
                              "disk, or pass --allow-shared-file-system",
                              other.string()));
    }
  }

  static void check_empty(const fs::path& directory) {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      const std::string name = entry.path().filename();
      // An interrupted addition leaves the temporary file.
      if (name == "lost+found" || name == fmt::format("{}.tmp", kDiskIdentityFileName)) continue;
      throw_error(directory, fmt::format("the directory is not empty: it has {}", name));
    }
  }

  const ServerConfig& config_;
  SharedFileSystem shared_file_system_;
  proto::DiskRegistry registry_;
  std::vector<fs::path> directories_;  // The configured and the added ones.
  std::vector<fs::path> added_directories_;
};

}  // namespace

std::vector<AddedDisk> add_data_disks(const fs::path& config_path,
                                      const std::vector<fs::path>& directories,
                                      SharedFileSystem shared_file_system) {
  // Concurrent commands would each replace the config file without the other's path.
  const runtime::FileDescriptor lock = runtime::open_path(
      fs::weakly_canonical(fs::absolute(config_path)).parent_path(), O_RDONLY | O_DIRECTORY);
  ::flock(lock.get(), LOCK_EX);
  const ServerConfig config = load_server_config(config_path);
  if (!fs::exists(config.data_directory / kIdentityFileName)) {
    throw_error(config.data_directory,
                "the data directory is missing or empty; mount its disk first");
  }

  AdditionPlan plan(config, shared_file_system);
  std::vector<AddedDisk> disks;
  disks.reserve(directories.size());
  for (const fs::path& directory : directories) {
    const fs::path path = normalize_directory(directory);
    // A config file holds only UTF-8.
    if (const std::string escaped = escape_name(path.string()); escaped != path.string())
      throw_error(escaped, "expected a path of printable UTF-8");
    disks.push_back(plan.add_directory(path));
  }
  for (AddedDisk& disk : disks) {
    // The server may run as another user than this command.
    runtime::copy_owner(config.data_directory, disk.path);
    fs::permissions(disk.path, fs::perms::owner_all);
    if (disk.id == chunk::kBuiltinDisk) disk.id = write_new_disk_id(config, disk.path);
    runtime::copy_owner(config.data_directory, disk.path / kDiskIdentityFileName);
    if (std::ranges::count(config.chunk_directories, disk.path) == 0) {
      add_configured_chunk_directory(config_path, disk.path);
    }
  }
  return disks;
}

bool wait_for_attachment(const fs::path& config_path, const std::vector<AddedDisk>& disks,
                         std::chrono::seconds timeout) {
  const fs::path data_directory = load_server_config(config_path).data_directory;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (find_data_directory_owner(data_directory)) {
    const proto::DiskRegistry registry =
        read_disk_registry(*runtime::open_posix_disk(data_directory));
    const auto is_registered = [&](const AddedDisk& disk) {
      return std::ranges::count(registry.disks(), disk.id, &proto::DiskRecord::id) > 0;
    };
    if (std::ranges::all_of(disks, is_registered)) break;
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kRegistryPollInterval);
  }
  return true;
}

}  // namespace tetherfs::server
