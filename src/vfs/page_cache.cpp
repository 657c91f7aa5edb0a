#include "vfs/page_cache.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/planted_bug.h"
#include "base/units.h"
#include "vfs/padding.h"
#include "vfs/pages/page_updates.h"
#include "vfs/revalidation.h"
#include "vfs/running_programs.h"
#include "vfs/saved_inodes.h"

namespace tetherfs::vfs {
namespace {

// With many files, a wait also takes this long for a thread, and a repetition would add to that.
constexpr std::chrono::milliseconds kMinWriteBackTimeout{200};
constexpr std::chrono::seconds kMaxWriteBackTimeout{1};
// The pages that are not compared by then are evicted.
constexpr std::chrono::seconds kComparisonTimeout{2};
constexpr std::uint64_t kMaxComparedBytes = 4 * kMebibyte;  // In one read.

// A forced eviction would hide the readers of the padded page from the next growth. Returns false
// if pages from `offset` on may remain.
Task<bool> evict_around_readers(Services& services, InodePointer inode, std::uint64_t offset) {
  if (!inode->has_unobservable_reader) co_return false;
  const bool was_exact = inode->size.is_exact();
  const std::uint64_t size = inode->size.get_recorded();
  const std::uint64_t last_page_offset = size - size % services.get_page_bytes();
  if (was_exact && offset < last_page_offset)
    co_await force_eviction(services, inode, offset, last_page_offset - offset);
  const runtime::FifoMutex::Guard guard = co_await inode->size_mutex.lock();
  const bool is_drained = co_await drain_padding(services, inode);
  co_return is_drained&& was_exact && inode->size.is_exact();
}

Task<void> wait_for_arrived_write_backs(Inode& inode) {
  const std::uint64_t count = inode.write_back_count;
  while (!inode.running_write_backs.empty() && *inode.running_write_backs.begin() < count)
    co_await inode.changed.wait();
}

// Returns once the WRITEs have arrived, with the exceptions of Kernel::send_pages.
Task<void> send_modified_pages(Services& services, InodePointer inode) {
  if (co_await services.kernel.send_pages(inode->node)) co_return;
  co_await force_eviction(services, inode, /*offset=*/0, /*length=*/0);
  co_await wait_for_sent_upcalls(services, inode);
}

Task<void> wait_and_notify(Services& services, NodeId node, bool& is_finished,
                           runtime::Notifier& finished) {
  co_await services.kernel.wait_for_write_backs(node);
  is_finished = true;
  finished.notify_all();
}

// A RENAME or a LINK holds the inode's lock while it waits for this, so fsync(2) would deadlock.
// A wait that has found an unanswered WRITE blocks on that lock too, and is therefore repeated.
Task<void> write_back_inode(Services& services, InodePointer inode) {
  if (co_await services.kernel.try_write_back(inode->node)) co_return;
  co_await send_modified_pages(services, inode);
  const std::uint64_t initial_count = inode->write_back_count;
  bool is_finished = false;
  runtime::Notifier finished(services.loop);
  runtime::TaskScope waits;
  for (runtime::Duration timeout = kMinWriteBackTimeout; !is_finished;
       timeout = std::min<runtime::Duration>(2 * timeout, kMaxWriteBackTimeout)) {
    co_await wait_for_arrived_write_backs(*inode);
    // The kernel sends all delayed WRITEs at once. Continuous stores would block every wait.
    if (inode->write_back_count != initial_count) {
      co_await send_modified_pages(services, inode);
      co_return co_await wait_for_arrived_write_backs(*inode);
    }
    // A wait that blocks during a truncation does so until its end.
    if (!is_finished && (!inode->is_truncating || waits.get_task_count() == 0))
      waits.spawn(wait_and_notify(services, inode->node, is_finished, finished));
    if (!is_finished) co_await finished.wait(services.get_time() + timeout);
  }
}

// An eviction skips the WRITE of a page whose write-back has already begun.
Task<void> wait_for_evicted_pages(Services& services, InodePointer inode) {
  if (services.has_asynchronous_write_back() && may_be_modified(*inode))
    co_await write_back_inode(services, inode);
}

void remove_baselines(Services& services, Inode& inode, std::uint64_t generation) {
  services.baseline_bytes -= inode.baselines.get_byte_count();
  inode.baselines.finish_eviction(generation);
  services.baseline_bytes += inode.baselines.get_byte_count();
}

Task<void> evict_baselines(Services& services, InodePointer inode) {
  const std::uint64_t generation = inode->baselines.start_eviction();
  co_await force_eviction(services, inode, /*offset=*/0, /*length=*/0);
  co_await wait_for_evicted_pages(services, inode);
  remove_baselines(services, *inode, generation);
  std::erase_if(inode->refills, [&](const auto& page) {
    return !inode->baselines.contains(page.first * services.get_page_bytes());
  });
  services.is_evicting_baselines = false;
}

void limit_baseline_memory(Services& services) {
  if (services.baseline_bytes <= services.kernel.get_features().max_baseline_bytes ||
      std::exchange(services.is_evicting_baselines, true)) {
    return;
  }
  const auto largest = std::ranges::max_element(
      services.inodes.get_open_inodes(), {},
      [](const auto& entry) { return entry.second->baselines.get_byte_count(); });
  services.background.spawn(evict_baselines(services, largest->second));
}

// Returns the ascending indexes of pages whose baselines the file has had during the call.
Task<std::vector<std::uint64_t>> list_unchanged_pages(Services& services, InodePointer inode) {
  const std::uint64_t page_bytes = services.get_page_bytes();
  const runtime::MonotonicTime deadline = services.get_time() + kComparisonTimeout;
  const std::vector<std::uint64_t> indexes = inode->baselines.list_indexes();
  std::vector<std::uint64_t> unchanged_indexes;
  for (auto index = indexes.begin(); index != indexes.end() && services.get_time() < deadline;) {
    const std::uint64_t first_index = *index;
    const auto end =
        std::ranges::lower_bound(indexes, first_index + kMaxComparedBytes / page_bytes);
    const auto timeout =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - services.get_time());
    const auto content = co_await services.client.read(
        {.timeout = timeout}, inode->file, first_index * page_bytes,
        static_cast<std::uint32_t>((*std::prev(end) + 1 - first_index) * page_bytes),
        Via::kDescriptor);
    if (!content) break;
    const std::string_view data = content->data;
    for (; index != end; ++index) {
      const std::uint64_t position = (*index - first_index) * page_bytes;
      if (position < data.size() &&
          inode->baselines.has_content(*index, data.substr(position, page_bytes))) {
        unchanged_indexes.push_back(*index);
      }
    }
  }
  co_return unchanged_indexes;
}

}  // namespace

