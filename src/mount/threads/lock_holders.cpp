#include "mount/threads/lock_holders.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <limits>
#include <string>
#include <string_view>
#include <system_error>

#include <fmt/core.h>

#include "mount/threads/mount_table.h"
#include "mount/threads/thread_progress.h"
#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {
namespace {

using client::Caller;
using client::SharedCaller;

// Too short for the reuse of a thread id.
constexpr std::chrono::milliseconds kAncestryLifetime{200};
// Each is about 100 times the duration of the reads from /proc.
constexpr std::chrono::milliseconds kMinSnapshotLifetime{20};
constexpr std::chrono::milliseconds kLifetimePerDescriptor{1};
constexpr std::chrono::microseconds kLifetimePerMapping{100};
// Such a snapshot is too slow to read for each call.
constexpr std::chrono::seconds kLargeSnapshotLifetime{1};
constexpr std::chrono::seconds kRemovalInterval{10};

struct Snapshot {
  Caller caller;
  runtime::Duration lifetime = kMinSnapshotLifetime;
};

bool is_identified(pid_t thread) {
  static const bool has_own_proc = has_own_proc_file_system();
  return has_own_proc && thread != kUnknownThread;
}

void skip_line(std::istream& file) {
  file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
}

// Returns the number after the next `expected_key` in a file of /proc, or 0.
std::uint64_t read_field(std::istream& file, std::string_view expected_key) {
  for (std::string key; file >> key && key != expected_key;) skip_line(file);
  std::uint64_t value = 0;
  file >> value;
  return value;
}

// A thread with a descriptor table of its own counts as a child of its process.
std::vector<std::int64_t> read_ancestry(pid_t thread) {
  std::vector<std::int64_t> ancestry;
  for (std::uint64_t ancestor = thread; ancestor != 0;) {
    std::ifstream status(fmt::format("/proc/{}/status", ancestor));
    const auto process = static_cast<std::int64_t>(read_field(status, "Tgid:"));
    ancestry.push_back(process != 0 ? process : static_cast<std::int64_t>(ancestor));
    ancestor = read_field(status, "PPid:");
  }
  if (ancestry.front() != thread &&
      syscall(SYS_kcmp, thread, ancestry.front(), KCMP_FILES, 0, 0) > 0) {
    ancestry.insert(ancestry.begin(), thread);
  }
  return ancestry;
}

// Sends no upcall. Linux shows the inode number from 5.14 on.
void add_open_files(pid_t thread, std::optional<dev_t> device, bool requires_read_write,
                    Snapshot& snapshot) {
  absl::flat_hash_map<int, std::vector<ObjectId>> files_by_mount;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", thread), error);
       !error && entry != end(entry); entry.increment(error)) {
    std::ifstream file(entry->path());
    file >> std::oct;
    const bool is_read_write = (read_field(file, "flags:") & O_ACCMODE) == O_RDWR;
    file >> std::dec;
    const auto mount_id = static_cast<int>(read_field(file, "mnt_id:"));
    if (is_read_write || !requires_read_write)
      files_by_mount[mount_id].push_back(ObjectId{read_field(file, "ino:")});
    snapshot.lifetime += kLifetimePerDescriptor;
  }
  if (device) {
    for (const int mount_id : list_other_mount_ids(thread, *device)) files_by_mount.erase(mount_id);
  }
  for (const auto& [mount_id, files] : files_by_mount)
    snapshot.caller.files.insert(files.begin(), files.end());
}

void add_mapped_files(pid_t thread, std::optional<dev_t> device, Snapshot& snapshot) {
  const std::string expected_device =
      device ? fmt::format("{:02x}:{:02x}", major(*device), minor(*device)) : "";
  std::ifstream maps(fmt::format("/proc/{}/maps", thread));
  std::uint64_t inode = 0;
  for (std::string range, flags, offset, device_number;
       maps >> range >> flags >> offset >> device_number >> inode; skip_line(maps)) {
    if (flags.find('w') != std::string::npos && flags.ends_with('s') &&
        (!device || device_number == expected_device))
      snapshot.caller.files.insert(ObjectId{inode});
    snapshot.lifetime += kLifetimePerMapping;
  }
}

}  // namespace

