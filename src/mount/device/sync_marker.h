#pragma once

#include <cstdint>

#include <absl/container/flat_hash_set.h>

#include "mount/data/inode_control.h"
#include "mount/data/page_cache.h"
#include "mount/device/marker_inode.h"
#include "mount/threads/syscall_thread.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

// Makes syncfs(2) wait for the daemon, although the kernel sends no SYNCFS to a plain FUSE mount.
// See journal/bug-syncfs-stores-nothing.md.
//
// While open files have unstored writes, the daemon keeps a dirty inode without a name, the marker.
// syncfs(2) waits for its write-back, which is a SETATTR. The daemon stores the writes before it
// answers that.
class SyncMarker {
 public:
  SyncMarker(runtime::EventLoop& loop, client::ExtendedClient& client, fuse_session& session,
             SyscallThreadPool& threads, const PageCache& page_cache, InodeControl& inode_control)
      : loop_(loop),
        client_(client),
        inode_(session),
        threads_(threads),
        page_cache_(page_cache),
        inode_control_(inode_control) {}

  // Await this after a write to `node` is buffered, and after PageCache::start_read. It waits for
  // no server, and for no lock that a caller can hold.
  Task<void> track_node(fuse_ino_t node);

  // Call for each upcall. Returns false unless it is for the marker.
  bool try_serve_upcall(const fuse_in_header& upcall);

  // Call before SyscallThreadPool::stop.
  void stop();

 private:
  enum class State : std::uint8_t { kClean, kRequested, kWriting, kDirty };

  [[nodiscard]] bool has_unstored_writes(fuse_ino_t node) const;
  Task<void> make_dirty();
  Task<void> keep_open();
  Task<int> serve_requests(SyscallThread& thread, int file);
  Task<void> serve_write_back(fuse_in_header upcall);

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  MarkerInode inode_;
  SyscallThreadPool& threads_;
  const PageCache& page_cache_;
  InodeControl& inode_control_;
  absl::flat_hash_set<fuse_ino_t> nodes_;
  State state_ = State::kClean;
  bool is_open_ = false;
  bool has_logged_failure_ = false;
  runtime::MonotonicTime retry_time_ = runtime::MonotonicTime::min();  // After a failure.
  runtime::Notifier state_changed_{loop_};
  runtime::TaskScope write_backs_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::mount
