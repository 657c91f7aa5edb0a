#include "cli/import/source_entry.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <stdexcept>
#include <system_error>
#include <utility>

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "base/escape.h"
#include "base/xattr_names.h"
#include "cli/system_call.h"

namespace tetherfs::cli {
namespace {

constexpr const char* kChangeMessage = "the source changed while it was read";

struct stat read_status(int descriptor, const char* role) {
  struct stat status{};
  check_system_call("read the attributes of", fstat(descriptor, &status), role);
  return status;
}

Timestamp to_timestamp(const timespec& time) {
  constexpr auto kMaxSeconds = std::chrono::floor<std::chrono::seconds>(Timestamp::duration::max());
  const std::chrono::seconds seconds(time.tv_sec);
  if (seconds >= kMaxSeconds || seconds < -kMaxSeconds) {
    throw std::runtime_error(fmt::format(
        "cannot keep the timestamp {}: it is outside the years 1678 to 2261", time.tv_sec));
  }
  return Timestamp(seconds + std::chrono::nanoseconds(time.tv_nsec));
}

SourceInode identify_inode(int descriptor, const struct stat& status, const char* role) {
  struct statx extended_status{};
  check_system_call("read the birth time of",
                    statx(descriptor, "", AT_EMPTY_PATH, STATX_BTIME, &extended_status), role);
  if ((extended_status.stx_mask & STATX_BTIME) == 0) extended_status.stx_btime = {};
  return {.device = status.st_dev,
          .number = ObjectId{status.st_ino},
          .birth_seconds = extended_status.stx_btime.tv_sec,
          .birth_nanoseconds = extended_status.stx_btime.tv_nsec};
}

}  // namespace

// O_PATH first, because opening a device or a FIFO has effects.
SourceEntry::SourceEntry(int parent, const std::string& name, const char* role)
    : role_(role),
      descriptor_(check_system_call(
          "open", openat(parent, name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC), role)) {
  const struct stat status = read_status(descriptor_.get(), role_);
  inode_ = identify_inode(descriptor_.get(), status, role_);
  attributes_ = {.id = ObjectId{status.st_ino},
                 .type = static_cast<ObjectType>((status.st_mode & S_IFMT) >> 12),
                 .mode = status.st_mode & ALLPERMS,
                 .uid = status.st_uid,
                 .gid = status.st_gid,
                 .link_count = static_cast<std::uint32_t>(status.st_nlink),
                 .size = static_cast<std::uint64_t>(status.st_size),
                 .access_time = to_timestamp(status.st_atim),
                 .modification_time = to_timestamp(status.st_mtim),
                 .change_time = to_timestamp(status.st_ctim),
                 .device = status.st_rdev};
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) return;
  const std::string path = get_path();
  int readable = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOATIME);
  // Only the owner and root may use O_NOATIME.
  if (readable < 0 && errno == EPERM) readable = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  descriptor_ = runtime::FileDescriptor(check_system_call("open", readable, role_));
}

std::string SourceEntry::get_path() const {
  return fmt::format("/proc/self/fd/{}", descriptor_.get());
}

std::map<std::string, std::string> SourceEntry::read_xattrs(
    const std::vector<std::string>& ignored_names) const {
  return read_xattrs([&](const std::string& name) {
    if (std::ranges::count(ignored_names, name) > 0) return false;
    if (is_supported_xattr_name(name)) return true;
    throw std::runtime_error(
        fmt::format("cannot keep the extended attribute {0}, which is outside the user and trusted "
                    "namespaces; --ignore-xattr {0} drops it",
                    escape_name(name)));
  });
}

std::map<std::string, std::string> SourceEntry::read_xattrs(
    absl::FunctionRef<bool(const std::string& name)> is_included) const {
  constexpr const char* kAction = "read the extended attributes of";
  const std::string path = get_path();
  const ssize_t list_bytes = listxattr(path.c_str(), nullptr, 0);
  if (list_bytes == 0 || (list_bytes < 0 && errno == ENOTSUP)) return {};
  std::string buffer(std::max(XATTR_LIST_MAX, XATTR_SIZE_MAX), '\0');
  const std::vector<std::string> names = absl::StrSplit(
      buffer.substr(0, check_system_call(
                           kAction, listxattr(path.c_str(), buffer.data(), buffer.size()), role_)),
      absl::ByChar('\0'), absl::SkipEmpty());
  std::map<std::string, std::string> xattrs;
  for (const std::string& name : names) {
    if (!is_included(name)) continue;
    xattrs[name] = buffer.substr(
        0, check_system_call(
               kAction, getxattr(path.c_str(), name.c_str(), buffer.data(), buffer.size()), role_));
  }
  return xattrs;
}

std::string SourceEntry::read_link_target() const {
  std::array<char, PATH_MAX> buffer{};
  const ssize_t length = check_system_call(
      "read the symbolic link", readlinkat(descriptor_.get(), "", buffer.data(), buffer.size()));
  return {buffer.data(), static_cast<std::size_t>(length)};
}

std::vector<ByteRange> SourceEntry::list_data_ranges() const {
  constexpr const char* kAction = "find the holes of";
  std::vector<ByteRange> ranges;
  for (off_t end = 0; std::cmp_less(end, attributes_.size);) {
    const off_t begin = lseek(descriptor_.get(), end, SEEK_DATA);
    if (begin < 0 && errno == ENXIO) break;
    end = check_system_call(
        kAction, lseek(descriptor_.get(), check_system_call(kAction, begin, role_), SEEK_HOLE),
        role_);
    if (end <= begin || std::cmp_greater(end, attributes_.size)) {
      throw std::runtime_error(kChangeMessage);
    }
    ranges.emplace_back(begin, end);
  }
  return ranges;
}

std::string SourceEntry::read_range(ByteRange range) const {
  std::string data(range.end - range.begin, '\0');
  for (std::size_t offset = 0; offset < data.size();) {
    const ssize_t length =
        check_system_call("read",
                          pread(descriptor_.get(), &data[offset], data.size() - offset,
                                static_cast<off_t>(range.begin + offset)),
                          role_);
    if (length == 0) throw std::runtime_error(kChangeMessage);
    offset += length;
  }
  return data;
}

void SourceEntry::validate_unchanged() const {
  const struct stat status = read_status(descriptor_.get(), role_);
  // The files of /proc have bytes beyond their size.
  char byte = 0;
  if (std::cmp_not_equal(status.st_size, attributes_.size) ||
      to_timestamp(status.st_ctim) != attributes_.change_time ||
      pread(descriptor_.get(), &byte, 1, status.st_size) > 0) {
    throw std::runtime_error(kChangeMessage);
  }
}

}  // namespace tetherfs::cli
