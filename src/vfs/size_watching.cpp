#include "vfs/size_watching.h"

#include <utility>

#include "vfs/reply_barrier.h"
#include "vfs/resize.h"

namespace tetherfs::vfs {
namespace {

// Outlasts a failover.
constexpr std::chrono::seconds kConfirmationTimeout{5};
constexpr std::chrono::milliseconds kCreationTimeout{400};
// The holder of the inode's lock may wait for the refresh of another mount.
constexpr std::chrono::milliseconds kLockTimeout{100};

// The reply to a CREATE sets i_size whenever its caller next runs.
Task<bool> wait_for_creation(Services& services, InodePointer inode) {
  const runtime::MonotonicTime deadline = services.get_time() + kCreationTimeout;
  while (!inode->is_forgotten && !services.kernel.has_inode(inode->node)) {
    if (services.get_time() >= deadline) co_return false;
    co_await runtime::sleep_for(services.loop, kRetryInterval);
  }
  co_return true;
}

Task<bool> install_current_size(Services& services, InodePointer inode, bool follows_gap) {
  KernelSize& sizes = inode->size;
  const auto file = co_await services.query_attributes(inode->file);
  if (!file) co_return false;
  if (file->size != sizes.get_recorded() || !sizes.is_exact()) {
    if (!co_await wait_for_creation(services, inode)) co_return false;
    const auto status = co_await synchronize_size(services, inode, file->size, /*caller=*/0);
    if (!status || !sizes.is_exact()) co_return false;
  }
  if (inode->is_forgotten) sizes.clear_replaced_sizes();
  // After a timeout, the daemon still takes the lock ahead of later writes.
  const runtime::Duration timeout = inode->is_writing ? runtime::Duration() : kLockTimeout;
  const bool is_retired =
      co_await retire_replaced_sizes(services, inode, /*caller=*/0, services.get_time() + timeout);
  co_return is_retired || !follows_gap;
}

Task<void> report_result(Task<bool> task, runtime::Promise<bool> result) {
  result.set_value(co_await task);
}

// The client's task may outlive `services`.
Task<bool> refresh_size(Services& services, InodePointer inode, bool follows_gap) {
  const runtime::Promise<bool> result(services.loop);
  services.background.spawn(
      report_result(install_current_size(services, std::move(inode), follows_gap), result));
  co_return co_await result.get_future();
}

}  // namespace

void start_size_watch(Services& services, const InodePointer& inode) {
  if (inode->size_watch || !services.client.is_feature_active(protocol::Feature::kSizeWatches))
    return;
  inode->is_changed_through_alias = false;
  inode->size_watch = services.client.watch_size(
      inode->file, [&services, weak_inode = std::weak_ptr(inode)](bool follows_gap) {
        return refresh_size(services, weak_inode.lock(), follows_gap);
      });
}

Task<bool> confirm_size_watch(Services& services, InodePointer inode) {
  if (!inode->size_watch) co_return false;
  const bool is_continuous =
      co_await inode->size_watch->confirm_continuity(services.get_time() + kConfirmationTimeout);
  co_return is_continuous && !inode->is_changed_through_alias;
}

}  // namespace tetherfs::vfs
