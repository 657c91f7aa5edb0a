#include "mount/cache/system_call.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdlib>
#include <utility>

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "runtime/file_descriptor.h"

namespace tetherfs::mount {
namespace {

// The file says "running" until the caller has gone to sleep.
constexpr int kMaxReadCount = 16;

constexpr auto kCallsWithoutAttributes = std::to_array<long>({
#ifdef SYS_open
    SYS_open,      SYS_creat,      SYS_access,    SYS_mkdir,      SYS_rmdir,
    SYS_rename,    SYS_link,       SYS_unlink,    SYS_symlink,    SYS_readlink,
    SYS_chmod,     SYS_chown,      SYS_lchown,
#endif
    SYS_openat,    SYS_openat2,    SYS_faccessat, SYS_faccessat2, SYS_mkdirat,
    SYS_mknodat,   SYS_renameat,   SYS_renameat2, SYS_linkat,     SYS_unlinkat,
    SYS_symlinkat, SYS_readlinkat, SYS_fchmodat,  SYS_fchownat,   SYS_utimensat,
    SYS_truncate,  SYS_chdir,      SYS_getxattr,  SYS_lgetxattr,
});

constexpr auto kOtherLockFreeCalls = std::to_array<long>({
#ifdef SYS_open
    SYS_access,
    SYS_readlink,
#endif
    SYS_name_to_handle_at,
    SYS_open_by_handle_at,
    SYS_chdir,
    SYS_fchdir,
    SYS_chroot,
    SYS_fstat,
    SYS_statfs,
    SYS_faccessat,
    SYS_faccessat2,
    SYS_readlinkat,
    SYS_execve,
    SYS_execveat,
    SYS_getxattr,
    SYS_lgetxattr,
    SYS_fgetxattr,
    SYS_listxattr,
    SYS_llistxattr,
    SYS_inotify_add_watch,
    SYS_fanotify_mark,
});

// Together with rename(2), stat(2) and open(2) without O_PATH.
constexpr auto kCallsThatCheckTheLastDirectory = std::to_array<long>({
#ifdef SYS_open
    SYS_creat,   SYS_mkdir,   SYS_mknod,     SYS_rmdir,        SYS_link,      SYS_unlink,
    SYS_symlink,
#endif
    SYS_mkdirat, SYS_mknodat, SYS_linkat,    SYS_unlinkat,     SYS_symlinkat, SYS_bind,
    SYS_fchmod,  SYS_fchown,  SYS_fsetxattr, SYS_fremovexattr, SYS_fgetxattr, SYS_fstat,
    SYS_chdir,   SYS_fchdir,  SYS_execve,    SYS_readlinkat,
});

constexpr long kFchmodat2 = 452;  // From Linux 6.6 on.

// Together with kCallsWithoutAttributes and stat(2), except for chdir(2) and open(2) with O_PATH.
// name_to_handle_at(2) is absent, because its handle opens without an upcall.
constexpr auto kOtherNonRetainingCalls = std::to_array<long>({
#ifdef SYS_open
    SYS_mknod,        SYS_utime,       SYS_utimes,
    SYS_futimesat,    SYS_getdents,
#endif
    SYS_fchmod,       kFchmodat2,      SYS_fchown,
    SYS_setxattr,     SYS_lsetxattr,   SYS_fsetxattr,
    SYS_fgetxattr,    SYS_listxattr,   SYS_llistxattr,
    SYS_flistxattr,   SYS_removexattr, SYS_lremovexattr,
    SYS_fremovexattr, SYS_execve,      SYS_execveat,
    SYS_statfs,       SYS_getdents64,  SYS_lseek,
    SYS_bind,         SYS_connect,     SYS_inotify_add_watch,
});

// One of these is on the stack during the LOOKUP of a path walk, whichever the compiler has
// inlined.
constexpr auto kFramesOfPathWalks = std::to_array<std::string_view>(
    {" link_path_walk", " walk_component", " lookup_fast", " __lookup_slow", " path_parentat"});

// Parts of the names of the entry functions on x86-64 and arm64.
constexpr auto kFramesOf32BitCalls =
    std::to_array<std::string_view>({"ia32_", "int80_", "_syscall_32", "_svc_compat"});

// Returns the native number of the i386 calls open_by_handle_at and pwritev2, and otherwise
// `number`. x86-64 has no call with either number.
long translate_32_bit_number(long number) {
#ifdef __x86_64__
  constexpr long kI386OpenByHandleAt = 342;
  constexpr long kI386Pwritev2 = 379;  // arguments[3] is only the low half of its offset.
  if (number == kI386OpenByHandleAt) return SYS_open_by_handle_at;
  if (number == kI386Pwritev2) return SYS_pwritev2;
#endif
  return number;
}

// Returns the index of the path among the arguments of a call of the stat(2) family.
std::optional<int> find_stat_path_index(long number) {
#ifdef SYS_stat
  if (number == SYS_stat || number == SYS_lstat) return 0;
#endif
  return number == SYS_newfstatat || number == SYS_statx ? std::optional(1) : std::nullopt;
}

bool is_rename(long number) {
#ifdef SYS_rename
  if (number == SYS_rename) return true;
#endif
  return number == SYS_renameat || number == SYS_renameat2;
}

using Arguments = SystemCall::Arguments;

std::optional<std::uintptr_t> find_open_flags(long number, const Arguments& arguments) {
#ifdef SYS_open
  if (number == SYS_open) return arguments[1];
#endif
  return number == SYS_openat ? std::optional(arguments[2]) : std::nullopt;
}

// Returns the mount id and the inode number. The first differs between mount namespaces.
std::optional<std::pair<std::uint64_t, std::uint64_t>> identify_directory(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO | STATX_MNT_ID, &status) != 0 ||
      (status.stx_mask & STATX_MNT_ID) == 0) {
    return std::nullopt;
  }
  return std::pair(status.stx_mnt_id, status.stx_ino);
}

