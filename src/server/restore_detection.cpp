#include "server/restore_detection.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>

#include "base/limits.h"
#include "runtime/posix_disk.h"
#include "server/message_file.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

constexpr const char* kWitnessFileName = "witness";
// Well above the largest block of a file system.
constexpr std::size_t kWitnessAllocatedBytes = 256 * kKibibyte;

// A log segment is renamed after its first sync, which advances only the change time.
constexpr std::chrono::milliseconds kMaxRenameDelay(250);

std::chrono::nanoseconds to_duration(const statx_timestamp& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Every field is zero on failure, and the birth time is zero if the file system has none.
struct statx read_status(const fs::path& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status);
  return status;
}

proto::FileIdentity sync_and_identify(const fs::path& path) {
  // Unlike fdatasync, this makes the change time durable.
  fsync(runtime::open_path(path, O_RDONLY).get());
  const struct statx status = read_status(path);
  proto::FileIdentity identity;
  identity.set_inode(status.stx_ino);
  identity.set_birth_time(to_duration(status.stx_btime).count());
  identity.set_change_time(to_duration(status.stx_ctime).count());
  return identity;
}

bool is_same_file(const struct statx& status, const proto::FileIdentity& identity) {
  return status.stx_ino == identity.inode() &&
         to_duration(status.stx_btime).count() == identity.birth_time();
}

bool has_blocks_beyond_end(const struct statx& witness) {
  return witness.stx_blocks * S_BLKSIZE >= kWitnessAllocatedBytes;
}

bool has_modification_time_before(const struct statx& status, const statx_timestamp& time) {
  return to_duration(time) - to_duration(status.stx_mtime) > kMaxRenameDelay;
}

// Returns false if the file system does not keep blocks beyond the end of a file.
bool create_witness(runtime::Disk& disk) {
  const fs::path path = disk.get_path(kWitnessFileName);
  disk.open_file(kWitnessFileName)->write_at(0, "\n");
  fallocate(runtime::open_path(path, O_WRONLY).get(), FALLOC_FL_KEEP_SIZE, 0,
            kWitnessAllocatedBytes);
  return has_blocks_beyond_end(read_status(path));
}

}  // namespace

// The stamp's names alternate, so that a crash here leaves the recorded stamp.
void create_restore_markers(runtime::Disk& disk, proto::DataDirectoryIdentity& identity) {
  identity.set_stamp_name(identity.stamp_name() == "stamp-1" ? "stamp-2" : "stamp-1");
  write_message_file(disk, identity.stamp_name(), identity);
  *identity.mutable_stamp() = sync_and_identify(disk.get_path(identity.stamp_name()));

  const fs::path witness_path = disk.get_path(kWitnessFileName);
  identity.clear_witness();
  if (has_blocks_beyond_end(read_status(witness_path)) || create_witness(disk)) {
    *identity.mutable_witness() = sync_and_identify(witness_path);
  }
}

void touch_restore_witness(const fs::path& directory) {
  utimensat(AT_FDCWD, (directory / kWitnessFileName).c_str(), nullptr, 0);
}

bool is_copied_or_restored(const fs::path& directory, const proto::DataDirectoryIdentity& identity,
                           const std::string& newest_log_name) {
  const struct statx stamp = read_status(directory / identity.stamp_name());
  const struct statx log = read_status(directory / newest_log_name);
  if (!is_same_file(stamp, identity.stamp())) return true;
  if (identity.has_witness()) {
    const struct statx witness = read_status(directory / kWitnessFileName);
    if (!is_same_file(witness, identity.witness()) || !has_blocks_beyond_end(witness)) return true;
  }

  // A copy from the server's last second may leave the witness alone, but not the newest segment,
  // whose modification time it sets back.
  const bool has_changed_attributes =
      to_duration(stamp.stx_ctime).count() != identity.stamp().change_time();
  if (!has_changed_attributes) return has_modification_time_before(log, log.stx_ctime);
  return !identity.has_witness() || has_modification_time_before(log, log.stx_btime);
}

}  // namespace tetherfs::server
