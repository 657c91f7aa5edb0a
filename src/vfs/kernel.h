#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "runtime/event_loop.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::vfs {

// The FUSE node id of one of the kernel's inodes. A file can have several.
using NodeId = std::uint64_t;
// 0 stands for every thread outside the daemon's PID namespace.
using ThreadId = std::int32_t;

struct KernelFeatures {
  std::uint64_t page_bytes = 4096;
  // FUSE_DIRECT_IO_ALLOW_MMAP of Linux 6.6: a descriptor with direct I/O permits MAP_SHARED.
  bool has_direct_mmap = false;
  // Before Linux 6.16 a write-back sends a copy of the page. An eviction and munmap(2) then do not
  // wait for its WRITE.
  bool has_asynchronous_write_back = false;
  // The memory for copies of the pages that a process may modify.
  std::size_t max_baseline_bytes = SIZE_MAX;
};

enum class PagePresence : std::uint8_t { kAbsent, kPresent, kUnknown };

enum class CallType : std::uint8_t {
  kUnknown,
  kAsyncIo,     // io_submit(2) or io_uring_enter(2).
  kPageFault,   // No call, or one that reads a cached page only through a fault on its buffer.
  kTruncation,  // ftruncate(2).
  kOther,
};

// Its destruction releases the kernel's lock of an inode (i_rwsem).
class InodeLock {
 public:
  virtual ~InodeLock() = default;
};

// What the daemon can do to the kernel's inodes of regular files, and learn about its callers,
// apart from replying. The mount implements it with notifications and with system calls on its own
// mount, and the simulator with a model. Of the upcalls that those calls cause, only LOOKUP,
// GETATTR and write-backs reach the FileSystem, the first two with Caller::is_daemon.
//
// Call it on the event loop. Each Task may be destroyed at any time, and its effect may still
// follow. An inode is "unreachable" if the daemon cannot open it, as in a covered mount. The
// descriptors of `caller` are then another way to reach it.
class Kernel {
 public:
  virtual ~Kernel() = default;

  [[nodiscard]] virtual KernelFeatures get_features() const = 0;

  // Notifications. They need no descriptor, and do nothing if the kernel has no such inode. Each
  // advances attr_version, so the kernel discards the attributes in the reply to each GETATTR and
  // LOOKUP that it has already sent.

  // FUSE_NOTIFY_INVAL_INODE with offset -1. Takes effect before it returns.
  virtual void discard_replies(NodeId node) = 0;
  // discard_replies, which also returns whether the kernel has the inode.
  virtual bool has_inode(NodeId node) = 0;
  // FUSE_NOTIFY_INVAL_INODE: invalidate_inode_pages2_range. Waits for each page's lock, writes the
  // page back if it is modified, and removes it from the cache even if it is referenced. A `length`
  // of 0 extends to the end.
  virtual Task<void> evict_pages(NodeId node, std::uint64_t offset, std::uint64_t length) = 0;
  // FUSE_NOTIFY_STORE of an unreadable byte: fuse_write_update_attr. Raises i_size to `size` if it
  // is lower, also under FUSE_I_SIZE_UNSTABLE, and changes no page. Returns once it has done so,
  // without waiting for a page. May leave a last page that is not up to date.
  virtual Task<void> raise_size(NodeId node, std::uint64_t size) = 0;

  // System calls of the daemon's own threads.

