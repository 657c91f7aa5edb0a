#include "mount/kernel_types.h"

#include <fcntl.h>

#include <algorithm>
#include <chrono>

#include "base/planted_bug.h"
#include "base/units.h"
#include "vfs/requests.h"

namespace tetherfs::mount {
namespace {

using std::chrono::nanoseconds;
using std::chrono::seconds;

// Programs size their buffers by it, also for random reads.
constexpr blksize_t kPreferredIoBytes = 128 * kKibibyte;

timespec to_timespec(Timestamp time) {
  timespec result{.tv_sec = time.time_since_epoch() / seconds(1),
                  .tv_nsec = (time.time_since_epoch() % seconds(1)).count()};
  if (result.tv_nsec < 0) {
    --result.tv_sec;
    result.tv_nsec += std::nano::den;
  }
  return result;
}

TimeChange to_time_change(const timespec& time, bool is_now) {
  constexpr std::int64_t kMaxSeconds = nanoseconds::max() / seconds(1) - 1;
  if (is_now) return {};
  return {Timestamp(seconds(std::clamp(time.tv_sec, -kMaxSeconds, kMaxSeconds)) +
                    nanoseconds(time.tv_nsec))};
}

}  // namespace

struct stat to_stat(const Attributes& attributes) {
  struct stat result{};
  result.st_ino = to_underlying(attributes.id);
  result.st_mode = to_type_bits(attributes.type) | attributes.mode;
  result.st_nlink = attributes.link_count;
  result.st_uid = attributes.uid;
  result.st_gid = attributes.gid;
  result.st_rdev = attributes.device;
  result.st_size = static_cast<off_t>(attributes.size);
  result.st_blksize = kPreferredIoBytes;
  result.st_blocks =
      static_cast<blkcnt_t>((attributes.allocated_bytes + S_BLKSIZE - 1) / S_BLKSIZE);
  result.st_atim = to_timespec(attributes.access_time);
  result.st_mtim = to_timespec(attributes.modification_time);
  result.st_ctim = to_timespec(attributes.change_time);
  return result;
}

fuse_entry_param to_entry(const Attributes& attributes, FileSystemId file_system) {
  // The kernel fixes the root's generation at 0, and keeps 32 bits of any other.
  const std::uint64_t bits = attributes.id == kRootId ? 0 : to_underlying(file_system);
  const bool is_cached =
      is_planted(PlantedBug::kKernelCachesDirectories) && attributes.type == ObjectType::kDirectory;
  return {.ino = to_underlying(attributes.id),
          .generation = static_cast<std::uint32_t>(bits ^ bits >> 32),
          .attr = to_stat(attributes),
          .attr_timeout = 0,
          .entry_timeout = is_cached ? 0.4 : 0};
}

AttributeChanges to_attribute_changes(const struct stat& values, int fields) {
  const auto has_field = [fields](int mask) { return (fields & mask) != 0; };
  AttributeChanges changes;
  if (has_field(FUSE_SET_ATTR_UID)) changes.uid = values.st_uid;
  if (has_field(FUSE_SET_ATTR_GID)) changes.gid = values.st_gid;
  if (has_field(FUSE_SET_ATTR_SIZE)) changes.size = values.st_size;
  // A mode that comes with one of those only clears setuid and setgid. The server does that itself,
  // atomically, and would refuse a mode from a caller who is not the owner.
  if (has_field(FUSE_SET_ATTR_MODE) && !changes.uid && !changes.gid && !changes.size) {
    changes.mode = values.st_mode & ALLPERMS;
  }
  if (has_field(FUSE_SET_ATTR_ATIME)) {
    changes.access_time = to_time_change(values.st_atim, has_field(FUSE_SET_ATTR_ATIME_NOW));
  }
  if (has_field(FUSE_SET_ATTR_MTIME)) {
    changes.modification_time = to_time_change(values.st_mtim, has_field(FUSE_SET_ATTR_MTIME_NOW));
  }
  return changes;
}

std::uint32_t to_access_mask(int open_flags) {
  if ((open_flags & vfs::kOpenForExecution) != 0) return kAccessExecute;
  const int access_mode = open_flags & O_ACCMODE;
  std::uint32_t mask = 0;
  if (access_mode != O_WRONLY) mask |= kAccessRead;
  if (access_mode != O_RDONLY || (open_flags & O_TRUNC) != 0) mask |= kAccessWrite;
  return mask;
}

}  // namespace tetherfs::mount
