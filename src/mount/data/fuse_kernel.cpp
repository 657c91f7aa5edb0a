#include "mount/data/fuse_kernel.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <filesystem>
#include <tuple>

namespace tetherfs::mount {
namespace {

constexpr std::chrono::microseconds kPollInterval{100};
// A thread that has slept uninterruptibly at this many consecutive polls waits for a locked page.
constexpr int kMinBlockedPollCount = 100;
constexpr unsigned kWriteAndWait =
    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;

struct PageProbe {
  runtime::Notifier finished;
  bool is_finished = false;
  const SyscallThread* thread = nullptr;
  // The thread may outlive the event loop, and therefore this structure.
  std::shared_ptr<std::atomic<bool>> is_writing = std::make_shared<std::atomic<bool>>(false);
};

Task<void> run_page_probe(InodeCalls& calls, fuse_ino_t node, off_t offset,
                          std::shared_ptr<PageProbe> probe) {
  const InodeCalls::FileFunction write_page = [offset, is_writing = probe->is_writing](int file) {
    *is_writing = true;
    return sync_file_range(file, offset, /*count=*/1, kWriteAndWait);
  };
  co_await calls.call_with_descriptor(node, write_page, &probe->thread);
  probe->is_finished = true;
  probe->finished.notify_all();
}

// FUSE_NOTIFY_STORE is the only notification that raises a size. The kernel does that before it
// copies the data, so an unreadable last byte raises the size and changes no page.
void store_unreadable_byte(fuse_session& session, fuse_ino_t node, std::uint64_t offset) {
  fuse_notify_store_out store{.nodeid = node, .offset = offset, .size = 1};
  fuse_out_header header{.len = sizeof header + sizeof store + 1, .error = FUSE_NOTIFY_STORE};
  const std::array<iovec, 3> parts{
      {{&header, sizeof header}, {&store, sizeof store}, {nullptr, 1}}};
  std::ignore = writev(fuse_session_fd(&session), parts.data(), parts.size());
}

// cachestat(2), which the headers of Debian 12 lack.
vfs::PagePresence query_page(int file, std::uint64_t offset, std::uint64_t page_bytes) {
  constexpr long kCachestatNumber = 451;
  const std::array range{offset, page_bytes};
  std::array<std::uint64_t, 5> counts{};
  if (syscall(kCachestatNumber, file, range.data(), counts.data(), /*flags=*/0) != 0)
    return vfs::PagePresence::kUnknown;
  return counts[0] > 0 ? vfs::PagePresence::kPresent : vfs::PagePresence::kAbsent;
}

}  // namespace

bool has_asynchronous_write_back() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "6.16") < 0;
}

// The copies of pages may use an eighth of the physical memory.
FuseKernel::FuseKernel(runtime::EventLoop& loop, fuse_session& session, WorkerPool& workers,
                       SyscallThreadPool& threads, PermissionRefresher& refresher,
                       const ReplyWriter& replies, BackgroundBarrier& background_barrier)
    : loop_(loop),
      session_(session),
      workers_(workers),
      threads_(threads),
      background_barrier_(background_barrier),
      features_{.page_bytes = static_cast<std::uint64_t>(getpagesize()),
                .has_asynchronous_write_back = has_asynchronous_write_back(),
                .max_baseline_bytes =
                    static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES) / 8 * getpagesize())},
      calls_(loop, workers, threads, refresher),
      write_backs_(loop, threads, refresher),
      callers_(loop, workers, replies),
      pin_(loop, threads) {}

void FuseKernel::record_retrieved_data(fuse_req_t request, const void* cookie,
                                       const fuse_bufvec& data) {
  if (const auto entry = retrievals_.extract(std::bit_cast<std::uintptr_t>(cookie)))
    entry.mapped().set_value(fuse_buf_size(&data) > 0);
  fuse_reply_none(request);
}

void FuseKernel::discard_replies(vfs::NodeId node) { has_inode(node); }

bool FuseKernel::has_inode(vfs::NodeId node) {
  return fuse_lowlevel_notify_inval_inode(&session_, node, /*off=*/-1, /*len=*/0) == 0;
}

// Fails only if the kernel has no such inode, and therefore no pages.
Task<void> FuseKernel::evict_pages(vfs::NodeId node, std::uint64_t offset, std::uint64_t length) {
  const auto invalidate_pages = [=, &session = session_] {
    return fuse_lowlevel_notify_inval_inode(&session, node, static_cast<off_t>(offset),
                                            static_cast<off_t>(length));
  };
  co_await workers_.start(invalidate_pages);
}

