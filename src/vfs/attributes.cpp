#include "vfs/attributes.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "vfs/cached_writes.h"
#include "vfs/padding.h"
#include "vfs/page_cache.h"
#include "vfs/pages/page_updates.h"
#include "vfs/reply_barrier.h"
#include "vfs/resize.h"
#include "vfs/running_programs.h"

namespace tetherfs::vfs {
namespace {

// The caller of a GETATTR may hold the inode's lock: in the permission check of a setxattr(2), or
// in lseek(2). The latter, like a cached read(2), uses i_size and not the reply.
constexpr std::chrono::milliseconds kStatusLockTimeout{100};
constexpr std::chrono::milliseconds kSeekLockTimeout{500};

Task<void> evict_and_notify(Services& services, InodePointer inode,
                            runtime::Promise<bool> finished) {
  co_await evict_changed_pages(services, inode);
  finished.set_value(true);
}

// The eviction waits for READs, and those may wait for a pending reply's proof: the inode's lock.
Task<void> evict_after_growth(Services& services, InodePointer inode) {
  const runtime::Promise<bool> finished(services.loop);
  runtime::Timer timeout(services.loop);
  if (std::ranges::any_of(inode->size.get_replies(), &PendingReply::has_inode_lock))
    timeout.start_after(kStatusLockTimeout, [finished] { finished.set_value(false); });
  services.background.spawn(evict_and_notify(services, inode, finished));
  co_await finished.get_future();
}

// The caller of a write locks the pages of its range before it returns. If it raises i_size beyond
// the end of the file, a READ of the last page could be neither answered nor held.
Task<void> wait_for_append_beyond_end(Services& services, InodePointer inode, ThreadId reader) {
  do {
    while (inode->is_appending_beyond_end) co_await inode->changed.wait();
    const std::uint64_t size = inode->size.get_recorded();
    if (inode->size.get_max() == size) co_return;
    std::ignore = co_await synchronize_size(services, inode, size, reader,
                                            services.get_time() + kSeekLockTimeout);
  } while (inode->is_appending_beyond_end);
}

}  // namespace

void prepare_conditional_reply(Services& services, const InodePointer& inode, Caller caller,
                               std::uint64_t size) {
  if (inode->size.is_exact() && size == inode->size.get_recorded()) return;
  if (!caller.is_daemon && is_planted(PlantedBug::kNoReplyDiscard)) return;
  // The daemon's threads repeat their calls until the kernel accepts a reply.
  if (!caller.is_daemon || (inode->size_mutex.is_locked() && !inode->is_lowering) ||
      may_have_cached_write(services, *inode)) {
    services.kernel.discard_replies(inode->node);
  } else if (!can_install_size(*inode)) {
    services.kernel.discard_replies(inode->node);
    start_synchronization(services, inode, size);
  } else if (services.kernel.can_observe(caller.thread)) {
    record_return(*inode, caller.thread);
    inode->size.add_reply(
        {.type = PendingReply::Type::kGetAttributes, .size = size, .thread = caller.thread});
  }
}

// The resize happens here, because consecutive calls would starve one that waits for their replies.
Task<std::uint64_t> prepare_locked_reply(Services& services, InodePointer inode, ThreadId thread,
                                         std::uint64_t file_size, const OpenFile* descriptor) {
  if (is_planted(PlantedBug::kLockedReplySkipsResize)) co_return file_size;
  if (file_size != inode->size.get_recorded() || inode->size_mutex.is_locked())
    std::ignore = co_await synchronize_size(services, inode, file_size, thread);
  Result<LeasedSize> current = LeasedSize{};
  // This reply itself lowers the size of an unreachable inode.
  if (needs_size_lease(*inode, inode->size.get_recorded())) {
    const runtime::FifoMutex::Guard guard = co_await inode->size_mutex.lock();
    current = co_await query_size(services, inode);
    if (current) co_await resize_inode(services, inode, current->size, thread, guard);
  }
  record_locked_reply(services, inode, thread, descriptor, current ? current->lease : nullptr);
  co_return inode->size.get_recorded();
}

Task<Result<Attributes>> serve_get_attributes(Services& services, InodePointer inode, Caller caller,
                                              Attributes file, const OpenFile* descriptor) {
  if (caller.is_daemon) {
    file.size = inode->size.get_recorded();
    prepare_conditional_reply(services, inode, caller, file.size);
    co_return file;
  }
  record_return(*inode, caller.thread);
  // A read(2) with direct I/O sends no GETATTR, so this one is of an lseek(2).
  const bool has_inode_lock = descriptor != nullptr && descriptor->uses_direct_io();
  if (has_inode_lock) record_lock_holder(*inode);
  const std::uint64_t sequence = inode->size.get_sequence();
  const auto timeout = descriptor != nullptr ? kSeekLockTimeout : kStatusLockTimeout;
  const auto status = co_await synchronize_size(services, inode, file.size, caller.thread,
                                                services.get_time() + timeout);
  if (!status && descriptor != nullptr) co_return status.error();
  // The inode keeps the size of the program, at which this read(2) or lseek(2) would end.
  if (descriptor != nullptr && !descriptor->is_for_execution() &&
      is_overwritten_program(*inode, file) && file.size != inode->size.get_recorded()) {
    co_return Error::kStale;
  }
  if (has_inode_lock) {
    inode->size.clear_replaced_sizes();
  } else if (inode->size.get_sequence() != sequence) {
    co_await prepare_later_writes(services, inode, caller.thread);
  }
  // A page fault below the size in this reply must succeed.
  if (inode->page_inode && !inode->page_inode->has_size(file.size))
    co_await synchronize_pages(services, inode->file);
  // Another client may have replaced the whole content.
  if (inode->has_grown && inode->descriptor_count > 0) co_await evict_after_growth(services, inode);
  if (descriptor != nullptr && !descriptor->uses_direct_io()) {
    co_await wait_for_append_beyond_end(services, inode, caller.thread);
    inode->is_read = true;  // A read(2) at the end sends no READ.
    record_reader(services, *descriptor, caller.thread, /*reaches_end=*/true);
  }
  // tar(1) takes a file without blocks for a hole, but a mapping may have stores.
  if (file.allocated_bytes == 0 &&
      (may_be_modified(*inode) || (inode->page_inode && inode->page_inode->writer != nullptr)))
    file.allocated_bytes = std::min<std::uint64_t>(file.size, 1);
  prepare_conditional_reply(services, inode, caller, file.size);
  co_return file;
}

}  // namespace tetherfs::vfs
