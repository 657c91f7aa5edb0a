#pragma once

#include <unistd.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include "mount/data/fifo_mutex.h"
#include "mount/data/page_baselines.h"
#include "mount/data/page_versions.h"
#include "mount/data/worker_pool.h"
#include "mount/node_table.h"
#include "mount/threads/thread_progress.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

// Tracks and controls what the kernel caches of files' bytes. See journal/kernel-page-cache.md.
class PageCache {
 public:
  PageCache(runtime::EventLoop& loop, client::ExtendedClient& client, fuse_session& session,
            const NodeTable& nodes, WorkerPool& workers)
      : loop_(loop), session_(session), nodes_(nodes), workers_(workers), versions_(client) {}

  // With direct mmap, the kernel permits MAP_SHARED on a descriptor with direct I/O.
  void enable_direct_mmap() { has_direct_mmap_ = true; }
  [[nodiscard]] bool has_direct_mmap() const { return has_direct_mmap_; }

  // Descriptors. Each can fill pages, a write-only one through posix_fadvise(2).

  void add_descriptor(fuse_ino_t node, bool can_modify_pages, bool uses_direct_io,
                      bool keeps_pages);
  void remove_descriptor(fuse_ino_t node, bool can_modify_pages, bool uses_direct_io);
  [[nodiscard]] std::vector<fuse_ino_t> list_open_nodes(ObjectId file) const;
  // Returns the open nodes whose latest open was before `time`.
  [[nodiscard]] std::vector<fuse_ino_t> list_nodes_opened_before(runtime::MonotonicTime time) const;
  [[nodiscard]] bool has_open_nodes() const { return !open_nodes_.empty(); }
  [[nodiscard]] ObjectId get_file(fuse_ino_t node) const { return nodes_.get_object(node); }
  [[nodiscard]] bool is_open(fuse_ino_t node) const { return open_nodes_.contains(node); }

  // Returns whether a descriptor that `thread` opens with `flags` can do without direct I/O.
  [[nodiscard]] bool can_cache_reads(const Attributes& file, int flags, pid_t thread) const;

  // Versions

  [[nodiscard]] PageVersions& get_versions() { return versions_; }
  // Await this during an open. Makes `file` the version of its pages if only metadata has changed.
  Task<void> revalidate(Attributes file);

  // Page content. Each requires a descriptor of `node`.

  // Call before and after reading `data` for a READ upcall of `length` bytes that fills pages.
  void start_read(fuse_ino_t node);
  void finish_read(fuse_ino_t node, std::uint64_t offset, std::size_t length,
                   std::string_view data);
  // Keep the result during each READ or WRITE for which the kernel locks pages.
  [[nodiscard]] auto track_page_upcall(fuse_ino_t node) {
    const std::shared_ptr<OpenNode> open_node = open_nodes_.at(node);
    ++open_node->page_upcall_count;
    return absl::Cleanup([open_node] { --open_node->page_upcall_count; });
  }
  // Call when the kernel writes pages back. Returns the bytes that `data` replaced in them.
  std::string exchange_baseline(fuse_ino_t node, std::uint64_t offset, std::string_view data);
  // Call for a write(2) through the page cache.
  void record_cached_write(fuse_ino_t node, std::uint64_t offset, std::string_view data);

  [[nodiscard]] bool may_have_modified_pages() const { return baseline_bytes_ > 0; }
  // Each is false for a node without a descriptor.
  [[nodiscard]] bool may_have_pages(fuse_ino_t node) const;
  [[nodiscard]] bool may_be_modified(fuse_ino_t node) const;
  [[nodiscard]] bool may_be_modified(fuse_ino_t node, std::uint64_t offset,
                                     std::uint64_t length) const;
  [[nodiscard]] bool has_page_upcalls(fuse_ino_t node) const;
  [[nodiscard]] bool has_cached_descriptor(fuse_ino_t node) const;

  // Eviction makes the kernel write back and drop the pages of a range. A `length` of 0 extends to
  // the end. It waits for the READ and WRITE upcalls on those pages, and with a modified page for a
  // truncating SETATTR.

  // `on_finished` runs even if the result is not awaited.
  runtime::Future<int> start_eviction(fuse_ino_t node, std::uint64_t offset = 0,
                                      std::uint64_t length = 0,
                                      runtime::Callback on_finished = nullptr);
  // Each covers the nodes of `file` that have a descriptor.
  Task<void> evict(ObjectId file, std::uint64_t offset, std::uint64_t length);
  Task<void> evict(ObjectId file);

 private:
  // Exists while the node has a descriptor.
  struct OpenNode {
    // Concurrent callers of evict(file), one per descriptor for a lock, share an eviction.
    FifoMutex eviction_mutex;
    std::uint64_t started_eviction_count = 0;
    std::uint64_t finished_eviction_number = 0;
    std::uint64_t descriptor_count = 0;
    std::uint64_t writer_count = 0;
    std::uint64_t cached_descriptor_count = 0;
    std::uint64_t page_upcall_count = 0;
    runtime::MonotonicTime open_time{};
    bool may_have_pages = false;
    PageBaselines baselines{static_cast<std::size_t>(getpagesize())};  // Only with writers.
  };

  [[nodiscard]] std::shared_ptr<OpenNode> find_node(fuse_ino_t node) const;
  void limit_baseline_memory();

  runtime::EventLoop& loop_;
  fuse_session& session_;
  const NodeTable& nodes_;
  WorkerPool& workers_;
  const bool has_own_proc_ = has_own_proc_file_system();
  bool has_direct_mmap_ = false;
  absl::flat_hash_map<fuse_ino_t, std::shared_ptr<OpenNode>> open_nodes_;
  PageVersions versions_;
  std::size_t baseline_bytes_ = 0;
  bool is_evicting_baselines_ = false;
};

}  // namespace tetherfs::mount
