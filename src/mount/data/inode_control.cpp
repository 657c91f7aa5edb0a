#include "mount/data/inode_control.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <thread>
#include <tuple>

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include "mount/cache/system_call.h"

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::microseconds kPollInterval{100};
constexpr std::chrono::seconds kInspectionTimeout{5};
constexpr std::chrono::milliseconds kRefreshTimeout{100};
// These read a page of a file only through a page fault on their buffer.
constexpr auto kCallsWithoutCachedReads = std::to_array<long>(
    {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2, SYS_vmsplice, SYS_sendto,
     SYS_sendmsg, SYS_sendmmsg, SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg});

// Returns the directory of the calling thread in /proc. The reference lasts as long as the thread.
const fs::path& get_proc_directory() {
  thread_local const fs::path directory = [] {
    std::error_code error;
    return fs::canonical("/proc/thread-self", error);
  }();
  return directory;
}

std::string get_descriptor_path(int file) { return fmt::format("/proc/thread-self/fd/{}", file); }

bool has_text(const fs::path& path, std::initializer_list<const char*> candidates) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return std::ranges::any_of(
      candidates, [&](const char* text) { return line.find(text) != std::string::npos; });
}

void poll_progress(std::vector<std::shared_ptr<ThreadProgress>> threads) {
  // Reads the initial CPU time of each thread before the first wait.
  std::erase_if(threads, [](const auto& thread) { return thread->has_progressed(); });
  for (const auto& thread : threads) {
    while (!thread->has_progressed()) std::this_thread::sleep_for(kPollInterval);
  }
}

bool is_outside_system_call(pid_t thread) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/syscall", thread)), line);
  // An io_uring worker has a program counter of 0, and the call number of its creator.
  return line.starts_with("-1 ") && !line.ends_with(" 0x0");
}

// A thread with a page fault in user mode has returned from the call that applies its reply.
bool is_waiting_for_page(pid_t thread) {
  return has_text(fmt::format("/proc/{}/wchan", thread),
                  {"folio_wait", "wait_on_page", "__lock_page"}) &&
         !is_outside_system_call(thread);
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

// Returns 0 if the inode has at most `max_size`, EAGAIN if it has more, or another errno value.
int check_inode_size(int directory, const char* path, std::uint64_t max_size) {
  struct statx status{};
  if (statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) {
    return errno;
  }
  return status.stx_size <= max_size ? 0 : EAGAIN;
}

}  // namespace

struct InodeControl::Refresh {
  fuse_ino_t node = 0;
  bool has_reached_node = false;  // The descriptor may be of another file, or of an alias.
  std::optional<int> result{};
};

void InodeControl::discard_replies(fuse_ino_t node) {
  fuse_lowlevel_notify_inval_inode(&session_, node, /*off=*/-1, /*len=*/0);
}

runtime::Future<bool> InodeControl::raise_size(fuse_ino_t node, std::uint64_t size,
                                               FifoMutex::Guard guard) {
  const runtime::Promise<bool> raised(loop_);
  scope_.spawn(run_raise(node, size, std::move(guard), raised));
  return raised.get_future();
}

// Once the size is raised, the thread may wait for the last page, whose READ may be held.
Task<void> InodeControl::run_raise(fuse_ino_t node, std::uint64_t size, FifoMutex::Guard guard,
                                   runtime::Promise<bool> raised) {
  struct Raise {
    runtime::Notifier finished;
    bool is_finished = false;
    std::atomic<const fs::path*> proc_directory = nullptr;
  };
  const std::shared_ptr<Raise> raise(new Raise{runtime::Notifier(loop_)});
  std::ignore = workers_.start(
      [=, this] {
        raise->proc_directory = &get_proc_directory();
        store_unreadable_byte(session_, node, size - 1);
        return 0;
      },
      [raise] {
        raise->is_finished = true;
        raise->finished.notify_all();
      });
  while (!co_await raise->finished.wait(loop_.get_monotonic_time() + kPollInterval) &&
         !raise->is_finished) {
    const fs::path* directory = raise->proc_directory;
    if (directory != nullptr && has_text(*directory / "stat", {") D "})) break;
  }
  guard.reset();
  raised.set_value(true);
}