// Once the size is raised, the thread may wait for the last page, whose READ may be held.
Task<void> FuseKernel::raise_size(vfs::NodeId node, std::uint64_t size) {
  if (size == 0) co_return;
  struct Store {
    runtime::Notifier finished;
    bool is_finished = false;
    std::atomic<const std::filesystem::path*> proc_directory = nullptr;
  };
  const std::shared_ptr<Store> store(new Store{runtime::Notifier(loop_)});
  std::ignore = workers_.start(
      [=, &session = session_] {
        store->proc_directory = &get_own_proc_directory();
        store_unreadable_byte(session, node, size - 1);
        return 0;
      },
      [store] {
        store->is_finished = true;
        store->finished.notify_all();
      });
  while (!store->is_finished) {
    if (co_await store->finished.wait(loop_.get_monotonic_time() + kPollInterval)) break;
    const std::filesystem::path* directory = store->proc_directory;
    if (directory != nullptr && is_in_uninterruptible_sleep(*directory)) break;
  }
}

Task<vfs::PagePresence> FuseKernel::try_evict_page(vfs::NodeId node, std::uint64_t offset) {
  const std::uint64_t page_offset = offset - offset % features_.page_bytes;
  const auto advise_and_query = [page_offset, page_bytes = features_.page_bytes](int file) {
    posix_fadvise(file, static_cast<off_t>(page_offset), static_cast<off_t>(page_bytes),
                  POSIX_FADV_DONTNEED);
    return static_cast<int>(query_page(file, page_offset, page_bytes));
  };
  bool was_present = false;
  if (!has_cachestat_) was_present = co_await is_page_up_to_date(node, page_offset);
  const int result = co_await calls_.call_with_descriptor(node, advise_and_query);
  if (result < 0) co_return vfs::PagePresence::kUnknown;
  const auto presence = static_cast<vfs::PagePresence>(result);
  has_cachestat_ = presence != vfs::PagePresence::kUnknown;
  if (has_cachestat_) co_return presence;
  if (co_await is_page_up_to_date(node, page_offset)) co_return vfs::PagePresence::kPresent;
  co_return was_present ? vfs::PagePresence::kAbsent : vfs::PagePresence::kUnknown;
}

Task<bool> FuseKernel::send_pages(vfs::NodeId node) {
  const auto write_pages = [](int file) {
    return sync_file_range(file, /*offset=*/0, /*count=*/0, kWriteAndWait);
  };
  if (co_await calls_.call_with_descriptor(node, write_pages) != 0) co_return false;
  co_await background_barrier_.wait_for_queued_upcalls();
  co_return true;
}

Task<void> FuseKernel::wait_for_write_backs(vfs::NodeId node) {
  const InodeCalls::FileFunction read_file = write_back_and_wait;
  co_await calls_.call_with_descriptor(node, read_file);
}

// The open may wait for the page too, if its GETATTR lowers i_size.
Task<bool> FuseKernel::is_locked_page_modified(vfs::NodeId node, std::uint64_t offset) {
  const std::shared_ptr<PageProbe> probe(new PageProbe{runtime::Notifier(loop_)});
  probes_.spawn(run_page_probe(calls_, node, static_cast<off_t>(offset), probe));
  for (int blocked_count = 0; blocked_count < kMinBlockedPollCount;) {
    if (!probe->is_finished)
      co_await probe->finished.wait(loop_.get_monotonic_time() + kPollInterval);
    if (probe->is_finished) co_return false;
    const bool is_blocked = probe->thread != nullptr && probe->thread->is_waiting_for_lock();
    blocked_count = is_blocked ? blocked_count + 1 : 0;
  }
  co_return probe->is_writing->load();
}

// mincore(2) needs a mapping, whose removal waits for write-backs while it locks the daemon's
// address space. FUSE_NOTIFY_RETRIEVE waits for nothing.
Task<bool> FuseKernel::is_page_up_to_date(vfs::NodeId node, std::uint64_t offset) {
  const std::uintptr_t cookie = ++retrieval_count_;
  if (fuse_lowlevel_notify_retrieve(&session_, node, /*size=*/1, static_cast<off_t>(offset),
                                    std::bit_cast<void*>(cookie)) != 0) {
    co_return false;
  }
  const runtime::Promise<bool> is_present(loop_);
  retrievals_.emplace(cookie, is_present);
  co_return co_await is_present.get_future();
}

}  // namespace tetherfs::mount
