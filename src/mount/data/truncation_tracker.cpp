#include "mount/data/truncation_tracker.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "mount/threads/thread_progress.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::microseconds kPollInterval{100};
// An unprivileged daemon opens the file by its path, and that LOOKUP may wait for the held READ.
constexpr std::chrono::seconds kRefreshTimeout{2};
constexpr int kMaxStatusAttempts = 100;

// The kernel discards a reply if the inode has changed since the request.
int refresh_size(int file, std::uint64_t max_size) {
  for (int attempt = 0; attempt < kMaxStatusAttempts; ++attempt) {
    struct statx status{};
    if (statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status) != 0 ||
        statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) {
      return errno;
    }
    if (status.stx_size <= max_size) return 0;
  }
  return EAGAIN;
}

}  // namespace

void TruncationTracker::finish_truncation(ObjectId file, pid_t thread) {
  scope_.spawn(wait_for_thread(file, thread));
}

Task<int> TruncationTracker::lower_kernel_size(fuse_ino_t node, std::uint64_t size) {
  const ObjectId file = nodes_.get_object(node);
  while (truncation_counts_.contains(file)) co_await truncation_finished_.wait();
  SyscallThreadPool::Handle thread = threads_.try_acquire();
  if (!thread) co_return EBUSY;
  const runtime::Promise<int> result(loop_);
  runtime::Timer timeout(loop_);
  timeout.start_after(kRefreshTimeout, [result] { result.set_value(ETIMEDOUT); });
  const std::uint64_t lowering_id = size_bounds_.start_lowering(file);
  scope_.spawn(run_refresh(std::move(thread), node, size, result));
  const int error = co_await result.get_future();
  if (error == 0) size_bounds_.finish_lowering(file, lowering_id, size);
  co_return error;
}

std::optional<std::uint64_t> TruncationTracker::find_size_limit(pid_t thread) const {
  const auto limit = size_limits_.find(thread);
  return limit != size_limits_.end() ? std::optional(limit->second) : std::nullopt;
}

Task<void> TruncationTracker::run_refresh(SyscallThreadPool::Handle thread, fuse_ino_t node,
                                          std::uint64_t size, runtime::Promise<int> result) {
  const int file = co_await refresher_.open_node(*thread, node);
  if (file < 0) co_return result.set_value(ESTALE);
  size_limits_[thread->get_id()] = size;
  answered_threads_.erase(thread->get_id());
  runtime::TaskScope detection;
  detection.spawn(detect_page_wait(*thread, result));
  result.set_value(co_await thread->run([=] { return refresh_size(file, size); }));
  size_limits_.erase(thread->get_id());
}

// Once it has set the size, the thread waits for the page of the held READ. Its wait for the reply
// has the same state after the daemon was stopped, so only a wait that outlasts the reply counts.
Task<void> TruncationTracker::detect_page_wait(const SyscallThread& thread,
                                               runtime::Promise<int> result) {
  for (int sample_count = 0; sample_count < 2;) {
    co_await runtime::sleep_for(loop_, kPollInterval);
    const bool is_waiting =
        answered_threads_.contains(thread.get_id()) && thread.is_waiting_for_lock();
    sample_count = is_waiting ? sample_count + 1 : 0;
  }
  result.set_value(0);
}

Task<void> TruncationTracker::wait_for_thread(ObjectId file, pid_t thread) {
  // The thread sleeps until a deferred callback has written its reply.
  const runtime::Promise<bool> replied(loop_);
  loop_.defer_until_idle([replied] { replied.set_value(true); });
  co_await replied.get_future();
  for (const ThreadProgress progress(thread); !progress.has_progressed();) {
    co_await runtime::sleep_for(loop_, kPollInterval);
  }
  if (--truncation_counts_[file] == 0) truncation_counts_.erase(file);
  truncation_finished_.notify_all();
}

}  // namespace tetherfs::mount