runtime::FileDescriptor open_proc_file(pid_t thread, std::string_view name) {
  return runtime::FileDescriptor(
      open(fmt::format("/proc/{}/{}", thread, name).c_str(), O_RDONLY | O_CLOEXEC));
}

std::string read_bytes(const runtime::FileDescriptor& file, std::size_t max_bytes, off_t offset) {
  std::string bytes(max_bytes, '\0');
  bytes.resize(std::max<ssize_t>(pread(file.get(), bytes.data(), max_bytes, offset), 0));
  return bytes;
}

// Keeps one file of /proc open for recent callers, because opening it costs more than reading it.
class ProcFileCache {
 public:
  // In `name`, {} stands for the id of the thread.
  explicit ProcFileCache(std::string_view name) : name_(name) {}

  std::string read_file(pid_t thread, std::size_t max_bytes) {
    auto& [owner, file] = files_.at(thread % files_.size());
    // The file of an earlier thread with this id is empty.
    std::string content = owner == thread ? read_bytes(file, max_bytes, /*offset=*/0) : "";
    if (!content.empty()) return content;
    owner = thread;
    file = open_proc_file(thread, fmt::format(fmt::runtime(name_), thread));
    return read_bytes(file, max_bytes, /*offset=*/0);
  }

 private:
  static constexpr std::size_t kSlotCount = 509;

  std::string_view name_;
  std::array<std::pair<pid_t, runtime::FileDescriptor>, kSlotCount> files_{};
};

}  // namespace

bool SystemCall::is_link_of_name() const {
#ifdef SYS_link
  if (number == SYS_link) return true;
#endif
  return number == SYS_linkat && static_cast<int>(arguments[4]) == 0;
}

std::optional<std::uintptr_t> SystemCall::find_flagged_link_source() const {
  return number == SYS_linkat && !is_link_of_name() ? std::optional(arguments[1]) : std::nullopt;
}

std::optional<std::uintptr_t> SystemCall::find_query_path() const {
  if (stat_path_address != 0) return stat_path_address;
  const auto flags = number ? find_open_flags(*number, arguments) : std::nullopt;
  if (!flags || (*flags & (O_ACCMODE | O_CREAT | O_TRUNC)) != O_RDONLY) return std::nullopt;
  return arguments[number == SYS_openat ? 1 : 0];
}

bool SystemCall::may_open_path() const {
  if (!number || number == SYS_openat2 || number == SYS_open_tree) return true;
  return (find_open_flags(*number, arguments).value_or(0) & O_PATH) != 0;
}

