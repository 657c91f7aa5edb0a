#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "mount/data/inode_control.h"
#include "mount/data/page_cache.h"
#include "mount/data/size_poller.h"
#include "mount/threads/thread_progress.h"

namespace tetherfs::mount {

// Decides the size of each of the kernel's inodes of regular files. See journal/inode-sizes.md.
//
// The kernel pads a file's last page with zeros, and zeroes or drops what it caches beyond its
// size. A caller applies the size in its reply whenever it next runs, or not at all. These rules
// keep such zeros from replacing data:
//
// - A size changes under the inode's mutex, one change at a time.
// - A page gets no byte beyond the size, and no padding below it.
// - The daemon raises a size itself, once the padding is evicted and no earlier reply can lower it.
// - Every reply has the current size, or is discarded.
class InodeSizes {
 public:
  using ReadFunction = std::function<Task<Result<std::string>>()>;

  InodeSizes(runtime::EventLoop& loop, Client& client, PageCache& page_cache, InodeControl& control)
      : loop_(loop), client_(client), page_cache_(page_cache), control_(control) {}

  [[nodiscard]] SizePoller& get_poller() { return poller_; }
  void remove_node(fuse_ino_t node) { inodes_.erase(node); }
  [[nodiscard]] bool contains(fuse_ino_t node) const { return inodes_.contains(node); }
  [[nodiscard]] std::uint64_t get_size(fuse_ino_t node);
  // Returns whether `size` may have been the kernel's when `thread` began a write, through a
  // descriptor that was opened at `open_time`.
  [[nodiscard]] bool may_have_had_size(fuse_ino_t node, std::uint64_t size, pid_t thread,
                                       runtime::MonotonicTime open_time);
  // Call when each later write must find the current size.
  void clear_replaced_sizes(fuse_ino_t node);

  // Gives the inode `file.size`, which must be current, or a newer size. Fails with
  // Error::kUnavailable if the inode may keep a larger one.
  //
  // Growth evicts all pages. With `keeps_pages` it evicts only those with padding, and the next
  // call without it evicts the others.
  //
  // After a reply to a caller that /proc does not show, a change waits for the kernel's lock of the
  // inode. If `thread` may hold that, pass a `lock_deadline`, which gives Error::kWouldBlock.
  Task<Result<void>> synchronize(fuse_ino_t node, Attributes file, pid_t thread,
                                 runtime::MonotonicTime lock_deadline = runtime::kNoDeadline,
                                 bool keeps_pages = false);
  // Like synchronize, for a `thread` that holds that lock.
  Task<Result<void>> synchronize_under_lock(fuse_ino_t node, Attributes file, pid_t thread);
  // Returns a `lock_deadline` for an upcall that can do without the change.
  [[nodiscard]] runtime::MonotonicTime get_lock_deadline() const;

  // Refreshes the size. If that succeeds, records each size of the inode from then on.
  Task<void> start_size_history(fuse_ino_t node, ObjectId file, pid_t thread);
  [[nodiscard]] bool is_in_size_history(fuse_ino_t node, std::uint64_t size);

  // Await this before the upcall that precedes an fallocate is answered. The kernel accepts no
  // smaller size during that call, so consecutive ones would starve synchronize.
  Task<void> wait_for_lowering(fuse_ino_t node);

  // Replies. Each of these must be the last step before its reply.

