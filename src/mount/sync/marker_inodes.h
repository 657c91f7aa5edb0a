#pragma once

#include <linux/fuse.h>
#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <filesystem>

#include "mount/fuse.h"
#include "mount/takeover/upcall_log.h"
#include "mount/threads/syscall_thread.h"

namespace tetherfs::mount {

// Two regular files of the mount that have neither a name nor an object. The kernel reports the
// write-back of the dirty marker with a SETATTR. A failed write-back of the error marker makes the
// next syncfs(2) fail. See journal/sync.md.
class MarkerInodes {
 public:
  // The references must outlive it.
  MarkerInodes(fuse_session& session, UpcallLog& upcalls) : session_(session), upcalls_(upcalls) {}

  // Call these on a SyscallThread. Each returns 0 or an errno value.

  // `mount` is a descriptor of a directory or a regular file on the mount. Leaves both markers open
  // on that thread. The close of the dirty marker writes it back, also after SIGKILL. That is
  // required, because the kernel warns if it evicts a dirty inode. Needs CAP_DAC_READ_SEARCH.
  [[nodiscard]] int open_markers(int mount);
  // Call on the thread of open_markers. Does not wait for a write-back in progress.
  [[nodiscard]] int mark_dirty();
  // Call on another thread while the markers are open.
  [[nodiscard]] int record_error() const;

  // Call these on the event loop.

  [[nodiscard]] static bool is_marker(fuse_ino_t node);
  [[nodiscard]] static bool is_write_back(const fuse_in_header& upcall);
  // `upcall` is for a marker, and is followed by its arguments unless it is a write-back. The
  // READs and the WRITE of mark_dirty are held, and each LISTXATTR answers the oldest of them.
  void serve_upcall(const fuse_in_header& upcall);

 private:
  struct IoUpcall {
    fuse_in_header header;
    std::uint32_t byte_count = 0;
  };

  [[nodiscard]] bool lower_size_during_write() const;
  void serve_io(const fuse_in_header& upcall);
  void finish_io(const IoUpcall& io);
  void send_status(const fuse_in_header& upcall, int error, iovec results = {});
  template <typename Results>
  void send_results(const fuse_in_header& upcall, Results results) {
    send_status(upcall, /*error=*/0, {&results, sizeof results});
  }

  fuse_session& session_;
  UpcallLog& upcalls_;
  // Set by open_markers. The first is a descriptor of its thread.
  int dirty_marker_ = -1;
  std::filesystem::path error_marker_path_;
  std::atomic<pid_t> opening_thread_ = -1;
  // The state of mark_dirty.
  std::atomic<pid_t> writing_thread_ = -1;
  std::atomic<bool> is_writing_ = false;
  std::atomic<int> arrived_count_ = 0;  // Of the upcalls that were added to `held_upcalls_`.
  std::deque<IoUpcall> held_upcalls_;
};

}  // namespace tetherfs::mount