bool SystemCall::may_retain_directory() const {
  if (may_open_path() || number == SYS_chdir) return true;
  return may_return_attributes && !is_stat &&
         !absl::c_linear_search(kOtherNonRetainingCalls, *number);
}

bool SystemCall::is_permission_query() const {
#ifdef SYS_access
  if (number == SYS_access) return true;
#endif
  return number == SYS_faccessat || number == SYS_faccessat2 || number == SYS_chdir ||
         number == SYS_fchdir || number == SYS_chroot;
}

bool SystemCall::is_replacing_rename() const {
  return is_rename && (number != SYS_renameat2 || static_cast<int>(arguments[4]) == 0);
}

std::optional<std::uintptr_t> SystemCall::find_source_of_replacing_rename() const {
  if (!is_replacing_rename()) return std::nullopt;
  return arguments[number == SYS_renameat || number == SYS_renameat2 ? 1 : 0];
}

bool SystemCall::is_exclusive_creation() const {
  if (!is_creating_open || !number) return false;
  const std::uintptr_t flags = find_open_flags(*number, arguments).value_or(0);
  return (flags & O_EXCL) != 0 && (flags & O_ACCMODE) != O_RDONLY;
}

bool SystemCall::is_chown() const {
#ifdef SYS_chown
  if (number == SYS_chown || number == SYS_lchown) return true;
#endif
  return number == SYS_fchown || number == SYS_fchownat;
}

std::optional<mode_t> SystemCall::find_new_mode() const {
#ifdef SYS_chmod
  if (number == SYS_chmod) return arguments[1] & ALLPERMS;
#endif
  if (number == SYS_fchmod) return arguments[1] & ALLPERMS;
  if (number == SYS_fchmodat || number == kFchmodat2) return arguments[2] & ALLPERMS;
  return std::nullopt;
}

SystemCall parse_system_call(const std::string& line) {
  // An io_uring worker has a program counter of 0, and the other registers of its creator.
  if (line.ends_with(" 0x0\n")) return {};
  char* end = nullptr;
  const long raw_number = std::strtol(line.c_str(), &end, /*base=*/10);
  if (end == line.c_str()) return {};
  const long number = translate_32_bit_number(raw_number);
  Arguments arguments{};
  for (std::uintptr_t& argument : arguments) argument = std::strtoull(end, &end, /*base=*/16);
  // A successor must get the same value, so the hash has no seed.
  const std::size_t signature = std::hash<std::string>()(line) | 1;
  const std::uint64_t stack_pointer = std::strtoull(end, &end, /*base=*/16);
  const std::uint64_t program_counter = std::strtoull(end, &end, /*base=*/16);
  if (number == raw_number && std::max(stack_pointer, program_counter) <= UINT32_MAX) {
    return {.signature = signature};
  }
  const auto path_index = find_stat_path_index(number);
  const auto open_flags = find_open_flags(number, arguments);
  const bool is_creating_open = open_flags && (*open_flags & (O_CREAT | O_PATH)) == O_CREAT;
  return {.signature = signature,
          .number = number,
          .arguments = arguments,
          .may_return_attributes = !absl::c_linear_search(kCallsWithoutAttributes, number),
          .is_lock_free = path_index || (open_flags && !is_creating_open) ||
                          absl::c_linear_search(kOtherLockFreeCalls, number),
          .checks_last_directory = (number == SYS_utimensat && arguments[1] == 0) ||
                                   is_rename(number) || path_index ||
                                   (open_flags && (*open_flags & O_PATH) == 0) ||
                                   absl::c_linear_search(kCallsThatCheckTheLastDirectory, number),
          .is_stat = path_index || number == SYS_fstat,
          .is_creating_open = is_creating_open,
          .is_rename = is_rename(number),
          .stat_path_address = path_index ? arguments.at(*path_index) : 0};
}

// The read takes the lock that execve(2) holds while it replaces the process. By then the other
// threads have exited, and that call checks no directory, so a waiting caller cannot be affected.
SystemCall read_system_call(pid_t thread) {
  constexpr std::size_t kMaxLineBytes = 256;
  thread_local ProcFileCache files("syscall");
  for (int count = 0; count < kMaxReadCount; ++count) {
    const std::string line = files.read_file(thread, kMaxLineBytes);
    if (!line.starts_with("running")) return parse_system_call(line);
  }
  return {.is_running = true};
}

