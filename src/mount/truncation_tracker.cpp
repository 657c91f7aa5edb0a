#include "mount/truncation_tracker.h"

#include "mount/thread_progress.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::microseconds kPollInterval{100};

}  // namespace

void TruncationTracker::finish_truncation(ObjectId file, pid_t thread) {
  scope_.spawn(wait_for_thread(file, thread));
}

Task<void> TruncationTracker::wait_for_truncations(ObjectId file) {
  while (truncation_counts_.contains(file)) co_await truncation_finished_.wait();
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
