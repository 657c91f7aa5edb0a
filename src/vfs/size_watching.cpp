#include "vfs/size_watching.h"

#include <memory>
#include <optional>
#include <tuple>
#include <utility>

#include "vfs/page_cache.h"
#include "vfs/reply_barrier.h"
#include "vfs/resize.h"
#include "vfs/revalidation.h"

namespace tetherfs::vfs {
namespace {

// Outlasts a failover.
constexpr std::chrono::seconds kConfirmationTimeout{5};
constexpr std::chrono::milliseconds kCreationTimeout{400};
// The holder of the inode's lock may wait for the refresh of another mount.
constexpr std::chrono::milliseconds kLockTimeout{100};
// The resize of an alias may wait for a call on it that waits for this change.
constexpr std::chrono::seconds kAliasRefreshTimeout{1};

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

// Does not wait for the inode's lock, whose holder may be an append that waits for another mount.
Task<bool> apply_change(Services& services, InodePointer inode, Attributes file) {
  KernelSize& sizes = inode->size;
  if (file.size != sizes.get_recorded() || !sizes.is_exact() || inode->size_mutex.is_locked()) {
    if (!co_await wait_for_creation(services, inode)) co_return false;
    if (!co_await synchronize_size(services, inode, file.size, /*caller=*/0)) co_return false;
    if (inode->is_forgotten) sizes.clear_replaced_sizes();
    co_await retire_replaced_sizes(services, inode, /*caller=*/0, services.get_time());
  }
  if (has_outdated_pages(*inode, file))
    co_await refresh_pages(services, inode, file.content_version);
  co_return true;
}

Task<void> report_result(Task<bool> task, InodePointer inode,
                         std::shared_ptr<std::optional<bool>> result) {
  *result = co_await task;
  inode->changed.notify_all();
}

// The client's task may outlive `services`. A truncation on this mount blocks the resize, and may
// wait for the mount whose change this is. It then takes the size itself, before its reply.
Task<bool> run_in_background(Services& services, InodePointer inode, Task<bool> refresh,
                             runtime::MonotonicTime deadline = runtime::kNoDeadline) {
  const auto result = std::make_shared<std::optional<bool>>();
  services.background.spawn(report_result(std::move(refresh), inode, result));
  while (!*result && !inode->is_awaiting_truncation) {
    if (!co_await inode->changed.wait(deadline)) break;
  }
  // The truncation may be older than the change, even if that needs no resize yet.
  if (inode->is_awaiting_truncation) inode->has_deferred_change = true;
  co_return result->value_or(false);
}

Task<bool> follow_change(Services& services, InodePointer inode, Attributes file) {
  inode->watched_version = file.content_version;
  record_file_change(services, *inode);
  // The reply to a write or a truncation cannot wait for an activation, so such a watch stays
  // active.
  if (inode->writable_descriptor_count > 0) record_file_use(*inode);
  const bool is_applied = co_await apply_change(services, inode, file);
  if (!is_applied) record_unapplied_change(services, *inode);
  co_return is_applied;
}

void start_watch(Services& services, const InodePointer& inode,
                 client::SizeWatch::Options options) {
  inode->watched_version = options.content_version;
  inode->reader_watch = services.client.watch_size(
      inode->file, [&services, weak_inode = std::weak_ptr(inode)](Attributes file, bool) {
        const InodePointer watched = weak_inode.lock();
        return run_in_background(services, watched, follow_change(services, watched, file));
      });
  inode->reader_watch->start(options);
}

}  // namespace

void start_reader_watch(Services& services, const InodePointer& inode,
                        std::uint64_t content_version) {
  if (inode->reader_watch || inode->readable_descriptor_count == 0) return;
  // A write of this mount would give up the grant.
  start_watch(
      services, inode,
      {.content_version = content_version, .may_use_grant = inode->writable_descriptor_count == 0});
}

void start_idle_watch(Services& services, const InodePointer& inode) {
  if (!inode->reader_watch && services.client.is_feature_active(protocol::Feature::kHeartbeats))
    start_watch(services, inode, {.is_idle = true});
}

bool record_file_use(Inode& inode) {
  return !inode.reader_watch || inode.readable_descriptor_count == 0 ||
         inode.reader_watch->record_use();
}

Task<void> wait_for_reader_watch(Services& services, InodePointer inode) {
  if (inode->reader_watch)
    co_await inode->reader_watch->wait_for_start(services.get_time() + kConfirmationTimeout);
}

void start_size_watch(Services& services, const InodePointer& inode) {
  if (inode->size_watch) return;
  inode->size_watch = services.client.watch_size(
      inode->file, [&services, weak_inode = std::weak_ptr(inode)](Attributes, bool follows_gap) {
        const InodePointer watched = weak_inode.lock();
        return run_in_background(services, watched,
                                 install_current_size(services, watched, follows_gap));
      });
  inode->size_watch->start({.detects_gaps = true});
}

Task<bool> confirm_size_watch(Services& services, InodePointer inode) {
  if (!inode->size_watch) co_return false;
  co_return co_await inode->size_watch->confirm_continuity(services.get_time() +
                                                           kConfirmationTimeout);
}

Task<void> refresh_alias_sizes(Services& services, InodePointer inode,
                               std::optional<std::uint64_t> end_offset) {
  const runtime::MonotonicTime deadline = services.get_time() + kAliasRefreshTimeout;
  for (const InodePointer& alias : services.inodes.list_open_inodes(inode->file)) {
    if (alias == inode) continue;
    record_unapplied_change(services, *alias);
    if (alias->readable_descriptor_count == 0 && !alias->size_watch) continue;
    // A resize in progress may install a size from before the change.
    if (end_offset && *end_offset <= alias->size.get_min() && !alias->size_mutex.is_locked())
      continue;
    co_await run_in_background(
        services, alias, install_current_size(services, alias, /*follows_gap=*/false), deadline);
  }
}

void end_watches(Services& services) {
  for (const auto& [node, inode] : services.inodes.get_open_inodes()) {
    inode->reader_watch.reset();
    inode->size_watch.reset();
  }
}

Task<void> restore_watches(Services& services) {
  // Loads the cluster map.
  std::ignore = co_await services.client.get_space_usage({.timeout = std::nullopt});
  for (const auto& [node, inode] : services.inodes.get_open_inodes()) {
    start_reader_watch(services, inode, /*content_version=*/0);
    if (inode->had_size_watch && inode->writable_descriptor_count > 0)
      start_size_watch(services, inode);
  }
}

}  // namespace tetherfs::vfs
