#pragma once

#include <cstdint>
#include <string>

#include "tetherfs/types.h"

namespace tetherfs::property_test {

enum class CallKind : std::uint8_t {
  kMkdir,
  kCreate,  // Exclusively.
  kSymlink,
  kLink,
  kRename,
  kUnlink,
  kRmdir,
  kStat,
  kList,
  kReadlink,
  kRead,
  kWrite,
  kAppend,
  kTruncate,
  kChmod,
  kChown,
  kSetXattr,
  kGetXattr,
  kListXattrs,
  kRemoveXattr,
};

// One call on a file system. Paths are relative to the directory under test.
struct Call {
  CallKind kind = CallKind::kStat;
  Credentials user;
  std::string path;
  std::string target;      // The new path, a symbolic link's content, or an attribute's name.
  std::string data;        // To write, or an attribute's value.
  std::uint32_t mode = 0;  // Or the flags of renameat2(2) or setxattr(2).
  std::uint64_t offset = 0;
  std::uint32_t umask = 0;
  std::uint32_t uid = kUnchangedId;
  std::uint32_t gid = kUnchangedId;

  static constexpr std::uint32_t kUnchangedId = ~0U;
};

// Returns whether the system call follows a symbolic link in the last component of `path`.
[[nodiscard]] bool follows_last_symlink(CallKind kind);
// Returns whether `target` is a path.
[[nodiscard]] constexpr bool has_second_path(CallKind kind) {
  return kind == CallKind::kLink || kind == CallKind::kRename;
}
[[nodiscard]] std::string get_name(CallKind kind);
[[nodiscard]] std::string format_call(const Call& call);

}  // namespace tetherfs::property_test
