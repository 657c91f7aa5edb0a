#include "mount/data/connection_pin.h"

#include <chrono>

#include "runtime/timer.h"

namespace tetherfs::mount {
namespace {

// Limits the rate of clones, and delays the end of the daemon after an unmount.
constexpr std::chrono::milliseconds kReleasePollInterval{250};

}  // namespace

void ConnectionPin::set_required(bool is_required) {
  is_required_ = is_required;
  if (is_required && holder_.get_task_count() == 0) holder_.spawn(hold_clone());
}

// The release of the thread closes its descriptors.
Task<void> ConnectionPin::hold_clone() {
  const SyscallThreadPool::Handle thread = co_await threads_.acquire();
  if (!thread) co_return;
  const auto clone_mount = [&threads = threads_] { return threads.clone_mount(); };
  co_await thread->run(clone_mount);
  do {
    co_await runtime::sleep_for(loop_, kReleasePollInterval);
  } while (is_required_);
}

}  // namespace tetherfs::mount
