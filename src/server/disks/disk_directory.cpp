#include "server/disks/disk_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <memory>
#include <random>
#include <string>
#include <system_error>
#include <utility>

#include <fmt/format.h>

#include "base/config_file.h"
#include "runtime/disk/pinned_directory.h"
#include "runtime/disk/posix_disk.h"
#include "server/message_file.h"
#include "server/server.h"
#include "server/space/guarded_disk.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kDiskFormatVersion = 1;
constexpr const char* kProbeFileName = "probe";
// As for bytes, the last 5% of the inodes are for repairs.
constexpr std::uint64_t kInodeReserveDivisor = 20;

[[noreturn]] void throw_error(const fs::path& path, std::string_view cause) {
  throw SetupError(fmt::format("{}: {}", path.string(), cause));
}

[[noreturn]] void throw_errno(std::string_view action, const fs::path& path) {
  const std::error_code error(errno, std::generic_category());
  throw std::system_error(error, fmt::format("cannot {} {}", action, path.string()));
}

std::optional<std::pair<dev_t, ino_t>> find_inode(const fs::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  return std::pair(status.st_dev, status.st_ino);
}

bool is_present(const fs::path& path) {
  if (find_inode(path)) return true;
  if (errno != ENOENT && errno != ENOTDIR) throw_errno("access", path.lexically_normal());
  return false;
}

bool is_space_error(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

void run_operation(std::uint64_t /*byte_count*/, DiskOperation operation) { operation(); }

// The name holds all the information, so no corruption of a file's content affects it.
std::string get_owner_file_name(const ServerConfig& config) {
  return fmt::format("{}{}-{}", kOwnerFilePrefix,
                     format_config_id(to_underlying(config.file_system)),
                     to_underlying(config.server));
}

void create_owner_file(const ServerConfig& config, runtime::Disk& root) {
  const std::string name = get_owner_file_name(config);
  if (root.has_file(name)) return;
  try {
    root.open_file(name)->sync();
    root.sync_directory();
  } catch (const std::system_error& error) {
    // A full disk must stay readable. The next attachment repeats the creation.
    if (!is_space_error(error)) throw;
  }
}

// The descriptors and directories of an open disk.
class DiskDirectory {
 public:
  DiskDirectory(const ServerConfig& config, DiskReserve& reserve, const fs::path& path,
                chunk::DiskId id)
      : pinned_(path), reserve_(reserve) {
    if (read_disk_id(config, path_) != id) throw_error(path, "the disk was replaced just now");
    if (::flock(descriptor_.get(), LOCK_EX | LOCK_NB) != 0) {
      if (errno != EWOULDBLOCK) throw_errno("lock", path);
      throw_error(path, "the disk is in use under another path, or by another process");
    }
    create_owner_file(config, *guarded_root_);
    // After a crash of the process, a chunk's name may not be durable yet.
    if (::syncfs(descriptor_.get()) != 0) throw_errno("sync the file system of", path);
    chunks_ =
        (shares_reserve_ ? reserve_view_ : guarded_root_)->open_subdirectory(kChunkDirectoryName);
  }

  [[nodiscard]] const fs::path& get_pinned_path() const { return path_; }
  [[nodiscard]] runtime::Disk& get_chunks() const { return *chunks_; }

  [[nodiscard]] proto::Space measure_space() const {
    if (shares_reserve_) return reserve_.measure_space();
    struct statvfs status{};
    if (::fstatvfs(descriptor_.get(), &status) != 0) throw_errno("measure", path_);
    proto::Space space;
    space.set_total_bytes(status.f_blocks * status.f_frsize);
    space.set_available_bytes(status.f_bavail * status.f_frsize);
    space.set_used_bytes((status.f_blocks - status.f_bfree) * status.f_frsize);
    space.set_lacks_inodes(status.f_favail < status.f_files / kInodeReserveDivisor);
    space.set_volume_id(volume_id_);
    return space;
  }

  void probe_disk() const {
    try {
      // Without its identity, the directory was erased.
      if (!is_present(path_ / kDiskIdentityFileName)) {
        throw std::system_error(ENOENT, std::generic_category(),
                                root_->get_path(kDiskIdentityFileName));
      }
      const std::unique_ptr<runtime::File> file = guarded_root_->open_file(kProbeFileName);
      file->write_at(0, "\n");
      file->sync();
    } catch (const std::system_error& error) {
      if (!is_space_error(error)) throw;
    }
  }

 private:
  runtime::PinnedDirectory pinned_;
  DiskReserve& reserve_;
  fs::path path_ = pinned_.get_path();
  runtime::FileDescriptor descriptor_ = runtime::open_path(path_, O_RDONLY | O_DIRECTORY);
  std::uint64_t volume_id_ = compute_volume_id(path_);
  // Chunks must not take the space that the log and the store need.
  bool shares_reserve_ = volume_id_ == reserve_.get_space().volume_id();
  std::unique_ptr<runtime::Disk> root_ = runtime::open_posix_disk(path_);
  // Both wait for a free descriptor, whose lack is no failure of the disk.
  std::unique_ptr<runtime::Disk> guarded_root_ =
      make_guarded_disk(*root_, run_operation, run_operation);
  std::unique_ptr<runtime::Disk> reserve_view_ = reserve_.wrap_disk(*root_);
  std::unique_ptr<runtime::Disk> chunks_;
};

}  // namespace

