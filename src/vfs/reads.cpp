#include "vfs/reads.h"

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
#include "vfs/running_programs.h"

namespace tetherfs::vfs {
namespace {

using Guard = runtime::FifoMutex::Guard;

// A truncation or an fallocate on this mount may wait for the page of a READ, and until it returns
// the kernel accepts no smaller size. The attempts take about 100 ms and 500 ms. They are counted
// so that an outage causes no error.
constexpr int kMaxPageFaultAttempts = 32;
constexpr int kMaxAttempts = 160;
constexpr int kMaxBackoffExponent = 4;
// The caller of a pending reply may itself wait for the pages of the READ.
constexpr std::chrono::milliseconds kPendingReplyTimeout{500};

// One READ whose pages the kernel keeps locked.
class PageRead {
 public:
  PageRead(Services& services, OpenFile& descriptor, const ReadRequest& request)
      : services_(services),
        descriptor_(descriptor),
        inode_(descriptor.get_inode()),
        request_(request),
        end_offset_(request.offset + request.length) {}

  // A lock refreshes no size during an outage. The old size would cut this READ, and the write-back
  // of its pages.
  Task<Result<void>> raise_size_after_lock() {
    const std::uint64_t grant_count = services_.lock_grant_count;
    if (inode_->lock_grant_count == grant_count || inode_->unsealed_descriptor_count == 0)
      co_return {};
    const runtime::MonotonicTime deadline = services_.get_time() + kPendingReplyTimeout;
    for (bool can_wait = true;;) {
      Guard guard = co_await lock_unless_beyond_end();
      if (!guard || inode_->lock_grant_count >= grant_count) co_return {};
      const auto file = co_await services_.query_attributes(inode_->file);
      if (!file) co_return file.error();
      if (file->size <= inode_->size.get_recorded()) break;
      // The caller of a reply that lowers i_size again would wait for this READ's pages.
      if (can_wait && inode_->size.has_conflict(file->size)) {
        guard.reset();
        can_wait =
            co_await wait_for_replies(services_, inode_, file->size, request_.thread, deadline);
        continue;
      }
      inode_->has_grown = true;
      const ResizeStatus status =
          co_await resize_inode(services_, inode_, file->size, request_.thread, guard);
      if (status != ResizeStatus::kDone) co_return {};
      break;
    }
    inode_->lock_grant_count = grant_count;
    co_return {};
  }

  Task<Result<std::string>> read_content() {
    if (end_offset_ > inode_->size.get_min()) co_await wait_for_announced_write(services_, inode_);
    const std::uint64_t drain_count = inode_->drain_count;
    const bool reaches_end = end_offset_ > inode_->size.get_min();
    auto data = co_await read_range();
    // A drain counts this READ as an eviction, so bytes from before it must not be the reply.
    const bool is_outdated = reaches_end && inode_->drain_count != drain_count;
    if (!data || (!is_outdated && try_fill(*data, can_pad()))) co_return data;
    // A write may wait for servers, and a truncation also for a lowering that waits for this READ.
    for (int attempt = 0, failure_count = 0; failure_count < kMaxAttempts;) {
      Guard guard = co_await lock_unless_beyond_end();
      std::string no_data;
      if (!guard && try_fill(no_data, /*may_pad=*/true)) co_return no_data;
      if (!guard) continue;
      bool may_pad_anyway = false;
      if (attempt >= kMaxPageFaultAttempts) may_pad_anyway = co_await can_pad_for_mapping();
      data = co_await read_and_resize(std::move(guard), may_pad_anyway);
      if (!data.has_error(Error::kWouldBlock)) co_return data;
      ++attempt;
      if (!inode_->is_truncating && !inode_->is_extending_through_pages) ++failure_count;
      co_await runtime::sleep_for(services_.loop,
                                  kRetryInterval * (1 << std::min(attempt, kMaxBackoffExponent)));
    }
    inode_->failure_reason = "the kernel did not accept the file's size before a read of its end";
    co_return Error::kUnavailable;
  }

