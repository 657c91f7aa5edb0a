#pragma once

#include <linux/fuse.h>
#include <sys/types.h>

#include <atomic>
#include <cstdint>

#include "mount/fuse.h"
#include "mount/threads/syscall_thread.h"

namespace tetherfs::mount {

// The kernel's inode of a SyncMarker: a regular file without a name or an object.
class MarkerInode {
 public:
  explicit MarkerInode(fuse_session& session) : session_(session) {}

  // Call these on one SyscallThread.

  // Returns a descriptor or a negative errno value. It is on a detached copy of the mount, so it
  // does not make umount(2) fail. Its close cleans the inode, also after SIGKILL: the kernel warns
  // if it evicts a dirty one. Needs CAP_SYS_ADMIN and CAP_DAC_READ_SEARCH.
  [[nodiscard]] int open_file(const SyscallThreadPool& threads);
  // Returns 0 or an errno value.
  [[nodiscard]] int mark_dirty(int file) const;

  // Call these on the event loop.

  [[nodiscard]] static bool is_write_back(const fuse_in_header& upcall);
  // Returns false unless `upcall` is for this inode or from open_file.
  bool try_serve_upcall(const fuse_in_header& upcall);

 private:
  void release_write();
  void release_read();

  fuse_session& session_;
  std::atomic<pid_t> opening_thread_ = -1;
  bool holds_upcalls_ = false;
  // The ids of unanswered upcalls, or 0.
  std::atomic<std::uint64_t> held_write_id_ = 0;
  std::uint64_t held_read_id_ = 0;
};

}  // namespace tetherfs::mount
