#pragma once

#include <vector>

#include <absl/container/flat_hash_set.h>

#include "mount/data/page_cache.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

class InodeSizes;

// Raises the kernel's size of each open file that another client has extended. copy_file_range(2),
// FIONREAD and asynchronous reads stop at that size without an upcall.
class SizePoller {
 public:
  SizePoller(runtime::EventLoop& loop, Client& client, const PageCache& page_cache,
             InodeSizes& sizes)
      : loop_(loop), client_(client), page_cache_(page_cache), sizes_(sizes) {}

  // Polls in `scope` until no file is open. Does nothing if it already polls.
  void start(runtime::TaskScope& scope);
  // Await this before a RELEASE is answered. Until then the kernel keeps the inode.
  Task<void> wait_for_refresh(fuse_ino_t node);

 private:
  Task<void> poll_sizes();
  Task<void> poll_orphans(std::vector<fuse_ino_t> nodes, runtime::TaskScope& refreshes);
  void compare_size(fuse_ino_t node, const Result<Attributes>& file, runtime::TaskScope& refreshes);
  Task<void> refresh_size(fuse_ino_t node, Attributes file);

  runtime::EventLoop& loop_;
  Client& client_;
  const PageCache& page_cache_;
  InodeSizes& sizes_;
  bool is_polling_ = false;
  absl::flat_hash_set<fuse_ino_t> idle_nodes_;
  absl::flat_hash_set<fuse_ino_t> refreshing_nodes_;
  runtime::Notifier refresh_finished_{loop_};
};

}  // namespace tetherfs::mount
