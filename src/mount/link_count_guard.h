#pragma once

#include <sys/types.h>

#include <utility>
#include <vector>

#include "mount/permission_refresher.h"

namespace tetherfs::mount {

// Keeps the kernel's link count of a file above 0 while the file has a name. At 0, link(2) fails
// with ENOENT and sends no upcall.
//
// After an UNLINK or RENAME, the kernel decrements the count of the inode that it looked up. That
// count may be outdated, or the servers may have removed another file. If the file still has a
// name, the inode therefore gets one more link before that reply.
class LinkCountGuard {
 public:
  LinkCountGuard(runtime::EventLoop& loop, Client& client, const NodeTable& nodes,
                 SyscallThreadPool& threads, const PermissionRefresher& refresher)
      : loop_(loop), client_(client), nodes_(nodes), threads_(threads), refresher_(refresher) {}

  // Await directly before that reply to `caller`. Has no effect without CAP_DAC_READ_SEARCH.
  Task<void> prepare_removal(ObjectId file, pid_t caller);

  // Returns whether the kernel must not install the true link count from a reply to `thread`.
  [[nodiscard]] bool needs_extra_link(ObjectId file, pid_t thread) const;
  // While this holds, replies must not wait in a queue, because their callers would seem to have
  // applied them.
  [[nodiscard]] bool has_removals() const { return !removals_.empty(); }

 private:
  Task<void> finish_removal(ObjectId file, pid_t caller);

  runtime::EventLoop& loop_;
  Client& client_;
  const NodeTable& nodes_;
  SyscallThreadPool& threads_;
  const PermissionRefresher& refresher_;
  std::vector<std::pair<ObjectId, pid_t>> removals_;  // Whose callers may be yet to decrement.
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::mount
