#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <asio/thread_pool.hpp>

#include "client/notifier.h"
#include "mount/fuse.h"
#include "mount/node_table.h"
#include "runtime/event_loop.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

// Tracks and controls what the kernel caches of files' bytes.
class PageCache {
 public:
  // Registers a direct write until the pages of its range are evicted. A page with the bytes
  // from before the write may be modified until then, and the kernel then writes those bytes back.
  class DirectWrite {
   public:
    // `offset` is empty for an append, until set_offset.
    DirectWrite(PageCache& cache, ObjectId file, std::optional<std::uint64_t> offset,
                std::string data);
    DirectWrite(const DirectWrite&) = delete;
    DirectWrite& operator=(const DirectWrite&) = delete;
    ~DirectWrite();

    [[nodiscard]] bool has_offset() const { return offset_.has_value(); }
    void set_offset(std::uint64_t offset);

    // Copies the bytes that overlap `pages`, which start at `offset`.
    void copy_to(std::string& pages, std::uint64_t offset) const;

   private:
    PageCache& cache_;
    std::optional<std::uint64_t> offset_;
    const std::string data_;
    const std::multimap<ObjectId, const DirectWrite*>::iterator registration_;
  };

  PageCache(runtime::EventLoop& loop, fuse_session& session, const NodeTable& nodes)
      : loop_(loop), session_(session), nodes_(nodes) {}

  // With direct mmap, the kernel permits MAP_SHARED on a descriptor with direct I/O.
  void enable_direct_mmap() { has_direct_mmap_ = true; }
  [[nodiscard]] bool has_direct_mmap() const { return has_direct_mmap_; }

  // Count the descriptors that read `file` through the cache, or may map it.
  void add_reader(ObjectId file) { ++reader_counts_[file]; }
  void remove_reader(ObjectId file);
  [[nodiscard]] bool has_readers(ObjectId file) const { return reader_counts_.contains(file); }
  // Count those of them that are writable, and so may have a mapping with modified pages.
  void add_writer(ObjectId file) { ++writer_counts_[file]; }
  void remove_writer(ObjectId file);
  [[nodiscard]] bool has_writers(ObjectId file) const { return writer_counts_.contains(file); }

  // Waits until each DirectWrite of `file` has an offset.
  Task<void> wait_for_appends(ObjectId file);
  // Call after wait_for_appends for `pages` that the kernel writes back. Adds the bytes of each
  // DirectWrite.
  void apply_direct_writes(ObjectId file, std::string& pages, std::uint64_t offset) const;

  // Records that no page of the primary node of `file` is older than `change_time`. The record may
  // be forgotten.
  void set_version(ObjectId file, Timestamp change_time);
  void clear_version(ObjectId file) { versions_.erase(file); }
  [[nodiscard]] bool has_version(ObjectId file, Timestamp change_time) const;

  // Makes the kernel write back and drop the pages of a range, and forget the file's attributes, in
  // each of its nodes. A `length` of 0 extends to the end. The kernel sends upcalls meanwhile, and
  // waits for any READ or WRITE upcall on those pages, so the handler of such an upcall must not
  // await this.
  Task<void> evict(ObjectId file, std::uint64_t offset = 0, std::uint64_t length = 0);
  [[nodiscard]] bool is_evicting(ObjectId file) const { return eviction_counts_.contains(file); }
  // Await this before upcalls stop being answered, or the destructor may never return.
  Task<void> wait_for_evictions();

 private:
  static constexpr std::size_t kThreadCount = 8;

  runtime::EventLoop& loop_;
  fuse_session& session_;
  const NodeTable& nodes_;
  bool has_direct_mmap_ = false;
  absl::flat_hash_map<ObjectId, std::uint64_t> reader_counts_;
  absl::flat_hash_map<ObjectId, std::uint64_t> writer_counts_;
  absl::flat_hash_map<ObjectId, std::uint64_t> eviction_counts_;
  absl::flat_hash_map<ObjectId, Timestamp> versions_;
  std::multimap<ObjectId, const DirectWrite*> direct_writes_;
  client::Notifier append_finished_{loop_};
  client::Notifier eviction_finished_{loop_};
  asio::thread_pool threads_{kThreadCount};  // An eviction blocks its thread.
};

}  // namespace tetherfs::mount