void record_fill(Inode& inode) {
  inode.may_have_pages = true;
  ++inode.fill_count;
}

void record_page_content(Services& services, Inode& inode, std::uint64_t offset, std::size_t length,
                         std::string_view data) {
  record_fill(inode);
  if (inode.mappable_descriptor_count == 0) return;
  services.baseline_bytes -= inode.baselines.get_byte_count();
  inode.baselines.record_read(offset, length, data);
  save_baselines(services, inode, offset, length);
  services.baseline_bytes += inode.baselines.get_byte_count();
  limit_baseline_memory(services);
}

void drop_baselines(Services& services, Inode& inode) {
  inode.refills.clear();
  remove_baselines(services, inode, inode.baselines.start_eviction());
}

void reset_page_version(Inode& inode) {
  inode.page_version.reset();
  ++inode.version_reset_count;
}

void reset_alias_versions(Services& services, const Inode& inode) {
  for (const InodePointer& alias : services.inodes.list_opened_inodes(inode.file)) {
    if (alias.get() == &inode) continue;
    reset_page_version(*alias);
    record_unapplied_change(services, *alias);
  }
}

void advance_page_version(Inode& inode, std::optional<std::uint64_t> previous_version,
                          std::uint64_t version) {
  if (!previous_version) {
    reset_page_version(inode);
  } else if (inode.page_version == previous_version &&
             !is_overwritten_program(inode, {.content_version = version})) {
    inode.page_version = version;
  }
}

