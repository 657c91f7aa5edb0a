#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/functional/any_invocable.h>
#include <asio/thread_pool.hpp>

#include "client/notifier.h"
#include "runtime/event_loop.h"
#include "runtime/future.h"
#include "runtime/log_throttle.h"
#include "runtime/task_scope.h"
#include "tetherfs/task.h"

namespace tetherfs::mount {

class SyscallThreadPool;

// Returns the directory of the calling thread in /proc. The reference lasts as long as the thread.
[[nodiscard]] const std::filesystem::path& get_own_proc_directory();
// For a thread of the daemon. Such a sleep is for a kernel lock: the wait for a reply is
// interruptible.
[[nodiscard]] bool is_in_uninterruptible_sleep(const std::filesystem::path& proc_directory);

// A thread of the daemon that makes system calls on the daemon's own mount.
//
// It has a descriptor table of its own. A thread that waits for a FUSE reply cannot be killed, so
// with a shared table a killed daemon would never close the FUSE device, which ends that wait.
class SyscallThread {
 public:
  // Must use no descriptor of another thread, and so must not log or post to an event loop.
  using Function = absl::AnyInvocable<int()>;

  explicit SyscallThread(SyscallThreadPool& pool);

  // The id with which its upcalls arrive.
  [[nodiscard]] pid_t get_id() const { return id_; }
  [[nodiscard]] const std::filesystem::path& get_proc_directory() const { return proc_directory_; }
  // Returns whether it waits for a kernel lock, rather than for a reply or a processor.
  [[nodiscard]] bool is_waiting_for_lock() const {
    return is_in_uninterruptible_sleep(proc_directory_);
  }

  // Returns the result of `function`, which runs to its end even if the Task is destroyed.
  // After SyscallThreadPool::stop, returns -ENOTCONN instead.
  Task<int> run(Function function);
  // A descriptor on the mount makes umount(2) fail with EBUSY.
  Task<void> close_descriptors();

 private:
  friend class SyscallThreadPool;

  runtime::Future<int> post(Function function);

  SyscallThreadPool& pool_;
  asio::thread_pool thread_{1};
  pid_t id_ = 0;
  std::filesystem::path proc_directory_;
};

// Lends SyscallThreads, which it starts on demand.
class SyscallThreadPool {
 public:
  struct Releaser {
    void operator()(SyscallThread* thread) const;
  };
  // Its destruction closes the thread's descriptors, once its functions have returned.
  using Handle = std::unique_ptr<SyscallThread, Releaser>;

  static constexpr std::size_t kMaxThreadCount = 256;

  SyscallThreadPool(runtime::EventLoop& loop, std::filesystem::path mountpoint);

  // Returns null if kMaxThreadCount threads are in use, if no thread can be started, or after stop.
  [[nodiscard]] Handle try_acquire();
  // Waits for a thread. Returns null only after stop.
  Task<Handle> acquire();
  [[nodiscard]] bool contains(pid_t thread) const;
  [[nodiscard]] std::optional<dev_t> get_mount_device() const { return device_; }
  // The default is the device that the mountpoint had at the construction.
  void set_mount_device(dev_t device) { device_ = device; }

  // Call on a SyscallThread. Returns an O_PATH descriptor of the mount's root without an upcall, or
  // -1 if no path in the daemon's mount namespace leads to it.
  [[nodiscard]] int open_root() const;
  // Like open_root, for a detached clone of the mount, which does not make umount(2) fail. Closing
  // the descriptor unmounts the clone. Requires CAP_SYS_ADMIN.
  [[nodiscard]] int clone_mount() const;

  // Await this before upcalls stop being answered, or the destructor may never return.
  Task<void> stop();

 private:
  friend class SyscallThread;

  runtime::EventLoop& loop_;
  const std::filesystem::path mountpoint_;
  std::optional<dev_t> device_;
  bool is_stopping_ = false;
  std::size_t running_count_ = 0;  // Of functions.
  client::Notifier function_returned_{loop_};
  runtime::LogThrottle failure_log_;
  std::vector<SyscallThread*> idle_threads_;
  // Posts results to `loop_`, which takes a descriptor that a SyscallThread lacks.
  asio::thread_pool relay_{1};
  std::vector<std::unique_ptr<SyscallThread>> threads_;
  absl::flat_hash_set<pid_t> thread_ids_;  // Each upcall searches them several times.
  runtime::TaskScope releases_;
};

}  // namespace tetherfs::mount
