#pragma once

#include <unistd.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "client/notifier.h"
#include "mount/data/page_baselines.h"
#include "mount/data/page_evictor.h"
#include "mount/data/page_versions.h"
#include "mount/data/size_bounds.h"
#include "mount/node_table.h"
#include "mount/threads/thread_progress.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

// Tracks and controls what the kernel caches of files' bytes. See journal/kernel-page-cache.md.
//
// An eviction waits for the READ and WRITE upcalls on its pages and for a truncating SETATTR, so
// the handlers of those must not await any Task of this class but prepare_extension.
class PageCache {
 public:
  PageCache(runtime::EventLoop& loop, client::ExtendedClient& client, fuse_session& session,
            const NodeTable& nodes)
      : loop_(loop), client_(client), nodes_(nodes), versions_(client), evictor_(loop, session) {}

  // With direct mmap, the kernel permits MAP_SHARED on a descriptor with direct I/O.
  void enable_direct_mmap() { has_direct_mmap_ = true; }
  [[nodiscard]] bool has_direct_mmap() const { return has_direct_mmap_; }

  // Descriptors

  // Count those that read `file` through the cache, or may map it.
  void add_descriptor(const Attributes& file, bool is_writable, bool keeps_pages);
  void remove_descriptor(ObjectId file, bool is_writable);

  // Returns whether a descriptor that `thread` opens with `flags` can do without direct I/O. A
  // cached read(2) that overlaps a growth of `file` can copy the padding of its last page.
  [[nodiscard]] bool can_cache_reads(const Attributes& file, int flags, pid_t thread) const;

  // Versions

  [[nodiscard]] PageVersions& get_versions() { return versions_; }
  // Await this during an open. Makes `file` the version of its pages if only metadata has changed.
  Task<void> revalidate(Attributes file);

  // Page content. Each requires a descriptor of `file`.

  // Call before and after reading `data` for a READ upcall of `length` bytes that fills pages.
  void start_read(ObjectId file);
  void finish_read(ObjectId file, std::uint64_t offset, std::size_t length, std::string_view data);
  // Call when the kernel writes pages back. Returns the bytes that `data` replaced in them.
  std::string exchange_baseline(ObjectId file, std::uint64_t offset, std::string_view data);
  // Call for a write(2) through the page cache.
  void record_cached_write(ObjectId file, std::uint64_t offset, std::string_view data);

  // Sizes. The kernel pads a file's last page with zeros, and raises the size before it drops that
  // page, if it drops it at all. Readers would get the padding in place of data.

  [[nodiscard]] bool is_open_with_other_size(const Attributes& file) {
    const CachedFile* cached = find_file(file.id);
    return cached != nullptr && cached->padding_offset != file.size;
  }
  // Call for a GETATTR with a descriptor, which precedes every read(2) that reaches the padding.
  void record_reader(ObjectId file, pid_t thread);
  // Call for all attributes in a reply. If the result is false, await prepare_attributes first.
  [[nodiscard]] bool try_prepare_attributes(const Attributes& file);
  Task<void> prepare_attributes(Attributes file);
  // Replaces both for a truncating SETATTR. The kernel drops all pages after the reply.
  void record_truncation(const Attributes& file);
  // Await this before record_truncation. Evicts the padding below the new size of `file`.
  Task<void> prepare_extension(Attributes file);
  // Call with attributes that the client has just returned. A held reply with older ones then
  // cannot restore the size from before a truncation.
  void record_attributes(const Attributes& file);
  // Await this after a direct write or an fallocate up to `end_offset`, before the reply.
  Task<void> prepare_growth(ObjectId file, std::uint64_t end_offset);
  // Returns the largest size that the kernel may have, or get from a reply that is being prepared.
  [[nodiscard]] std::uint64_t get_max_size(ObjectId file);
  // Raises the kernel's size to that of `file` without a reply.
  Task<void> raise_size(Attributes file);
  [[nodiscard]] SizeBounds& get_size_bounds() { return size_bounds_; }
  // Await this before the reply to a GETATTR with a descriptor. read(2) and lseek(2) use the
  // kernel's size, which must reach `file.size` even if the kernel discards the reply.
  Task<void> ensure_min_size(Attributes file);
  // Returns whether newer attributes than `file` had a smaller size.
  [[nodiscard]] bool was_truncated_after(const Attributes& file) {
    return limit_outdated_size(file) < file.size && !client_.has_buffered_writes(file.id);
  }

  // Eviction

  // Makes the kernel write back and drop the pages of a range, if `file` has a descriptor. A
  // `length` of 0 extends to the end.
  Task<void> evict(ObjectId file, std::uint64_t offset = 0, std::uint64_t length = 0);
  [[nodiscard]] bool is_evicting(ObjectId file) const;
  // Await this before upcalls stop being answered, or the destructor may never return.
  Task<void> wait_for_evictions();

 private:
  enum class SizeSource : std::uint8_t { kAttributes, kWrite };

  // Exists while the file has a descriptor or an eviction.
  struct CachedFile {
    std::uint64_t descriptor_count = 0;
    std::uint64_t writer_count = 0;
    std::uint64_t eviction_count = 0;
    bool may_have_pages = false;
    // Unless `is_growing`, no page has padding below this offset.
    std::uint64_t padding_offset = 0;
    bool may_have_padding = false;
    bool is_growing = false;               // An eviction of the padding is running.
    SharedSize growth_size;                // The `min_size` of that eviction.
    std::uint64_t old_padding_offset = 0;  // The `padding_offset` before that eviction.
    std::uint64_t max_waiting_size = 0;    // Of the replies that have waited for that eviction.
    // From record_attributes.
    Timestamp newest_change_time = Timestamp::min();
    std::uint64_t newest_size = 0;
    std::vector<pid_t> reader_threads;
    PageBaselines baselines{static_cast<std::size_t>(getpagesize())};  // Only with writers.
  };

  [[nodiscard]] CachedFile* find_file(ObjectId file);
  void erase_if_unused(ObjectId file);
  // Returns `file.size`, or the size in newer attributes if that is smaller.
  [[nodiscard]] std::uint64_t limit_outdated_size(const Attributes& file);
  // Returns whether the kernel may set the size of `file` to `size` without evict_padding.
  [[nodiscard]] bool try_set_size(ObjectId file, std::uint64_t size, SizeSource source);
  Task<void> evict_padding(Attributes file, SizeSource source);
  // Evicts the pages from `offset`. Requires a CachedFile for `file` that is not `is_growing`.
  runtime::Future<bool> start_growth(ObjectId file, std::uint64_t offset, std::uint64_t size,
                                     SizeSource source);
  void limit_baseline_memory();
  // `on_finished` runs even if the result is not awaited.
  runtime::Future<bool> start_eviction(ObjectId file, Eviction eviction,
                                       runtime::Callback on_finished = nullptr);

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  const NodeTable& nodes_;
  const bool has_own_proc_ = has_own_proc_file_system();
  bool has_direct_mmap_ = false;
  absl::node_hash_map<ObjectId, CachedFile> files_;
  PageVersions versions_;
  SizeBounds size_bounds_{nodes_};
  std::size_t baseline_bytes_ = 0;
  bool is_evicting_baselines_ = false;
  std::uint64_t eviction_count_ = 0;
  client::Notifier eviction_finished_{loop_};
  PageEvictor evictor_;
};

}  // namespace tetherfs::mount
