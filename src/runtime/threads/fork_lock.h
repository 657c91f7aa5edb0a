#pragma once

#include <mutex>

namespace tetherfs::runtime {

// The mutex that a thread holds while it may hold a process-wide lock, such as one of OpenSSL. A
// child that is forked meanwhile would inherit that lock and never get it.
class ForkLock {
 public:
  // It belongs to the calling thread during its lifetime.
  ForkLock();
  ForkLock(const ForkLock&) = delete;
  ForkLock& operator=(const ForkLock&) = delete;
  ~ForkLock();

  // The result is empty if the calling thread has no ForkLock.
  [[nodiscard]] static std::unique_lock<std::mutex> lock_current_thread();

  // The handlers for pthread_atfork(3). The thread that forks must have no ForkLock.
  static void prepare_fork();
  static void resume_parent();
  static void resume_child();

 private:
  mutable std::mutex mutex_;
};

}  // namespace tetherfs::runtime
