#include "server/recovery/restore_detection.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>
#include <system_error>
#include <tuple>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "base/big_endian.h"
#include "base/units.h"
#include "runtime/disk/posix_disk.h"
#include "server/message_file.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

constexpr const char* kWitnessFileName = "witness";
constexpr const char* kNextWitnessFileName = "witness.tmp";
// The differences between these sizes are at least the largest block of a file system.
constexpr std::size_t kWitnessReplacementBytes = 64 * kKibibyte;
constexpr std::size_t kMaxWitnessBytes = 128 * kKibibyte;
constexpr std::size_t kMinAllocatedBytes = 192 * kKibibyte;
constexpr std::size_t kWitnessAllocatedBytes = 256 * kKibibyte;

// The witness starts with a hole. The sizes above exclude it.
constexpr std::size_t kHoleBytes = 4 * kKibibyte;
// A new segment is renamed after its header is written, and grows to this with its first frame.
constexpr std::size_t kMinUsedSegmentBytes = 64 * kKibibyte;

// The witness is a sequence of 64-bit fields: these, and then the positions. The stamp's change
// time invalidates it after the start of a release that does not maintain it.
enum WitnessField : std::uint8_t {
  kStampChangeTime,
  kInode,
  kBirthTime,
  kHasBlocksBeyondEnd,
  kHasHole,
  kFirstPosition,
};
constexpr std::size_t kFieldBytes = sizeof(std::uint64_t);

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
  return witness.stx_blocks * S_BLKSIZE > kMinAllocatedBytes;
}

bool starts_with_hole(const fs::path& path) {
  return lseek(runtime::open_path(path, O_RDONLY).get(), 0, SEEK_HOLE) == 0;
}

// XFS reports a hole as data while it is cached, once a copy of the file has shared its blocks.
bool starts_with_hole_on_disk(const fs::path& path) {
  const runtime::FileDescriptor file = runtime::open_path(path, O_RDONLY);
  fsync(file.get());
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return starts_with_hole(path);
}

// A write sets both times.
bool has_changed_since_write(const struct statx& status) {
  return to_duration(status.stx_ctime) != to_duration(status.stx_mtime);
}

// Returns no field unless the witness belongs to the start that `identity` describes.
std::vector<std::uint64_t> read_witness(runtime::Disk& disk,
                                        const proto::DataDirectoryIdentity& identity,
                                        const char* file_name = kWitnessFileName) {
  if (!disk.has_file(file_name)) return {};
  std::string content(kMaxWitnessBytes, '\0');
  content.resize(disk.open_for_reading(file_name)->read_at(kHoleBytes, content));
  std::vector<std::uint64_t> fields;
  for (std::string_view rest = content; rest.size() >= kFieldBytes;
       rest.remove_prefix(kFieldBytes)) {
    fields.push_back(read_big_endian(rest));
  }
  const bool is_current = fields.size() >= kFirstPosition &&
                          std::cmp_equal(fields[kStampChangeTime], identity.stamp().change_time());
  if (!is_current) fields.clear();
  return fields;
}

void install_next_witness(runtime::Disk& disk, const runtime::FileDescriptor& descriptor) {
  disk.rename_file(kNextWitnessFileName, kWitnessFileName);
  // btrfs drops the blocks beyond the end when it replays a rename without this.
  fsync(descriptor.get());
}

}  // namespace

// The stamp's names alternate, so that a crash here leaves the recorded stamp.
void create_stamp(runtime::Disk& disk, proto::DataDirectoryIdentity& identity) {
  identity.set_stamp_name(kStampFileNames[identity.stamp_name() == kStampFileNames[0] ? 1 : 0]);
  write_message_file(disk, identity.stamp_name(), identity);
  *identity.mutable_stamp() = sync_and_identify(disk.get_path(identity.stamp_name()));
  identity.clear_witness();
}

void finish_interrupted_start(runtime::Disk& disk, const proto::DataDirectoryIdentity& identity) {
  if (!read_witness(disk, identity).empty() ||
      read_witness(disk, identity, kNextWitnessFileName).empty()) {
    return;
  }
  install_next_witness(disk, runtime::open_path(disk.get_path(kNextWitnessFileName), O_RDONLY));
  disk.sync_directory();
}