Task<int> InodeControl::lower_size(fuse_ino_t node, std::uint64_t size, pid_t caller) {
  const auto open_through_caller = [caller, inode = refresher_.get_identity(node)] {
    return has_own_proc_file_system() ? open_through_thread(caller, inode) : -ENOENT;
  };
  int error = 0;
  for (const bool uses_caller : {false, true}) {
    const SyscallThreadPool::Handle thread = co_await threads_.acquire();
    if (!thread) co_return EBUSY;
    Task<int> open_inode =
        uses_caller ? thread->run(open_through_caller) : refresher_.open_node(*thread, node);
    const int file = co_await open_inode;
    error = ESTALE;
    if (file >= 0) error = co_await refresh_size(*thread, file, node, size);
    if (error == 0 || error == EAGAIN) break;
  }
  co_return error;
}

void InodeControl::record_own_get_attributes(fuse_ino_t node, pid_t thread) {
  const auto refresh = refreshes_.find(thread);
  if (refresh == refreshes_.end() || refresh->second->node != node) return;
  refresh->second->has_reached_node = true;
  refresh_changed_.notify_all();
}

bool InodeControl::is_dropping_pages(fuse_ino_t node) const {
  return std::ranges::any_of(refreshes_,
                             [node](const auto& entry) { return entry.second->node == node; });
}

Task<bool> InodeControl::wait_for_dropped_pages(fuse_ino_t node, runtime::MonotonicTime deadline) {
  while (is_dropping_pages(node)) {
    if (!co_await refresh_changed_.wait(deadline)) co_return false;
  }
  co_return true;
}

void InodeControl::start_write_back(fuse_ino_t node) {
  if (write_back_nodes_.insert(node).second) scope_.spawn(run_write_back(node));
}

Task<bool> InodeControl::store_pages(fuse_ino_t node) { return call_with_descriptor(node, fsync); }

void InodeControl::start_lock_barrier(fuse_ino_t node, runtime::Callback on_finished) {
  scope_.spawn(run_lock_barrier(node, std::move(on_finished)));
}

Task<void> InodeControl::wait_for_threads(const std::vector<pid_t>& threads) {
  std::vector<std::shared_ptr<ThreadProgress>> progress;
  progress.reserve(threads.size());
  for (const pid_t thread : threads) progress.push_back(std::make_shared<ThreadProgress>(thread));
  return wait_for_thread_progress(std::move(progress));
}

Task<void> InodeControl::wait_for_thread_progress(
    std::vector<std::shared_ptr<ThreadProgress>> threads) {
  if (threads.empty()) co_return;
  // A thread sleeps until a deferred callback has written its reply.
  const runtime::Promise<bool> replied(loop_);
  loop_.defer_until_idle([replied] { replied.set_value(true); });
  co_await replied.get_future();
  const auto poll_threads = [threads = std::move(threads)] {
    poll_progress(threads);
    return 0;
  };
  co_await workers_.start(poll_threads);
}

Task<bool> InodeControl::has_page_wait(std::vector<pid_t> threads) {
  if (threads.empty()) co_return false;
  const auto is_waiting = [threads] { return std::ranges::any_of(threads, is_waiting_for_page); };
  if (co_await inspect_threads(is_waiting)) co_return true;
  co_await wait_for_threads(threads);  // Such a wait may just have ended.
  co_return false;
}

Task<bool> InodeControl::is_in_page_fault(pid_t thread) {
  return inspect_threads([thread] {
    return is_outside_system_call(thread) ||
           absl::c_linear_search(kCallsWithoutCachedReads, read_system_call(thread).number);
  });
}

