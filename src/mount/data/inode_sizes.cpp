#include "mount/data/inode_sizes.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <list>
#include <tuple>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>

namespace tetherfs::mount {
namespace {

// During a truncation the kernel writes back no page, and during that or an fallocate it accepts
// no size from a reply. Their handlers must not wait longer for a thread that may need either.
constexpr std::chrono::seconds kResizeTimeout{2};
// A wait that lasts this long while an inode has no READ or WRITE of pages is for another file.
constexpr int kMaxIdlePollCount = 50;
constexpr std::chrono::milliseconds kLockTimeout{500};
// Each chown(2) and fallocate(2) that waits for its own lock takes this long.
constexpr std::chrono::milliseconds kSizeHistoryLockTimeout{20};
// From the kernel's read of the size for an append until the WRITE arrives.
constexpr std::chrono::seconds kMaxWriteDelay{2};
constexpr std::size_t kMaxSizeHistoryLength = 64;
constexpr std::chrono::microseconds kRetryInterval{200};
// Each further attempt needs a truncation by another client, or a discarded reply. A local
// truncation or fallocate discards all of them while it waits for the page of the READ, which then
// has to fail.
constexpr int kMaxReadAttempts = 200;
// Limits the delay of an append while READs of its file keep arriving.
constexpr int kMaxReaderPollCount = 50;
// Per inode and list. The least recent thread is forgotten.
constexpr std::size_t kMaxThreadCount = 256;
const Context kDaemonContext{.timeout = std::nullopt};

void add_thread(std::vector<pid_t>& threads, pid_t thread) {
  std::erase(threads, thread);
  if (threads.size() == kMaxThreadCount) threads.erase(threads.begin());
  threads.push_back(thread);
}

std::uint64_t round_up_to_page(std::uint64_t offset) { return offset + (-offset % getpagesize()); }

}  // namespace

struct InodeSizes::Inode {
  Inode(runtime::EventLoop& loop, fuse_ino_t node_id, std::uint64_t initial_size)
      : node(node_id), size(initial_size), mutex(loop), changed(loop) {}

  [[nodiscard]] bool is_exact() const { return min_size == max_size; }

  void set_size(std::uint64_t new_size) {
    if (!size_history.empty() && new_size != size) {
      if (size_history.size() == kMaxSizeHistoryLength) size_history.erase(size_history.begin());
      size_history.push_back(new_size);
    }
    size = new_size;
    min_size = std::min(min_size, size);
    max_size = std::max(max_size, size);
  }

  // Call once the lock holder has applied its reply.
  void confirm_locked_call() {
    if (locked_call != LockedCall::kNone) min_size = size;
    if (locked_call == LockedCall::kSetAttributes) max_size = size;
    locked_call = LockedCall::kNone;
  }

  // Call once the lock holder has released the lock.
  void finish_locked_call() {
    if (locked_call != LockedCall::kNone) std::erase(installers, lock_holder);
    confirm_locked_call();
    confirm_unobserved_replies(unobserved_reply_count);
  }

  void confirm_unobserved_replies(std::uint64_t count) {
    if (count <= confirmed_reply_count) return;
    confirmed_reply_count = count;
    changed.notify_all();
  }

  // Returns whether `data` may fill the pages of a READ. Cuts it to the size.
  bool try_fill_pages(std::uint64_t offset, std::uint32_t length, std::string& data,
                      bool may_end_at_size) {
    if (data.size() == length && offset + length <= min_size) return true;
    const std::uint64_t byte_count = std::clamp(size, offset, offset + length) - offset;
    if (!may_end_at_size || data.size() < byte_count) return false;
    data.resize(byte_count);
    padding_end_offset = std::max(padding_end_offset, offset + length);
    return true;
  }

  [[nodiscard]] bool has_held_read(std::uint64_t offset, std::uint64_t length) const {
    return std::ranges::any_of(held_reads, [=](const auto& range) {
      return range.first < offset + length && offset < range.second;
    });
  }

