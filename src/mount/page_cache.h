#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>
#include <asio/thread_pool.hpp>

#include "client/notifier.h"
#include "mount/fuse.h"
#include "runtime/event_loop.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

// Tracks and controls what the kernel caches of files' bytes.
class PageCache {
 public:
  PageCache(runtime::EventLoop& loop, fuse_session& session) : loop_(loop), session_(session) {}

  // Count the descriptors that read `file` through the cache.
  void add_reader(ObjectId file) { ++reader_counts_[file]; }
  void remove_reader(ObjectId file);
  [[nodiscard]] bool has_readers(ObjectId file) const { return reader_counts_.contains(file); }
  // Count those of them that are writable, and so may have a mapping with modified pages.
  void add_writer(ObjectId file) { ++writer_counts_[file]; }
  void remove_writer(ObjectId file);
  [[nodiscard]] bool has_writers(ObjectId file) const { return writer_counts_.contains(file); }

  // Records that no page of `file` is older than `change_time`. The record may be forgotten.
  void set_version(ObjectId file, Timestamp change_time);
  void clear_version(ObjectId file) { versions_.erase(file); }
  [[nodiscard]] bool has_version(ObjectId file, Timestamp change_time) const;

  // Makes the kernel write back and drop the pages of a range, and forget the file's attributes. A
  // `length` of 0 extends to the end. The kernel sends upcalls meanwhile, and waits for any READ or
  // WRITE upcall on those pages, so the handler of such an upcall must not await this.
  Task<void> evict(ObjectId file, std::uint64_t offset = 0, std::uint64_t length = 0);
  [[nodiscard]] bool is_evicting(ObjectId file) const { return eviction_counts_.contains(file); }
  // Await this before upcalls stop being answered, or the destructor may never return.
  Task<void> wait_for_evictions();

 private:
  static constexpr std::size_t kThreadCount = 8;

  runtime::EventLoop& loop_;
  fuse_session& session_;
  absl::flat_hash_map<ObjectId, std::uint64_t> reader_counts_;
  absl::flat_hash_map<ObjectId, std::uint64_t> writer_counts_;
  absl::flat_hash_map<ObjectId, std::uint64_t> eviction_counts_;
  absl::flat_hash_map<ObjectId, Timestamp> versions_;
  client::Notifier eviction_finished_{loop_};
  asio::thread_pool threads_{kThreadCount};  // An eviction blocks its thread.
};

}  // namespace tetherfs::mount
