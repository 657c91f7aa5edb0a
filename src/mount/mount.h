#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "client/config.h"
#include "mount/takeover/handover.h"
#include "tetherfs/handle.h"

struct fuse_session;

namespace tetherfs::mount {

class BackgroundStart;
struct MountState;

// A smaller file costs more upcalls with a page inode than it saves.
inline constexpr std::uint64_t kDefaultMinPageCacheFileBytes = 64 * kKibibyte;

struct MountOptions {
  // Serves libtetherfs_preload.so, whose renames and unlinks in one directory then run
  // concurrently. It is off because any process can then bypass read-only bind mounts and security
  // modules. Turn it on where nothing relies on those. See journal/preload-library.md.
  bool allows_preload = false;
  // Buffers writes also where sync(2) or syncfs(2) cannot wait for them, which makes small writes
  // about 100 times faster there. It is off because those calls then return before the writes are
  // stored. Turn it on where jobs rely only on close(2), fsync(2) and rename(2). See
  // journal/sync.md.
  bool buffers_without_sync = false;
  // Lets the kernel cache the directories that paths pass through, so a stat(2) takes 3 upcalls at
  // any depth instead of 2 per component. It is off because of the limit in
  // docs/directory-cache.md. Turn it on for deep paths. See journal/directory-cache.md.
  bool caches_directories = false;
  // Caches only the names of those directories, which has no such limit and saves 1 upcall per
  // component. It is off until it has had an independent test. See journal/directory-cache.md.
  bool caches_directory_names = false;
  // How many lookups within a few seconds make it cache a directory. Tests lower it.
  int min_cached_lookup_count = 8;
  // Empty keeps that of a predecessor, and otherwise means client::LockScope::kAllFiles.
  std::optional<client::LockScope> lock_scope{};
  // If set, the reads and mappings of a file of at least this size use the page cache, which makes
  // small and repeated reads about as fast as on a local disk. It is off because the limits in
  // journal/page-connection.md are open. Turn it on for jobs that read large inputs.
  std::optional<std::uint64_t> min_page_cache_file_bytes{};
  std::string source = "tetherfs";  // The first column of the mount table.
  std::string metrics_address;      // Empty serves no metrics.
  std::string key_restrictions{};   // Those that every daemon of a new mount must have.
  // Options that libfuse passes to the kernel, such as "ro" and "noexec".
  std::vector<std::string> kernel_options;
  // For the successor that the reaper starts. The path is absolute.
  std::filesystem::path config_path;
  bool is_foreground = false;
};

// One mounted file system. Construction leaves no thread and opens no socket, so the process may
// fork before it calls serve. System calls on the mount and termination signals wait until then.
class Mount {
 public:
  // `path` is a result of validate_mountpoint. Throws SetupError. A mount by root is open to all
  // users, and any other only to its user. It replaces a disconnected mount. `root` is the
  // directory to mount, and one other than kRootId requires CAP_SYS_ADMIN.
  Mount(const std::filesystem::path& path, const Handle& root, const MountOptions& options);
  // Continues the mount of a predecessor, after stop_predecessor. Of `options`, it uses the last
  // two and a metrics address that is not empty.
  Mount(Handover handover, const MountOptions& options);
  Mount(const Mount&) = delete;
  Mount& operator=(const Mount&) = delete;
  // Unmounts, if the file system is still the topmost one at its path.
  ~Mount();

  // Answers upcalls on the calling thread until the file system is unmounted, or until SIGINT,
  // SIGTERM or SIGHUP. Then stores the buffered writes as ShutdownWait describes, and releases all
  // locks. Returns false if writes were lost meanwhile, or may be unstored. Call once.
  [[nodiscard]] bool serve(client::ClientConfig config, BackgroundStart* background = nullptr);

 private:
  using Session = std::unique_ptr<fuse_session, void (*)(fuse_session*)>;

  // Mounts in the calling thread's mount namespace, connects `session_`, and answers INIT.
  void connect_session();
  void process_init_upcall();

  std::filesystem::path path_;
  Connection connection_;
  runtime::FileDescriptor handover_socket_;  // Until this daemon has taken over.
  bool was_predecessor_unresponsive_ = false;
  bool has_direct_mmap_ = false;
  MountState* state_ = nullptr;  // Set by serve. Its address is the session's user data.
  // libfuse does not let a session that it has mounted use custom I/O functions. So the first only
  // mounts and unmounts, and the second answers the upcalls. A successor has only the second.
  Session mount_session_;
  Session session_;
};

}  // namespace tetherfs::mount