  fuse_ino_t node;
  std::uint64_t size;
  // The bounds of what the kernel has, or gets from a reply that has been sent.
  std::uint64_t min_size = size;
  std::uint64_t max_size = size;
  std::uint64_t padding_end_offset = 0;  // Pages may have padding from `size` up to this.
  bool has_deferred_eviction = false;    // Of a growth with `keeps_pages`.
  bool is_growing = false;
  bool is_truncating = false;
  runtime::MonotonicTime lowering_deadline = runtime::MonotonicTime::min();
  // Of the queries of synchronize: how many have started, and the last one that was applied.
  std::uint64_t query_count = 0;
  std::uint64_t applied_query_number = 0;
  // The last call under the kernel's lock of the inode, if it may be yet to apply its reply.
  LockedCall locked_call = LockedCall::kNone;
  pid_t lock_holder = 0;
  // The threads whose reply may change the size. Each then drops all pages beyond that size.
  std::vector<pid_t> installers;
  std::uint64_t added_installer_count = 0;
  // Of the replies to installers that /proc does not show: how many were sent, and how many are
  // known to be applied. Each such caller holds the kernel's lock of the inode until it has done
  // so.
  std::uint64_t unobserved_reply_count = 0;
  std::uint64_t confirmed_reply_count = 0;
  bool has_lock_barrier = false;
  // Of such callers that hold the lock of an alias instead. A rename may hold that lock while it
  // waits for this inode's, so the wait for them has a deadline.
  std::uint64_t alias_link_count = 0;
  runtime::MonotonicTime alias_link_deadline = runtime::MonotonicTime::min();
  std::vector<std::uint64_t> size_history;
  struct ReplacedSize {
    std::uint64_t size = 0;
    pid_t thread = 0;
    runtime::MonotonicTime time;
  };
  std::list<ReplacedSize> replaced_sizes;  // By synchronize, since the last write.
  // read(2) takes its pages before it reads the size, so these may have an evicted page.
  std::vector<pid_t> readers;
  // Of `readers`, each since its latest upcall, so that a starved one delays only one append.
  absl::flat_hash_map<pid_t, std::shared_ptr<ThreadProgress>> reader_progress;
  std::uint64_t page_read_count = 0;
  std::list<std::pair<std::uint64_t, std::uint64_t>> held_reads;  // Begin and end offsets.
  FifoMutex mutex;
  // An eviction or a lock barrier has ended, a reply is confirmed, a READ is held or a truncation
  // has begun.
  runtime::Notifier changed;
};

std::uint64_t InodeSizes::get_size(fuse_ino_t node) { return get_inode(node)->size; }

bool InodeSizes::may_have_had_size(fuse_ino_t node, std::uint64_t size, pid_t thread,
                                   runtime::MonotonicTime open_time) {
  const InodePointer inode = get_inode(node);
  const auto min_time = std::max(open_time, loop_.get_monotonic_time() - kMaxWriteDelay);
  // The writer has the kernel's lock of the inode, so the reply to a SETATTR has been applied.
  return size == inode->size ||
         (size == inode->max_size && inode->locked_call != LockedCall::kSetAttributes) ||
         std::ranges::any_of(inode->replaced_sizes, [&](const auto& replaced) {
           return replaced.size == size && replaced.thread != thread && replaced.time > min_time;
         });
}

void InodeSizes::clear_replaced_sizes(fuse_ino_t node) {
  if (contains(node)) get_inode(node)->replaced_sizes.clear();
}

Task<Result<void>> InodeSizes::synchronize(fuse_ino_t node, Attributes file, pid_t thread,
                                           runtime::MonotonicTime lock_deadline, bool keeps_pages) {
  const InodePointer inode = get_inode(node, file.size);
  record_return(node, thread);
  const auto is_synchronized = [&, earlier_query_count = inode->query_count] {
    return (inode->is_exact() && inode->size == file.size) ||
           inode->applied_query_number > earlier_query_count;
  };
  if (inode->has_deferred_eviction && !keeps_pages) {
    if (page_cache_.may_have_pages(node)) co_await page_cache_.start_eviction(node);
    inode->has_deferred_eviction = false;
  }
  if (!inode->mutex.is_locked() && is_synchronized()) co_return {};
  for (bool has_evicted = keeps_pages || !page_cache_.may_have_pages(node);;) {
    FifoMutex::Guard guard = co_await inode->mutex.lock();
    if (is_synchronized()) co_return {};
    if (inode->confirmed_reply_count < inode->unobserved_reply_count) {
      guard.reset();
      if (!co_await wait_for_unobserved_installer(inode, lock_deadline))
        co_return Error::kWouldBlock;
      continue;
    }
    // `file` may be older than the last change of the inode.
    const std::uint64_t query_number = ++inode->query_count;
    const auto current = co_await client_.get_attributes(kDaemonContext, file.id, Via::kDescriptor);
    if (!current) co_return current.error();
    const runtime::MonotonicTime now = loop_.get_monotonic_time();
    auto& replaced_sizes = inode->replaced_sizes;
    replaced_sizes.push_back({inode->size, thread, now});
    while (replaced_sizes.front().time < now - kMaxWriteDelay) replaced_sizes.pop_front();
    if (keeps_pages && current->size > inode->size) inode->has_deferred_eviction = true;
    Step step = Step::kDone;
    if (current->size < inode->max_size) step = co_await lower_size(inode, current->size, thread);
    if (current->size > inode->size && (!has_evicted || has_installers(*inode))) {
      guard.reset();
      // Another client may have replaced the whole content.
      if (!std::exchange(has_evicted, true)) co_await page_cache_.start_eviction(node);
      co_await wait_for_installers(inode);
      continue;
    }
    if (step != Step::kRetry && co_await raise_size(inode, current->size, guard)) {
      if (step == Step::kUnreachable) co_return Error::kUnavailable;
      inode->applied_query_number = query_number;
      co_return {};
    }
    guard.reset();
    co_await runtime::sleep_for(loop_, kRetryInterval);
  }
}

// A CREATE, or the LINK of an alias, can be answered meanwhile.
Task<Result<void>> InodeSizes::synchronize_under_lock(fuse_ino_t node, Attributes file,
                                                      pid_t thread) {
  while (true) {
    record_inode_lock(node);
    const auto status = co_await synchronize(node, file, thread, loop_.get_monotonic_time());
    clear_replaced_sizes(node);
    if (!status.has_error(Error::kWouldBlock)) co_return status;
  }
}

runtime::MonotonicTime InodeSizes::get_lock_deadline() const {
  return loop_.get_monotonic_time() + kLockTimeout;
}

Task<void> InodeSizes::start_size_history(fuse_ino_t node, ObjectId file, pid_t thread) {
  const InodePointer inode = get_inode(node);
  const auto current = co_await client_.get_attributes(kDaemonContext, file, Via::kDescriptor);
  Result<void> status;
  if (current && current->size != inode->size) {
    status = co_await synchronize(node, *current, thread,
                                  loop_.get_monotonic_time() + kSizeHistoryLockTimeout);
  }
  inode->size_history.clear();
  if (current && status) inode->size_history.push_back(inode->size);
}

bool InodeSizes::is_in_size_history(fuse_ino_t node, std::uint64_t size) {
  return std::ranges::count(get_inode(node)->size_history, size) > 0;
}

Task<void> InodeSizes::wait_for_lowering(fuse_ino_t node) {
  if (!inodes_.contains(node)) co_return;
  const InodePointer inode = get_inode(node);
  while (inode->size < inode->max_size && loop_.get_monotonic_time() < inode->lowering_deadline) {
    co_await runtime::sleep_for(loop_, kRetryInterval);
  }
}

std::uint64_t InodeSizes::prepare_lookup(fuse_ino_t node, std::uint64_t size, pid_t thread,
                                         bool is_own_thread) {
  const InodePointer inode = get_inode(node, size);
  // A SyscallThread repeats its call until the kernel accepts the reply.
  if (inode->is_growing || (inode->min_size < inode->size && !is_own_thread)) {
    control_.discard_replies(node);
  } else if (!inode->is_exact()) {
    add_installer(*inode, thread);
  }
  return inode->size;
}

void InodeSizes::prepare_status(fuse_ino_t node, std::uint64_t size, pid_t thread) {
  if (prepare_lookup(node, size, thread, /*is_own_thread=*/false) != size) {
    control_.discard_replies(node);
  }
}

Task<std::uint64_t> InodeSizes::prepare_mutation(fuse_ino_t node, std::uint64_t size, pid_t thread,
                                                 bool has_inode_lock) {
  // The kernel shows a new inode to no other caller before it has applied this reply.
  if (!inodes_.contains(node) && !can_observe(thread)) co_return get_inode(node, size)->size;
  const InodePointer locked_inode = get_inode(node, size);
  const FifoMutex::Guard guard = co_await locked_inode->mutex.lock();
  // The kernel may have forgotten the node of a CREATE meanwhile.
  const InodePointer inode = get_inode(node, size);
  if (has_inode_lock) {
    inode->finish_locked_call();
    set_lock_holder(*inode, thread, LockedCall::kSetAttributes);
  } else if (!can_observe(thread)) {
    ++inode->unobserved_reply_count;
  }
  if (!has_inode_lock || !inode->is_exact()) add_installer(*inode, thread);
  co_return inode->size;
}

void InodeSizes::record_link_reply(fuse_ino_t node, fuse_ino_t source_node, pid_t thread) {
  if (source_node == node || can_observe(thread) || !page_cache_.is_open(node)) return;
  const InodePointer inode = get_inode(node);
  ++inode->alias_link_count;
  inode->alias_link_deadline = loop_.get_monotonic_time() + kResizeTimeout;
  control_.start_lock_barrier(source_node, [inode] { --inode->alias_link_count; });
}

Task<Result<Attributes>> InodeSizes::run_truncation(fuse_ino_t node, std::uint64_t size,
                                                    pid_t thread,
                                                    Task<Result<Attributes>> truncation) {
  const InodePointer inode = get_inode(node);
  inode->finish_locked_call();
  record_return(node, thread);
  inode->is_truncating = true;
  const absl::Cleanup finish_truncation = [&] { inode->is_truncating = false; };
  inode->changed.notify_all();
  if (size > inode->size) {
    co_await wait_for_installers(inode, loop_.get_monotonic_time() + kResizeTimeout);
  }
  const FifoMutex::Guard guard = co_await inode->mutex.lock();
  const auto file = co_await truncation;
  if (!file) co_return file;
  if (file->size > inode->size) {
    co_await prepare_extension(inode, *file, guard);
  } else if (file->size < inode->max_size && page_cache_.may_have_pages(node)) {
    // See lower_size.
    inode->min_size = std::min(inode->min_size, file->size);
    inode->padding_end_offset = std::max(inode->padding_end_offset, round_up_to_page(file->size));
    if (!page_cache_.may_be_modified(node, file->size, 1)) {
      co_await evict_pages(inode, file->size, 1, loop_.get_monotonic_time() + kResizeTimeout);
    }
  }
  inode->set_size(file->size);
  inode->replaced_sizes.clear();
  set_lock_holder(*inode, thread, LockedCall::kSetAttributes);
  if (!inode->is_exact()) add_installer(*inode, thread);
  co_return file;
}

Task<void> InodeSizes::prepare_direct_write(fuse_ino_t node, std::uint64_t end_offset, pid_t thread,
                                            bool is_beyond_end) {
  const InodePointer inode = get_inode(node);
  // An earlier WRITE may be part of the same write(2).
  if (inode->locked_call != LockedCall::kWrite) inode->finish_locked_call();
  std::erase(inode->installers, thread);
  FifoMutex::Guard guard;
  if (is_beyond_end || inode->mutex.is_locked() || inode->padding_end_offset > inode->size) {
    guard = co_await inode->mutex.lock();
  }
  for (int poll_count = 0;; ++poll_count) {
    // The writer locks the pages of its range before it raises the size. Behind a held READ, it
    // would do so after lower_size, and expose the padding of that READ.
    bool has_reads = false;
    if (is_beyond_end && poll_count < kMaxReaderPollCount)
      has_reads = co_await has_cached_reads(inode);
    if (!has_reads && (end_offset <= inode->size || !has_installers(*inode))) break;
    guard.reset();
    if (has_reads) co_await runtime::sleep_for(loop_, kRetryInterval);
    co_await wait_for_installers(inode);
    guard = co_await inode->mutex.lock();
  }
  // Without padding, the writer may raise the size. read_pages does so first if it needs to.
  if (end_offset > inode->size && inode->padding_end_offset > inode->size) {
    co_await raise_size(inode, end_offset, guard);
  }
  // A GETATTR that waits for the mutex must lower the size before its caller sends a READ.
  if (is_beyond_end) inode->applied_query_number = 0;
  prepare_cached_write(node, end_offset, thread);
}

void InodeSizes::prepare_cached_write(fuse_ino_t node, std::uint64_t end_offset, pid_t thread) {
  const InodePointer inode = get_inode(node);
  if (inode->locked_call != LockedCall::kWrite) inode->finish_locked_call();
  inode->set_size(std::max(inode->size, end_offset));
  inode->replaced_sizes.clear();
  set_lock_holder(*inode, thread, LockedCall::kWrite);
}

Task<void> InodeSizes::prepare_allocation(fuse_ino_t node, int mode, std::uint64_t offset,
                                          std::uint64_t end_offset, pid_t thread) {
  const InodePointer inode = get_inode(node);
  inode->finish_locked_call();
  record_return(node, thread);
  const std::uint64_t min_size = (mode & FALLOC_FL_KEEP_SIZE) == 0 ? end_offset : 0;
  if (min_size > inode->size) {
    co_await wait_for_installers(inode, loop_.get_monotonic_time() + kResizeTimeout);
  }
  const FifoMutex::Guard guard = co_await inode->mutex.lock();
  if ((mode & ~FALLOC_FL_KEEP_SIZE) != 0 && page_cache_.may_have_pages(node)) {
    // The kernel would zero a part of these pages, which would then differ from their baselines.
    co_await evict_pages(inode, offset, 1);
    co_await evict_pages(inode, end_offset - 1, 1);
  }
  if (min_size > inode->size) co_await raise_size(inode, min_size, guard);
  set_lock_holder(*inode, thread, LockedCall::kWrite);
}

Task<Result<std::string>> InodeSizes::read_pages(fuse_ino_t node, ObjectId file,
                                                 std::uint64_t offset, std::uint32_t length,
                                                 pid_t thread, ReadFunction read) {
  const InodePointer inode = get_inode(node);
  record_reader(node, thread);
  ++inode->page_read_count;
  auto data = co_await read();
  if (!data || inode->try_fill_pages(offset, length, *data,
                                     inode->is_exact() && !inode->mutex.is_locked())) {
    co_return data;
  }
  const auto range = inode->held_reads.emplace(inode->held_reads.end(), offset, offset + length);
  const absl::Cleanup release_read = [&] { inode->held_reads.erase(range); };
  inode->changed.notify_all();
  FifoMutex::Guard guard = co_await inode->mutex.lock();
  for (int attempt = 0; attempt < kMaxReadAttempts;) {
    // Zeros after the end are right for a mapping, which an error would give SIGBUS.
    bool is_for_mapping = attempt >= kMaxReadAttempts / 2;
    if (is_for_mapping && page_cache_.has_cached_descriptor(node)) {
      is_for_mapping = co_await control_.is_in_page_fault(thread);
    }
    co_await raise_size(inode, inode->size, guard);
    data = co_await read();
    if (!data ||
        inode->try_fill_pages(offset, length, *data, inode->is_exact() || is_for_mapping)) {
      co_return data;
    }
    const auto current = co_await client_.get_attributes(kDaemonContext, file, Via::kDescriptor);
    if (!current) co_return current.error();
    const Step step = co_await lower_size(inode, current->size, thread);
    if (step == Step::kUnreachable) break;
    if (!inode->is_truncating) ++attempt;
    if (step == Step::kDone) continue;
    guard.reset();
    co_await runtime::sleep_for(loop_, kRetryInterval);
    guard = co_await inode->mutex.lock();
  }
  co_return Error::kUnavailable;
}

void InodeSizes::record_reader(fuse_ino_t node, pid_t thread) {
  if (!can_observe(thread)) return;
  const InodePointer inode = get_inode(node);
  add_thread(inode->readers, thread);
  inode->reader_progress.erase(thread);
}

void InodeSizes::record_inode_lock(fuse_ino_t node) {
  const InodePointer inode = get_inode(node);
  inode->confirm_unobserved_replies(inode->unobserved_reply_count);
}

void InodeSizes::record_return(fuse_ino_t node, pid_t thread) {
  if (thread == 0) return;
  const InodePointer inode = get_inode(node);
  if (inode->lock_holder == thread) inode->confirm_locked_call();
  std::erase(inode->installers, thread);
}

InodeSizes::InodePointer InodeSizes::get_inode(fuse_ino_t node, std::uint64_t initial_size) {
  InodePointer& inode = inodes_[node];
  if (!inode) inode = std::make_shared<Inode>(loop_, node, initial_size);
  return inode;
}

void InodeSizes::track_reply(pid_t thread) {
  if (tracked_threads_.empty()) loop_.defer_until_idle([this] { tracked_threads_.clear(); });
  tracked_threads_.insert(thread);
}

void InodeSizes::add_installer(Inode& inode, pid_t thread) {
  if (!can_observe(thread)) return;
  add_thread(inode.installers, thread);
  ++inode.added_installer_count;
  track_reply(thread);
}

void InodeSizes::set_lock_holder(Inode& inode, pid_t thread, LockedCall call) {
  inode.lock_holder = thread;
  inode.locked_call = call;
  if (can_observe(thread)) {
    track_reply(thread);
  } else if (call == LockedCall::kSetAttributes) {
    ++inode.unobserved_reply_count;
  }
}

bool InodeSizes::has_installers(const Inode& inode) const {
  return !inode.installers.empty() || control_.is_dropping_pages(inode.node) ||
         has_alias_links(inode);
}

bool InodeSizes::has_alias_links(const Inode& inode) const {
  return inode.alias_link_count > 0 && loop_.get_monotonic_time() < inode.alias_link_deadline;
}

Task<void> InodeSizes::wait_for_installers(InodePointer inode, runtime::MonotonicTime deadline) {
  if (!co_await control_.wait_for_dropped_pages(inode->node, deadline)) co_return;
  while (has_alias_links(*inode) && loop_.get_monotonic_time() < deadline) {
    co_await runtime::sleep_for(loop_, kRetryInterval);
  }
  const std::uint64_t initial_count = inode->added_installer_count;
  for (int idle_count = 0; idle_count < kMaxIdlePollCount;) {
    co_await control_.wait_for_threads(inode->installers);
    if (!co_await control_.has_page_wait(inode->installers)) break;
    if (loop_.get_monotonic_time() >= deadline) co_return;
    co_await runtime::sleep_for(loop_, kRetryInterval);
    idle_count = page_cache_.has_page_upcalls(inode->node) ? 0 : idle_count + 1;
  }
  if (inode->added_installer_count == initial_count) inode->installers.clear();
}

Task<bool> InodeSizes::wait_for_unobserved_installer(InodePointer inode,
                                                     runtime::MonotonicTime deadline) {
  if (!std::exchange(inode->has_lock_barrier, true)) {
    control_.start_lock_barrier(inode->node, [inode, count = inode->unobserved_reply_count] {
      inode->confirm_unobserved_replies(count);
      inode->has_lock_barrier = false;
      inode->changed.notify_all();
    });
  }
  if (!inode->has_lock_barrier) co_return true;
  co_return co_await inode->changed.wait(deadline);
}

// After false, each reader has returned or waits for the mutex in a GETATTR.
Task<bool> InodeSizes::has_cached_reads(InodePointer inode) {
  if (page_cache_.has_page_upcalls(inode->node)) co_return true;
  // splice(2) uses the page cache even on a descriptor with direct I/O.
  const std::uint64_t initial_count = inode->page_read_count;
  co_await wait_for_readers(*inode);
  // The event loop meanwhile receives the READ for which a reader sleeps.
  co_await wait_for_readers(*inode);
  co_return inode->page_read_count != initial_count;
}

Task<void> InodeSizes::wait_for_readers(Inode& inode) {
  auto previous_progress = std::exchange(inode.reader_progress, {});
  std::vector<std::shared_ptr<ThreadProgress>> threads;
  for (const pid_t thread : inode.readers) {
    auto& progress = previous_progress[thread];
    if (!progress) progress = std::make_shared<ThreadProgress>(thread);
    inode.reader_progress.emplace(thread, progress);
    threads.push_back(progress);
  }
  return control_.wait_for_thread_progress(std::move(threads));
}

// A writer may sleep before it raises the size, in the next WRITE of the same write(2).
Task<void> InodeSizes::wait_for_lock_holder(InodePointer inode) {
  if (inode->locked_call != LockedCall::kNone && can_observe(inode->lock_holder)) {
    const std::vector threads{inode->lock_holder};
    co_await control_.wait_for_threads(threads);
    if (inode->locked_call == LockedCall::kSetAttributes) inode->confirm_locked_call();
  }
  inode->locked_call = LockedCall::kNone;
}

// Makes the smaller of `size` and the inode's size the upper bound.
Task<InodeSizes::Step> InodeSizes::lower_size(InodePointer inode, std::uint64_t size,
                                              pid_t thread) {
  co_await wait_for_lock_holder(inode);
  size = std::min(size, inode->size);
  if (size == inode->max_size) co_return Step::kDone;
  if (size < inode->size && page_cache_.may_have_pages(inode->node)) {
    // The kernel would zero the end of this page while a reader copies it.
    inode->min_size = std::min(inode->min_size, size);
    inode->padding_end_offset = std::max(inode->padding_end_offset, round_up_to_page(size));
    if (!co_await evict_pages(inode, size, 1)) co_return Step::kRetry;
  }
  inode->set_size(size);
  if (inode->is_truncating) co_return Step::kRetry;
  const int error = co_await control_.lower_size(inode->node, size, thread);
  if (error == EAGAIN) inode->lowering_deadline = loop_.get_monotonic_time() + kResizeTimeout;
  if (error != 0) co_return error == EAGAIN ? Step::kRetry : Step::kUnreachable;
  inode->max_size = inode->size;
  co_return Step::kDone;
}

// `size` is at least the inode's. If it is larger, the inode must have no installers.
Task<bool> InodeSizes::raise_size(InodePointer inode, std::uint64_t size, FifoMutex::Guard guard,
                                  runtime::MonotonicTime deadline) {
  inode->is_growing = size > inode->min_size;
  const absl::Cleanup finish_growth = [&] { inode->is_growing = false; };
  if (inode->locked_call == LockedCall::kSetAttributes) co_await wait_for_lock_holder(inode);
  if (size > inode->size && inode->padding_end_offset > inode->size) {
    if (!co_await evict_pages(inode, inode->size, 1, deadline)) co_return false;
    // Read-ahead that overlaps a truncation can leave whole pages of padding.
    const std::uint64_t offset = round_up_to_page(inode->size + 1);
    if (inode->padding_end_offset > offset) {
      const std::uint64_t length = inode->padding_end_offset - offset;
      if (!co_await evict_pages(inode, offset, length, deadline)) co_return false;
    }
    co_await control_.wait_for_threads(inode->readers);
    inode->padding_end_offset = 0;
  }
  inode->set_size(std::max(inode->size, size));  // A cached write does not take the mutex.
  if (size > inode->min_size) co_await control_.raise_size(inode->node, size, guard);
  inode->min_size = size;
  co_return true;
}

// A page that a held READ is yet to fill counts as evicted. Without a `deadline`, returns false if
// a truncation may block the eviction.
Task<bool> InodeSizes::evict_pages(InodePointer inode, std::uint64_t offset, std::uint64_t length,
                                   runtime::MonotonicTime deadline) {
  if (length == 1 && inode->has_held_read(offset, length)) co_return true;
  const auto is_evicted = std::make_shared<bool>(false);
  std::ignore = page_cache_.start_eviction(inode->node, offset, length, [inode, is_evicted] {
    *is_evicted = true;
    inode->changed.notify_all();
  });
  while (!*is_evicted && !inode->has_held_read(offset, length)) {
    if (deadline == runtime::kNoDeadline && inode->is_truncating &&
        page_cache_.may_be_modified(inode->node, offset, length)) {
      co_return false;
    }
    if (!co_await inode->changed.wait(deadline)) co_return false;
  }
  co_return true;
}

// The eviction of a modified page cannot finish. A program that extends its own mapping must not
// wait for that timeout, so padding stays if the file has zeros there.
Task<void> InodeSizes::prepare_extension(InodePointer inode, Attributes file,
                                         FifoMutex::Guard guard) {
  const std::uint64_t end_offset = inode->padding_end_offset;
  bool keeps_padding = false;
  if (end_offset > inode->size && page_cache_.may_be_modified(inode->node, inode->size, 1)) {
    const std::unique_ptr<File> content = client_.open_file(file, /*cache=*/std::nullopt);
    const auto offset = co_await content->seek(kDaemonContext, inode->size, SeekTarget::kData);
    keeps_padding = offset && offset->value_or(end_offset) >= end_offset;
  }
  if (keeps_padding) inode->padding_end_offset = 0;
  const absl::Cleanup restore_padding = [&] {
    if (keeps_padding) inode->padding_end_offset = end_offset;
  };
  co_await raise_size(inode, file.size, guard, loop_.get_monotonic_time() + kResizeTimeout);
}

}  // namespace tetherfs::mount