 private:
  Task<Result<std::string>> read_range() {
    if ((request_.flags & kOpenForExecution) != 0) {
      if (inode_->program_mutex.is_locked()) co_await inode_->program_mutex.lock();
      if (const ProgramCopyPointer copy = inode_->program_copy)
        co_return copy->bytes.substr(std::min(request_.offset, copy->bytes.size()),
                                     request_.length);
    }
    auto data = co_await descriptor_.get_file().read(descriptor_.get_context(), request_.offset,
                                                     request_.length);
    // An eviction that has skipped this READ's page has told the client that no page remains.
    while (data && std::exchange(eviction_number_, inode_->finished_eviction_number) !=
                       inode_->finished_eviction_number) {
      const auto prepared =
          co_await descriptor_.get_file().prepare_page_fill(descriptor_.get_context());
      if (!prepared) co_return prepared.error();
    }
    if (!data || !inode_->program_version) co_return data;
    const auto status = co_await check_program_content(services_, inode_);
    if (!status) co_return status.error();
    co_return data;
  }

  [[nodiscard]] bool can_pad() const {
    return inode_->size.is_exact() &&
           (!inode_->is_extending_through_pages ||
            request_.offset >= inode_->extension_end_offset) &&
           request_.offset / services_.get_page_bytes() >= inode_->held_page_count;
  }

  // Returns the number of requested bytes that lie below the recorded size.
  [[nodiscard]] std::uint64_t get_required_byte_count() const {
    return std::clamp(inode_->size.get_recorded(), request_.offset, end_offset_) - request_.offset;
  }

  // Returns whether `data` may be the reply, and then cuts it to the recorded size.
  bool try_fill(std::string& data, bool may_pad) {
    if (data.size() == request_.length && end_offset_ <= inode_->size.get_min()) return true;
    if (is_planted(PlantedBug::kShortReadIsPadded)) data.resize(request_.length);
    if (!may_pad || data.size() < get_required_byte_count()) return false;
    data.resize(get_required_byte_count());
    const std::uint64_t page_bytes = services_.get_page_bytes();
    for (std::uint64_t index = (request_.offset + data.size()) / page_bytes;
         index * page_bytes < end_offset_; ++index) {
      inode_->padded_pages.insert(index);
    }
    // The caller of a truncation evicts all pages after it has set i_size.
    if (inode_->size.is_set_by_lock_holder())
      record_forced_eviction(services_, *inode_,
                             services_.get_pages(request_.offset, request_.length));
    return true;
  }

  Task<void> lock_and_notify(Guard& guard) {
    guard = co_await inode_->size_mutex.lock();
    inode_->changed.notify_all();
  }

  // Returns null if the reply may be empty. The mutex's holder may be waiting for this reader.
  Task<Guard> lock_unless_beyond_end() {
    Guard guard;
    runtime::TaskScope scope;
    scope.spawn(lock_and_notify(guard));
    while (!guard && !(can_pad() && get_required_byte_count() == 0))
      co_await inode_->changed.wait();
    co_return std::move(guard);
  }

  // Zeros after the end of the file are right for a mapping, which an error would give SIGBUS.
  Task<bool> can_pad_for_mapping() {
    const CallType call = co_await services_.kernel.identify_call(request_.thread);
    const bool is_mapping = call == CallType::kPageFault ||
                            (call == CallType::kUnknown && !inode_->has_unobservable_reader &&
                             descriptor_.uses_direct_io());
    co_return is_mapping && inode_->size.get_min() == inode_->size.get_recorded();
  }

  // Fails with Error::kWouldBlock if the size is still inexact or too large. i_size never grows
  // here, so that a steady appender cannot starve the READ.
  Task<Result<std::string>> read_and_resize(Guard guard, bool may_pad_anyway) {
    inode_->cached_write_end_offset = 0;
    auto data = co_await read_range();
    if (!data || try_fill(*data, can_pad() || may_pad_anyway)) co_return data;
    Result<LeasedSize> current = LeasedSize{inode_->size.get_recorded()};
    if (data->size() < get_required_byte_count() || !can_install_size(*inode_))
      current = co_await query_size(services_, inode_);
    if (!current) co_return current.error();
    const std::uint64_t size = std::min(inode_->size.get_max(), current->size);
    const std::uint64_t drain_count = inode_->drain_count;
    start_confirmation(services_, inode_, size, request_.thread);
    // A truncation's caller may wait for this READ's pages, and only its size permits padding.
    if (size > inode_->size.get_recorded() && inode_->size.has_conflict(size))
      co_return Error::kWouldBlock;
    // A lowering waits for this READ's pages and excludes a growth meanwhile, so it must be final.
    if (!may_pad_anyway && inode_->size.has_conflict(size) && needs_size_lease(*inode_, size)) {
      co_return Error::kWouldBlock;
    }
    const ResizeStatus status =
        co_await resize_inode(services_, inode_, size, request_.thread, guard);
    if (inode_->drain_count == drain_count && try_fill(*data, can_pad())) co_return data;
    if (status != ResizeStatus::kUnreachable) co_return Error::kWouldBlock;
    inode_->failure_reason = "the daemon cannot reach the inode to lower its size";
    co_return Error::kUnavailable;
  }

