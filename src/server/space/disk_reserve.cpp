#include "server/space/disk_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <string>
#include <system_error>
#include <thread>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "chunk/disks/repair_reserve.h"
#include "runtime/file_descriptor.h"
#include "server/recovery/quarantine.h"
#include "server/space/guarded_disk.h"

namespace tetherfs::server {
namespace {

constexpr const char* kBallastFileName = "ballast";
constexpr std::uint64_t kBallastStepBytes = kMebibyte;
// Successive releases double from this size up to the step, since a start needs only a few blocks.
constexpr std::uint64_t kMinReleaseBytes = 16 * kKibibyte;
// Released bytes are reallocated between these times after the last release. Until the first, the
// failed write may still need them. After the second, free space may be meant for another server.
constexpr std::chrono::milliseconds kMinReallocationDelay(200);
constexpr std::chrono::seconds kMaxReallocationDelay(5);
// Bounds the duration of one refresh.
constexpr std::uint64_t kMaxBallastGrowthBytes = 64 * kMebibyte;
// Empty files, each of which holds an inode.
constexpr int kBallastInodeCount = 24;
constexpr std::chrono::milliseconds kRetryDelay(100);
// Reclaiming ends when the available bytes are this multiple of those kept for compactions.
constexpr std::uint64_t kReclaimFactor = 8;

// The bytes or the inodes of a disk.
struct Supply {
  std::uint64_t total = 0;
  std::uint64_t free = 0;
  std::uint64_t reserve = 0;

  [[nodiscard]] bool has_space(std::uint64_t count) const { return free >= reserve + count; }
  [[nodiscard]] bool is_half_of_reserve_used() const { return free < reserve / 2; }
};

struct DiskUsage {
  Supply bytes;  // The bytes that are kept for compactions are not free.
  Supply inodes;
  std::uint64_t unallocated_bytes = 0;
  std::uint64_t used_bytes = 0;

