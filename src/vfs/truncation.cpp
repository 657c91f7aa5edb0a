#include "vfs/truncation.h"

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "vfs/cached_writes.h"
#include "vfs/padding.h"
#include "vfs/page_cache.h"
#include "vfs/reply_barrier.h"
#include "vfs/resize.h"
#include "vfs/size_watching.h"

namespace tetherfs::vfs {
namespace {

using Guard = runtime::FifoMutex::Guard;

// The callers of chown(2) and fallocate(2) hold the inode's lock during their GETXATTR.
constexpr std::chrono::milliseconds kCapabilityLockTimeout{200};
// During a truncation the kernel writes back no page, for which a pending reply may wait.
constexpr std::chrono::seconds kPendingReplyTimeout{2};
constexpr std::chrono::milliseconds kModifiedPageTimeout{100};

enum class Action : std::uint8_t { kTruncate, kTruncateIfEmpty, kUpdateTimes, kIgnore };

Task<Result<Action>> choose_action(Services& services, InodePointer inode, ThreadId thread,
                                   std::uint64_t size) {
  const bool has_capability_read = std::exchange(inode->has_capability_read, false);
  const bool is_size_refreshed = inode->is_size_refreshed;
  if (!inode->size.may_have_had(size)) co_return Action::kTruncate;
  if (is_planted(PlantedBug::kKernelTruncationIsApplied)) co_return Action::kTruncate;
  const CallType call = co_await services.kernel.identify_call(thread);
  // Through the page cache, a failed synchronous O_DIRECT write causes this SETATTR too.
  if (call == CallType::kPageFault) co_return Action::kIgnore;
  if (call == CallType::kTruncation || (call == CallType::kOther && has_capability_read))
    co_return Action::kTruncate;
  const auto file = co_await services.query_attributes(inode->file);
  if (!file) co_return file.error();
  if (file->size != size && (!is_size_refreshed || call == CallType::kOther)) {
    inode->size.clear_replaced_sizes();
    start_synchronization(services, inode, file->size);
    co_return Error::kWouldBlock;
  }
  // An unidentified ftruncate(2) lacks it only if another call, which has updated the times, has
  // overtaken it.
  if (!has_capability_read) co_return Action::kIgnore;
  // Only a real truncation to zero clears a lost write, or the record of a crashed writer.
  co_return size == 0 && file->size == 0 ? Action::kTruncateIfEmpty : Action::kUpdateTimes;
}

Task<Result<Attributes>> keep_size(Services& services, InodePointer inode, Context context,
                                   OpenFile& descriptor, Action action) {
  if (action == Action::kTruncateIfEmpty) {
    const auto file = co_await services.client.truncate_empty_file(context, inode->file);
    if (!file.has_error(Error::kWouldBlock)) co_return file;
  }
  if (action == Action::kUpdateTimes) {
    const auto status = co_await descriptor.get_file().extend(std::move(context), /*size=*/0);
    if (!status) co_return status.error();
  }
  auto file = co_await services.query_attributes(inode->file);
  if (file) file->size = inode->size.get_recorded();
  co_return file;
}

Task<void> evict_and_notify(Services& services, InodePointer inode, std::uint64_t offset,
                            std::uint64_t length, runtime::Promise<bool> finished) {
  co_await force_eviction(services, inode, offset, length);
  finished.set_value(true);
}

// Returns false if the eviction waits for a write-back, which the truncation blocks. It then keeps
// that page locked, and removes it after the reply.
Task<bool> try_eviction(Services& services, InodePointer inode, std::uint64_t offset,
                        std::uint64_t length) {
  const runtime::Promise<bool> finished(services.loop);
  runtime::Timer timeout(services.loop);
  timeout.start_after(kModifiedPageTimeout, [finished] { finished.set_value(false); });
  services.background.spawn(evict_and_notify(services, inode, offset, length, finished));
  co_return co_await finished.get_future();
}

// A page that may be modified cannot be evicted now. Its padding may stay if the file has zeros
// there, as when a program extends its own mapping. Otherwise the eviction is attempted, since
// the page may be clean. The kernel evicts all pages only after the reply has changed i_size.
Task<void> extend_modified_page(Services& services, InodePointer inode, Attributes file,
                                ThreadId thread, Guard guard) {
  const std::unique_ptr<File> content = services.client.open_file(file, /*cache=*/std::nullopt);
  const Context context{.timeout = std::nullopt};
  const auto data_offset =
      co_await content->seek(context, inode->size.get_recorded(), SeekTarget::kData);
  if (!data_offset || inode->padded_pages.empty()) co_return;
  const std::uint64_t page_bytes = services.get_page_bytes();
  if (data_offset->value_or(UINT64_MAX) / page_bytes <= *inode->padded_pages.rbegin()) {
    const std::uint64_t old_size = inode->size.get_recorded();
    inode->size.set_recorded(file.size);  // No READ adds padding from now on.
    if (!co_await try_eviction(services, inode, old_size, /*length=*/0)) co_return;
    co_await wait_for_readers(services, inode);
    // If the reply raised i_size, its caller would zero the added range of a refilled page.
    co_await resize_inode(services, inode, file.size, thread, guard);
    co_return;
  }
  std::set<std::uint64_t> padded_pages = std::exchange(inode->padded_pages, {});
  padded_pages.erase(padded_pages.begin(), padded_pages.lower_bound(file.size / page_bytes));
  const absl::Cleanup restore_padding = [&] { inode->padded_pages.merge(padded_pages); };
  co_await resize_inode(services, inode, file.size, thread, guard);
}

// A truncation that leaves i_size unchanged drops no page. The caller of an earlier GETATTR may
// have lowered i_size to `size`, and be yet to drop the pages beyond it.
Task<void> wait_for_lowering(Services& services, InodePointer inode, std::uint64_t size,
                             runtime::MonotonicTime deadline) {
  const bool is_pending =
      std::ranges::any_of(inode->size.get_replies(), [=](const PendingReply& reply) {
        return reply.type == PendingReply::Type::kGetAttributes && reply.size == size;
      });
  if (is_pending) co_await wait_for_unlocked_replies(services, inode, deadline);
}

// The reply installs a smaller size, since the kernel accepts no other one during a truncation.
Task<void> prepare_reply(Services& services, InodePointer inode, Attributes file, ThreadId thread,
                         Guard guard) {
  KernelSize& sizes = inode->size;
  if (file.size == sizes.get_recorded()) co_return;
  const std::uint64_t page_bytes = services.get_page_bytes();
  // The kernel would zero the end of the new last page while a reader or a pipe has it. The resize
  // detaches that page only if it cannot be modified.
  if (file.size < sizes.get_recorded() && file.size % page_bytes != 0 &&
      inode->baselines.contains(file.size) && !inode->has_page_read(file.size / page_bytes)) {
    sizes.limit_min(file.size);
    co_await try_eviction(services, inode, file.size, /*length=*/1);
  }
  co_await resize_inode(services, inode, file.size, thread, guard);
  if (file.size > sizes.get_recorded())
    co_await extend_modified_page(services, inode, file, thread, guard);
  sizes.set_recorded(file.size);
  // The kernel zeroes the end of a last page that could not be evicted.
  if (file.size % page_bytes != 0 && inode->baselines.contains(file.size))
    inode->padded_pages.insert(file.size / page_bytes);
}

}  // namespace

Task<void> serve_capability_read(Services& services, InodePointer inode, ThreadId thread) {
  record_return(*inode, thread);
  const runtime::MonotonicTime deadline = services.get_time() + kCapabilityLockTimeout;
  // The kernel accepts no smaller size during an fallocate, so a series would starve the lowering.
  const bool is_too_large = inode->size.get_max() > inode->size.get_recorded();
  // Without direct mmap, this upcall precedes each write(2), to which a query would add latency.
  const bool can_query = services.has_direct_mmap();
  // An extension cannot evict a modified page whose padding hides another client's append.
  const bool has_modifiable_padding =
      std::ranges::any_of(inode->padded_pages, [&](std::uint64_t index) {
        return inode->baselines.contains(index * services.get_page_bytes());
      });
  CallType call = CallType::kUnknown;
  if (can_query || has_modifiable_padding || inode->size.has_replaced_sizes())
    call = co_await services.kernel.identify_call(thread);
  const bool is_identified = call != CallType::kUnknown && call != CallType::kAsyncIo;
  // A write through the page cache can wait for no reader, and for no resize that one causes.
  const bool may_race_reader =
      inode->mappable_descriptor_count > 0 && inode->cached_descriptor_count > 1;
  bool is_refreshed = false;
  if (is_too_large || (can_query && (!is_identified || may_be_modified(*inode))) ||
      has_modifiable_padding || may_race_reader) {
    auto file = co_await services.query_attributes(inode->file);
    // The truncation's own barrier would reveal a buffered append too late, and an unidentified one
    // may have none.
    const bool needs_barrier = is_identified
                                   ? may_be_modified(*inode) && call == CallType::kTruncation
                                   : can_query && inode->writable_descriptor_count > 0;
    if (file && file->has_writers && needs_barrier)
      file = co_await services.client.wait_for_writers({.timeout = std::nullopt}, *file);
    if (file) {
      const auto status = co_await synchronize_size(services, inode, file->size, thread, deadline);
      is_refreshed = status && inode->size.get_max() == inode->size.get_recorded();
    }
  }
  if (!is_identified) {
    const bool is_retired = co_await retire_replaced_sizes(services, inode, thread, deadline);
    inode->is_size_refreshed = is_refreshed && is_retired && can_query;
  }
  co_await prepare_announced_write(services, inode);
  inode->has_capability_read = true;
  inode->capability_read_time = services.get_time();
}

Task<Result<Attributes>> serve_truncation(Services& services, InodePointer inode, Context context,
                                          ThreadId thread, OpenFile* descriptor, std::uint64_t size,
                                          Task<Result<Attributes>> truncation) {
  inode->is_truncating = inode->is_awaiting_truncation = true;
  inode->changed.notify_all();
  const absl::Cleanup finish_truncation = [&] {
    inode->is_truncating = inode->is_awaiting_truncation = inode->has_deferred_change = false;
  };
  bool keeps_size = false;
  if (descriptor != nullptr) {
    const auto prepared = co_await descriptor->get_file().prepare_truncation(context);
    if (!prepared) co_return prepared.error();
    const auto action = co_await choose_action(services, inode, thread, size);
    if (!action) co_return action.error();
    keeps_size = *action != Action::kTruncate;
    if (keeps_size)
      truncation = keep_size(services, inode, std::move(context), *descriptor, *action);
  }
  inode->has_capability_read = false;
  reset_alias_versions(services, *inode);
  absl::Cleanup record_failure = [&] { reset_page_version(*inode); };
  const runtime::MonotonicTime deadline = services.get_time() + kPendingReplyTimeout;
  co_await wait_for_lowering(services, inode, size, deadline);
  const Guard guard = co_await lock_for_growth(services, inode, size, deadline);
  // A growth before the reply must be excluded, since only a smaller size drops modified pages.
  client::SizeLeasePointer lease;
  if (!keeps_size && needs_size_lease(*inode, size) &&
      !is_planted(PlantedBug::kTruncationWithoutSizeLease)) {
    lease = services.client.prepare_truncation_lease(inode->file);
    if (inode->page_inode) inode->size_lease = lease;  // The truncation lowers that size too.
  }
  // The truncation names the current fence, which a later open may have acquired meanwhile.
  if (descriptor != nullptr && descriptor->get_file().is_revoked()) co_return Error::kWriterRevoked;
  const std::uint64_t grant_count = services.lock_grant_count;
  auto file = co_await truncation;
  // While is_awaiting_truncation is set, the truncation of an alias does not wait for `guard`.
  if (file && !keeps_size) {
    // A new lease for an alias would be queued behind this one.
    for (const InodePointer& alias : services.inodes.list_open_inodes(inode->file)) {
      if (lease && alias != inode) alias->size_lease = lease;
    }
    co_await refresh_alias_sizes(services, inode);
  }
  inode->is_awaiting_truncation = false;
  if (!file) co_return file;
  // A size lease has excluded later changes. Only a smaller size makes the kernel drop pages.
  if (inode->has_deferred_change && !lease && !keeps_size) {
    if (const auto current = co_await query_size(services, inode)) {
      file->size = inode->may_have_pages ? std::min(file->size, current->size) : current->size;
      lease = current->lease;
    }
  }
  // The caller may wait for a READ, for which a new lease would be queued behind this one.
  if (lease) inode->size_lease = lease;
  if (keeps_size && needs_size_lease(*inode, file->size)) {
    const auto current = co_await query_size(services, inode);
    if (!current) co_return current.error();
    file->size = std::min(current->size, inode->size.get_max());
    lease = current->lease;
  }
  co_await prepare_reply(services, inode, *file, thread, guard);
  // This size is newer than those locks. A READ that refreshed it again would wait for the caller,
  // which waits for that READ's pages.
  if (!keeps_size) inode->lock_grant_count = std::max(inode->lock_grant_count, grant_count);
  std::move(record_failure).Cancel();
  record_locked_reply(services, inode, thread, descriptor, lease);
  co_return file;
}

}  // namespace tetherfs::vfs
