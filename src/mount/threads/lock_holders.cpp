#include "mount/threads/lock_holders.h"

#include <algorithm>
#include <cerrno>
#include <csignal>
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
#include "base/planted_bug.h"
#include "mount/threads/mount_table.h"

namespace tetherfs::mount {
namespace {

constexpr std::size_t kMaxUnrelatedThreadCount = 1024;
constexpr std::size_t kMaxCachedThreadCount = 65536;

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

// Returns 0 if `thread` has exited.
pid_t read_process(pid_t thread) {
  return static_cast<pid_t>(read_field(fmt::format("/proc/{}/status", thread), "Tgid:"));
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
  const pid_t locking_process = read_process(locking_thread);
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
  if (is_planted(PlantedBug::kNoLockFence)) return;
  client_.set_lock_confirmer(std::bind_front(&LockHolders::confirm_locks, this));
}

void LockHolders::record_lock(const client::HeldLock& lock, std::uint64_t descriptor, pid_t thread,
                              pid_t opening_thread) {
  if (threads_.size() > prune_threshold_) {
    std::erase_if(threads_, [this](const auto& entry) { return !client_.holds_lock(entry.first); });
    prune_threshold_ = 2 * threads_.size();
  }
  threads_[lock] = {.descriptor = descriptor,
                    .locking_thread = thread,
                    .locking_process = find_process(thread),
                    .opening_process = find_process(opening_thread)};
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

pid_t LockHolders::find_process(pid_t thread) {
  if (processes_.size() >= kMaxCachedThreadCount) processes_.clear();
  pid_t& process = processes_[thread];
  // Another process may have reused the id of `thread`.
  if (process != 0 && (tgkill(process, thread, 0) == 0 || errno == EPERM)) return process;
  if (const pid_t current_process = read_process(thread)) process = current_process;
  return process;
}

Task<LockHolders::Relation> LockHolders::find_relation(client::HeldLock lock, pid_t thread,
                                                       pid_t process) {
  const auto entry = threads_.find(lock);
  if (entry == threads_.end()) co_return Relation::kUnrelated;
  const std::uint64_t descriptor = entry->second.descriptor;
  const bool has_had_descriptor = process != 0 && (process == entry->second.locking_process ||
                                                   process == entry->second.opening_process);
  const auto check_holder = [locking_thread = entry->second.locking_thread,
                             file = LockedFile{device_, lock.first}](pid_t candidate) {
    return is_holder(candidate, locking_thread, file) ? 1 : 0;
  };
  const auto check_thread = [=] { return check_holder(thread); };
  if (co_await workers_.start(check_thread) != 0) co_return Relation::kHolder;
  const auto check_exit = [thread] { return has_exited(thread) ? 1 : 0; };
  if (co_await workers_.start(check_exit) == 0) {
    // The unlock of a closed descriptor may be waiting for the writes of `thread`.
    co_return has_had_descriptor && !locks_.has_descriptor(descriptor) ? Relation::kUnknown
                                                                       : Relation::kUnrelated;
  }
  if (was_unrelated(lock, thread)) co_return Relation::kUnrelated;
  if (process == 0 || has_had_descriptor) co_return Relation::kUnknown;
  const auto check_process = [=] {
    return check_holder(process) != 0 || has_exited(process) ? 1 : 0;
  };
  const bool may_be_holder = co_await workers_.start(check_process) != 0;
  co_return may_be_holder ? Relation::kUnknown : Relation::kUnrelated;
}

Task<Result<void>> LockHolders::confirm_locks(pid_t thread) {
  if (threads_.empty()) co_return {};
  const pid_t process = find_process(thread);
  for (const client::HeldLock& lock : client_.list_unconfirmed_locks()) {
    const Relation relation = co_await find_relation(lock, thread, process);
    record_check(lock, thread, relation == Relation::kUnrelated);
    if (relation == Relation::kUnrelated) continue;
    const auto status = co_await client_.confirm_locks({.timeout = std::nullopt}, lock.first);
    if (status) continue;
    if (relation == Relation::kUnknown) {
      co_await client_.abandon_thread_writes(thread);
      continue;
    }
    co_await locks_.wait_for_closed_descriptors(lock.first);
    if (std::ranges::count(client_.list_unconfirmed_locks(), lock) > 0) co_return status;
  }
  co_return {};
}

}  // namespace tetherfs::mount