bool is_copied_or_restored(runtime::Disk& disk, const proto::DataDirectoryIdentity& identity,
                           const std::string& newest_log_name) {
  const struct statx stamp = read_status(disk.get_path(identity.stamp_name()));
  const struct statx witness = read_status(disk.get_path(kWitnessFileName));
  if (!is_same_file(stamp, identity.stamp())) return true;
  const bool has_changed_attributes =
      to_duration(stamp.stx_ctime).count() != identity.stamp().change_time();
  if (const std::vector<std::uint64_t> fields = read_witness(disk, identity); !fields.empty()) {
    if (witness.stx_ino != fields[kInode] ||
        std::cmp_not_equal(to_duration(witness.stx_btime).count(), fields[kBirthTime])) {
      return true;
    }
    if (fields[kHasHole] != 0 && !starts_with_hole_on_disk(disk.get_path(kWitnessFileName)))
      return true;
    if (fields[kHasBlocksBeyondEnd] != 0) return !has_blocks_beyond_end(witness);
    return has_changed_attributes ||
           (fields.size() > kFirstPosition && has_changed_since_write(witness));
  }

  // An earlier release ran last. It recorded no positions, so the times of the log must serve.
  if (identity.has_witness()
          ? !is_same_file(witness, identity.witness()) || !has_blocks_beyond_end(witness)
          : has_changed_attributes) {
    return true;
  }
  const struct statx log = read_status(disk.get_path(newest_log_name));
  return to_duration(log.stx_mtime) < to_duration(log.stx_btime) ||
         (!has_changed_attributes && log.stx_size >= kMinUsedSegmentBytes &&
          has_changed_since_write(log));
}

std::uint64_t read_witnessed_log_position(runtime::Disk& disk,
                                          const proto::DataDirectoryIdentity& identity) {
  const std::vector<std::uint64_t> fields = read_witness(disk, identity);
  if (fields.size() <= kFirstPosition) return 0;
  // A power loss may leave zeros at the end.
  return *std::max_element(fields.begin() + kFirstPosition, fields.end());
}

void WitnessWriter::start_witness(runtime::Disk& disk, const proto::FileIdentity& stamp,
                                  absl::FunctionRef<void()> store_identity) {
  stamp_change_time_ = stamp.change_time();
  replace_witness(disk, [&] {
    disk.sync_directory();
    store_identity();
  });
  disk.sync_directory();
  // A full disk has space for them only now that the previous witness is gone.
  if (!has_blocks_beyond_end_) replace_witness(disk, [] {});
}

void WitnessWriter::append_position(std::uint64_t position) {
  const std::scoped_lock lock(mutex_);
  position_ = std::max(position_, position);
  if (!file_.is_open()) return;
  std::string field;
  append_big_endian(field, position_);
  file_bytes_ = std::min(file_bytes_ + kFieldBytes, kMaxWitnessBytes);
  std::ignore = pwrite(file_.get(), field.data(), kFieldBytes,
                       static_cast<off_t>(kHoleBytes + file_bytes_ - kFieldBytes));
}

void WitnessWriter::refresh_witness(runtime::Disk& disk) {
  append_position(0);
  if (const std::scoped_lock lock(mutex_); file_bytes_ < kWitnessReplacementBytes) return;
  try {
    replace_witness(disk, [] {});
  } catch (const std::system_error& error) {
    spdlog::debug("cannot replace the witness: {}", error.what());
  }
}

// The old and the new witness are both valid, so the rename need not be durable.
void WitnessWriter::replace_witness(runtime::Disk& disk, absl::FunctionRef<void()> before_rename) {
  const fs::path path = disk.get_path(kNextWitnessFileName);
  const std::unique_ptr<runtime::File> file = disk.open_file(kNextWitnessFileName);
  file->truncate(0);
  runtime::FileDescriptor descriptor = runtime::open_path(path, O_WRONLY);
  fallocate(descriptor.get(), FALLOC_FL_KEEP_SIZE, kHoleBytes, kWitnessAllocatedBytes);
  const struct statx status = read_status(path);
  if (has_blocks_beyond_end_ && !has_blocks_beyond_end(status)) return;  // The disk is full.
  has_blocks_beyond_end_ = has_blocks_beyond_end(status);

  std::string header;
  append_big_endian(header, stamp_change_time_);
  append_big_endian(header, status.stx_ino);
  append_big_endian(header, to_duration(status.stx_btime).count());
  append_big_endian(header, has_blocks_beyond_end_ ? 1 : 0);
  file->write_at(kHoleBytes, header);
  // A file system may report a hole as data once it is cached, as it is after a backup.
  std::string hole(kHoleBytes, '\0');
  std::ignore = file->read_at(0, hole);
  append_big_endian(header, starts_with_hole(path) ? 1 : 0);
  file->write_at(kHoleBytes, header);
  file->sync();
  fsync(descriptor.get());  // For the blocks beyond the end.
  before_rename();
  install_next_witness(disk, descriptor);
  {
    const std::scoped_lock lock(mutex_);
    std::swap(file_, descriptor);
    file_bytes_ = header.size();
  }
  append_position(0);
}

}  // namespace tetherfs::server
