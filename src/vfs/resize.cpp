#include "vfs/resize.h"

#include <algorithm>
#include <utility>

#include "base/planted_bug.h"
#include "vfs/cached_writes.h"
#include "vfs/padding.h"
#include "vfs/reply_barrier.h"
#include "vfs/running_programs.h"

namespace tetherfs::vfs {
namespace {

using Guard = runtime::FifoMutex::Guard;

constexpr std::chrono::milliseconds kWatchInterval{100};

client::SizeLeasePointer find_valid_lease(const Inode& inode) {
  client::SizeLeasePointer lease = inode.size_lease.lock();
  return lease && lease->is_valid() ? lease : nullptr;
}

Task<ResizeStatus> lower_size(Services& services, InodePointer inode, ThreadId caller) {
  if (inode->is_truncating || may_have_cached_write(services, *inode) || !can_install_size(*inode))
    co_return ResizeStatus::kBlocked;
  const std::uint64_t size = inode->size.get_recorded();
  const std::uint64_t max_size = inode->size.get_max_after_lowering();
  const std::uint64_t sequence = inode->size.add_reply({.type = PendingReply::Type::kGetAttributes,
                                                        .size = size,
                                                        .size_lease = inode->size_lease.lock()});
  runtime::Callback on_finished = [inode, sequence] {
    inode->size.confirm_reply(sequence);
    inode->changed.notify_all();
  };
  inode->is_lowering = true;
  const auto status =
      co_await services.kernel.lower_size(inode->node, size, caller, std::move(on_finished));
  inode->is_lowering = false;
  if (status.has_error(Error::kWouldBlock)) co_return ResizeStatus::kBlocked;
  if (!status) co_return ResizeStatus::kUnreachable;
  inode->size.finish_lowering(max_size);
  co_return ResizeStatus::kDone;
}

// Evicts what `size` would corrupt, and then makes it the recorded size.
Task<bool> record_size(Services& services, InodePointer inode, std::uint64_t size,
                       ThreadId caller) {
  KernelSize& sizes = inode->size;
  const std::uint64_t page_bytes = services.get_page_bytes();
  if (size < sizes.get_max() && size != sizes.get_recorded()) {
    sizes.limit_min(size);
    // The kernel would zero the end of this page while a reader copies it.
    if (inode->may_have_pages && size % page_bytes != 0 &&
        !is_planted(PlantedBug::kNoDetachBeforeShrink)) {
      if (!co_await detach_page(services, inode, size / page_bytes)) co_return false;
    }
  }
  if (size > sizes.get_recorded() && !inode->padded_pages.empty() &&
      !is_planted(PlantedBug::kNoPaddingDrain)) {
    if (!co_await drain_padding(services, inode)) co_return false;
  }
  size = std::max(size, inode->cached_write_end_offset);
  if (inode->writable_descriptor_count > 0 &&
      (size != sizes.get_recorded() ||
       (size != sizes.get_max() && !sizes.is_set_by_lock_holder()))) {
    sizes.record_replacement(caller);
  }
  sizes.set_recorded(size);
  co_return true;
}

Task<ResizeStatus> run_resize(Services& services, InodePointer inode, std::uint64_t size,
                              ThreadId caller) {
  const client::SizeLeasePointer lease = inode->size_lease.lock();  // The upcall may be cancelled.
  if (!co_await record_size(services, inode, size, caller)) co_return ResizeStatus::kBlocked;
  KernelSize& sizes = inode->size;
  ResizeStatus status = ResizeStatus::kDone;
  if (sizes.get_recorded() < sizes.get_max()) status = co_await lower_size(services, inode, caller);
  if (sizes.get_recorded() > sizes.get_min()) {
    const std::uint64_t min_size = sizes.get_min_after_raise();
    if (services.commit_inode) services.commit_inode(inode->node);
    co_await services.kernel.raise_size(inode->node, sizes.get_recorded());
    sizes.finish_raise(min_size);
  }
  sizes.finish_replacement();
  co_return status;
}

Task<void> run_and_report(Task<ResizeStatus> resize, Guard guard,
                          runtime::Promise<ResizeStatus> result) {
  const ResizeStatus status = co_await resize;
  guard.reset();
  result.set_value(status);
}

Task<void> synchronize_in_background(Services& services, InodePointer inode, std::uint64_t size) {
  if (co_await wait_for_replies(services, inode, size, /*caller=*/0, runtime::kNoDeadline))
    std::ignore = co_await synchronize_size(services, inode, size, /*caller=*/0);
  inode->is_synchronizing_in_background = false;
  inode->changed.notify_all();
}

}  // namespace

Task<ResizeStatus> resize_inode(Services& services, InodePointer inode, std::uint64_t size,
                                ThreadId caller, Guard guard) {
  const runtime::Promise<ResizeStatus> result(services.loop);
  services.background.spawn(
      run_and_report(run_resize(services, inode, size, caller), std::move(guard), result));
  co_return co_await result.get_future();
}

Task<Guard> lock_for_growth(Services& services, InodePointer inode, std::uint64_t size,
                            runtime::MonotonicTime deadline) {
  for (bool can_wait = true;;) {
    Guard guard = co_await inode->size_mutex.lock();
    if (!can_wait || size <= inode->size.get_recorded() || !inode->size.has_conflict(size)) {
      inode->cached_write_end_offset = 0;
      co_return std::move(guard);
    }
    guard.reset();
    can_wait = co_await wait_for_replies(services, inode, size, /*caller=*/0, deadline);
  }
}

bool needs_size_lease(const Inode& inode, std::uint64_t size) {
  return size < inode.size.get_max() && inode.cached_descriptor_count > 0;
}

bool can_install_size(const Inode& inode) {
  return !needs_size_lease(inode, inode.size.get_recorded()) || find_valid_lease(inode) ||
         is_planted(PlantedBug::kLoweringWithoutSizeLease);
}

Task<Result<LeasedSize>> query_size(Services& services, InodePointer inode) {
  for (client::SizeLeasePointer lease = find_valid_lease(*inode);;) {
    inode->cached_write_end_offset = 0;
    const auto file = co_await services.query_attributes(inode->file);
    if (!file) co_return file.error();
    // A smaller size would also drop the private pages of the program.
    if (inode->program_copy && is_overwritten_program(*inode, *file))
      co_return LeasedSize{inode->size.get_recorded()};
    std::uint64_t size = std::max(file->size, inode->cached_write_end_offset);
    if (services.keeps_size && services.keeps_size(inode->file))
      size = std::max(size, inode->size.get_recorded());
    if (!needs_size_lease(*inode, size) || is_planted(PlantedBug::kLoweringWithoutSizeLease)) {
      co_return LeasedSize{size};
    }
    if (lease) {
      inode->size_lease = lease;
      const LeasedSize result{size, lease};
      co_return result;
    }
    const auto acquired = co_await services.client.acquire_size_lease(inode->file);
    if (!acquired) co_return acquired.error();
    lease = *acquired;
  }
}

Task<Result<void>> synchronize_size(Services& services, InodePointer inode, std::uint64_t file_size,
                                    ThreadId caller, runtime::MonotonicTime deadline) {
  KernelSize& sizes = inode->size;
  const auto is_synchronized = [&, earlier_query_count = inode->query_count] {
    return (sizes.is_exact() && sizes.get_recorded() == file_size) ||
           (inode->applied_query_number > earlier_query_count &&
            sizes.get_max() == sizes.get_recorded());
  };
  if (!inode->size_mutex.is_locked() && is_synchronized()) co_return {};
  for (bool can_wait = true;;) {
    Guard guard = co_await inode->size_mutex.lock();
    if (is_synchronized()) co_return {};
    // `file_size` may be older than the last change of the recorded size.
    const std::uint64_t query_number = ++inode->query_count;
    auto current = co_await query_size(services, inode);
    if (!current) co_return current.error();
    auto& [size, lease] = *current;
    if (can_wait && sizes.has_conflict(size)) {
      guard.reset();
      lease.reset();
      can_wait = co_await wait_for_replies(services, inode, size, caller, deadline);
      // A watch needs no lock, so it ends once the reply's caller gets a processor.
      if (!can_wait && sizes.are_conflicts_watched(size)) {
        can_wait = true;
        deadline = services.get_time() + kWatchInterval;
      }
      continue;
    }
    if (size > sizes.get_recorded() && inode->may_have_pages) inode->has_grown = true;
    const ResizeStatus status = co_await resize_inode(services, inode, size, caller, guard);
    if (status == ResizeStatus::kUnreachable) {
      inode->failure_reason = "the daemon cannot reach the inode to lower its size";
      co_return Error::kUnavailable;
    }
    if (status == ResizeStatus::kDone) {
      if (sizes.get_min() >= size && sizes.get_max() == sizes.get_recorded()) {
        inode->applied_query_number = query_number;
        co_return {};
      }
      if (!can_wait) break;
    }
    guard.reset();
    lease.reset();
    co_await runtime::sleep_for(services.loop, kRetryInterval);
  }
  start_synchronization(services, inode, sizes.get_recorded());
  co_return {};
}

void start_synchronization(Services& services, const InodePointer& inode, std::uint64_t file_size) {
  if (!std::exchange(inode->is_synchronizing_in_background, true))
    services.background.spawn(synchronize_in_background(services, inode, file_size));
}

}  // namespace tetherfs::vfs
