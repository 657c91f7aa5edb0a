#include "mount/link_count_guard.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <chrono>

#include <absl/cleanup/cleanup.h>

#include "mount/threads/thread_progress.h"
#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kQueryTimeout{1};
// The kernel discards a reply if the inode has changed since the request.
constexpr int kMaxRefreshCount = 100;

// Sends GETATTRs until the inode of `file` has more than one link.
void raise_link_count(int file) {
  struct statx status{};
  for (int count = 0; count < kMaxRefreshCount; ++count) {
    if (statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, &status) != 0) return;
    // The first GETATTR is needed in any case, to void the earlier replies to other callers.
    if (count > 0 && status.stx_nlink > 1) return;
    if (statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_NLINK, &status) != 0 ||
        status.stx_nlink <= 1) {
      return;
    }
  }
}

}  // namespace

Task<void> LinkCountGuard::prepare_removal(ObjectId file, pid_t caller) {
  const Context context{.timeout = kQueryTimeout};
  const auto attributes = co_await client_.get_attributes(context, file, Via::kHandle);
  if (!attributes) co_return;
  removals_.emplace_back(file, caller);
  const absl::Cleanup finish = [&] { tasks_.spawn(finish_removal(file, caller)); };
  const SyscallThreadPool::Handle thread = co_await threads_.acquire();
  if (!thread) co_return;
  for (const fuse_ino_t node : nodes_.list_nodes(file)) {
    if (!nodes_.contains(node)) continue;
    const auto refresh = [&threads = threads_, caller, inode = refresher_.get_identity(node)] {
      const int root = threads.open_root();
      raise_link_count(root >= 0 ? open_by_node_id(root, inode)
                                 : open_through_thread(caller, inode));
      return 0;
    };
    co_await thread->run(refresh);
  }
  co_await thread->close_descriptors();
}

bool LinkCountGuard::needs_extra_link(ObjectId file, pid_t thread) const {
  return std::ranges::any_of(removals_, [&](const auto& removal) {
    return removal.first == file && (removal.second != thread || thread == kUnknownThread);
  });
}

Task<void> LinkCountGuard::finish_removal(ObjectId file, pid_t caller) {
  // The caller sleeps until a deferred callback has written its reply.
  const runtime::Promise<bool> replied(loop_);
  loop_.defer_until_idle([replied] { replied.set_value(true); });
  co_await replied.get_future();
  co_await wait_for_progress(threads_, caller);
  removals_.erase(std::ranges::find(removals_, std::pair(file, caller)));
}

}  // namespace tetherfs::mount
