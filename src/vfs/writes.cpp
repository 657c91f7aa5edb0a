#include "vfs/writes.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "vfs/cached_writes.h"
#include "vfs/padding.h"
#include "vfs/page_cache.h"
#include "vfs/pages/page_updates.h"
#include "vfs/reply_barrier.h"
#include "vfs/resize.h"
#include "vfs/saved_inodes.h"
#include "vfs/size_watching.h"
#include "vfs/write_storage.h"

namespace tetherfs::vfs {
namespace {

using Guard = runtime::FifoMutex::Guard;

// During an fallocate, the kernel accepts no size from a reply for which its handler may wait.
constexpr std::chrono::seconds kAllocationTimeout{2};
// Limits the delay of an append while READs of its file keep arriving.
constexpr int kMaxReaderPollCount = 50;

Task<void> send_remaining_pages(Services& services, NodeId node) {
  std::ignore = co_await services.kernel.send_pages(node);
}

// No upcall follows a munmap(2), so the client commits each write-back, and reports a loss in FLUSH
// and FSYNC. After an error here, close(2) would send no FLUSH, and so would release no lock.
Task<void> write_back_pages(Services& services, std::uint64_t operation_id, OpenFile& descriptor,
                            WriteRequest request) {
  Inode& inode = *descriptor.get_inode();
  const std::uint64_t length = request.data.size() + request.borrowed_data.size();
  // An eviction writes one page at a time, which would take a commit per page.
  if (descriptor.start_write_back(length <= services.get_page_bytes()))
    services.background.spawn(send_remaining_pages(services, inode.node));
  const std::uint64_t index = inode.write_back_count++;
  inode.running_write_backs.insert(index);
  const absl::Cleanup finish_write_back = [&] {
    descriptor.finish_write_back();
    inode.running_write_backs.erase(index);
    inode.changed.notify_all();
  };
  const std::uint64_t offset = request.offset;
  const auto permit = co_await inode.write_back_limiter.acquire_permit(length);
  request.data += request.borrowed_data;
  // These pages may have stores that have followed the bytes of that write.
  while (inode.unbuffered_write_pages.overlaps(services.get_pages(offset, length)))
    co_await inode.changed.wait();
  std::string baseline = inode.baselines.exchange(offset, request.data);
  baseline.erase(0, skip_written_bytes(services, operation_id, request));
  Context context = descriptor.get_context();
  context.operation_id = operation_id;
  co_await descriptor.get_file().write_back(std::move(context), request.offset, std::move(baseline),
                                            std::move(request.data));
  save_baselines(services, inode, offset, length);
}

// Without padding, the writer may raise i_size itself. A READ does so first if it needs to.
Task<void> extend_directly(Services& services, InodePointer inode, std::uint64_t end_offset,
                           ThreadId thread) {
  KernelSize& sizes = inode->size;
  Guard guard;
  if (inode->size_mutex.is_locked() || !inode->padded_pages.empty() ||
      sizes.has_conflict(end_offset)) {
    guard = co_await lock_for_growth(services, inode, end_offset, runtime::kNoDeadline);
  }
  if (end_offset <= sizes.get_recorded()) co_return;
  if (!inode->padded_pages.empty() && !is_planted(PlantedBug::kDirectWriteSkipsResize))
    co_await resize_inode(services, inode, end_offset, thread, guard);
  sizes.set_recorded(end_offset);
}

// Another client has truncated the file, but the kernel raises i_size to the end of this append.
// The size is lowered again after the writer has returned. Until then no page may have padding, and
// no READ may be held, because the writer locks the pages of its range. So new readers wait in
// their GETATTR, and the others finish first.
Task<void> prepare_append_beyond_end(Services& services, InodePointer inode,
                                     std::uint64_t file_size, ThreadId thread) {
  if (is_planted(PlantedBug::kAppendBeyondEndSkipsReaders)) co_return;
  inode->is_appending_beyond_end = true;
  const absl::Cleanup finish_append = [&] {
    inode->is_appending_beyond_end = false;
    inode->changed.notify_all();
  };
  std::ignore = co_await synchronize_size(services, inode, file_size, thread);
  for (int poll_count = 1;; ++poll_count) {
    const std::uint64_t fill_count = inode->fill_count;
    const std::uint64_t reader_count = inode->reader_count;
    co_await services.kernel.wait_for_threads(
        list_readers(*inode, inode->awaited_reader_count + 1));
    co_await wait_for_sent_upcalls(services, inode);
    Guard guard = co_await inode->size_mutex.lock();
    co_await drain_padding(services, inode);
    const bool is_idle = inode->page_reads.empty() && inode->fill_count == fill_count;
    if (is_idle) inode->awaited_reader_count = reader_count;
    if (is_idle || poll_count == kMaxReaderPollCount) co_return;
    guard.reset();
    co_await runtime::sleep_for(services.loop, kRetryInterval);
  }
}

Task<Result<void>> write_directly(Services& services, Context context, OpenFile& descriptor,
                                  WriteRequest request, WritePosition position) {
  const InodePointer inode = descriptor.get_inode();
  const std::uint64_t offset = request.offset;
  const std::uint64_t length = request.data.size();
  const ThreadId thread = request.thread;
  // The kernel has evicted the range before this upcall.
  if (services.has_direct_mmap() || !descriptor.uses_direct_io())
    record_forced_eviction(services, *inode, services.get_pages(offset, length));
  // Such a kernel does not first write back earlier stores to the same bytes.
  if (!services.has_direct_mmap() && may_be_modified(*inode)) {
    // The eviction is cheaper, but would hide such a reader of the padded page.
    Task<void> write_back = inode->has_unobservable_reader
                                ? write_back_file(services, inode->file)
                                : force_eviction(services, inode, offset, length);
    co_await write_back;
  }
  const auto status =
      co_await store_write(services, std::move(context), descriptor, std::move(request), position);
  if (!status) {
    co_await evict_range(services, inode->file, offset, length);
    co_return status;
  }
  std::optional<std::uint64_t> file_size = descriptor.get_file().take_append_end_offset();
  if (position == WritePosition::kEnd &&
      (inode->may_have_pages || !inode->readers.empty() || inode->has_unobservable_reader)) {
    if (!file_size) {  // A predecessor has stored the append.
      const auto file = co_await services.query_attributes(inode->file);
      if (file) file_size = file->size;
    }
    // The data may lie below `offset`.
    if (file_size != offset + length) co_await evict_file(services, inode->file);
    if (file_size && *file_size < offset + length) {
      co_await evict_range(services, inode->file, offset, length);
      co_await prepare_append_beyond_end(services, inode, *file_size, thread);
      co_return {};
    }
  }
  // Other descriptors must not keep reading the old bytes from the page cache. The page at the end
  // is left to the growth, which can wait for its readers.
  const std::uint64_t size = inode->size.get_recorded();
  const std::uint64_t last_page_offset = size - size % services.get_page_bytes();
  const bool is_growth = offset + length > size && inode->size.get_max() == size &&
                         services.inodes.list_open_inodes(inode->file).size() == 1;
  if (!is_growth) {
    co_await evict_range(services, inode->file, offset, length);
  } else if (offset < last_page_offset) {
    co_await evict_range(services, inode->file, offset, last_page_offset - offset);
  }
  co_await extend_directly(services, inode, offset + length, thread);
  // This append has followed another client's, and no watch reports it.
  if (inode->reader_watch && file_size > std::max(offset + length, inode->size.get_recorded()))
    std::ignore = co_await synchronize_size(services, inode, *file_size, thread);
  // The writer will wait for these pages, and their READs may find a truncation by another client.
  while (inode->has_page_read(services.get_pages(offset, length))) co_await inode->changed.wait();
  if (const std::uint64_t new_size = inode->size.get_recorded(); new_size < offset + length)
    co_await prepare_append_beyond_end(services, inode, new_size, thread);
  co_return {};
}

Task<Result<void>> change_range(Context context, OpenFile& descriptor, AllocateRequest request) {
  File& file = descriptor.get_file();
  Result<void> status;
  if ((request.mode & FALLOC_FL_KEEP_SIZE) == 0)
    status = co_await file.extend(context, request.offset + request.length);
  // A size of 0 only updates the times, and clears setuid and setgid.
  if (request.mode == FALLOC_FL_KEEP_SIZE) status = co_await file.extend(context, /*size=*/0);
  if (status && (request.mode & ~FALLOC_FL_KEEP_SIZE) != 0)
    status = co_await file.punch_hole(context, request.offset, request.length);
  co_return status;
}

// Also applies the write to the page inode, through which the other descriptors read.
Task<Result<void>> write_beside_page_inode(Services& services, Context context,
                                           OpenFile& descriptor, WriteRequest request,
                                           WritePosition position) {
  const ObjectId file = descriptor.get_inode()->file;
  const std::uint64_t offset = request.offset;
  const std::uint64_t end_offset = offset + request.data.size();
  co_await write_back_mapped_pages(services, file);
  PageChange change(services, file);
  const auto status = co_await write_directly(services, std::move(context), descriptor,
                                              std::move(request), position);
  co_await (status && position == WritePosition::kOffset ? change.apply_write(offset, end_offset)
                                                         : change.apply_unknown_change());
  co_return status;
}

void record_pending_write(Services& services, const OpenFile& descriptor, ThreadId thread,
                          std::uint64_t end_offset) {
  const InodePointer& inode = descriptor.get_inode();
  inode->size.clear_replaced_sizes();
  inode->size.add_reply({.type = PendingReply::Type::kWrite,
                         .size = end_offset,
                         .thread = thread,
                         .descriptor = &descriptor});
  const std::uint64_t size = inode->size.get_recorded();
  if (end_offset > size) start_synchronization(services, inode, size);
}

}  // namespace

Task<Result<void>> serve_write(Services& services, Context context, OpenFile& descriptor,
                               WriteRequest request) {
  const InodePointer inode = descriptor.get_inode();
  reset_alias_versions(services, *inode);
  if (request.is_write_back) {
    co_await write_back_pages(services, context.operation_id, descriptor, std::move(request));
    co_return {};
  }
  const ThreadId thread = request.thread;
  const std::uint64_t offset = request.offset;
  const std::uint64_t end_offset = offset + request.data.size();
  const bool may_continue_call = inode->size.take_pending_write() == offset;
  inode->size.confirm_descriptor(descriptor, PendingReply::Type::kCreate);
  record_return(*inode, thread);
  inode->has_capability_read = false;
  inode->is_writing = true;
  inode->is_writing_through_pages = request.fills_pages;
  if (request.fills_pages) descriptor.start_cached_write(offset, request.data.size());
  const absl::Cleanup finish_write = [&] {
    inode->is_writing = inode->is_writing_through_pages = false;
    descriptor.finish_cached_write();
  };
  // The pages may then have bytes that the file lacks, or the reverse.
  absl::Cleanup record_failure = [&] {
    reset_page_version(*inode);
    if (may_continue_call) record_pending_write(services, descriptor, thread, offset);
  };
  const WritePosition position = co_await find_write_position(services, descriptor, request);
  auto write = request.fills_pages ? write_through_pages : write_directly;
  if (inode->page_inode) write = write_beside_page_inode;
  const auto status =
      co_await write(services, std::move(context), descriptor, std::move(request), position);
  if (!status) co_return status;
  std::move(record_failure).Cancel();
  record_pending_write(services, descriptor, thread, end_offset);
  co_return {};
}

Task<Result<void>> serve_allocation(Services& services, Context context, OpenFile& descriptor,
                                    AllocateRequest request) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  const InodePointer inode = descriptor.get_inode();
  record_lock_holder(*inode);
  inode->size.confirm_descriptor(descriptor, PendingReply::Type::kCreate);
  record_return(*inode, request.thread);
  inode->has_capability_read = false;
  if ((request.mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return Error::kUnsupported;
  reset_alias_versions(services, *inode);
  absl::Cleanup record_failure = [&] { reset_page_version(*inode); };
  co_await write_back_mapped_pages(services, inode->file);
  PageChange change(services, inode->file);
  const auto status = co_await change_range(std::move(context), descriptor, request);
  co_await change.apply_unknown_change();
  if (!status) co_return status;
  // The kernel would zero parts of pages, which would then differ from their baselines.
  if ((request.mode & kZeroingModes) != 0)
    co_await evict_range(services, inode->file, request.offset, request.length);
  if ((request.mode & FALLOC_FL_KEEP_SIZE) == 0) {
    const std::uint64_t end_offset = request.offset + request.length;
    co_await refresh_alias_sizes(services, inode, end_offset);
    const Guard guard = co_await lock_for_growth(services, inode, end_offset,
                                                 services.get_time() + kAllocationTimeout);
    if (end_offset > inode->size.get_recorded())
      co_await resize_inode(services, inode, end_offset, request.thread, guard);
    record_pending_write(services, descriptor, request.thread, end_offset);
  }
  std::move(record_failure).Cancel();
  co_return {};
}

}  // namespace tetherfs::vfs