  // POSIX_FADV_DONTNEED for the page at `offset`, which skips it if it is locked, modified, mapped
  // or referenced. Then cachestat(2), for which a locked page is present. The result is kUnknown
  // for an unreachable inode. Before Linux 6.5, it is kPresent if the page is up to date, kAbsent
  // if it was so only before the call, and otherwise kUnknown.
  virtual Task<PagePresence> try_evict_page(NodeId node, std::uint64_t offset) = 0;
  // FUSE_NOTIFY_RETRIEVE, which waits for no lock. False if `offset` is not below i_size. Kernels
  // without the stable fix of fuse_retrieve return true for any page in the cache. The answer
  // arrives after every upcall that the kernel has already sent.
  virtual Task<bool> is_page_up_to_date(NodeId node, std::uint64_t offset) = 0;
  // statx(2), whose GETATTR gets the recorded size.
  // Succeeds as soon as i_size is at most `size`. Fails with Error::kWouldBlock if it is not, and
  // with Error::kStale for an unreachable inode. Calls `on_finished` in every case, once the statx
  // has returned: that can be later, because truncate_pagecache waits for locked pages.
  virtual Task<Result<void>> lower_size(NodeId node, std::uint64_t size, ThreadId caller,
                                        runtime::Callback on_finished) = 0;
  // fchownat(2) without changes, whose SETATTR is refused when the result is destroyed. Waits for
  // the lock. Returns null for an unreachable inode.
  virtual Task<std::unique_ptr<InodeLock>> lock_inode(NodeId node, ThreadId caller) = 0;
  // sync_file_range(2): writes all modified pages back, in large WRITEs. Returns once those have
  // arrived, unless the holder of the inode's lock delays them, as a truncation, an fsync(2) and a
  // close(2) do before Linux 6.16. Never waits for that lock. False means an unreachable inode.
  virtual Task<bool> send_pages(NodeId node) = 0;
  // An O_DIRECT read into an invalid buffer. Like fsync(2), it writes the modified pages back and
  // waits for every write-back, but it takes the inode's lock only if one is unanswered.
  virtual Task<void> wait_for_write_backs(NodeId node) = 0;
  // Like wait_for_write_backs, but cheap for many unmodified inodes at once. Returns false instead
  // of waiting for long, and may always do so.
  virtual Task<bool> try_write_back(NodeId /*node*/) { co_return false; }
  // For a page that an unanswered READ keeps locked. sync_file_range(2) waits for that lock only if
  // the page is modified, and then writes it back. False for an unreachable inode.
  virtual Task<bool> is_locked_page_modified(NodeId node, std::uint64_t offset) = 0;
  // An unmount discards the WRITEs and RELEASEs that the daemon has not read. While `is_pinned`,
  // the connection outlives an unmount, if the daemon has CAP_SYS_ADMIN.
  virtual void set_connection_pinned(bool /*is_pinned*/) {}

  // Callers

  // False for thread 0, and if /proc is that of another PID namespace.
  [[nodiscard]] virtual bool can_observe(ThreadId thread) const = 0;
  // Waits until each of `threads` has received its replies and has then slept, exited, or used far
  // more CPU time than a section of kernel code without a sleep takes.
  virtual Task<void> wait_for_threads(std::vector<ThreadId> threads) = 0;
  // Like wait_for_threads. Returns false if `thread` may be waiting for a page in a system call.
  virtual Task<bool> wait_for_return(ThreadId thread) = 0;

  // For each of these, `thread` waits for the reply to an upcall.

  virtual Task<CallType> identify_call(ThreadId thread) = 0;
  // Returns `descriptor_flags` with the RWF_APPEND or RWF_NOAPPEND of the write to `file` applied
  // to O_APPEND, or nothing if the flags of the call are unknown.
  virtual Task<std::optional<int>> read_write_flags(ThreadId thread, ObjectId file,
                                                    int descriptor_flags) = 0;
  // The kernel pins the buffer of a direct READ, and copies the reply into those pages even if they
  // have been evicted from a mapped file. Stores `data`, the bytes of `file` at `offset`, in the
  // parts of the buffer that lie in shared mappings, if the call can be identified.
  // `has_modifiable_pages` is false if no page of this mount can be such a part.
  virtual Task<Result<void>> copy_to_mapped_buffer(ThreadId thread, ObjectId file,
                                                   std::uint64_t offset, std::string_view data,
                                                   bool has_modifiable_pages) = 0;
};

}  // namespace tetherfs::vfs
