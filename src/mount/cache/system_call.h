#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

// Inspects the system call of a thread that waits for the reply to an upcall.
namespace tetherfs::mount {

inline constexpr std::size_t kUnknownSignature = 0;

struct SystemCall {
  using Arguments = std::array<std::uintptr_t, 6>;

  [[nodiscard]] bool may_be_rename() const {
    return is_rename || (may_return_attributes && !is_lock_free);
  }
  // True only for a link(2) without flags, whose source is a name and not a descriptor.
  [[nodiscard]] bool is_link_of_name() const;
  // Returns the address of the source's path, for a linkat(2) with flags.
  [[nodiscard]] std::optional<std::uintptr_t> find_flagged_link_source() const;
  // Returns the address of the path of a stat(2), or of an open(2) that changes nothing.
  [[nodiscard]] std::optional<std::uintptr_t> find_query_path() const;
  // False only for a known call that returns no O_PATH descriptor.
  [[nodiscard]] bool may_open_path() const;
  // False only for a known call after which no walk can start in its last directory, unless it has
  // sent an OPENDIR.
  [[nodiscard]] bool may_retain_directory() const;
  // True only for a call whose permission checks no server repeats, and that reads no ACL.
  [[nodiscard]] bool is_permission_query() const;
  // True only for a rename(2) without flags.
  [[nodiscard]] bool is_replacing_rename() const;
  // Returns the address of the source's path, for a rename(2) without flags.
  [[nodiscard]] std::optional<std::uintptr_t> find_source_of_replacing_rename() const;
  // True only for an open(2) for writing with O_CREAT and O_EXCL.
  [[nodiscard]] bool is_exclusive_creation() const;
  [[nodiscard]] bool is_chown() const;
  // Returns the mode that a chmod(2) sets.
  [[nodiscard]] std::optional<mode_t> find_new_mode() const;

  // A hash of the caller's registers, which do not change during a call.
  std::size_t signature = kUnknownSignature;
  std::optional<long> number{};  // Empty for an unknown call, which includes most 32-bit calls.
  Arguments arguments{};
  // False only for a known call that returns neither times, nor sizes, nor link counts.
  bool may_return_attributes = true;
  // True only for a known call that holds no directory lock while it checks a permission.
  bool is_lock_free = false;
  // True only for a known call that sends GETATTR for the directory in which its walk ends, or that
  // walks no path.
  bool checks_last_directory = false;
  bool is_running = false;  // The thread is not yet asleep, so its call is unknown.
  bool is_stat = false;
  bool is_creating_open = false;
  bool is_rename = false;
  std::uintptr_t stat_path_address = 0;  // 0 unless the call is a stat(2) of a path.
};

// `line` is the content of /proc/TID/syscall.
[[nodiscard]] SystemCall parse_system_call(const std::string& line);
// Never blocks. Returns an unknown call if the daemon may not trace `thread`.
[[nodiscard]] SystemCall read_system_call(pid_t thread);

// `status` is a prefix of /proc/TID/status. Returns nothing unless it has all supplementary groups.
[[nodiscard]] std::optional<std::vector<gid_t>> parse_groups(std::string_view status);
// Never blocks. Returns no group if /proc does not show `thread`.
[[nodiscard]] std::vector<gid_t> read_groups(pid_t thread);

// `stack` is the content of /proc/TID/stack. Returns whether it shows a permission check or a
// stat(2), or nothing for neither.
[[nodiscard]] std::optional<bool> parse_permission_check(std::string_view stack);
// Never blocks. Returns nothing without CAP_SYS_ADMIN. `thread` must have been seen asleep.
[[nodiscard]] std::optional<bool> read_permission_check(pid_t thread);

// Returns the content of /proc/TID/stack, under the conditions of read_permission_check.
[[nodiscard]] std::string read_stack(pid_t thread);

// What /proc/TID/stack shows of a thread that waits for the reply to a GETATTR.
struct KernelStack {
  // The thread is about to look up a name or to follow "..". It holds no directory lock then.
  bool is_path_walk = false;
  // The only sign of such a call in a 64-bit process. Its numbers have other meanings.
  bool is_32_bit_call = false;
};

[[nodiscard]] std::optional<KernelStack> parse_kernel_stack(std::string_view stack);
// Has the conditions of read_permission_check.
[[nodiscard]] std::optional<KernelStack> read_kernel_stack(pid_t thread);

// True only if `thread`, which waits for a reply, is known to be in a path walk. It then looks up
// no operand of a rename(2). Has the conditions of read_permission_check.
[[nodiscard]] bool is_resolving_path(pid_t thread);

// Returns the string at `address` in the memory of `thread`. May wait for a page fault on the
// mount, so call it on a SyscallThread.
[[nodiscard]] std::optional<std::string> read_string_argument(pid_t thread, std::uintptr_t address);
// The same, but only if absolute paths mean to `thread` what they mean to the daemon.
[[nodiscard]] std::optional<std::string> read_path_argument(pid_t thread, std::uintptr_t address);

// Returns whether `path` consists of `directory` and then only of names, at least one.
[[nodiscard]] bool is_path_below(std::string_view path, std::string_view directory);

}  // namespace tetherfs::mount
