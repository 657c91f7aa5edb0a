#include "mount/threads/syscall_thread.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <string>
#include <system_error>
#include <utility>

#include <asio/post.hpp>
#include <asio/use_future.hpp>
#include <spdlog/spdlog.h>

#include "mount/threads/mount_table.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {
namespace {

constexpr int kFirstPrivateDescriptor = STDERR_FILENO + 1;
constexpr std::chrono::milliseconds kAcquirePollInterval{1};

// Sends no upcall.
std::optional<dev_t> get_device(int directory, const char* path) {
  struct statx status{};
  if (statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, /*mask=*/0, &status) != 0) {
    return std::nullopt;
  }
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// Returns an O_PATH descriptor of the directory `path`, or -1 unless it is on `device`.
int open_on_device(const char* path, dev_t device) {
  runtime::FileDescriptor directory(open(path, O_PATH | O_DIRECTORY | O_CLOEXEC));
  return directory.is_open() && get_device(directory.get(), "") == device ? directory.release()
                                                                          : -1;
}

int close_private_descriptors() {
  if (close_range(kFirstPrivateDescriptor, ~0U, /*flags=*/0) == 0) return 0;
  // closefrom(3) would list the shared table.
  std::error_code error;
  std::vector<int> descriptors;
  for (const auto& link : std::filesystem::directory_iterator("/proc/thread-self/fd", error)) {
    descriptors.push_back(std::stoi(link.path().filename()));
  }
  for (const int descriptor : descriptors) {
    if (descriptor >= kFirstPrivateDescriptor) close(descriptor);
  }
  return 0;
}

void isolate_thread() {
  // The handlers write to a descriptor of the shared table.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // The first needs Linux 5.9, and container runtimes may refuse the second.
  if (close_range(kFirstPrivateDescriptor, ~0U, CLOSE_RANGE_UNSHARE) != 0) {
    if (unshare(CLONE_FILES) != 0)
      throw std::system_error(errno, std::generic_category(), "unshare");
    close_private_descriptors();
  }
}

Task<void> make_idle(SyscallThread* thread, std::vector<SyscallThread*>* idle_threads) {
  co_await thread->close_descriptors();
  idle_threads->push_back(thread);
}

}  // namespace

// The ids in /proc differ from gettid(2) if it was mounted in another PID namespace.
const std::filesystem::path& get_own_proc_directory() {
  thread_local const std::filesystem::path directory = [] {
    std::error_code error;
    return std::filesystem::canonical("/proc/thread-self", error);
  }();
  return directory;
}

bool is_in_uninterruptible_sleep(const std::filesystem::path& proc_directory) {
  std::string status;
  std::getline(std::ifstream(proc_directory / "stat"), status);
  return status.find(") D ") != std::string::npos;
}

SyscallThread::SyscallThread(SyscallThreadPool& pool) : pool_(pool) {
  const auto initialize = [this] {
    isolate_thread();
    id_ = gettid();
    proc_directory_ = get_own_proc_directory();
  };
  asio::post(thread_, asio::use_future(initialize)).get();
}

Task<int> SyscallThread::run(Function function) {
  if (pool_.is_stopping_) co_return -ENOTCONN;  // Its upcalls might never be answered.
  co_return co_await post(std::move(function));
}

Task<void> SyscallThread::close_descriptors() { co_await post(close_private_descriptors); }

runtime::Future<int> SyscallThread::post(Function function) {
  const runtime::Promise<int> promise(pool_.loop_);
  ++pool_.running_count_;
  asio::post(thread_, [&pool = pool_, promise, function = std::move(function)]() mutable {
    asio::post(pool.relay_, [&pool, promise, result = function()] {
      pool.loop_.post([&pool, promise, result] {
        --pool.running_count_;
        pool.function_returned_.notify_all();
        promise.set_value(result);
      });
    });
  });
  return promise.get_future();
}

void SyscallThreadPool::Releaser::operator()(SyscallThread* thread) const {
  thread->pool_.releases_.spawn(make_idle(thread, &thread->pool_.idle_threads_));
}

SyscallThreadPool::SyscallThreadPool(runtime::EventLoop& loop, std::filesystem::path mountpoint)
    : loop_(loop),
      mountpoint_(std::move(mountpoint)),
      device_(get_device(AT_FDCWD, mountpoint_.c_str())) {}

SyscallThreadPool::Handle SyscallThreadPool::try_acquire() {
  if (is_stopping_) return nullptr;
  if (idle_threads_.empty()) {
    if (threads_.size() == kMaxThreadCount) return nullptr;
    try {
      Handle thread(threads_.emplace_back(std::make_unique<SyscallThread>(*this)).get());
      thread_ids_.insert(thread->get_id());
      return thread;
    } catch (const std::system_error& error) {
      if (failure_log_.try_acquire(loop_.get_monotonic_time())) {
        spdlog::warn("cannot start a thread for system calls on the mount: {}", error.what());
      }
      return nullptr;
    }
  }
  Handle thread(idle_threads_.back());
  idle_threads_.pop_back();
  return thread;
}

Task<SyscallThreadPool::Handle> SyscallThreadPool::acquire() {
  while (true) {
    if (Handle thread = try_acquire(); thread || is_stopping_) co_return thread;
    co_await runtime::sleep_for(loop_, kAcquirePollInterval);
  }
}

bool SyscallThreadPool::contains(pid_t thread) const { return thread_ids_.contains(thread); }

int SyscallThreadPool::open_root() const {
  if (!device_) return -1;
  if (const int root = open_on_device(mountpoint_.c_str(), *device_); root >= 0) return root;
  for (const std::string& path : list_mountpoints(*device_)) {
    if (const int root = open_on_device(path.c_str(), *device_); root >= 0) return root;
  }
  return -1;
}

int SyscallThreadPool::clone_mount() const {
  const runtime::FileDescriptor root(open_root());
  return open_tree(root.get(), "", OPEN_TREE_CLONE | AT_EMPTY_PATH);
}

Task<void> SyscallThreadPool::stop() {
  is_stopping_ = true;
  while (running_count_ > 0) co_await function_returned_.wait();
}

}  // namespace tetherfs::mount
