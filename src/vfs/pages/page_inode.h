#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "client/extended_file.h"
#include "runtime/state/saved_table.h"
#include "vfs/inode.h"
#include "vfs/pages/page_files.h"
#include "vfs/pages/page_kernel.h"

namespace tetherfs::vfs {

// The daemon's record of the inode that holds one file's pages on the page connection. Each group
// of fields names the file that changes it.
//
// While it is used, every descriptor of the file on the mount passes through to it, because the
// kernel permits no mixture. Writable ones still send their reads and writes as upcalls of the
// mount, but all mappings share its pages.
struct PageInode {
  // One of the mount. The kernel releases it at its close, although a mapping may remain. The
  // daemon then keeps it for its watch, its fence and its write-backs.
  struct Descriptor {
    OpenFile* file = nullptr;
    runtime::Callback on_unused{};  // Set once the kernel has released it.
  };
  // An open file on the page connection: the backing file of a descriptor and of its mappings.
  struct Handle {
    bool is_writable = false;
    bool is_readable = true;
    std::shared_ptr<client::ExtendedFile> reader{};  // Each prefetches for its own stream.
  };
  struct PageContent {
    std::uint64_t offset = 0;
    std::string bytes;
  };

  PageInode(runtime::EventLoop& loop, NodeId node_id, ObjectId file_id, std::uint64_t page_bytes)
      : node(node_id),
        file(file_id),
        changed(loop),
        update_mutex(loop),
        size_mutex(loop),
        write_back_limiter(loop),
        baselines(page_bytes) {}

  [[nodiscard]] bool is_used() const { return reader != nullptr; }
  [[nodiscard]] bool has_size(std::uint64_t file_size) const {
    return size == file_size && is_size_known && !size_mutex.is_locked();
  }
  // The next synchronization then evicts the pages.
  void reset_version() {
    version.reset();
    ++version_reset_count;
  }

  const NodeId node;
  const ObjectId file;
  // Notified when a READ arrives, and when a write-back, an eviction or a resize ends.
  runtime::Notifier changed;

  // page_users
  int backing_id = 0;
  std::shared_ptr<client::ExtendedFile> reader;  // Null unless it is used.
  Credentials credentials;                       // Of the latest readable descriptor.
  std::vector<Descriptor> descriptors;           // In the order of their opens.
  std::map<std::uint64_t, Handle> handles;
  OpenFile* writer = nullptr;      // The latest descriptor that can modify pages.
  bool has_all_baselines = false;  // No page is cached from before there was a `writer`.
  std::optional<std::uint64_t> non_program_version;  // A content version. See may_be_program.
  std::optional<std::list<NodeId>::iterator> unused_position;

  // page_updates. The first mutex orders all updates. The second orders the changes of i_size, and
  // a READ may take it.
  runtime::FifoMutex update_mutex;
  runtime::FifoMutex size_mutex;
  // At least i_size, and equal to it if `is_size_known` and nothing holds `size_mutex`.
  std::uint64_t size = 0;
  bool is_size_known = true;
  // A content version than which no cached page is older.
  std::optional<std::uint64_t> version;
  std::uint64_t version_reset_count = 0;
  bool is_awaiting_pages = false;  // The holder of `size_mutex` may wait for a READ.
  bool is_growing = false;
  std::uint64_t lowering_count = 0;
  std::optional<std::uint64_t> lowered_size;  // Of the lowering in progress.
  std::optional<PageContent> last_page;       // While its content is being installed.
  std::size_t detachment_count = 0;           // Of running evictions that include the last page.
  std::optional<runtime::MonotonicTime> detachment_time;  // When the last one ended.

  // page_upcalls
  std::list<PendingRead> reads;
  bool may_have_pages = false;
  bool may_have_pages_beyond_end = false;
  std::size_t write_back_count = 0;  // Of those in progress.
  WriteBackLimiter write_back_limiter;
  PageBaselines baselines;  // Empty without a `writer`.
};

using PageInodePointer = std::shared_ptr<PageInode>;

// The page inodes of one mount.
struct PageTable {
  // Returns null unless `file` has a used one.
  [[nodiscard]] PageInodePointer find_used_inode(ObjectId file) const {
    const auto entry = inodes_by_file.find(file);
    return entry != inodes_by_file.end() && entry->second->is_used() ? entry->second : nullptr;
  }
  [[nodiscard]] PageInodePointer find_inode(NodeId node) const {
    const auto entry = inodes.find(node);
    return entry != inodes.end() ? entry->second : nullptr;
  }

  PageKernel* kernel = nullptr;  // Null without a page connection.
  std::uint64_t min_file_bytes = 0;
  NodeId last_node = 1;
  std::map<NodeId, PageInodePointer> inodes;
  absl::flat_hash_map<ObjectId, PageInodePointer> inodes_by_file;
  std::list<NodeId> unused_nodes;  // The next to be removed is first.
  std::size_t baseline_bytes = 0;
  bool is_evicting_baselines = false;
  PageCounters counters;
  runtime::SavedTable saved_inodes;
};

}  // namespace tetherfs::vfs
