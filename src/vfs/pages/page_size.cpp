#include "vfs/pages/page_size.h"

#include <algorithm>
#include <memory>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "runtime/timer.h"
#include "vfs/padding.h"
#include "vfs/pages/saved_page_inodes.h"
#include "vfs/resize.h"

namespace tetherfs::vfs {
namespace {

using Guard = runtime::FifoMutex::Guard;

// Await `call` with this while PageInode::size_mutex is held, if it may wait for a page.
template <typename T>
Task<T> wait_for_pages(PageInode& inode, Task<T> call) {
  inode.is_awaiting_pages = true;
  const absl::Cleanup finish_wait = [&inode] {
    inode.is_awaiting_pages = false;
    inode.changed.notify_all();
  };
  co_return co_await call;
}

Error record_failed_call(PageInode& inode) {
  inode.is_size_known = false;
  inode.reset_version();
  return Error::kUnavailable;
}

// The write-back takes the inode's lock, and so outlasts the last call of a predecessor.
Task<Result<Guard>> lock_known_size(Services& services, PageInodePointer inode) {
  Guard guard = co_await inode->size_mutex.lock();
  if (inode->is_size_known) co_return guard;
  PageKernel& kernel = *services.pages->kernel;
  co_await wait_for_pages(*inode, kernel.write_back(inode->node));
  const std::optional<std::uint64_t> size = co_await kernel.read_size(inode->node);
  if (!size) co_return Error::kUnavailable;
  inode->size = *size;
  inode->is_size_known = inode->may_have_pages_beyond_end = true;
  co_return guard;
}

Task<void> evict_and_notify(Services& services, PageInodePointer inode, std::uint64_t offset,
                            std::shared_ptr<bool> is_evicted) {
  co_await services.pages->kernel->evict_pages(inode->node, offset, services.get_page_bytes());
  *is_evicted = true;
  inode->changed.notify_all();
}

// The truncation zeroes the tail of the new last page, which a blocked reader may be copying. So
// that page is evicted first, unless a READ shows that it has no reader.
Task<bool> truncate_inode(Services& services, PageInodePointer inode, std::uint64_t size) {
  const std::uint64_t page_offset = size - size % services.get_page_bytes();
  const auto is_evicted = std::make_shared<bool>(page_offset == size);
  if (!*is_evicted)
    services.background.spawn(evict_and_notify(services, inode, page_offset, is_evicted));
  const auto has_page = [pages = services.get_pages(size, 1)](const PendingRead& read) {
    return read.pages.overlaps(pages);
  };
  while (!*is_evicted && std::ranges::none_of(inode->reads, has_page))
    co_await inode->changed.wait();
  const bool is_lowered = co_await services.pages->kernel->lower_size(inode->node, size);
  while (!*is_evicted) co_await inode->changed.wait();
  co_return is_lowered;
}

// The reader of a page that an eviction or a truncation has detached would take its padding for the
// new bytes. No upcall shows such a reader. Returns false while an eviction runs.
Task<bool> wait_for_detached_readers(Services& services, PageInodePointer inode) {
  while (inode->detachment_count == 0 && inode->detachment_time) {
    const runtime::MonotonicTime end_time =
        *std::exchange(inode->detachment_time, std::nullopt) + kMaxReaderPreemption;
    if (end_time <= services.get_time()) continue;
    hit_probe<"pages.growth_waited_for_readers">();
    co_await runtime::sleep_for(services.loop, end_time - services.get_time());
  }
  co_return inode->detachment_count == 0;
}

// A write of a whole page would make it up to date without the READ that records its baseline.
Task<bool> write_in_place(Services& services, PageInodePointer inode, std::uint64_t offset,
                          std::string bytes) {
  PageKernel& kernel = *services.pages->kernel;
  if (is_planted(PlantedBug::kPageGrowthSkipsReplay) && !bytes.empty()) {
    co_await kernel.evict_pages(inode->node, offset, bytes.size());
    co_return co_await kernel.raise_size(inode->node, offset + bytes.size());
  }
  if (inode->writer != nullptr && bytes.size() == services.get_page_bytes()) {
    if (!co_await kernel.write_bytes(inode->node, offset++, bytes.substr(0, 1))) co_return false;
    bytes.erase(0, 1);
  }
  inode->may_have_pages |= !bytes.empty();
  co_return bytes.empty() || co_await kernel.write_bytes(inode->node, offset, std::move(bytes));
}

// `bytes` lie in the last page. They cover its padding up to `size`.
Task<Result<void>> install_end(Services& services, PageInodePointer inode, std::uint64_t offset,
                               std::string bytes, std::uint64_t size) {
  PageKernel& kernel = *services.pages->kernel;
  const std::uint64_t page_bytes = services.get_page_bytes();
  const std::uint64_t old_size = inode->size;
  const std::uint64_t written_size = bytes.empty() ? old_size : offset + bytes.size();
  const absl::Cleanup finish_growth = [&] {
    inode->is_growing = false;
    inode->changed.notify_all();
  };
  if (size > old_size) {
    if (!co_await wait_for_detached_readers(services, inode)) co_return Error::kWouldBlock;
    inode->is_growing = true;
    // Until the size is raised, the READs of these pages need no content.
    while (std::exchange(inode->may_have_pages_beyond_end, false)) {
      const std::uint64_t end_offset = services.get_pages(0, old_size).end * page_bytes;
      co_await wait_for_pages(*inode, kernel.evict_pages(inode->node, end_offset, /*length=*/0));
    }
    inode->size = size;
    commit_page_inode(services, *inode);
  }
  bool is_installed =
      co_await wait_for_pages(*inode, write_in_place(services, inode, offset, std::move(bytes)));
  if (is_installed && size > std::max(old_size, written_size))
    is_installed = co_await wait_for_pages(*inode, kernel.raise_size(inode->node, size));
  if (!is_installed) co_return record_failed_call(*inode);
  co_return {};
}

Task<Result<void>> try_update_last_page(Services& services, PageInodePointer inode) {
  const auto guard = co_await lock_known_size(services, inode);
  if (!guard) co_return guard.error();
  const std::shared_ptr<client::ExtendedFile> reader = inode->reader;
  if (!reader) co_return Error::kWouldBlock;
  const auto file = co_await services.query_attributes(inode->file);
  if (!file) co_return file.error();
  if (file->size < inode->size) co_return Error::kWouldBlock;
  const std::uint64_t page_bytes = services.get_page_bytes();
  const std::uint64_t offset = get_last_page_offset(services, *inode);
  if (offset == inode->size)
    co_return co_await install_end(services, inode, offset, {}, file->size);

  const Context context{.credentials = inode->credentials, .timeout = std::nullopt};
  auto bytes = co_await reader->read(context, offset, static_cast<std::uint32_t>(page_bytes));
  if (!bytes) co_return bytes.error();
  const std::uint64_t end_offset = offset + bytes->size();
  if (end_offset < inode->size) co_return Error::kWouldBlock;
  const std::uint64_t size =
      bytes->size() < page_bytes ? end_offset : std::max(end_offset, file->size);
  inode->last_page = {offset, *bytes};
  const absl::Cleanup finish_update = [&] { inode->last_page.reset(); };
  if (inode->writer == nullptr)
    co_return co_await install_end(services, inode, offset, std::move(*bytes), size);

  // A rewrite of the bytes below i_size would undo the stores of a mapping.
  const std::uint64_t old_byte_count = inode->size - offset;
  for (PendingRead& read : inode->reads) read.is_outdated = true;
  if (inode->baselines.contains(offset)
          ? !inode->baselines.starts_with(offset / page_bytes, bytes->substr(0, old_byte_count))
          : !inode->has_all_baselines) {
    co_await wait_for_pages(*inode, detach_pages(services, inode, offset, page_bytes));
  }
  co_return co_await install_end(services, inode, inode->size, bytes->substr(old_byte_count), size);
}

// A lowering waits for each locked page, whose READ could not be answered after a further
// truncation. The lease delays those of other clients. At size 0, each READ lies beyond the end.
Task<Result<LeasedSize>> query_lowered_size(Services& services, PageInodePointer inode) {
  client::SizeLeasePointer lease;
  // A new lease could be queued behind this one, whose holder may wait for the lowering.
  for (const InodePointer& visible : services.inodes.list_open_inodes(inode->file)) {
    if (auto held = visible->size_lease.lock(); held && held->is_valid()) lease = std::move(held);
  }
  while (true) {
    const auto file = co_await services.query_attributes(inode->file);
    if (!file) co_return file.error();
    const LeasedSize result{file->size, lease};
    if (lease || file->size == 0 || file->size >= inode->size) co_return result;
    const auto acquired = co_await services.client.acquire_size_lease(inode->file);
    if (!acquired) co_return acquired.error();
    lease = *acquired;
  }
}

}  // namespace

Task<Result<void>> lower_page_size(Services& services, PageInodePointer inode) {
  const auto guard = co_await lock_known_size(services, inode);
  if (!guard) co_return guard.error();
  const auto file = co_await query_lowered_size(services, inode);
  if (!file) co_return file.error();
  if (file->size >= inode->size) co_return {};
  inode->reset_version();
  ++inode->lowering_count;
  inode->lowered_size = file->size;
  const bool is_lowered =
      co_await wait_for_pages(*inode, truncate_inode(services, inode, file->size));
  inode->lowered_size.reset();
  if (inode->may_have_pages) inode->detachment_time = services.get_time();
  if (!is_lowered) co_return record_failed_call(*inode);
  inode->size = file->size;
  co_return {};
}

// An eviction may wait for a READ that needs a lowering, so size_mutex must be free meanwhile.
Task<Result<void>> update_last_page(Services& services, PageInodePointer inode) {
  const auto status = co_await try_update_last_page(services, inode);
  while (!status && inode->detachment_count > 0) co_await inode->changed.wait();
  co_return status;
}

Task<void> detach_pages(Services& services, PageInodePointer inode, std::uint64_t offset,
                        std::uint64_t length) {
  while (inode->is_growing) co_await inode->changed.wait();
  ++inode->detachment_count;
  co_await services.pages->kernel->evict_pages(inode->node, offset, length);
  --inode->detachment_count;
  if (inode->may_have_pages && get_last_page_offset(services, *inode) != inode->size)
    inode->detachment_time = services.get_time();
  inode->changed.notify_all();
}

}  // namespace tetherfs::vfs
