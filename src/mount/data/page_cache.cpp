#include "mount/data/page_cache.h"

#include <fcntl.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/limits.h"

namespace tetherfs::mount {
namespace {

// The client caches the inline data of a smaller file, so its direct reads need no request.
constexpr std::uint64_t kMinCachedFileBytes = kMaxInlineBytes + 1;
// A file that was modified more recently may be growing, and each growth drops its pages.
constexpr std::chrono::minutes kMinCachedFileAge{1};

// An eighth of the physical memory.
std::size_t get_max_baseline_bytes() {
  static const std::size_t byte_count = sysconf(_SC_PHYS_PAGES) / 8 * getpagesize();
  return byte_count;
}

}  // namespace

void PageCache::add_descriptor(fuse_ino_t node, bool can_modify_pages, bool uses_direct_io,
                               bool keeps_pages) {
  std::shared_ptr<OpenNode>& open_node = open_nodes_[node];
  if (!open_node) open_node = std::make_shared<OpenNode>(OpenNode{FifoMutex(loop_)});
  ++open_node->descriptor_count;
  open_node->open_time = loop_.get_monotonic_time();
  if (can_modify_pages) ++open_node->writer_count;
  if (!uses_direct_io) ++open_node->cached_descriptor_count;
  if (keeps_pages) start_read(node);
}

void PageCache::remove_descriptor(fuse_ino_t node, bool can_modify_pages, bool uses_direct_io) {
  OpenNode& open_node = *open_nodes_.at(node);
  if (can_modify_pages && --open_node.writer_count == 0) {
    baseline_bytes_ -= open_node.baselines.get_byte_count();
    open_node.baselines.finish_eviction(open_node.baselines.start_eviction());
  }
  if (!uses_direct_io) --open_node.cached_descriptor_count;
  if (--open_node.descriptor_count == 0) open_nodes_.erase(node);
}

std::vector<fuse_ino_t> PageCache::list_open_nodes(ObjectId file) const {
  std::vector<fuse_ino_t> nodes = nodes_.list_nodes(file);
  std::erase_if(nodes, [this](fuse_ino_t node) { return !open_nodes_.contains(node); });
  return nodes;
}

std::vector<fuse_ino_t> PageCache::list_nodes_opened_before(runtime::MonotonicTime time) const {
  std::vector<fuse_ino_t> nodes;
  for (const auto& [node, open_node] : open_nodes_) {
    if (open_node->open_time < time) nodes.push_back(node);
  }
  return nodes;
}

bool PageCache::can_cache_reads(const Attributes& file, int flags, pid_t thread) const {
  // InodeSizes could not wait for a read(2) of `thread` that has an evicted page.
  if (!has_own_proc_ || thread == 0) return false;
  // O_DIRECT copies no page, and with direct I/O its asynchronous reads would not refresh the size.
  if ((flags & O_DIRECT) != 0) return true;
  return file.size >= kMinCachedFileBytes &&
         file.modification_time <= loop_.get_wall_time() - kMinCachedFileAge;
}

Task<void> PageCache::revalidate(Attributes file) {
  const auto fingerprint = co_await versions_.compare_chunks(file);
  if (!fingerprint) co_return;
  co_await start_eviction(to_underlying(file.id), fingerprint->end_offset);
  versions_.advance_version(file.id, *fingerprint);
}

void PageCache::start_read(fuse_ino_t node) { open_nodes_.at(node)->may_have_pages = true; }

void PageCache::finish_read(fuse_ino_t node, std::uint64_t offset, std::size_t length,
                            std::string_view data) {
  OpenNode& open_node = *open_nodes_.at(node);
  if (open_node.writer_count == 0) return;
  baseline_bytes_ -= open_node.baselines.get_byte_count();
  open_node.baselines.record_read(offset, length, data);
  baseline_bytes_ += open_node.baselines.get_byte_count();
  limit_baseline_memory();
}

std::string PageCache::exchange_baseline(fuse_ino_t node, std::uint64_t offset,
                                         std::string_view data) {
  return open_nodes_.at(node)->baselines.exchange(offset, data);
}

void PageCache::record_cached_write(fuse_ino_t node, std::uint64_t offset, std::string_view data) {
  exchange_baseline(node, offset, data);
  // A page that is overwritten whole enters the cache without a READ.
  const std::size_t page_bytes = getpagesize();
  const std::size_t prefix_bytes = std::min(-offset % page_bytes, data.size());
  data = data.substr(prefix_bytes, (data.size() - prefix_bytes) / page_bytes * page_bytes);
  start_read(node);
  finish_read(node, offset + prefix_bytes, data.size(), data);
}

bool PageCache::may_have_pages(fuse_ino_t node) const {
  const auto open_node = find_node(node);
  return open_node && open_node->may_have_pages;
}

bool PageCache::may_be_modified(fuse_ino_t node) const {
  const auto open_node = find_node(node);
  return open_node && open_node->baselines.get_byte_count() > 0;
}

bool PageCache::may_be_modified(fuse_ino_t node, std::uint64_t offset, std::uint64_t length) const {
  return may_be_modified(node) && (length > 1 || find_node(node)->baselines.contains(offset));
}

bool PageCache::has_page_upcalls(fuse_ino_t node) const {
  const auto open_node = find_node(node);
  return open_node && open_node->page_upcall_count > 0;
}

bool PageCache::has_cached_descriptor(fuse_ino_t node) const {
  const auto open_node = find_node(node);
  return open_node && open_node->cached_descriptor_count > 0;
}

runtime::Future<int> PageCache::start_eviction(fuse_ino_t node, std::uint64_t offset,
                                               std::uint64_t length,
                                               runtime::Callback on_finished) {
  // Fails only if the kernel has no such inode, and therefore no pages.
  const auto invalidate_pages = [=, this] {
    return fuse_lowlevel_notify_inval_inode(&session_, node, static_cast<off_t>(offset),
                                            static_cast<off_t>(length));
  };
  return workers_.start(invalidate_pages, std::move(on_finished));
}

Task<void> PageCache::evict(ObjectId file, std::uint64_t offset, std::uint64_t length) {
  for (const fuse_ino_t node : list_open_nodes(file)) {
    if (may_have_pages(node)) co_await start_eviction(node, offset, length);
  }
}

Task<void> PageCache::evict(ObjectId file) {
  for (const fuse_ino_t node : list_open_nodes(file)) {
    if (!may_have_pages(node)) continue;
    const std::shared_ptr<OpenNode> open_node = find_node(node);
    const std::uint64_t earlier_count = open_node->started_eviction_count;
    const FifoMutex::Guard guard = co_await open_node->eviction_mutex.lock();
    if (open_node->finished_eviction_number > earlier_count) continue;
    const std::uint64_t number = ++open_node->started_eviction_count;
    co_await start_eviction(node);
    open_node->finished_eviction_number = number;
  }
}

std::shared_ptr<PageCache::OpenNode> PageCache::find_node(fuse_ino_t node) const {
  const auto entry = open_nodes_.find(node);
  return entry != open_nodes_.end() ? entry->second : nullptr;
}

void PageCache::limit_baseline_memory() {
  if (baseline_bytes_ <= get_max_baseline_bytes() || is_evicting_baselines_) return;
  is_evicting_baselines_ = true;
  const auto [node, open_node] = *std::ranges::max_element(
      open_nodes_, {}, [](const auto& entry) { return entry.second->baselines.get_byte_count(); });
  const auto drop_baselines = [this, open_node,
                               generation = open_node->baselines.start_eviction()] {
    baseline_bytes_ -= open_node->baselines.get_byte_count();
    open_node->baselines.finish_eviction(generation);
    baseline_bytes_ += open_node->baselines.get_byte_count();
    is_evicting_baselines_ = false;
  };
  std::ignore = start_eviction(node, /*offset=*/0, /*length=*/0, drop_baselines);
}

}  // namespace tetherfs::mount