  [[nodiscard]] std::uint64_t get_available_bytes() const {
    return inodes.has_space(1) ? bytes.free - std::min(bytes.free, bytes.reserve) : 0;
  }
};

// Returns 0 for a missing file.
std::uint64_t get_file_size(const std::filesystem::path& path) {
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(path, error);
  return error ? 0 : size;
}

// The ballast has this size plus the bytes that are kept for compactions.
std::uint64_t get_base_ballast_bytes(std::uint64_t reserve_bytes) {
  return std::min(reserve_bytes / 2, 64 * kMebibyte);
}

std::optional<DiskUsage> measure_disk(const std::filesystem::path& directory,
                                      std::uint64_t compaction_bytes) {
  struct statvfs status{};
  if (::statvfs(directory.c_str(), &status) != 0) return std::nullopt;
  const std::uint64_t total_bytes = status.f_blocks * status.f_frsize;
  const std::uint64_t free_bytes = status.f_bavail * status.f_frsize;
  const std::uint64_t reserve_bytes =
      std::clamp(total_bytes / 32, 16 * kMebibyte, 1024 * kMebibyte);
  const std::uint64_t base_bytes = get_base_ballast_bytes(reserve_bytes);
  const std::uint64_t full_bytes = base_bytes + compaction_bytes;
  const std::uint64_t missing_bytes =
      full_bytes - std::clamp(get_file_size(directory / kBallastFileName), base_bytes, full_bytes);
  // A file system that has no limit on inodes reports 0 of them.
  const std::uint64_t free_inodes = status.f_files == 0 ? UINT64_MAX : status.f_favail;
  return DiskUsage{
      .bytes = {total_bytes, free_bytes - std::min(free_bytes, missing_bytes), reserve_bytes},
      .inodes = {status.f_files, free_inodes,
                 std::clamp<std::uint64_t>(status.f_files / 32, 128, 8192)},
      .unallocated_bytes = free_bytes,
      .used_bytes = (status.f_blocks - status.f_bfree) * status.f_frsize};
}

std::filesystem::path get_inode_ballast_path(const std::filesystem::path& directory, int index) {
  return directory / fmt::format("{}-{}", kBallastFileName, index);
}

runtime::FileDescriptor try_create_file(const std::filesystem::path& path) {
  return runtime::FileDescriptor(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

// A copy of the ballast may have its size without its blocks.
void discard_sparse_ballast(const std::filesystem::path& directory) {
  const std::filesystem::path ballast = directory / kBallastFileName;
  struct stat status{};
  if (::stat(ballast.c_str(), &status) == 0 && status.st_blocks * S_BLKSIZE < status.st_size)
    std::filesystem::resize_file(ballast, 0);
}

bool try_grow_ballast(const std::filesystem::path& ballast, std::uint64_t byte_count) {
  const runtime::FileDescriptor file = try_create_file(ballast);
  return file.is_open() && ::posix_fallocate(file.get(), static_cast<off_t>(get_file_size(ballast)),
                                             static_cast<off_t>(byte_count)) == 0;
}

// After a failure, the next call tries again.
void restore_ballast(const std::filesystem::path& directory, const DiskUsage& usage,
                     std::uint64_t full_bytes) {
  const std::filesystem::path ballast = directory / kBallastFileName;
  const std::uint64_t size = get_file_size(ballast);
  if (size < full_bytes && usage.unallocated_bytes >= usage.bytes.reserve + kBallastStepBytes) {
    const std::uint64_t growth_bytes = std::min(
        {full_bytes - size, usage.unallocated_bytes - usage.bytes.reserve, kMaxBallastGrowthBytes});
    try_grow_ballast(ballast, growth_bytes);
  } else if (size > full_bytes) {
    std::error_code error;
    std::filesystem::resize_file(ballast, full_bytes, error);
  }
  // File 0 is the last to be created and the first to be removed.
  if (::access(get_inode_ballast_path(directory, 0).c_str(), F_OK) == 0 ||
      !usage.inodes.has_space(kBallastInodeCount)) {
    return;
  }
  for (int index = kBallastInodeCount - 1; index >= 0; --index) {
    if (!try_create_file(get_inode_ballast_path(directory, index)).is_open()) return;
  }
}

// Returns false if no inode is left.
bool release_ballast_inode(const std::filesystem::path& directory) {
  for (int index = 0; index < kBallastInodeCount; ++index) {
    if (std::filesystem::remove(get_inode_ballast_path(directory, index))) return true;
  }
  return false;
}

// Returns the number of released bytes.
std::uint64_t release_ballast_bytes(const std::filesystem::path& directory,
                                    std::uint64_t max_bytes) {
  const std::filesystem::path ballast = directory / kBallastFileName;
  const std::uint64_t size = get_file_size(ballast);
  const std::uint64_t byte_count = std::min(size, max_bytes);
  if (byte_count > 0) std::filesystem::resize_file(ballast, size - byte_count);
  return byte_count;
}

}  // namespace

// A device number is unique within one boot of one machine.
std::uint64_t compute_volume_id(const std::filesystem::path& directory) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  struct stat status{};
  ::stat(directory.c_str(), &status);
  return XXH3_64bits_withSeed(boot_id.data(), boot_id.size(), status.st_dev);
}

DiskReserve::DiskReserve(std::filesystem::path directory)
    : directory_(std::move(directory)), volume_id_(compute_volume_id(directory_)) {
  discard_sparse_ballast(directory_);
  refresh();
}

void DiskReserve::reallocate_released_bytes() {
  const std::scoped_lock lock(ballast_mutex_);
  const auto delay = std::chrono::steady_clock::now() - release_time_;
  if (phase_ == Phase::kServing) {
    if (delay < kMinReallocationDelay) return;
    if (delay > kMaxReallocationDelay) released_bytes_ = 0;
  }
  if (released_bytes_ == 0) return;
  const std::optional<DiskUsage> usage = measure_disk(directory_, compaction_bytes_);
  const std::uint64_t byte_count = usage ? std::min(released_bytes_, usage->unallocated_bytes) : 0;
  if (byte_count > 0 && try_grow_ballast(directory_ / kBallastFileName, byte_count))
    released_bytes_ -= byte_count;
}

void DiskReserve::refresh() {
  reallocate_released_bytes();
  const std::optional<DiskUsage> usage = measure_disk(directory_, compaction_bytes_);
  if (!usage) return;
  const Supply& bytes = usage->bytes;
  const Supply& inodes = usage->inodes;
  total_bytes_ = bytes.total;
  lacks_inodes_ = !inodes.has_space(1);
  available_bytes_ = usage->get_available_bytes();
  used_bytes_ = usage->used_bytes;
  quarantined_bytes_ = measure_quarantined_bytes(directory_);
  store_free_bytes_ = measure_space_for_store();
  is_reclaiming_ =
      available_bytes_ <= kMaxChunkBytes + chunk::get_builtin_repair_reserve(bytes.total) +
                              (is_reclaiming_ ? kReclaimFactor * compaction_bytes_ : 0);
  const bool is_full = bytes.is_half_of_reserve_used() || inodes.is_half_of_reserve_used();
  if (is_full_.exchange(is_full) != is_full) {
    spdlog::warn("{}: the disk {} full: {} bytes and {} inodes are free", directory_.string(),
                 is_full ? "is" : "is no longer", bytes.free, std::min(inodes.free, inodes.total));
  }
  const std::scoped_lock lock(ballast_mutex_);
  const std::filesystem::path ballast = directory_ / kBallastFileName;
  const std::uint64_t base_bytes = get_base_ballast_bytes(bytes.reserve);
  // `compaction_bytes_` is unknown until the store is open.
  restore_ballast(directory_, *usage,
                  phase_ == Phase::kServing ? base_bytes + compaction_bytes_
                                            : std::max(base_bytes, get_file_size(ballast)));
  remaining_bytes_ = bytes.free + std::min(get_file_size(ballast), base_bytes);
}

// The log frees its space about a second after a write. Refusing writes instead could deadlock,
// because a new leader must append before it commits.
void DiskReserve::throttle_write(std::uint64_t byte_count) {
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::milliseconds kMaxBurstDuration(250);
  // While metadata may grow, each byte needs as much again in the store, and again for its
  // compaction.
  const std::chrono::duration<double> min_time_to_fill(is_full_ ? 4 : 12);
  const std::uint64_t remaining_bytes =
      std::max({remaining_bytes_.load(), byte_count, kBallastStepBytes});
  const Clock::time_point end_time =
      std::max(throttle_time_.load(), Clock::now()) +
      std::chrono::ceil<Clock::duration>(min_time_to_fill * byte_count / remaining_bytes);
  throttle_time_ = end_time;
  std::this_thread::sleep_until(end_time - kMaxBurstDuration);
}

proto::Space DiskReserve::get_space() const {
  proto::Space space;
  space.set_total_bytes(total_bytes_);
  space.set_available_bytes(available_bytes_);
  space.set_volume_id(volume_id_);
  space.set_is_full(is_full_);
  space.set_lacks_inodes(lacks_inodes_);
  space.set_used_bytes(used_bytes_);
  space.set_quarantined_bytes(quarantined_bytes_);
  return space;
}

proto::Space DiskReserve::measure_space() const {
  proto::Space space = get_space();
  if (const std::optional<DiskUsage> usage = measure_disk(directory_, compaction_bytes_)) {
    space.set_available_bytes(usage->get_available_bytes());
    space.set_lacks_inodes(!usage->inodes.has_space(1));
  }
  return space;
}

// The chunk's file exists already, so its inode is counted.
bool DiskReserve::has_space_for_chunk(std::uint64_t byte_count) const {
  const std::optional<DiskUsage> usage = measure_disk(directory_, compaction_bytes_);
  return !usage || (usage->bytes.has_space(byte_count) && usage->inodes.has_space(0));
}

void DiskReserve::configure_storage(storage::LogOptions& log, storage::RocksDbOptions& store) {
  log.get_available_bytes = [this] { return is_reclaiming_ ? 0 : available_bytes_.load(); };
  store.is_disk_full = [this] { return is_reclaiming_.load(); };
  store.reserve_bytes = [this](std::uint64_t byte_count) { compaction_bytes_ = byte_count; };
  store.measure_free_bytes = [this] { return measure_space_for_store(); };
  store.release_reserved_space = [this] {
    release_reserved_space_for_store();
    return true;
  };
}

std::uint64_t DiskReserve::measure_space_for_store() const {
  const std::optional<DiskUsage> usage = measure_disk(directory_, /*compaction_bytes=*/0);
  if (!usage) return UINT64_MAX;
  const std::uint64_t byte_count = usage->bytes.free + get_file_size(directory_ / kBallastFileName);
  return byte_count - std::min(byte_count, get_base_ballast_bytes(usage->bytes.reserve) / 2);
}

void DiskReserve::release_reserved_space_for_store() {
  while (phase_ == Phase::kServing && measure_space_for_store() == 0)
    std::this_thread::sleep_for(kRetryDelay);
  release_reserved_space();
}

void DiskReserve::release_reserved_space() {
  {
    const std::scoped_lock lock(ballast_mutex_);
    const std::optional<DiskUsage> usage = measure_disk(directory_, compaction_bytes_);
    bool is_released = false;
    if (usage && usage->inodes.free == 0) {
      is_released = release_ballast_inode(directory_);
    } else {
      const std::uint64_t byte_count = release_ballast_bytes(
          directory_, std::clamp(released_bytes_, kMinReleaseBytes, kBallastStepBytes));
      released_bytes_ += byte_count;
      release_time_ = std::chrono::steady_clock::now();
      is_released = byte_count > 0;
    }
    const bool was_used_up = std::exchange(is_ballast_exhausted_, !is_released);
    if (is_released) return;
    if (!was_used_up) {
      spdlog::error("{}: the ballast is used up; changes wait until the disk has space and inodes",
                    directory_.string());
    }
  }
  const Phase phase = phase_;
  if (phase == Phase::kServing) return std::this_thread::sleep_for(kRetryDelay);
  spdlog::critical("{}: stopping the process: No space left on device", directory_.string());
  spdlog::default_logger()->flush();
  std::_Exit(phase == Phase::kStopping ? EXIT_SUCCESS : EXIT_FAILURE);
}

std::unique_ptr<runtime::Disk> DiskReserve::wrap_disk(runtime::Disk& disk) {
  const auto retry_when_full = [this](std::uint64_t byte_count, DiskOperation operation) {
    throttle_write(byte_count);
    while (true) {
      try {
        return operation();
      } catch (const std::system_error& error) {
        if (error.code() != std::errc::no_space_on_device) throw;
        release_reserved_space();
      }
    }
  };
  const auto protect_reserve = [this](std::uint64_t byte_count, DiskOperation operation) {
    if (byte_count > 0 && !has_space_for_chunk(byte_count)) {
      throw std::system_error(std::make_error_code(std::errc::no_space_on_device),
                              directory_.string());
    }
    operation();
  };
  return make_guarded_disk(disk, retry_when_full, protect_reserve);
}

}  // namespace tetherfs::server
