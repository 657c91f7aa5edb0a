#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "black_box/mount/mount_caller.h"
#include "tetherfs/client_thread.h"

namespace tetherfs::black_box::mount {

// Recorded calls on paths below the workload's directory, through a mount or the library. A read
// may fail with ENOENT, EACCES or ESTALE, and any other error is a violation. Each method throws as
// those of MountCaller do. Not thread-safe.
class PathAccess {
 public:
  using Path = std::string;

  virtual ~PathAccess() = default;

  virtual CallResult<Attributes> get_attributes(const Path& path, uid_t user) = 0;
  virtual CallResult<std::string> read_file(const Path& path, uid_t user) = 0;
  virtual CallResult<std::string> read_symlink(const Path& path) = 0;
  virtual CallResult<std::vector<DirectoryEntry>> list_directory(const Path& path) = 0;

  virtual void create_file(const Path& path, const std::string& content) = 0;
  virtual void create_directory(const Path& path) = 0;
  virtual void create_symlink(const Path& path, const std::string& target) = 0;
  virtual void create_link(const Path& source, const Path& target) = 0;
  virtual void remove_file(const Path& path) = 0;
  virtual void remove_directory(const Path& path) = 0;
  virtual void rename_entry(const Path& source, const Path& target, RenameMode mode) = 0;
  // `changes` has exactly one of the mode, the owner, the size and an explicit modification time.
  virtual void set_attributes(const Path& path, const AttributeChanges& changes) = 0;
  virtual void write_file(const Path& path, std::uint64_t offset, const std::string& data,
                          uid_t user) = 0;
};

[[nodiscard]] std::unique_ptr<PathAccess> make_mount_access(MountCaller& caller);
// Uses the library client of `host_index`.
[[nodiscard]] std::unique_ptr<PathAccess> make_library_access(CallLog& log, std::size_t host_index);

}  // namespace tetherfs::black_box::mount
