#include "server/disk_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <fstream>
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
constexpr std::chrono::milliseconds kRetryDelay(100);

std::uint64_t get_reserve_bytes(std::uint64_t total_bytes) {
  return std::clamp(total_bytes / 32, 16 * kMebibyte, 1024 * kMebibyte);
}

std::uint64_t get_ballast_bytes(std::uint64_t total_bytes) {
  return std::min(get_reserve_bytes(total_bytes) / 2, 64 * kMebibyte);
}

// A device number is unique within one boot of one machine.
std::uint64_t compute_volume_id(const std::filesystem::path& directory) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  struct stat status{};
  ::stat(directory.c_str(), &status);
  return XXH3_64bits_withSeed(boot_id.data(), boot_id.size(), status.st_dev);
}

// Returns 0 for a missing file.
std::uint64_t get_file_size(const std::filesystem::path& path) {
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(path, error);
  return error ? 0 : size;
}

}  // namespace

DiskReserve::DiskReserve(std::filesystem::path directory)
    : directory_(std::move(directory)), volume_id_(compute_volume_id(directory_)) {
  refresh();
}

void DiskReserve::refresh() {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory_, error);
  if (error) return;
  total_bytes_ = space.capacity;
  free_bytes_ = space.available;

  const std::scoped_lock lock(ballast_mutex_);
  if (const bool is_full = get_space().is_full(); std::exchange(was_full_, is_full) != is_full) {
    spdlog::warn("{}: the disk {} full: {} bytes are free", directory_.string(),
                 is_full ? "is" : "is no longer", space.available);
  }
  const std::uint64_t ballast_bytes = get_ballast_bytes(space.capacity);
  const std::filesystem::path ballast = directory_ / kBallastFileName;
  if (get_file_size(ballast) < ballast_bytes && has_room_for_chunk(ballast_bytes)) {
    // After a failure, the next refresh tries again.
    const runtime::FileDescriptor file(
        ::open(ballast.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (file.is_open()) ::posix_fallocate(file.get(), 0, static_cast<off_t>(ballast_bytes));
  }
}

proto::Space DiskReserve::get_space() const {
  const std::uint64_t free_bytes = free_bytes_;
  const std::uint64_t reserve_bytes = get_reserve_bytes(total_bytes_);
  proto::Space space;
  space.set_total_bytes(total_bytes_);
  space.set_available_bytes(free_bytes - std::min(free_bytes, reserve_bytes));
  space.set_volume_id(volume_id_);
  space.set_is_full(free_bytes < reserve_bytes / 2);
  return space;
}

bool DiskReserve::has_room_for_chunk(std::uint64_t byte_count) const {
  const std::filesystem::space_info space = std::filesystem::space(directory_);
  return space.available >= get_reserve_bytes(space.capacity) + byte_count;
}

bool DiskReserve::make_room() {
  {
    const std::scoped_lock lock(ballast_mutex_);
    const std::filesystem::path ballast = directory_ / kBallastFileName;
    if (const std::uint64_t size = get_file_size(ballast); size > 0) {
      std::filesystem::resize_file(ballast, size - std::min(size, kBallastStepBytes));
      if (size <= kBallastStepBytes) {
        spdlog::error("{}: the ballast is used up; changes wait until the disk has space",
                      ballast.string());
      }
      return true;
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
