#include "replication/log/sync_notifier.h"

#include <utility>

namespace tetherfs::replication {

void SyncNotifier::expect_completion(bool is_urgent) {
  ++expected_count_;
  if (!is_urgent) return;
  const std::scoped_lock lock(mutex_);
  urgent_count_ = expected_count_;
}

void SyncNotifier::expedite_completions() {
  {
    const std::scoped_lock lock(mutex_);
    urgent_count_ = expected_count_;
  }
  run_completions();
}

void SyncNotifier::post(runtime::Callback completion) {
  std::unique_lock lock(mutex_);
  completions_.push_back(std::move(completion));
  const bool is_urgent = taken_count_ + completions_.size() <= urgent_count_;
  lock.unlock();
  if (is_urgent) loop_.post([this] { run_completions(); });
}

void SyncNotifier::run_completions() {
  std::unique_lock lock(mutex_);
  std::vector<runtime::Callback> completions = std::exchange(completions_, {});
  taken_count_ += completions.size();
  lock.unlock();
  for (runtime::Callback& completion : completions) completion();
}

}  // namespace tetherfs::replication
