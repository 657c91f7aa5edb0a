#include "mount/threads/lock_holders.h"

#include <fstream>
#include <limits>
#include <string>

#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

// Returns 0 if `thread` has no visible parent.
pid_t read_parent(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string key; status >> key && key != "PPid:";) {
    status.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  pid_t parent = 0;
  status >> parent;
  return parent;
}

bool is_same_or_descendant(pid_t thread, pid_t ancestor) {
  while (thread != 0 && thread != ancestor) thread = read_parent(thread);
  return thread != 0;
}

}  // namespace

void LockHolders::record_lock(const client::HeldLock& lock, pid_t thread) {
  if (threads_.size() > prune_threshold_) {
    std::erase_if(threads_, [this](const auto& entry) { return !client_.holds_lock(entry.first); });
    prune_threshold_ = 2 * threads_.size();
  }
  threads_[lock] = thread;
}

Task<Result<void>> LockHolders::confirm_locks(pid_t thread) {
  for (const client::HeldLock& lock : client_.list_unconfirmed_locks()) {
    const auto entry = threads_.find(lock);
    if (entry == threads_.end()) continue;
    const auto is_holder = [thread, holder = entry->second] {
      return is_same_or_descendant(thread, holder) ? 1 : 0;
    };
    if (co_await workers_.start(is_holder) == 0) continue;
    const auto status = co_await client_.confirm_locks({.timeout = std::nullopt}, lock.first);
    if (!status) co_return status;
  }
  co_return {};
}

}  // namespace tetherfs::mount