// Those files of /proc wait for an execve(2), whose close(2) may wait for the caller's upcall.
// Returns false then.
Task<bool> InodeControl::inspect_threads(std::function<bool()> predicate) {
  const runtime::Promise<bool> result(loop_);
  runtime::Timer timeout(loop_);
  timeout.start_after(kInspectionTimeout, [result] { result.set_value(false); });
  const auto is_true = std::make_shared<bool>(false);
  const auto evaluate = [is_true, predicate = std::move(predicate)] {
    *is_true = predicate();
    return 0;
  };
  std::ignore = workers_.start(evaluate, [=] { result.set_value(*is_true); });
  co_return co_await result.get_future();
}

// Once it has set the size, `thread` may wait for the page of a held READ, so another thread reads
// the size. A writer may raise it again before that read, so the wait has a timeout.
Task<int> InodeControl::refresh_size(SyscallThread& thread, int file, fuse_ino_t node,
                                     std::uint64_t size) {
  const auto link = std::make_shared<fs::path>();
  const auto store_link = [link, file] {
    *link = get_proc_directory() / "fd" / std::to_string(file);
    return 0;
  };
  co_await thread.run(store_link);
  const auto refresh = std::make_shared<Refresh>(Refresh{.node = node});
  refreshes_[thread.get_id()] = refresh;
  scope_.spawn(run_refresh(thread, file, size));
  const auto check_size = [link, size] { return check_inode_size(AT_FDCWD, link->c_str(), size); };
  while (!refresh->has_reached_node && !refresh->result) co_await refresh_changed_.wait();
  const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kRefreshTimeout;
  while (!refresh->result) {
    if (loop_.get_monotonic_time() >= deadline) co_return EAGAIN;
    if (co_await refresh_changed_.wait(loop_.get_monotonic_time() + kPollInterval)) continue;
    const int error = co_await workers_.start(check_size);
    if (error == 0 && !refresh->result) co_return 0;
  }
  co_return refresh->has_reached_node ? refresh->result.value_or(ESTALE) : ESTALE;
}

Task<void> InodeControl::run_refresh(SyscallThread& thread, int file, std::uint64_t size) {
  const auto call_statx = [file, size] {
    struct statx status{};
    if (statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status) != 0) {
      return errno;
    }
    return check_inode_size(file, "", size);
  };
  const int result = co_await thread.run(call_statx);
  refreshes_.extract(thread.get_id()).mapped()->result = result;
  refresh_changed_.notify_all();
}

Task<bool> InodeControl::call_with_descriptor(fuse_ino_t node, int (*function)(int file)) {
  const SyscallThreadPool::Handle thread = co_await threads_.acquire();
  if (!thread) co_return false;
  const int inode = co_await refresher_.open_node(*thread, node);
  const auto open_and_call = [inode, function] {
    return function(open(get_descriptor_path(inode).c_str(), O_RDONLY | O_NONBLOCK));
  };
  int status = -1;
  if (inode >= 0) status = co_await thread->run(open_and_call);
  co_await thread->close_descriptors();
  co_return status == 0;
}

Task<void> InodeControl::run_write_back(fuse_ino_t node) {
  const auto write_pages = [](int file) {
    return sync_file_range(file, /*offset=*/0, /*count=*/0, SYNC_FILE_RANGE_WRITE);
  };
  co_await call_with_descriptor(node, write_pages);
  write_back_nodes_.erase(node);
}

// A regular file has no default ACL, so its removal takes the lock and sends no upcall.
Task<void> InodeControl::run_lock_barrier(fuse_ino_t node, runtime::Callback on_finished) {
  if (const SyscallThreadPool::Handle thread = threads_.try_acquire()) {
    const int inode = co_await refresher_.open_node(*thread, node);
    const auto take_lock = [inode] {
      return removexattr(get_descriptor_path(inode).c_str(), "system.posix_acl_default");
    };
    if (inode >= 0) co_await thread->run(take_lock);
    co_await thread->close_descriptors();
  }
  on_finished();
}

}  // namespace tetherfs::mount
