#pragma once

#include <algorithm>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "client/size_watch.h"
#include "runtime/fifo_mutex.h"
#include "runtime/threads/notifier.h"
#include "vfs/kernel_size.h"
#include "vfs/page_baselines.h"
#include "vfs/write_back_limiter.h"

namespace tetherfs::vfs {

// The page indexes from `begin` up to, but not including, `end`.
struct PageRange {
  [[nodiscard]] bool overlaps(PageRange other) const {
    return begin < other.end && other.begin < end;
  }

  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// A READ that is not yet answered, and whose pages the kernel keeps locked.
struct PendingRead {
  PageRange pages;
  bool is_outdated = false;  // A write through the page cache has overtaken it.
};

struct Refill {
  std::uint64_t fill_count = 0;  // Inode::fill_count before the reply.
  runtime::MonotonicTime
      unlock_time{};  // Until which a caller that /proc does not show may lock the page.
};

// The content with which a program has started.
struct ProgramCopy {
  ObjectId file{};
  std::uint64_t content_version = 0;
  std::string bytes{};
};
using ProgramCopyPointer = std::shared_ptr<const ProgramCopy>;

struct PageInode;

// The daemon's record of one of the kernel's inodes of a regular file. Only this directory uses it.
// Each group of fields names the file that changes it.
struct Inode {
  Inode(runtime::EventLoop& loop, NodeId node_id, const Attributes& attributes,
        std::uint64_t page_bytes)
      : node(node_id),
        file(attributes.id),
        size(attributes.size),
        changed(loop),
        program_mutex(loop),
        size_mutex(loop),
        eviction_mutex(loop),
        write_back_limiter(loop),
        baselines(page_bytes) {}

  // Returns whether a READ that is not yet answered keeps one of the pages locked.
  [[nodiscard]] bool has_page_read(PageRange pages) const {
    return std::ranges::any_of(page_reads,
                               [=](const PendingRead& read) { return read.pages.overlaps(pages); });
  }
  [[nodiscard]] bool has_page_read(std::uint64_t index) const {
    return has_page_read(PageRange{index, index + 1});
  }

  const NodeId node;
  const ObjectId file;
  KernelSize size;
  // Notified when a reply is confirmed, a truncation arrives, a READ arrives or ends, or an
  // eviction ends.
  runtime::Notifier changed;
  std::string_view failure_reason;  // A string literal.

  // open_file
  std::uint32_t descriptor_count = 0;
  std::uint32_t writable_descriptor_count = 0;
  std::uint32_t mappable_descriptor_count = 0;  // Those that can modify pages.
  std::uint32_t cached_descriptor_count = 0;    // Without direct I/O, unless the file was sealed.
  std::uint32_t unsealed_descriptor_count = 0;
  std::uint32_t readable_descriptor_count = 0;  // Unless the file was sealed, or is executed.
  runtime::MonotonicTime open_time{};           // Of the latest descriptor.
  bool is_forgotten = false;                    // A CREATE holds the only descriptor.

  // pages/page_users. Null unless its descriptors pass through.
  std::shared_ptr<PageInode> page_inode;

  // running_programs
  std::uint32_t program_descriptor_count = 0;
  std::optional<std::uint64_t> program_version;  // The content version at their execve(2).
  ProgramCopyPointer program_copy;               // Of that version.
  runtime::FifoMutex program_mutex;
  bool is_overwrite_logged = false;

  // reply_barrier
  bool is_lock_barrier_running = false;
  std::uint64_t failed_lock_barrier_count = 0;

  // resize. The mutex orders the changes of the size. Its holder waits for no READ.
  runtime::FifoMutex size_mutex;
  std::uint64_t query_count = 0;
  std::uint64_t applied_query_number = 0;
  std::uint64_t cached_write_end_offset = 0;    // Of such writes since the last query began.
  std::weak_ptr<client::SizeLease> size_lease;  // That of the last query_size.
  bool is_lowering = false;
  bool is_synchronizing_in_background = false;

  // size_watching
  std::unique_ptr<client::SizeWatch> reader_watch;
  std::unique_ptr<client::SizeWatch> size_watch;
  std::uint64_t watched_version = 0;  // The content version that `reader_watch` has last reported.
  bool needs_size_poll = false;       // Its size or pages may be old, and no watch will tell.
  // The reply to a truncation cannot be prepared yet, and may wait for another mount's watch.
  bool is_awaiting_truncation = false;
  bool has_deferred_change = false;  // A watch has meanwhile acknowledged one without a resize.
  bool had_size_watch = false;       // In a predecessor.

  // attributes
  bool is_truncating = false;  // The kernel then writes no page back and accepts no GETATTR reply.
  bool has_capability_read = false;  // Since the last SETATTR, WRITE or FALLOCATE.
  runtime::MonotonicTime capability_read_time{};
  bool is_size_refreshed = false;  // By that read.

  // padding
  std::set<std::uint64_t> padded_pages;  // Indexes. Such a page may be gone and still referenced.
  std::uint64_t held_page_count = 0;     // The READs of that many first pages get no padding.
  std::uint64_t drain_count = 0;
  bool is_extending_through_pages = false;
  std::uint64_t extension_end_offset = 0;  // No READ that begins below it then gets padding.
  // Each thread may take a reference to a padded page until its descriptor is released. That is
  // only compared, and null after a takeover. The value is `reader_count` at its last reply.
  std::map<std::pair<ThreadId, const OpenFile*>, std::uint64_t> readers;
  std::uint64_t reader_count = 0;
  bool has_unobservable_reader = false;
  std::list<PageRange> forced_evictions;  // Those in progress.
  // When the last one ended that may have removed a padded page.
  std::optional<runtime::MonotonicTime> padding_detach_time;

  // cached_writes. The pages that READs have filled since the last upcall under the inode's lock.
  std::map<std::uint64_t, Refill> refills;
  PageRange unbuffered_write_pages;  // Of a WRITE that has arrived, and has not reached the client.

  // writes
  bool is_writing = false;  // A WRITE whose caller holds the inode's lock is unanswered.
  bool is_writing_through_pages = false;
  bool is_appending_beyond_end = false;    // No cached read(2) of the last page may start.
  std::uint64_t awaited_reader_count = 0;  // `reader_count` at the last such append.

  // reads
  std::list<PendingRead> page_reads;
  bool is_read = false;  // Through any descriptor, since there was none.

  // revalidation. The value of `fill_count` before the last eviction during an outage.
  std::optional<std::uint64_t> evicted_fill_count;
  std::uint64_t lock_grant_count = 0;  // That of Services before the last refresh of the size.
  std::uint64_t change_count = 0;      // Of other clients, and through aliases.
  std::uint64_t revalidated_change_count = 0;  // Its value before the last refresh for a lock.

  // page_cache
  bool may_have_pages = false;
  bool has_grown = false;  // By another client, since the last eviction of all pages.
  std::uint64_t fill_count = 0;
  // A content version than which no cached page is older, apart from this client's own changes.
  std::optional<std::uint64_t> page_version;
  std::uint64_t version_reset_count = 0;
  runtime::FifoMutex eviction_mutex;
  std::uint64_t started_eviction_count = 0;
  std::uint64_t finished_eviction_number = 0;
  std::uint64_t write_back_count = 0;
  std::set<std::uint64_t> running_write_backs;  // The values of that count before their arrival.
  WriteBackLimiter write_back_limiter;
  PageBaselines baselines;  // Empty without a descriptor that can modify pages.
};

using InodePointer = std::shared_ptr<Inode>;

}  // namespace tetherfs::vfs