  // For a LOOKUP, or a GETATTR of a SyscallThread. Returns the size that the reply must have.
  [[nodiscard]] std::uint64_t prepare_lookup(fuse_ino_t node, std::uint64_t size, pid_t thread,
                                             bool is_own_thread);
  // For any other GETATTR, whose reply keeps `size`.
  void prepare_status(fuse_ino_t node, std::uint64_t size, pid_t thread);
  // For a reply that the kernel never discards. Returns the size that it must have. The caller of a
  // SETATTR has the kernel's lock of the inode.
  Task<std::uint64_t> prepare_mutation(fuse_ino_t node, std::uint64_t size, pid_t thread,
                                       bool has_inode_lock);
  // Call before prepare_mutation for a LINK, whose caller has the kernel's lock of `source_node`.
  void record_link_reply(fuse_ino_t node, fuse_ino_t source_node, pid_t thread);
  // Runs `truncation`, which sets the file's size to `size`.
  Task<Result<Attributes>> run_truncation(fuse_ino_t node, std::uint64_t size, pid_t thread,
                                          Task<Result<Attributes>> truncation);
  // `is_beyond_end` is true if `end_offset` is known to exceed the size of the file.
  Task<void> prepare_direct_write(fuse_ino_t node, std::uint64_t end_offset, pid_t thread,
                                  bool is_beyond_end);
  void prepare_cached_write(fuse_ino_t node, std::uint64_t end_offset, pid_t thread);
  // `mode` is that of fallocate(2).
  Task<void> prepare_allocation(fuse_ino_t node, int mode, std::uint64_t offset,
                                std::uint64_t end_offset, pid_t thread);
  // Returns the data for a READ that fills pages. `read` reads its range of `file`.
  Task<Result<std::string>> read_pages(fuse_ino_t node, ObjectId file, std::uint64_t offset,
                                       std::uint32_t length, pid_t thread, ReadFunction read);

  // Callers

  // Call for a GETATTR with a descriptor, which precedes every read(2) that reaches the padding.
  void record_reader(fuse_ino_t node, pid_t thread);
  // Call when the caller of an upcall is known to hold the kernel's lock of the inode.
  void record_inode_lock(fuse_ino_t node);
  // Call when the previous system call of `thread` is known to have returned.
  void record_return(fuse_ino_t node, pid_t thread);
  // Call for each reply. If true, the reply must not wait in a queue: a sleeping `thread` counts as
  // having applied it.
  [[nodiscard]] bool is_reply_tracked(pid_t thread) const {
    return tracked_threads_.contains(thread);
  }

 private:
  struct Inode;
  using InodePointer = std::shared_ptr<Inode>;
  enum class Step : std::uint8_t { kDone, kRetry, kUnreachable };
  enum class LockedCall : std::uint8_t { kNone, kWrite, kSetAttributes };

  // A new inode has the size of its first reply.
  InodePointer get_inode(fuse_ino_t node, std::uint64_t initial_size = 0);
  [[nodiscard]] bool can_observe(pid_t thread) const { return has_own_proc_ && thread != 0; }
  void track_reply(pid_t thread);
  void add_installer(Inode& inode, pid_t thread);
  void set_lock_holder(Inode& inode, pid_t thread, LockedCall call);
  [[nodiscard]] bool has_installers(const Inode& inode) const;
  [[nodiscard]] bool has_alias_links(const Inode& inode) const;
  // An installer may wait for a held READ, so the caller must not have the mutex.
  Task<void> wait_for_installers(InodePointer inode,
                                 runtime::MonotonicTime deadline = runtime::kNoDeadline);
  Task<bool> wait_for_unobserved_installer(InodePointer inode, runtime::MonotonicTime deadline);

  // These require the mutex. After Step::kRetry or false, the caller must release it.
  Task<bool> has_cached_reads(InodePointer inode);
  Task<void> wait_for_readers(Inode& inode);
  Task<void> wait_for_lock_holder(InodePointer inode);
  Task<Step> lower_size(InodePointer inode, std::uint64_t size, pid_t thread);
  Task<bool> raise_size(InodePointer inode, std::uint64_t size, FifoMutex::Guard guard,
                        runtime::MonotonicTime deadline = runtime::kNoDeadline);
  Task<bool> evict_pages(InodePointer inode, std::uint64_t offset, std::uint64_t length,
                         runtime::MonotonicTime deadline = runtime::kNoDeadline);
  Task<void> prepare_extension(InodePointer inode, Attributes file, FifoMutex::Guard guard);

  runtime::EventLoop& loop_;
  Client& client_;
  PageCache& page_cache_;
  InodeControl& control_;
  const bool has_own_proc_ = has_own_proc_file_system();
  absl::flat_hash_map<fuse_ino_t, InodePointer> inodes_;
  absl::flat_hash_set<pid_t> tracked_threads_;
  SizePoller poller_{loop_, client_, page_cache_, *this};
};

}  // namespace tetherfs::mount