Task<void> refresh_pages(Services& services, InodePointer inode, std::uint64_t version,
                         Eviction eviction) {
  if (inode->page_inode) co_await synchronize_pages(services, inode->file);
  // The pages of an overwritten program are filled with its old bytes.
  if (inode->page_version == version ||
      is_overwritten_program(*inode, {.content_version = version})) {
    co_return;
  }
  const std::uint64_t reset_count = inode->version_reset_count;
  const auto evict = eviction == Eviction::kAllPages ? evict_all_pages : evict_changed_pages;
  if (inode->may_have_pages) co_await evict(services, inode);
  if (inode->version_reset_count == reset_count) inode->page_version = version;
}

Task<void> evict_all_pages(Services& services, InodePointer inode) {
  const std::uint64_t earlier_count = inode->started_eviction_count;
  const runtime::FifoMutex::Guard guard = co_await inode->eviction_mutex.lock();
  if (inode->finished_eviction_number > earlier_count) co_return;
  const std::uint64_t number = ++inode->started_eviction_count;
  const std::uint64_t fill_count = inode->fill_count;
  const std::uint64_t query_number = inode->query_count;
  if (!co_await evict_around_readers(services, inode, /*offset=*/0))
    co_await force_eviction(services, inode, /*offset=*/0, /*length=*/0);
  inode->finished_eviction_number = number;
  std::erase_if(inode->refills,
                [=](const auto& page) { return page.second.fill_count < fill_count; });
  if (inode->query_count == query_number) inode->has_grown = false;
  if (inode->fill_count == fill_count && inode->page_reads.empty()) inode->may_have_pages = false;
}

// Without direct mmap, a write(2) also changes pages. Without a page version, writes may be lost.
Task<void> evict_changed_pages(Services& services, InodePointer inode) {
  if (!services.has_direct_mmap() || !may_be_modified(*inode) || !inode->page_version ||
      inode->has_unobservable_reader) {
    co_return co_await evict_all_pages(services, inode);
  }
  const std::uint64_t page_bytes = services.get_page_bytes();
  const std::uint64_t query_number = inode->query_count;
  for (PendingRead& read : inode->page_reads) read.is_outdated = true;
  const std::vector<std::uint64_t> unchanged_indexes =
      co_await list_unchanged_pages(services, inode);
  std::uint64_t offset = 0;
  for (const std::uint64_t index : unchanged_indexes) {
    if (offset < index * page_bytes)
      co_await force_eviction(services, inode, offset, index * page_bytes - offset);
    offset = (index + 1) * page_bytes;
  }
  co_await force_eviction(services, inode, offset, /*length=*/0);
  if (inode->query_count == query_number) inode->has_grown = false;
}

Task<void> evict_file(Services& services, ObjectId file) {
  co_await evict_mapped_pages(services, file);
  for (const InodePointer& inode : services.inodes.list_open_inodes(file)) {
    if (inode->may_have_pages) co_await evict_all_pages(services, inode);
    co_await wait_for_evicted_pages(services, inode);
  }
}

Task<void> evict_range(Services& services, ObjectId file, std::uint64_t offset,
                       std::uint64_t length) {
  for (const InodePointer& inode : services.inodes.list_open_inodes(file)) {
    if (!inode->may_have_pages) continue;
    const bool has_padding =
        !inode->padded_pages.empty() &&
        offset + length > *inode->padded_pages.begin() * services.get_page_bytes();
    if (has_padding && co_await evict_around_readers(services, inode, offset)) continue;
    co_await force_eviction(services, inode, offset, length);
  }
}

Task<void> write_back_locked_inode(Services& services, InodePointer inode) {
  co_await write_back_mapped_pages(services, inode->file);
  if (!may_be_modified(*inode)) co_return;
  co_await send_modified_pages(services, inode);
  co_await wait_for_arrived_write_backs(*inode);
}

Task<void> write_back_file(Services& services, ObjectId file) {
  if (!is_planted(PlantedBug::kBarrierSkipsPages)) co_await write_back_mapped_pages(services, file);
  for (const InodePointer& inode : services.inodes.list_open_inodes(file)) {
    if (may_be_modified(*inode) && !is_planted(PlantedBug::kBarrierSkipsPages))
      co_await write_back_inode(services, inode);
  }
}

}  // namespace tetherfs::vfs
