#include "mount/threads/lock_holders.h"

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <functional>
#include <limits>
#include <string>
#include <string_view>
#include <system_error>

#include <fmt/core.h>

#include "base/ids.h"
#include "mount/threads/mount_table.h"

namespace tetherfs::mount {
namespace {

constexpr std::size_t kMaxUnrelatedThreadCount = 1024;

// Returns the number after `expected_key` in a file of /proc, or 0.
std::uint64_t read_field(const std::filesystem::path& path, std::string_view expected_key) {
  std::ifstream file(path);
  for (std::string key; file >> key && key != expected_key;) {
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  std::uint64_t value = 0;
  file >> value;
  return value;
}

// Returns 0 if `thread` has exited or has no visible parent.
pid_t read_parent(pid_t thread) {
  return static_cast<pid_t>(read_field(fmt::format("/proc/{}/status", thread), "PPid:"));
}

struct LockedFile {
  std::optional<dev_t> device;
  ObjectId id;
};

// Sends no upcall. Linux shows the inode number from 5.14 on.
bool has_descriptor(pid_t thread, const LockedFile& file) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", thread), error);
       !error && entry != end(entry); entry.increment(error)) {
    if (read_field(entry->path(), "ino:") != to_underlying(file.id)) continue;
    const auto mount_id = static_cast<int>(read_field(entry->path(), "mnt_id:"));
    if (!file.device || !has_other_device(thread, mount_id, *file.device)) return true;
  }
  return false;
}

// A thread that is exiting shows no descriptors.
bool has_exited(pid_t thread) {
  std::error_code error;
  return std::filesystem::is_empty(fmt::format("/proc/{}/fdinfo", thread), error) ||
         error == std::errc::no_such_file_or_directory;
}

bool is_holder(pid_t thread, pid_t locking_thread, const LockedFile& file) {
  const auto locking_process =
      static_cast<pid_t>(read_field(fmt::format("/proc/{}/status", locking_thread), "Tgid:"));
  for (pid_t ancestor = thread; ancestor != 0; ancestor = read_parent(ancestor)) {
    // `locking_thread` may have a descriptor table of its own.
    if (ancestor == locking_thread ||
        (ancestor == locking_process && has_descriptor(ancestor, file)))
      return true;
  }
  return has_descriptor(thread, file);
}

}  // namespace

LockHolders::LockHolders(client::ExtendedClient& client, WorkerPool& workers, KernelLocks& locks,
                         std::optional<dev_t> device)
    : client_(client), workers_(workers), locks_(locks), device_(device) {
  client_.set_lock_confirmer(std::bind_front(&LockHolders::confirm_locks, this));
}

void LockHolders::record_lock(const client::HeldLock& lock, pid_t thread, pid_t opening_thread) {
  if (threads_.size() > prune_threshold_) {
    std::erase_if(threads_, [this](const auto& entry) { return !client_.holds_lock(entry.first); });
    prune_threshold_ = 2 * threads_.size();
  }
  threads_[lock] = {.locking_thread = thread};
  client_.add_lock_thread(lock, thread);
  client_.add_lock_thread(lock, opening_thread);
}

void LockHolders::record_check(const client::HeldLock& lock, pid_t thread, bool is_unrelated) {
  const auto entry = threads_.find(lock);
  if (entry == threads_.end()) return;
  std::vector<pid_t>& threads = entry->second.unrelated_threads;
  std::erase(threads, thread);
  if (is_unrelated) threads.push_back(thread);
  if (threads.size() > kMaxUnrelatedThreadCount) threads.erase(threads.begin());
}

bool LockHolders::was_unrelated(const client::HeldLock& lock, pid_t thread) const {
  const auto entry = threads_.find(lock);
  return entry != threads_.end() && std::ranges::count(entry->second.unrelated_threads, thread) > 0;
}

Task<Result<void>> LockHolders::confirm_locks(pid_t thread) {
  for (const client::HeldLock& lock : client_.list_unconfirmed_locks()) {
    const auto entry = threads_.find(lock);
    if (entry == threads_.end()) continue;
    const auto check_thread = [thread, locking_thread = entry->second.locking_thread,
                               file = LockedFile{device_, lock.first}] {
      return is_holder(thread, locking_thread, file) ? 1 : 0;
    };
    const bool is_known_holder = co_await workers_.start(check_thread) != 0;
    if (is_known_holder) {
      record_check(lock, thread, /*is_unrelated=*/false);
    } else {
      const auto check_exit = [thread] { return has_exited(thread) ? 1 : 0; };
      if (co_await workers_.start(check_exit) == 0) {
        record_check(lock, thread, /*is_unrelated=*/true);
        continue;
      }
      if (was_unrelated(lock, thread)) continue;
    }
    const auto status = co_await client_.confirm_locks({.timeout = std::nullopt}, lock.first);
    if (status) continue;
    if (!is_known_holder) {
      co_await client_.abandon_thread_writes(thread);
      continue;
    }
    co_await locks_.wait_for_closed_descriptors(lock.first);
    if (std::ranges::count(client_.list_unconfirmed_locks(), lock) > 0) co_return status;
  }
  co_return {};
}

}  // namespace tetherfs::mount
