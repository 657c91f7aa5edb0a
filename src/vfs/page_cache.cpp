#include "vfs/page_cache.h"

#include <algorithm>
#include <utility>

#include "vfs/padding.h"

namespace tetherfs::vfs {
namespace {

constexpr std::chrono::milliseconds kStoreTimeout{50};

Task<void> evict_baselines(Services& services, InodePointer inode) {
  const std::uint64_t generation = inode->baselines.start_eviction();
  co_await services.kernel.evict_pages(inode->node, /*offset=*/0, /*length=*/0);
  services.baseline_bytes -= inode->baselines.get_byte_count();
  inode->baselines.finish_eviction(generation);
  services.baseline_bytes += inode->baselines.get_byte_count();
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

// A forced eviction would hide the readers of the padded page from the next growth. Returns false
// if pages may remain.
Task<bool> evict_around_readers(Services& services, InodePointer inode) {
  const std::uint64_t size = inode->size.get_recorded();
  const std::uint64_t length = size - size % services.get_page_bytes();
  if (length > 0) co_await services.kernel.evict_pages(inode->node, /*offset=*/0, length);
  const runtime::FifoMutex::Guard guard = co_await inode->size_mutex.lock();
  const bool is_drained = co_await drain_padding(services, inode);
  co_return is_drained && inode->size.is_exact();
}

Task<void> store_and_notify(Services& services, NodeId node, std::optional<bool>& is_stored,
                            runtime::Notifier& finished) {
  is_stored = co_await services.kernel.store_pages(node);
  finished.notify_all();
}

// fsync(2) needs the inode's lock, which a RENAME or a LINK may hold while it waits for this. An
// eviction needs no lock, and takes over if no WRITE arrives.
Task<void> write_back_inode(Services& services, InodePointer inode) {
  std::optional<bool> is_stored;
  runtime::Notifier finished(services.loop);
  runtime::TaskScope scope;
  scope.spawn(store_and_notify(services, inode->node, is_stored, finished));
  while (!is_stored) {
    const std::uint64_t count = inode->write_back_count;
    co_await finished.wait(services.get_time() + kStoreTimeout);
    if (inode->write_back_count == count) break;
  }
  if (is_stored != true)
    co_await services.kernel.evict_pages(inode->node, /*offset=*/0, /*length=*/0);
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
  services.baseline_bytes += inode.baselines.get_byte_count();
  limit_baseline_memory(services);
}

void drop_baselines(Services& services, Inode& inode) {
  services.baseline_bytes -= inode.baselines.get_byte_count();
  inode.baselines.finish_eviction(inode.baselines.start_eviction());
}

void reset_page_version(Inode& inode) {
  inode.page_version.reset();
  ++inode.version_reset_count;
}

void reset_alias_versions(Services& services, const Inode& inode) {
  for (const InodePointer& alias : services.inodes.list_opened_inodes(inode.file)) {
    if (alias.get() != &inode) reset_page_version(*alias);
  }
}

void advance_page_version(Inode& inode, std::optional<std::uint64_t> previous_version,
                          std::uint64_t version) {
  if (!previous_version) {
    reset_page_version(inode);
  } else if (inode.page_version == previous_version) {
    inode.page_version = version;
  }
}

Task<void> refresh_pages(Services& services, InodePointer inode, std::uint64_t version) {
  if (inode->page_version == version) co_return;
  const std::uint64_t reset_count = inode->version_reset_count;
  if (inode->may_have_pages) co_await evict_all_pages(services, inode);
  if (inode->version_reset_count == reset_count) inode->page_version = version;
}

Task<void> evict_all_pages(Services& services, InodePointer inode) {
  const std::uint64_t earlier_count = inode->started_eviction_count;
  const runtime::FifoMutex::Guard guard = co_await inode->eviction_mutex.lock();
  if (inode->finished_eviction_number > earlier_count) co_return;
  const std::uint64_t number = ++inode->started_eviction_count;
  const std::uint64_t fill_count = inode->fill_count;
  const std::uint64_t query_number = inode->query_count;
  bool is_evicted = false;
  if (inode->has_unobservable_reader && inode->size.is_exact())
    is_evicted = co_await evict_around_readers(services, inode);
  if (!is_evicted) co_await services.kernel.evict_pages(inode->node, /*offset=*/0, /*length=*/0);
  inode->finished_eviction_number = number;
  if (inode->query_count == query_number) inode->has_grown = false;
  if (inode->fill_count == fill_count && inode->page_reads.empty()) inode->may_have_pages = false;
}

Task<void> evict_file(Services& services, ObjectId file) {
  for (const InodePointer& inode : services.inodes.list_open_inodes(file)) {
    if (inode->may_have_pages) co_await evict_all_pages(services, inode);
  }
}

Task<void> evict_range(Services& services, ObjectId file, std::uint64_t offset,
                       std::uint64_t length) {
  for (const InodePointer& inode : services.inodes.list_open_inodes(file)) {
    if (inode->may_have_pages) co_await services.kernel.evict_pages(inode->node, offset, length);
  }
}

Task<void> write_back_file(Services& services, ObjectId file) {
  for (const InodePointer& inode : services.inodes.list_open_inodes(file)) {
    if (may_be_modified(*inode)) co_await write_back_inode(services, inode);
  }
}

}  // namespace tetherfs::vfs
