#pragma once

#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <tl/expected.hpp>

#include "black_box/mount/call_log.h"
#include "runtime/file_descriptor.h"
#include "tetherfs/types.h"

namespace tetherfs::black_box::mount {

// Thrown by a call that failed after its daemon was killed or its session expired. A mutation may
// take effect at any later time, or never.
struct OutcomeUnknown {};

// The errno values that a call may return. Any other is a violation.
using AllowedErrors = std::initializer_list<int>;

// A value or an errno value.
template <typename T>
using CallResult = tl::expected<T, int>;

struct OpenObject {
  runtime::FileDescriptor descriptor;
  std::string path;  // At the time of opening, relative to the workload's directory.
  ObjectId inode{};
  WallTime opened_at;  // The start of that call.
};

// A name or a relative path in `directory`.
struct Entry {
  const OpenObject& directory;
  std::string name;

  [[nodiscard]] std::string get_path() const {
    return directory.path.empty() ? name : directory.path + "/" + name;
  }
};

// A result of name_to_handle_at(2), with the file_handle header.
struct KernelHandle {
  std::vector<char> bytes;
  std::string path;
};

// The result has no access time, change time or allocated bytes.
[[nodiscard]] Attributes to_attributes(const struct stat& values);

// Sets the user of this thread's file accesses until its destruction. Has no effect without root.
class ScopedUser {
 public:
  explicit ScopedUser(uid_t user) : previous_user_(static_cast<uid_t>(setfsuid(user))) {}
  ScopedUser(const ScopedUser&) = delete;
  ScopedUser& operator=(const ScopedUser&) = delete;
  ~ScopedUser() { setfsuid(previous_user_); }

 private:
  uid_t previous_user_;
};

enum class LockKind : std::uint8_t { kFlock, kOpenFileDescription };

// Makes system calls through one daemon, and records them. All paths start at a descriptor, so that
// no call reaches a later daemon or the directory under the mount. Methods that return an int
// return 0 or the errno value. Each throws OutcomeUnknown or WorkloadAborted. Not thread-safe.
class MountCaller {
 public:
  // Waits until mount `mount_index` is mounted. Creates the workload's directory if `creates_top`.
  MountCaller(CallLog& log, std::size_t mount_index, bool creates_top = false);

  [[nodiscard]] std::size_t get_mount_index() const { return mount_index_; }
  // Returns the workload's directory.
  [[nodiscard]] const OpenObject& get_top() const { return top_; }
  // Returns whether a fault may have kept the daemon from reaching a leader for `period`, at some
  // time since `file` was opened.
  [[nodiscard]] bool may_have_been_silent(const OpenObject& file,
                                          std::chrono::seconds period) const;

  // Makes and records any call. `system_call` returns a negative value and sets errno on failure.
  int make_call(const CallDescription& description, AllowedErrors allowed,
                const std::function<long()>& system_call);

  // A new file has mode 0644, and must have an inode number that was not seen before.
  CallResult<OpenObject> open(const Entry& entry, int flags, AllowedErrors allowed = {});
  OpenObject open_directory(const std::string& path);
  // Creates the file exclusively, writes `content` and closes it.
  ObjectId create_file(const Entry& entry, std::string_view content = {});
  std::string read_file(const Entry& entry);

  CallResult<struct stat> stat(const Entry& entry, AllowedErrors allowed = {});
  int mkdir(const Entry& entry, AllowedErrors allowed = {});  // With mode 0755.
  int rmdir(const Entry& entry, AllowedErrors allowed = {});
  int unlink(const Entry& entry, AllowedErrors allowed = {});
  int link(const Entry& source, const Entry& target, AllowedErrors allowed = {});
  int rename(const Entry& source, const Entry& target, unsigned flags = 0,
             AllowedErrors allowed = {});
  void link_descriptor(const OpenObject& file, const Entry& target);
  void rename_with_preload_library(const Entry& source, const Entry& target);
  void chmod(const Entry& entry, mode_t mode);
  void chown(const Entry& entry, uid_t owner);
  // Returns the entries without "." and "..". `buffer_bytes` limits each getdents64(2).
  CallResult<std::vector<DirectoryEntry>> list(const OpenObject& directory,
                                               std::size_t buffer_bytes = 32768,
                                               AllowedErrors allowed = {});

  // Makes `directory` the working directory of this thread alone, until the thread ends. The
  // descriptor of the result is AT_FDCWD.
  OpenObject enter_directory(const OpenObject& directory);
  // Returns the result of getcwd(2), relative to the workload's directory.
  std::string get_working_path();

  // Reads from offset 0 to the end.
  CallResult<std::string> read(const OpenObject& file, AllowedErrors allowed = {});
  // Makes one pread(2) of up to `length` bytes.
  std::string read_range(const OpenObject& file, std::size_t offset, std::size_t length);
  // Like read, for a file whose removal may have been requested. Returns nothing if the servers may
  // have collected it, because the daemon could not report it for the orphan grace period.
  std::optional<std::string> read_possible_orphan(const OpenObject& file);
  // Makes one pwrite(2), which must not be short.
  int write(const OpenObject& file, std::string_view data, off_t offset,
            AllowedErrors allowed = {});
  int fsync(const OpenObject& file, AllowedErrors allowed = {});
  void close(OpenObject file);
  // Waits for an exclusive lock on the whole file, or releases it.
  int set_lock(const OpenObject& file, LockKind kind, bool is_locked, AllowedErrors allowed = {});

  KernelHandle get_handle(const Entry& entry);
  CallResult<OpenObject> open_handle(KernelHandle handle, AllowedErrors allowed = {});

  // Replaces the result that a history shows for the last call.
  void describe_result(std::string result) { log_.set_result(last_call_, std::move(result)); }

 private:
  [[nodiscard]] bool try_connect(bool creates_top);
  [[nodiscard]] bool was_killed() const;
  [[nodiscard]] bool may_have_been_silent(WallTime start, std::chrono::seconds period) const;
  // Returns whether to repeat a call that began at `start` and has failed with `error`.
  [[nodiscard]] bool is_transient(const CallDescription& description, int error,
                                  WallTime start) const;
  CallResult<OpenObject> make_open_call(const CallDescription& description, AllowedErrors allowed,
                                        const std::function<int()>& system_call);

  CallLog& log_;
  std::size_t mount_index_;
  WallTime connected_at_;
  OpenObject top_;
  std::size_t last_call_ = 0;
};

}  // namespace tetherfs::black_box::mount