  Services& services_;
  OpenFile& descriptor_;
  const InodePointer inode_;
  const ReadRequest request_;
  const std::uint64_t end_offset_;
  std::uint64_t eviction_number_ = inode_->finished_eviction_number;
};

Task<Result<std::string>> fill_pages(Services& services, OpenFile& descriptor,
                                     ReadRequest request) {
  const InodePointer inode = descriptor.get_inode();
  const auto position = inode->page_reads.insert(
      inode->page_reads.end(), {.pages = services.get_pages(request.offset, request.length)});
  const absl::Cleanup finish_read = [&] {
    inode->page_reads.erase(position);
    inode->changed.notify_all();
  };
  record_fill(*inode);
  inode->changed.notify_all();
  const auto prepared = co_await descriptor.get_file().prepare_page_fill(descriptor.get_context());
  if (!prepared) co_return prepared.error();
  if (co_await would_overwrite_stores(services, inode, position->pages))
    co_return Error::kWouldBlock;
  PageRead read(services, descriptor, request);
  if (const auto raised = co_await read.raise_size_after_lock(); !raised) co_return raised.error();
  auto data = co_await read.read_content();
  while (data && std::exchange(position->is_outdated, false)) data = co_await read.read_content();
  if (!data) co_return data;
  record_refill(services, *inode, position->pages, request.thread);
  record_reader(services, descriptor, request.thread, /*reaches_end=*/false);
  record_page_content(services, *inode, request.offset, request.length, *data);
  co_return data;
}

Task<Result<std::string>> read_directly(Services& services, OpenFile& descriptor,
                                        ReadRequest request) {
  if ((request.flags & O_DIRECT) == 0) {
    co_return co_await descriptor.get_file().read(descriptor.get_context(), request.offset,
                                                  request.length);
  }
  auto content =
      co_await services.client.read(descriptor.get_context(), descriptor.get_inode()->file,
                                    request.offset, request.length, Via::kDescriptor);
  if (!content) co_return content.error();
  co_return std::move(content->data);
}

}  // namespace

Task<Result<std::string>> serve_read(Services& services, OpenFile& descriptor,
                                     ReadRequest request) {
  const InodePointer inode = descriptor.get_inode();
  inode->is_read = true;
  if (inode->page_inode) co_await write_back_mapped_pages(services, inode->file);
  if (request.fills_pages) co_return co_await fill_pages(services, descriptor, request);
  record_return(*inode, request.thread);
  // Such a kernel does not first write back earlier stores to the same bytes.
  if (!services.has_direct_mmap() && descriptor.uses_direct_io() && may_be_modified(*inode))
    co_await write_back_file(services, inode->file);
  auto data = co_await read_directly(services, descriptor, request);
  if (!data) co_return data;
  const std::uint64_t end_offset = request.offset + data->size();
  // After a short O_DIRECT read below i_size, the kernel reads the rest from the page cache.
  if (!descriptor.uses_direct_io() && data->size() < request.length &&
      end_offset < inode->size.get_max()) {
    std::ignore = co_await synchronize_size(services, inode, end_offset, request.thread);
    co_await prepare_later_writes(services, inode, request.thread);
    if (inode->may_have_pages) co_await evict_all_pages(services, inode);
  }
  if (data->empty()) co_return data;
  if (const PageInodePointer& pages = inode->page_inode;
      pages && (end_offset > pages->size || pages->size_mutex.is_locked())) {
    co_await synchronize_pages(services, inode->file);
  }
  // Calls that stop at i_size must not miss bytes that read(2) has returned.
  if (end_offset > inode->size.get_recorded()) {
    std::ignore = co_await synchronize_size(services, inode, end_offset, request.thread);
    co_await prepare_later_writes(services, inode, request.thread);
    if (inode->has_grown) co_await evict_all_pages(services, inode);
  }
  const auto status = co_await services.kernel.copy_to_mapped_buffer(
      request.thread, inode->file, request.offset, *data,
      services.baseline_bytes + services.pages->baseline_bytes > 0);
  if (status) co_return data;
  inode->failure_reason = "the daemon cannot store the bytes in the caller's shared mapping";
  co_return status.error();
}

}  // namespace tetherfs::vfs