std::optional<std::vector<gid_t>> parse_groups(std::string_view status) {
  constexpr std::string_view kLabel = "\nGroups:";
  const std::size_t start = status.find(kLabel);
  const std::size_t end = status.find('\n', start + 1);
  if (start == std::string_view::npos || end == std::string_view::npos) return std::nullopt;
  std::vector<gid_t> groups;
  const absl::string_view line(&status[start], end - start);
  for (const auto word : absl::StrSplit(line.substr(kLabel.size()), ' ')) {
    if (gid_t group = 0; absl::SimpleAtoi(word, &group)) groups.push_back(group);
  }
  return groups;
}

// The kernel formats the whole file for each read, so the first must usually suffice.
std::vector<gid_t> read_groups(pid_t thread) {
  constexpr std::size_t kUsualStatusBytes = 4096;
  thread_local ProcFileCache files("task/{}/status");
  for (std::size_t max_bytes = kUsualStatusBytes;; max_bytes *= 4) {
    const std::string status = files.read_file(thread, max_bytes);
    if (auto groups = parse_groups(status)) return std::move(*groups);
    if (status.size() < max_bytes) return {};
  }
}

std::optional<bool> parse_permission_check(std::string_view stack) {
  if (stack.find(" fuse_getattr+") != std::string_view::npos) return false;
  if (stack.find(" fuse_permission+") != std::string_view::npos) return true;
  // fuse_getattr has no frame if the compiler has made its last call a jump.
  if (stack.find(" vfs_getattr") != std::string_view::npos) return false;
  return std::nullopt;
}

std::string read_stack(pid_t thread) {
  constexpr std::size_t kMaxStackBytes = 8192;
  thread_local ProcFileCache files("stack");
  return files.read_file(thread, kMaxStackBytes);
}

std::optional<bool> read_permission_check(pid_t thread) {
  constexpr std::size_t kMaxInnerFrameBytes = 512;
  return parse_permission_check(read_stack(thread).substr(0, kMaxInnerFrameBytes));
}

std::optional<KernelStack> parse_kernel_stack(std::string_view stack) {
  const auto has_frame = [stack](std::string_view name) {
    return stack.find(name) != std::string_view::npos;
  };
  if (!parse_permission_check(stack).has_value()) return std::nullopt;
  return KernelStack{.is_path_walk = has_frame(" link_path_walk"),
                     .is_32_bit_call = absl::c_any_of(kFramesOf32BitCalls, has_frame)};
}

std::optional<KernelStack> read_kernel_stack(pid_t thread) {
  return parse_kernel_stack(read_stack(thread));
}

bool is_resolving_path(pid_t thread) {
  const std::string stack = read_stack(thread);
  return absl::c_any_of(kFramesOfPathWalks, [&](std::string_view frame) {
    return stack.find(frame) != std::string::npos;
  });
}

std::optional<std::string> read_string_argument(pid_t thread, std::uintptr_t address) {
  const std::string bytes =
      read_bytes(open_proc_file(thread, "mem"), PATH_MAX, static_cast<off_t>(address));
  const std::size_t length = bytes.find('\0');
  return length != std::string::npos ? std::optional(bytes.substr(0, length)) : std::nullopt;
}

std::optional<std::string> read_path_argument(pid_t thread, std::uintptr_t address) {
  const auto root = identify_directory(fmt::format("/proc/{}/root", thread));
  if (!root || root != identify_directory("/")) return std::nullopt;
  return read_string_argument(thread, address);
}

bool is_path_below(std::string_view path, std::string_view directory) {
  if (!path.starts_with(directory) || !path.substr(directory.size()).starts_with('/')) return false;
  bool has_name = false;
  const std::string suffix(path.substr(directory.size()));
  for (const auto component : absl::StrSplit(suffix, '/', absl::SkipEmpty())) {
    if (component == "." || component == "..") return false;
    has_name = true;
  }
  return has_name;
}

}  // namespace tetherfs::mount
