#include "vfs/pages/page_files.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "vfs/page_cache.h"
#include "vfs/pages/page_updates.h"
#include "vfs/pages/page_users.h"
#include "vfs/pages/saved_page_inodes.h"
#include "vfs/size_watching.h"

namespace tetherfs::vfs {
namespace {

// For how long a READ beyond a new truncation waits while an earlier update may wait for its pages.
// After a failed read-ahead the kernel reads each page by itself, so only the second is an error.
// It needs the loss of a size lease, or a takeover during a lowering.
constexpr std::chrono::milliseconds kReadAheadTimeout{5};
constexpr std::chrono::milliseconds kPageReadTimeout{2000};

// The kernel pads a short reply with zeros and keeps i_size, which must therefore be lowered first.
Task<Result<std::string>> read_content(Services& services, PageInodePointer inode,
                                       client::ExtendedFile& reader, ReadRequest request,
                                       PendingRead& read) {
  const Context context{.credentials = inode->credentials, .timeout = std::nullopt};
  const bool is_single_page = request.length <= services.get_page_bytes();
  const auto covers_inode = [&](const std::string& data) {
    return data.size() == request.length || request.offset + data.size() >= inode->size ||
           is_planted(PlantedBug::kPageReadIsPadded);
  };
  while (true) {
    const std::uint64_t initial_size = inode->size;
    auto data = co_await reader.read(context, request.offset, request.length);
    if (!data) co_return data;
    if (std::exchange(read.is_outdated, false)) continue;
    if (covers_inode(*data)) co_return data;
    if (inode->size > initial_size) continue;
    if (const auto& page = inode->last_page;
        is_single_page && page && page->offset == request.offset && covers_inode(page->bytes)) {
      hit_probe<"pages.read_answered_by_update">();
      co_return page->bytes;
    }
    if (!co_await wait_for_lowering(services, inode,
                                    is_single_page ? kPageReadTimeout : kReadAheadTimeout)) {
      co_return Error::kWouldBlock;
    }
  }
}

// The file may be larger than the inode, and be truncated before the inode grows. A mapping would
// then show the removed bytes.
void clear_padding(const Services& services, const PageInode& inode, std::uint64_t offset,
                   std::string& data) {
  const std::uint64_t end_offset = std::min(
      offset + data.size(), services.get_pages(0, inode.size).end * services.get_page_bytes());
  if (offset <= inode.size && inode.size < end_offset)
    std::fill_n(&data[inode.size - offset], end_offset - inode.size, '\0');
}

Task<void> evict_baselines(Services& services, ObjectId file) {
  co_await evict_mapped_pages(services, file);
  services.pages->is_evicting_baselines = false;
}

void record_baselines(Services& services, PageInode& inode, const ReadRequest& request,
                      std::string_view data) {
  PageTable& pages = *services.pages;
  pages.baseline_bytes -= inode.baselines.get_byte_count();
  inode.baselines.record_read(request.offset, request.length, data);
  pages.baseline_bytes += inode.baselines.get_byte_count();
  save_page_baselines(services, inode, request.offset, request.length);
  if (pages.baseline_bytes + services.baseline_bytes <=
          services.kernel.get_features().max_baseline_bytes ||
      std::exchange(pages.is_evicting_baselines, true)) {
    return;
  }
  const auto largest = std::ranges::max_element(
      pages.inodes, {}, [](const auto& entry) { return entry.second->baselines.get_byte_count(); });
  services.background.spawn(evict_baselines(services, largest->second->file));
}

Task<Result<std::string>> fill_pages(Services& services, PageInodePointer inode,
                                     client::ExtendedFile& reader, ReadRequest request) {
  const auto position = inode->reads.insert(
      inode->reads.end(), {.pages = services.get_pages(request.offset, request.length)});
  const absl::Cleanup finish_read = [&] { inode->reads.erase(position); };
  inode->may_have_pages = true;
  inode->changed.notify_all();
  // A lock evicts again during an outage only if there has been a fill.
  for (const InodePointer& visible : services.inodes.list_open_inodes(inode->file)) {
    visible->evicted_fill_count.reset();
    record_file_use(*visible);
  }
  const auto prepared = co_await reader.prepare_page_fill({.timeout = std::nullopt});
  if (!prepared) co_return prepared.error();
  auto data = co_await read_content(services, inode, reader, request, *position);
  if (!data) co_return data;
  clear_padding(services, *inode, request.offset, *data);
  if (position->pages.end > services.get_pages(0, inode->size).end)
    inode->may_have_pages_beyond_end = true;
  if (inode->writer != nullptr) record_baselines(services, *inode, request, *data);
  co_return data;
}

// For O_DIRECT.
Task<Result<std::string>> read_directly(Services& services, PageInodePointer inode,
                                        client::ExtendedFile& reader, ReadRequest request) {
  const Context context{.credentials = inode->credentials, .timeout = std::nullopt};
  auto data = co_await reader.read(context, request.offset, request.length);
  if (!data || data->empty()) co_return data;
  const auto status = co_await services.kernel.copy_to_mapped_buffer(
      request.thread, inode->file, request.offset, *data,
      services.baseline_bytes + services.pages->baseline_bytes > 0);
  if (!status) co_return status.error();
  co_return data;
}

}  // namespace

void PageFiles::enable(PageKernel& kernel, std::uint64_t min_file_bytes) const {
  services_.pages->kernel = &kernel;
  services_.pages->min_file_bytes = min_file_bytes;
}

bool PageFiles::is_enabled() const { return services_.pages->kernel != nullptr; }

PageCounters PageFiles::get_counters() const { return services_.pages->counters; }

int PageFiles::find_backing_id(ObjectId file) const {
  const PageInodePointer inode = services_.pages->find_used_inode(file);
  return inode ? inode->backing_id : 0;
}

void PageFiles::record_own_release(ObjectId file) {
  if (const PageInodePointer inode = services_.pages->find_used_inode(file))
    update_users(services_, inode);
}

std::optional<PageFiles::InodeInfo> PageFiles::find_inode(NodeId node) const {
  const PageInodePointer inode = services_.pages->find_inode(node);
  if (!inode) return std::nullopt;
  return InodeInfo{inode->file, inode->size};
}

void PageFiles::open_handle(NodeId node, std::uint64_t handle, int flags) {
  const PageInodePointer inode = services_.pages->find_inode(node);
  inode->handles[handle].is_writable = (flags & O_ACCMODE) == O_RDWR;
  inode->handles[handle].is_readable = (flags & O_ACCMODE) != O_WRONLY;
  commit_page_inode(services_, *inode);
}

// Before Linux 6.16, munmap(2) does not wait for its WRITEs, which may name another handle.
Task<void> PageFiles::release_handle(NodeId node, std::uint64_t handle) {
  const PageInodePointer inode = services_.pages->find_inode(node);
  if (const auto entry = inode->handles.find(handle); services_.has_asynchronous_write_back() &&
                                                      entry != inode->handles.end() &&
                                                      entry->second.is_writable) {
    co_await write_back_mapped_pages(services_, inode->file);
  }
  inode->handles.erase(handle);
  update_users(services_, inode);
  commit_page_inode(services_, *inode);
}

Task<Result<runtime::MonotonicTime>> PageFiles::renew_lease(NodeId node) {
  const PageInodePointer inode = services_.pages->find_inode(node);
  for (const InodePointer& visible : services_.inodes.list_open_inodes(inode->file))
    record_file_use(*visible);
  const auto file = co_await synchronize_pages(services_, inode);
  if (!file) co_return file.error();
  const auto end_lease = [kernel = services_.pages->kernel, node] {
    return kernel->end_lease(node);
  };
  const auto expiry_time = co_await services_.client.pin_grant(*file, end_lease);
  if (!expiry_time) co_return expiry_time;
  if (inode->version != file->content_version || *expiry_time <= services_.get_time())
    co_return services_.get_time();
  ++services_.pages->counters.lease_count;
  hit_probe<"pages.lease_granted">();
  if (is_planted(PlantedBug::kPageLeaseOutlastsGrant))
    co_return *expiry_time + std::chrono::seconds(10);
  co_return expiry_time;
}

Task<Result<std::string>> PageFiles::read(NodeId node, std::uint64_t handle, ReadRequest request) {
  const PageInodePointer inode = services_.pages->find_inode(node);
  std::shared_ptr<client::ExtendedFile> reader = inode->reader;
  if (!reader) co_return Error::kStale;
  if (const auto entry = inode->handles.find(handle); entry != inode->handles.end()) {
    auto& own_reader = entry->second.reader;
    if (!own_reader) own_reader = open_reader(services_, *inode, {.id = inode->file});
    reader = own_reader;
  }
  const auto read_range = request.fills_pages ? fill_pages : read_directly;
  auto data = co_await read_range(services_, inode, *reader, request);
  if (data) services_.pages->counters.read_bytes += data->size();
  co_return data;
}

Task<void> PageFiles::write_back(NodeId node, std::uint64_t offset, std::string_view data) {
  const PageInodePointer inode = services_.pages->find_inode(node);
  OpenFile* const writer = inode->writer;
  if (writer == nullptr) co_return;
  hit_probe<"pages.written_back">();
  ++inode->write_back_count;
  const absl::Cleanup finish_write_back = [&] {
    if (--inode->write_back_count == 0) update_users(services_, inode);
    inode->changed.notify_all();
  };
  const auto permit = co_await inode->write_back_limiter.acquire_permit(data.size());
  std::string baseline = inode->baselines.exchange(offset, data);
  // The daemon's own update of the last page modifies no byte, so its rejection would be no loss.
  if (!writer->get_file().is_revoked() || baseline != data) {
    co_await writer->get_file().write_back(writer->get_context(), offset, std::move(baseline),
                                           std::string(data));
  }
  save_page_baselines(services_, *inode, offset, data.size());
  // sendfile(2) from a writable descriptor fills the pages of the mount's own inode.
  for (const InodePointer& visible : services_.inodes.list_opened_inodes(inode->file))
    reset_page_version(*visible);
}

void PageFiles::record_own_write(NodeId node, std::uint64_t offset, std::string_view data) {
  const PageInodePointer inode = services_.pages->find_inode(node);
  if (!inode->baselines.contains(offset)) return;
  inode->baselines.exchange(offset, data);
  save_page_baselines(services_, *inode, offset, data.size());
}

Task<Result<void>> PageFiles::sync(NodeId node) {
  const PageInodePointer inode = services_.pages->find_inode(node);
  if (inode->writer == nullptr) co_return {};
  ++inode->write_back_count;  // Keeps the writer.
  const absl::Cleanup finish_sync = [&] {
    if (--inode->write_back_count == 0) update_users(services_, inode);
  };
  co_return co_await inode->writer->get_file().flush(inode->writer->get_context());
}

}  // namespace tetherfs::vfs
