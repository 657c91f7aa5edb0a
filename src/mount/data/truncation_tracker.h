#pragma once

#include <sys/types.h>

#include <cstddef>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/notifier.h"
#include "mount/data/size_bounds.h"
#include "mount/permission_refresher.h"
#include "runtime/task_scope.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

// The kernel does not take a short READ for the end of the file during a truncation, or if it has
// received attributes since it sent the READ. Readers would then get the padding up to its old
// size. This class holds such a READ until the kernel has the new size, which it sets before it
// waits for any page.
class TruncationTracker {
 public:
  TruncationTracker(runtime::EventLoop& loop, SyscallThreadPool& threads,
                    PermissionRefresher& refresher, const NodeTable& nodes, SizeBounds& size_bounds)
      : loop_(loop),
        threads_(threads),
        refresher_(refresher),
        nodes_(nodes),
        size_bounds_(size_bounds) {}

  // Call these at the start and the end of the handler of a SETATTR with a size.
  void start_truncation(ObjectId file) { ++truncation_counts_[file]; }
  void finish_truncation(ObjectId file, pid_t thread);

  // Waits for this mount's truncations, and makes the kernel fetch a size of at most `size`.
  // Returns 0, EAGAIN if the file has grown again, or another errno value if the inode cannot be
  // reached.
  Task<int> lower_kernel_size(fuse_ino_t node, std::uint64_t size);
  // Returns that `size` for the thread that it uses. Its GETATTR must not wait for an eviction, and
  // must fail with EAGAIN for a larger file.
  [[nodiscard]] std::optional<std::uint64_t> find_size_limit(pid_t thread) const;
  // Call when that GETATTR succeeds.
  void record_size_reply(pid_t thread) { answered_threads_.insert(thread); }

 private:
  Task<void> wait_for_thread(ObjectId file, pid_t thread);
  Task<void> detect_page_wait(const SyscallThread& thread, runtime::Promise<int> result);
  Task<void> run_refresh(SyscallThreadPool::Handle thread, fuse_ino_t node, std::uint64_t size,
                         runtime::Promise<int> result);

  runtime::EventLoop& loop_;
  SyscallThreadPool& threads_;
  PermissionRefresher& refresher_;
  const NodeTable& nodes_;
  SizeBounds& size_bounds_;
  absl::flat_hash_map<pid_t, std::uint64_t> size_limits_;
  absl::flat_hash_set<pid_t> answered_threads_;
  absl::flat_hash_map<ObjectId, std::size_t> truncation_counts_;
  client::Notifier truncation_finished_{loop_};
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::mount
