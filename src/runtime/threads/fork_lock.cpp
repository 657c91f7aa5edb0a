#include "runtime/threads/fork_lock.h"

#include <set>

namespace tetherfs::runtime {
namespace {

thread_local std::mutex* thread_mutex = nullptr;

std::mutex registry_mutex;

// Guarded by `registry_mutex`. It is never destroyed, because threads can outlive static objects.
std::set<std::mutex*>& get_registry() {
  static auto* const registry = new std::set<std::mutex*>;
  return *registry;
}

}  // namespace

ForkLock::ForkLock() {
  const std::scoped_lock lock(registry_mutex);
  get_registry().insert(&mutex_);
  thread_mutex = &mutex_;
}

ForkLock::~ForkLock() {
  const std::scoped_lock lock(registry_mutex);
  get_registry().erase(&mutex_);
  thread_mutex = nullptr;
}

std::unique_lock<std::mutex> ForkLock::lock_current_thread() {
  if (thread_mutex == nullptr) return {};
  return std::unique_lock(*thread_mutex);
}

void ForkLock::prepare_fork() {
  registry_mutex.lock();
  for (std::mutex* mutex : get_registry()) mutex->lock();
}

void ForkLock::resume_parent() {
  for (std::mutex* mutex : get_registry()) mutex->unlock();
  registry_mutex.unlock();
}

void ForkLock::resume_child() {
  resume_parent();
  // The child has none of those threads, and reuses their stacks.
  get_registry().clear();
}

}  // namespace tetherfs::runtime
