#include "server/disk_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <optional>
#include <string>
#include <system_error>
#include <thread>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/limits.h"
#include "runtime/file_descriptor.h"
#include "server/guarded_disk.h"

namespace tetherfs::server {
namespace {

constexpr const char* kBallastFileName = "ballast";
constexpr std::uint64_t kBallastStepBytes = kMebibyte;
// Empty files, each of which holds an inode.
constexpr int kBallastInodeCount = 24;
constexpr std::chrono::milliseconds kRetryDelay(100);

// The bytes or the inodes of a disk.
struct Supply {
  std::uint64_t total = 0;
  std::uint64_t free = 0;
  std::uint64_t reserve = 0;

  [[nodiscard]] bool has_room(std::uint64_t count) const { return free >= reserve + count; }
  [[nodiscard]] bool is_half_of_reserve_used() const { return free < reserve / 2; }
};

struct DiskUsage {
  Supply bytes;
  Supply inodes;
};

std::optional<DiskUsage> measure_disk(const std::filesystem::path& directory) {
  struct statvfs status{};
  if (::statvfs(directory.c_str(), &status) != 0) return std::nullopt;
  const std::uint64_t total_bytes = status.f_blocks * status.f_frsize;
  // A file system that has no limit on inodes reports 0 of them.
  const std::uint64_t free_inodes = status.f_files == 0 ? UINT64_MAX : status.f_favail;
  return DiskUsage{.bytes = {total_bytes, status.f_bavail * status.f_frsize,
                             std::clamp(total_bytes / 32, 16 * kMebibyte, 1024 * kMebibyte)},
                   .inodes = {status.f_files, free_inodes,
                              std::clamp<std::uint64_t>(status.f_files / 32, 128, 8192)}};
}

// Returns 0 for a missing file.
std::uint64_t get_file_size(const std::filesystem::path& path) {
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(path, error);
  return error ? 0 : size;
}

std::filesystem::path get_inode_ballast_path(const std::filesystem::path& directory, int index) {
  return directory / fmt::format("{}-{}", kBallastFileName, index);
}

runtime::FileDescriptor try_create_file(const std::filesystem::path& path) {
  return runtime::FileDescriptor(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

// After a failure, the next call tries again.
void restore_ballast(const std::filesystem::path& directory, const DiskUsage& usage) {
  const std::uint64_t ballast_bytes = std::min(usage.bytes.reserve / 2, 64 * kMebibyte);
  const std::filesystem::path ballast = directory / kBallastFileName;
  if (get_file_size(ballast) < ballast_bytes && usage.bytes.has_room(ballast_bytes)) {
    const runtime::FileDescriptor file = try_create_file(ballast);
    if (file.is_open()) ::posix_fallocate(file.get(), 0, static_cast<off_t>(ballast_bytes));
  }
  // File 0 is the last to be created and the first to be removed.
  if (::access(get_inode_ballast_path(directory, 0).c_str(), F_OK) == 0 ||
      !usage.inodes.has_room(kBallastInodeCount)) {
    return;
  }
  for (int index = kBallastInodeCount - 1; index >= 0; --index) {
    if (!try_create_file(get_inode_ballast_path(directory, index)).is_open()) return;
  }
}

// These return false if that part of the ballast is used up.
bool release_ballast_inode(const std::filesystem::path& directory) {
  for (int index = 0; index < kBallastInodeCount; ++index) {
    if (std::filesystem::remove(get_inode_ballast_path(directory, index))) return true;
  }
  return false;
}

bool release_ballast_bytes(const std::filesystem::path& directory) {
  const std::filesystem::path ballast = directory / kBallastFileName;
  const std::uint64_t size = get_file_size(ballast);
  if (size > 0) std::filesystem::resize_file(ballast, size - std::min(size, kBallastStepBytes));
  return size > 0;
}

// A device number is unique within one boot of one machine.
std::uint64_t compute_volume_id(const std::filesystem::path& directory) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  struct stat status{};
  ::stat(directory.c_str(), &status);
  return XXH3_64bits_withSeed(boot_id.data(), boot_id.size(), status.st_dev);
}

}  // namespace

DiskReserve::DiskReserve(std::filesystem::path directory)
    : directory_(std::move(directory)), volume_id_(compute_volume_id(directory_)) {
  refresh();
}

void DiskReserve::refresh() {
  const std::optional<DiskUsage> usage = measure_disk(directory_);
  if (!usage) return;
  const auto& [bytes, inodes] = *usage;
  total_bytes_ = bytes.total;
  lacks_inodes_ = !inodes.has_room(1);
  available_bytes_ = lacks_inodes_ ? 0 : bytes.free - std::min(bytes.free, bytes.reserve);
  const bool is_full = bytes.is_half_of_reserve_used() || inodes.is_half_of_reserve_used();
  if (is_full_.exchange(is_full) != is_full) {
    spdlog::warn("{}: the disk {} full: {} bytes and {} inodes are free", directory_.string(),
                 is_full ? "is" : "is no longer", bytes.free, std::min(inodes.free, inodes.total));
  }
  const std::scoped_lock lock(ballast_mutex_);
  restore_ballast(directory_, *usage);
}

proto::Space DiskReserve::get_space() const {
  proto::Space space;
  space.set_total_bytes(total_bytes_);
  space.set_available_bytes(available_bytes_);
  space.set_volume_id(volume_id_);
  space.set_is_full(is_full_);
  space.set_lacks_inodes(lacks_inodes_);
  return space;
}

// The chunk's file exists already, so its inode is counted.
bool DiskReserve::has_room_for_chunk(std::uint64_t byte_count) const {
  const std::optional<DiskUsage> usage = measure_disk(directory_);
  return !usage || (usage->bytes.has_room(byte_count) && usage->inodes.has_room(0));
}

bool DiskReserve::make_room() {
  {
    const std::scoped_lock lock(ballast_mutex_);
    const std::optional<DiskUsage> usage = measure_disk(directory_);
    const bool is_released = usage && usage->inodes.free == 0 ? release_ballast_inode(directory_)
                                                              : release_ballast_bytes(directory_);
    const bool was_used_up = std::exchange(is_ballast_used_up_, !is_released);
    if (is_released) return true;
    if (!was_used_up) {
      spdlog::error("{}: the ballast is used up; changes wait until the disk has space and inodes",
                    directory_.string());
    }
  }
  std::this_thread::sleep_for(kRetryDelay);
  return may_wait_;
}

std::unique_ptr<runtime::Disk> DiskReserve::wrap_disk(runtime::Disk& disk) {
  const auto retry_when_full = [this](std::uint64_t /*byte_count*/, DiskOperation operation) {
    while (true) {
      try {
        return operation();
      } catch (const std::system_error& error) {
        if (error.code() != std::errc::no_space_on_device || !make_room()) throw;
      }
    }
  };
  const auto protect_reserve = [this](std::uint64_t byte_count, DiskOperation operation) {
    if (byte_count > 0 && !has_room_for_chunk(byte_count)) {
      throw std::system_error(std::make_error_code(std::errc::no_space_on_device),
                              directory_.string());
    }
    operation();
  };
  return make_guarded_disk(disk, retry_when_full, protect_reserve);
}

}  // namespace tetherfs::server