std::optional<chunk::DiskId> read_disk_id(const ServerConfig& config, const fs::path& directory) {
  if (!is_present(directory / ".")) throw_error(directory, "the directory is missing");
  if (!is_present(directory / kDiskIdentityFileName)) return std::nullopt;
  proto::DiskIdentity identity;
  if (!try_read_message_file(*runtime::open_posix_disk(directory), kDiskIdentityFileName,
                             identity)) {
    throw CorruptDiskIdentityError(fmt::format(
        "{}: the file is corrupt: checksum mismatch; if this is the disk that disk list shows at "
        "this path, run disk fail and then disk add, which keeps its chunks",
        (directory / kDiskIdentityFileName).string()));
  }
  if (identity.format_version() != kDiskFormatVersion) {
    throw_error(directory, fmt::format("the disk has format version {}, but this release supports "
                                       "only version {}",
                                       identity.format_version(), kDiskFormatVersion));
  }
  if (FileSystemId{identity.file_system_id()} != config.file_system) {
    throw_error(directory, fmt::format("the disk belongs to another cluster: its file system id is "
                                       "{}, but the config has file_system_id {}",
                                       format_config_id(identity.file_system_id()),
                                       format_config_id(to_underlying(config.file_system))));
  }
  if (ServerId{identity.server()} != config.server) {
    throw_error(directory,
                fmt::format("the disk belongs to server {}, but the config has server_id {}",
                            identity.server(), to_underlying(config.server)));
  }
  return identity.id();
}

void validate_disk_owner(const ServerConfig& config, const fs::path& directory) {
  const std::string name = get_owner_file_name(config);
  if (is_present(directory / name)) return;
  throw_error(directory,
              fmt::format("{} is corrupt and there is no file {}, so the disk may hold the chunks "
                          "of another server or cluster; mount the disk of server {} at this path",
                          kDiskIdentityFileName, name, to_underlying(config.server)));
}

chunk::DiskId write_new_disk_id(const ServerConfig& config, const fs::path& directory) {
  std::random_device random;
  proto::DiskIdentity identity;
  identity.set_format_version(kDiskFormatVersion);
  identity.set_file_system_id(to_underlying(config.file_system));
  identity.set_server(to_underlying(config.server));
  identity.set_id(std::uniform_int_distribution<chunk::DiskId>(chunk::kBuiltinDisk + 1)(random));
  write_message_file(*runtime::open_posix_disk(directory), kDiskIdentityFileName, identity);
  return identity.id();
}

OpenDisk open_data_disk(const ServerConfig& config, DiskReserve& reserve, const fs::path& directory,
                        chunk::DiskId id) {
  const auto disk = std::make_shared<const DiskDirectory>(config, reserve, directory, id);
  const auto inode = find_inode(disk->get_pinned_path());
  return {.runtime = {.id = id,
                      .path = directory,
                      .directory = {disk, &disk->get_chunks()},
                      .measure_space = [disk] { return disk->measure_space(); },
                      .probe_disk = [disk] { disk->probe_disk(); },
                      .initial_space = disk->measure_space(),
                      .is_empty = fs::is_empty(disk->get_pinned_path() / kChunkDirectoryName)},
          // Any other error is left to the probe, which fails the disk.
          .is_mounted = [directory, inode] {
            const auto current_inode = find_inode(directory);
            return current_inode ? current_inode == inode : errno != ENOENT;
          }};
}

}  // namespace tetherfs::server
