#include "mount/page_cache.h"

#include <variant>

#include <asio/post.hpp>

#include "base/ids.h"
#include "runtime/future.h"

namespace tetherfs::mount {
namespace {

constexpr std::size_t kMaxVersionCount = 100'000;

void decrement_count(absl::flat_hash_map<ObjectId, std::uint64_t>& counts, ObjectId file) {
  if (--counts[file] == 0) counts.erase(file);
}

}  // namespace

void PageCache::remove_reader(ObjectId file) { decrement_count(reader_counts_, file); }

void PageCache::remove_writer(ObjectId file) { decrement_count(writer_counts_, file); }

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
  asio::post(threads_, [=, this] {
    // Fails only if the kernel has no such inode, and therefore no pages.
    fuse_lowlevel_notify_inval_inode(&session_, to_underlying(file), static_cast<off_t>(offset),
                                     static_cast<off_t>(length));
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
