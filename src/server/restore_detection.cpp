#include "server/restore_detection.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <chrono>

namespace tetherfs::server {
namespace {

// A log segment is renamed after its first sync, which advances only the change time.
constexpr std::chrono::milliseconds kMaxRenameDelay(250);

std::chrono::nanoseconds to_duration(const statx_timestamp& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Every field is zero on failure, and the birth time is zero if the file system has none.
struct statx read_status(const std::filesystem::path& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status);
  return status;
}

}  // namespace

proto::FileIdentity read_file_identity(const std::filesystem::path& path) {
  const struct statx status = read_status(path);
  proto::FileIdentity identity;
  identity.set_inode(status.stx_ino);
  identity.set_birth_time(to_duration(status.stx_btime).count());
  identity.set_change_time(to_duration(status.stx_ctime).count());
  return identity;
}

bool has_restored_modification_time(const std::filesystem::path& path) {
  const struct statx status = read_status(path);
  return to_duration(status.stx_ctime) - to_duration(status.stx_mtime) > kMaxRenameDelay;
}

}  // namespace tetherfs::server
