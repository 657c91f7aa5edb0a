#include "vfs/reply_barrier.h"

#include <algorithm>
#include <utility>

namespace tetherfs::vfs {
namespace {

// The lock is a proof and a thread's state only an indication, so the lock gets this head start.
constexpr std::chrono::milliseconds kWatchDelay{5};
// The caller of a GETATTR may hold the lock after all.
constexpr std::chrono::milliseconds kRetirementTimeout{100};
constexpr std::chrono::milliseconds kLoweringTimeout{100};
// A wait for a page that lasts this long while the inode has no READ is for another file.
constexpr int kMaxIdlePollCount = 50;
// For a caller that may wait for a page before it sets i_size: a writer, or a thread of the daemon.
// The page's holder may be preempted before it sends its READ.
constexpr int kMaxPageWaitPollCount = 5000;

Task<void> run_lock_barrier(Services& services, InodePointer inode, ThreadId caller) {
  const std::uint64_t sequence = inode->size.get_sequence();
  const std::unique_ptr<InodeLock> lock = co_await services.kernel.lock_inode(inode->node, caller);
  if (lock) {
    inode->size.confirm_lock_holder();
    inode->size.retire_replaced_sizes(sequence);
  } else {
    ++inode->failed_lock_barrier_count;
  }
  inode->is_lock_barrier_running = false;
  inode->changed.notify_all();
  // The next append would start at an i_size that is too large, and so would each one after it.
  const runtime::MonotonicTime deadline = services.get_time() + kLoweringTimeout;
  while (lock && inode->is_synchronizing_in_background &&
         inode->size.get_max() > inode->size.get_recorded()) {
    if (!co_await inode->changed.wait(deadline)) break;
  }
}

void start_lock_barrier(Services& services, const InodePointer& inode, ThreadId caller) {
  if (!std::exchange(inode->is_lock_barrier_running, true))
    services.background.spawn(run_lock_barrier(services, inode, caller));
}

Task<void> watch_caller(Services& services, InodePointer inode, PendingReply reply) {
  reply.size_lease.reset();  // This copy must not extend the lease.
  const runtime::Duration delay = reply.has_inode_lock() ? kWatchDelay : runtime::Duration();
  co_await runtime::sleep_for(services.loop, delay);
  const bool may_wait_for_page =
      reply.type == PendingReply::Type::kGetAttributes || reply.type == PendingReply::Type::kWrite;
  const int max_idle_count = may_wait_for_page ? kMaxPageWaitPollCount : kMaxIdlePollCount;
  for (int idle_count = 0; idle_count < max_idle_count;) {
    if (inode->size.find_reply(reply.sequence) == nullptr) co_return;
    if (co_await services.kernel.wait_for_return(reply.thread)) break;
    inode->size.record_page_wait(reply.sequence);
    inode->changed.notify_all();
    co_await runtime::sleep_for(services.loop, kRetryInterval);
    // The write-back of a modified page can take any time too.
    const bool is_idle =
        inode->page_reads.empty() && !services.client.has_buffered_writes(inode->file);
    idle_count = is_idle ? idle_count + 1 : 0;
  }
  inode->size.confirm_reply(reply.sequence);
  inode->changed.notify_all();
}

void start_watch(Services& services, const InodePointer& inode, PendingReply& reply) {
  if (services.kernel.can_observe(reply.thread) && !std::exchange(reply.is_watched, true))
    services.background.spawn(watch_caller(services, inode, reply));
}

void start_watches(Services& services, const InodePointer& inode, std::uint64_t size) {
  for (PendingReply& reply : inode->size.get_replies()) {
    if (reply.conflicts_with(size)) start_watch(services, inode, reply);
  }
}

// Returns null if no reply whose caller holds the inode's lock would undo `size`.
const PendingReply* find_locked_conflict(Inode& inode, std::uint64_t size) {
  const auto& replies = inode.size.get_replies();
  const auto reply = std::ranges::find_if(replies, [=](const PendingReply& candidate) {
    return candidate.has_inode_lock() && candidate.conflicts_with(size);
  });
  return reply != replies.end() ? &*reply : nullptr;
}

}  // namespace

void record_lock_holder(Inode& inode) {
  inode.size.confirm_lock_holder();
  inode.size.take_truncation_offset();
  inode.refills.clear();
  inode.changed.notify_all();
}

void record_return(Inode& inode, ThreadId thread) {
  inode.size.confirm_thread(thread);
  inode.changed.notify_all();
}

void record_locked_reply(Services& services, const InodePointer& inode, ThreadId thread,
                         const OpenFile* descriptor, const client::SizeLeasePointer& lease) {
  inode->size.clear_replaced_sizes();
  inode->size.add_reply({.type = PendingReply::Type::kSetAttributes,
                         .size = inode->size.get_recorded(),
                         .thread = thread,
                         .descriptor = descriptor,
                         .size_lease = lease});
  // The next holder of the lock may be a write through the page cache, which waits for a READ of
  // the last page before it sends any proof. That READ waits for the proof.
  const bool may_block_read = !services.has_direct_mmap() && inode->mappable_descriptor_count > 0 &&
                              !services.kernel.can_observe(thread);
  if (lease || may_block_read)
    start_confirmation(services, inode, inode->size.get_recorded() + 1, thread);
}

void start_confirmation(Services& services, const InodePointer& inode, std::uint64_t size,
                        ThreadId caller) {
  start_watches(services, inode, size);
  if (find_locked_conflict(*inode, size) != nullptr) start_lock_barrier(services, inode, caller);
}

Task<bool> wait_for_replies(Services& services, InodePointer inode, std::uint64_t size,
                            ThreadId caller, runtime::MonotonicTime deadline) {
  const std::uint64_t failed_count = inode->failed_lock_barrier_count;
  while (inode->size.has_conflict(size)) {
    if (inode->failed_lock_barrier_count == failed_count) {
      start_confirmation(services, inode, size, caller);
      if (inode->failed_lock_barrier_count != failed_count) continue;
    } else {
      start_watches(services, inode, size);
      const PendingReply* reply = find_locked_conflict(*inode, size);
      if (reply != nullptr && !reply->is_watched) co_return false;
    }
    if (!inode->size.has_conflict(size)) break;
    if (!co_await inode->changed.wait(deadline)) co_return false;
  }
  co_return true;
}

Task<void> wait_for_unlocked_replies(Services& services, InodePointer inode,
                                     runtime::MonotonicTime deadline) {
  while (true) {
    bool has_reply = false;
    for (PendingReply& reply : inode->size.get_replies()) {
      if (reply.has_inode_lock()) continue;
      has_reply = true;
      start_watch(services, inode, reply);
    }
    if (!has_reply) co_return;
    if (!co_await inode->changed.wait(deadline)) co_return;
  }
}

Task<bool> retire_replaced_sizes(Services& services, InodePointer inode, ThreadId caller,
                                 runtime::MonotonicTime deadline) {
  const std::uint64_t failed_count = inode->failed_lock_barrier_count;
  const std::uint64_t sequence = inode->size.get_sequence();
  while (inode->size.has_replaced_sizes(sequence)) {
    start_lock_barrier(services, inode, caller);
    while (inode->is_lock_barrier_running && inode->size.has_replaced_sizes(sequence)) {
      if (!co_await inode->changed.wait(deadline)) co_return false;
    }
    if (inode->failed_lock_barrier_count != failed_count) co_return false;
  }
  co_return true;
}

Task<void> prepare_later_writes(Services& services, InodePointer inode, ThreadId caller) {
  if (!inode->size.has_replaced_sizes()) co_return;
  if (services.kernel.can_observe(caller)) co_return start_lock_barrier(services, inode, caller);
  co_await retire_replaced_sizes(services, inode, caller, services.get_time() + kRetirementTimeout);
}

}  // namespace tetherfs::vfs
