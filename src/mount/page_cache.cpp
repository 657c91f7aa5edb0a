#include "mount/page_cache.h"

#include <algorithm>
#include <utility>
#include <variant>

#include <asio/post.hpp>

#include "runtime/future.h"

namespace tetherfs::mount {
namespace {

constexpr std::size_t kMaxVersionCount = 100'000;

void decrement_count(absl::flat_hash_map<ObjectId, std::uint64_t>& counts, ObjectId file) {
  if (--counts[file] == 0) counts.erase(file);
}

}  // namespace

PageCache::DirectWrite::DirectWrite(PageCache& cache, ObjectId file,
                                    std::optional<std::uint64_t> offset, std::string data)
    : cache_(cache),
      offset_(offset),
      data_(std::move(data)),
      registration_(cache.direct_writes_.emplace(file, this)) {}

PageCache::DirectWrite::~DirectWrite() {
  cache_.direct_writes_.erase(registration_);
  if (!offset_) cache_.append_finished_.notify_all();
}

void PageCache::DirectWrite::set_offset(std::uint64_t offset) {
  offset_ = offset;
  cache_.append_finished_.notify_all();
}

void PageCache::DirectWrite::copy_to(std::string& pages, std::uint64_t offset) const {
  if (!offset_) return;
  const std::uint64_t start = std::max(offset, *offset_);
  const std::uint64_t end = std::min(offset + pages.size(), *offset_ + data_.size());
  if (start < end) data_.copy(&pages[start - offset], end - start, start - *offset_);
}

void PageCache::remove_reader(ObjectId file) { decrement_count(reader_counts_, file); }

void PageCache::remove_writer(ObjectId file) { decrement_count(writer_counts_, file); }

Task<void> PageCache::wait_for_appends(ObjectId file) {
  const auto has_offsets = [&] {
    const auto [begin, end] = direct_writes_.equal_range(file);
    return std::all_of(begin, end, [](const auto& write) { return write.second->has_offset(); });
  };
  while (!has_offsets()) co_await append_finished_.wait();
}

void PageCache::apply_direct_writes(ObjectId file, std::string& pages, std::uint64_t offset) const {
  for (auto [write, end] = direct_writes_.equal_range(file); write != end; ++write) {
    write->second->copy_to(pages, offset);
  }
}

void PageCache::set_version(ObjectId file, Timestamp change_time) {
  if (versions_.size() == kMaxVersionCount) versions_.clear();
  versions_[file] = change_time;
}

bool PageCache::has_version(ObjectId file, Timestamp change_time) const {
  const auto version = versions_.find(file);
  return version != versions_.end() && version->second == change_time;
}

Task<void> PageCache::evict(ObjectId file, std::uint64_t offset, std::uint64_t length) {
  const runtime::Promise<std::monostate> evicted(loop_);
  ++eviction_counts_[file];
  asio::post(threads_, [=, this, nodes = nodes_.list_nodes(file)] {
    for (const fuse_ino_t node : nodes) {
      // Fails only if the kernel has no such inode, and therefore no pages.
      fuse_lowlevel_notify_inval_inode(&session_, node, static_cast<off_t>(offset),
                                       static_cast<off_t>(length));
    }
    loop_.post([=, this] {
      decrement_count(eviction_counts_, file);
      eviction_finished_.notify_all();
      evicted.set_value({});
    });
  });
  co_await evicted.get_future();
}

Task<void> PageCache::wait_for_evictions() {
  while (!eviction_counts_.empty()) co_await eviction_finished_.wait();
}

}  // namespace tetherfs::mount
