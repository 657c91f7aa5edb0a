#include "mount/shutdown_wait.h"

#include <chrono>
#include <utility>

#include <spdlog/spdlog.h>

#include "runtime/task_scope.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kWarningDelay{30};

}  // namespace

void ShutdownWait::start_timer() {
  if (std::exchange(is_started_, true)) return;
  warning_timer_.start_after(kWarningDelay, [this] {
    has_warned_ = true;
    spdlog::warn(
        "the shutdown has waited {} s for the cluster, and continues until the accepted "
        "writes are stored. SIGTERM now discards them",
        kWarningDelay.count());
  });
}

void ShutdownWait::record_signal() {
  is_abandoned_ = has_warned_;
  changed_.notify_all();
}

Task<void> ShutdownWait::run_task(Task<void> task) {
  runtime::TaskScope scope;
  scope.spawn(run_and_notify(std::move(task)));
  while (scope.get_task_count() > 0 && !is_abandoned_) co_await changed_.wait();
}

Task<void> ShutdownWait::run_and_notify(Task<void> task) {
  co_await task;
  changed_.notify_all();
}

}  // namespace tetherfs::mount
