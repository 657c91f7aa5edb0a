#include "vfs/pages/page_updates.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "runtime/timer.h"
#include "vfs/pages/page_size.h"
#include "vfs/pages/page_users.h"

namespace tetherfs::vfs {
namespace {

Task<void> report_status(Task<Result<void>> update, runtime::Promise<Result<void>> status) {
  status.set_value(co_await update);
}

// A system call continues after the cancellation of its Task, so it must keep its mutex.
Task<Result<void>> run_to_end(Services& services, Task<Result<void>> update) {
  const runtime::Promise<Result<void>> status(services.loop);
  services.background.spawn(report_status(std::move(update), status));
  co_return co_await status.get_future();
}

bool is_current(const PageInode& inode, const Attributes& file) {
  return inode.version == file.content_version && inode.has_size(file.size);
}

// Evicts the pages of the range that lie below the last one.
Task<void> evict_inner_pages(Services& services, PageInodePointer inode, std::uint64_t offset,
                             std::uint64_t end_offset) {
  end_offset = std::min(end_offset, get_last_page_offset(services, *inode));
  if (offset < end_offset && inode->may_have_pages)
    co_await services.pages->kernel->evict_pages(inode->node, offset, end_offset - offset);
}

// Requires PageInode::update_mutex.
Task<Result<void>> install_current_version(Services& services, PageInodePointer inode) {
  while (inode->is_used()) {
    const auto file = co_await services.query_attributes(inode->file);
    if (!file) co_return file.error();
    if (is_current(*inode, *file)) break;
    ++services.pages->counters.update_count;
    inode->reset_version();
    if (file->size < inode->size || !inode->is_size_known) {
      if (const auto lowered = co_await lower_page_size(services, inode); !lowered)
        co_return lowered;
    }
    const std::uint64_t reset_count = inode->version_reset_count;
    if (!is_planted(PlantedBug::kPageUpdateKeepsOldPages))
      co_await evict_inner_pages(services, inode, /*offset=*/0, UINT64_MAX);
    const auto status = co_await update_last_page(services, inode);
    if (status.has_error(Error::kWouldBlock)) continue;
    if (status && inode->version_reset_count == reset_count) inode->version = file->content_version;
    co_return status;
  }
  co_return {};
}

Task<Result<void>> run_synchronization(Services& services, PageInodePointer inode) {
  const runtime::FifoMutex::Guard guard = co_await inode->update_mutex.lock();
  co_return co_await install_current_version(services, inode);
}

Task<Result<void>> run_local_write(Services& services, PageInodePointer inode, std::uint64_t offset,
                                   std::uint64_t end_offset) {
  const runtime::FifoMutex::Guard guard = co_await inode->update_mutex.lock();
  ++services.pages->counters.update_count;
  // A lowering during the eviction makes an earlier page the last one, and evicts that itself.
  co_await evict_inner_pages(services, inode, offset, end_offset);
  if (inode->version && (end_offset <= get_last_page_offset(services, *inode) ||
                         co_await update_last_page(services, inode))) {
    co_return {};
  }
  inode->reset_version();
  co_return co_await install_current_version(services, inode);
}

Task<Result<void>> run_eviction(Services& services, PageInodePointer inode) {
  PageTable& pages = *services.pages;
  const std::uint64_t generation = inode->baselines.start_eviction();
  // An eviction would write one page at a time.
  co_await write_back_mapped_pages(services, inode->file);
  co_await detach_pages(services, inode, /*offset=*/0, /*length=*/0);
  if (services.has_asynchronous_write_back())
    co_await write_back_mapped_pages(services, inode->file);
  pages.baseline_bytes -= inode->baselines.get_byte_count();
  inode->baselines.finish_eviction(generation);
  pages.baseline_bytes += inode->baselines.get_byte_count();
  co_return {};
}

Task<Result<void>> run_partial_eviction(Services& services, PageInodePointer inode) {
  const std::uint64_t page_bytes = services.get_page_bytes();
  inode->reset_version();
  std::vector<PageRange> locked_ranges;
  for (PendingRead& read : inode->reads) {
    read.is_outdated = true;
    locked_ranges.push_back(read.pages);
  }
  std::ranges::sort(locked_ranges, {}, &PageRange::begin);
  std::uint64_t index = 0;
  for (const PageRange pages : locked_ranges) {
    if (index < pages.begin)
      co_await detach_pages(services, inode, index * page_bytes,
                            (pages.begin - index) * page_bytes);
    index = std::max(index, pages.end);
  }
  co_await detach_pages(services, inode, index * page_bytes, /*length=*/0);
  co_return {};
}

Task<void> run_lowering(Services& services, PageInodePointer inode,
                        std::shared_ptr<bool> is_finished) {
  std::ignore = co_await lower_page_size(services, inode);
  *is_finished = true;
  inode->changed.notify_all();
}

Task<void> synchronize_later(Services& services, ObjectId file) {
  co_await runtime::sleep_for(services.loop, {});
  co_await synchronize_pages(services, file);
}

// Does not call the client before it returns.
void start_reload(Services& services, ObjectId file) {
  const PageInodePointer inode = services.pages->find_used_inode(file);
  if (!inode) return;
  inode->reset_version();
  services.background.spawn(synchronize_later(services, file));
}

}  // namespace

Task<Result<Attributes>> synchronize_pages(Services& services, PageInodePointer inode) {
  const auto file = co_await services.query_attributes(inode->file);
  if (!file || is_current(*inode, *file)) co_return file;
  const auto status = co_await run_to_end(services, run_synchronization(services, inode));
  if (!status) co_return status.error();
  co_return file;
}

Task<void> synchronize_pages(Services& services, ObjectId file) {
  if (const PageInodePointer inode = services.pages->find_used_inode(file))
    std::ignore = co_await synchronize_pages(services, inode);
}

PageChange::~PageChange() {
  if (!is_applied_) start_reload(services_, file_);
}

Task<Result<Attributes>> PageChange::run_truncation(Task<Result<Attributes>> truncation) {
  runtime::FifoMutex::Guard guard;
  if (const PageInodePointer inode = services_.pages->find_used_inode(file_))
    guard = co_await inode->size_mutex.lock();
  const auto file = co_await truncation;
  guard.reset();
  co_await apply_unknown_change();
  co_return file;
}

Task<void> PageChange::apply_write(std::uint64_t offset, std::uint64_t end_offset) {
  const PageInodePointer inode = start_application();
  if (!inode || is_planted(PlantedBug::kLocalWriteSkipsPageInode)) co_return;
  std::ignore =
      co_await run_to_end(services_, run_local_write(services_, inode, offset, end_offset));
}

Task<void> PageChange::apply_unknown_change() {
  const PageInodePointer inode = start_application();
  if (!inode) co_return;
  inode->reset_version();
  std::ignore = co_await run_to_end(services_, run_synchronization(services_, inode));
}

// The open of the next reader synchronizes the pages.
PageInodePointer PageChange::start_application() {
  is_applied_ = true;
  PageInodePointer inode = services_.pages->find_used_inode(file_);
  if (!inode || has_readers(*inode)) return inode;
  inode->reset_version();
  return nullptr;
}

// The lowering waits for the READ's page after it has set i_size, so only a poll shows that moment.
Task<bool> wait_for_lowering(Services& services, PageInodePointer inode,
                             runtime::Duration timeout) {
  const auto is_finished = std::make_shared<bool>(false);
  services.background.spawn(run_lowering(services, inode, is_finished));
  const std::uint64_t initial_size = inode->size;
  const bool had_last_page = inode->last_page.has_value();
  runtime::MonotonicTime deadline = services.get_time() + timeout;
  while (!*is_finished && inode->size == initial_size &&
         inode->last_page.has_value() == had_last_page) {
    if (!inode->is_awaiting_pages || inode->write_back_count > 0)
      deadline = services.get_time() + timeout;
    if (services.get_time() >= deadline) co_return false;
    if (inode->lowered_size && inode->lowered_size < inode->size) {
      const std::uint64_t lowering_count = inode->lowering_count;
      const auto size = co_await services.pages->kernel->read_size(inode->node);
      if (size && size == inode->lowered_size && inode->lowering_count == lowering_count) {
        hit_probe<"pages.lowering_overtook_read">();
        inode->size = *size;
        break;
      }
    }
    co_await inode->changed.wait(services.get_time() + kRetryInterval);
  }
  co_return true;
}

Task<void> write_back_mapped_pages(Services& services, ObjectId file) {
  const PageInodePointer inode = services.pages->find_used_inode(file);
  if (inode && inode->baselines.get_byte_count() > 0)
    co_await services.pages->kernel->write_back(inode->node);
}

Task<void> evict_mapped_pages(Services& services, ObjectId file) {
  const PageInodePointer inode = services.pages->find_used_inode(file);
  if (inode && inode->writer != nullptr && inode->may_have_pages)
    std::ignore = co_await run_to_end(services, run_eviction(services, inode));
}

Task<void> evict_filled_mapped_pages(Services& services, ObjectId file) {
  const PageInodePointer inode = services.pages->find_used_inode(file);
  if (inode && inode->may_have_pages)
    std::ignore = co_await run_to_end(services, run_partial_eviction(services, inode));
}

// Only the bytes of a write-back are in the pages before their commit.
void record_own_commit(Services& services, std::optional<std::uint64_t> previous_version,
                       const Attributes& file) {
  const PageInodePointer inode = services.pages->find_used_inode(file.id);
  if (!inode) return;
  if (!previous_version) {
    start_reload(services, file.id);
  } else if (inode->version == previous_version && inode->write_back_count > 0 &&
             inode->size == file.size) {
    inode->version = file.content_version;
  }
}

}  // namespace tetherfs::vfs