Task<Result<void>> LockHolders::run_change(LockRequest request, Task<Result<void>> change) {
  const SharedCaller caller =
      co_await get_snapshot(request.thread, request.uid, /*includes_mappings=*/true);
  snapshots_[{caller->ancestry.front(), false}].last_request = request;
  fence_.add_holder(request.lock, caller);  // An unlock stores the mapped files of `caller`.
  const auto status = co_await change;
  if (status) {
    fence_.add_holder(request.lock, resolve_opener(request.opening_thread, request.uid));
    fence_.add_holder(request.lock, caller);
  }
  co_return status;
}

SharedCaller LockHolders::resolve_opener(pid_t thread, uid_t uid) {
  if (!is_identified(thread))
    return std::make_shared<Caller>(Caller{{-1 - static_cast<std::int64_t>(uid)}});
  remove_expired_entries();
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  CacheEntry& entry = ancestries_[thread];
  if (entry.expiry_time <= now)
    entry = {std::make_shared<Caller>(Caller{read_ancestry(thread)}), now + kAncestryLifetime};
  return entry.caller;
}

Task<SharedCaller> LockHolders::get_snapshot(pid_t thread, uid_t uid, bool includes_mappings) {
  const SharedCaller process = resolve_opener(thread, uid);
  if (!is_identified(thread)) co_return process;
  const std::pair key(process->ancestry.front(), includes_mappings);
  // While a lock may have expired, the result decides at once whether the call fails.
  if (CacheEntry& entry = snapshots_[key];
      entry.expiry_time > loop_.get_monotonic_time() &&
      entry.caller->ancestry == process->ancestry &&
      (includes_mappings || entry.is_large || !fence_.has_unconfirmed_locks())) {
    remove_closed_lock_file(entry);
    co_return entry.caller;
  }
  const auto snapshot = std::make_shared<Snapshot>(Snapshot{*process});
  const auto read_files = [=, device = device_] {
    add_open_files(thread, device, /*requires_read_write=*/includes_mappings, *snapshot);
    if (includes_mappings) add_mapped_files(thread, device, *snapshot);
    return 0;
  };
  co_await workers_.start(read_files);
  CacheEntry& entry = snapshots_[key];
  if (!entry.caller || *entry.caller != snapshot->caller)
    entry.caller = std::make_shared<Caller>(std::move(snapshot->caller));
  entry.expiry_time = loop_.get_monotonic_time() + snapshot->lifetime;
  entry.is_large = snapshot->lifetime > kLargeSnapshotLifetime;
  if (entry.last_request && !locks_.has_descriptor(entry.last_request->descriptor))
    entry.last_request.reset();
  co_return entry.caller;
}

// Otherwise a process that has closed its lock file would count as a holder of the next one's lock.
void LockHolders::remove_closed_lock_file(CacheEntry& entry) const {
  if (!entry.last_request || locks_.has_descriptor(entry.last_request->descriptor)) return;
  const ObjectId file = entry.last_request->lock.first;
  entry.last_request.reset();
  if (!entry.caller->files.contains(file)) return;
  auto caller = std::make_shared<Caller>(*entry.caller);
  caller->files.erase(file);
  entry.caller = std::move(caller);
}

void LockHolders::remove_expired_entries() {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  if (now < next_removal_time_) return;
  next_removal_time_ = now + kRemovalInterval;
  const auto is_expired = [now](const auto& entry) { return entry.second.expiry_time <= now; };
  absl::erase_if(ancestries_, is_expired);
  absl::erase_if(snapshots_, is_expired);
}

}  // namespace tetherfs::mount
