#include "mount/sync/sync_barrier.h"

#include <cerrno>
#include <chrono>
#include <cstring>
#include <tuple>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "client/recovery/recovery.h"
#include "mount/poll_schedule.h"
#include "mount/sync/marker_mount.h"
#include "mount/sync/mount_monitor.h"
#include "runtime/file_descriptor.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"
#include "vfs/open_file.h"
#include "vfs/pages/page_inode.h"

namespace tetherfs::mount {
namespace {

using Guard = runtime::FifoMutex::Guard;

// The protocol version that has added FOPEN_NOFLUSH, in Linux 5.16.
constexpr std::uint32_t kNoFlushMinorVersion = 35;
// Arming takes the lock of all mounts of the host, so it must not recur for each file.
constexpr std::chrono::seconds kIdleTimeout{60};
// How long sync(2) still waits for the writes of a file system that is unmounted.
constexpr std::chrono::seconds kUnmountedSyncTimeout{2};
// Delays the end of the daemon after an unmount.
constexpr PollPeriod kClosePollInterval{1};
constexpr std::chrono::seconds kRetryInterval{1};
constexpr std::chrono::milliseconds kWriteBackInterval{20};

// Returns a descriptor of each file that may have modified pages. Valid until the next suspension.
absl::flat_hash_map<ObjectId, const vfs::OpenFile*> list_modified_files(
    const DescriptorTable& descriptors) {
  absl::flat_hash_map<ObjectId, const vfs::OpenFile*> files;
  for (const auto& [number, file] : descriptors.get_writable_files()) {
    const vfs::Inode& inode = *file->get_inode();
    if (vfs::may_be_modified(inode) ||
        (inode.page_inode && inode.page_inode->baselines.get_byte_count() > 0))
      files.emplace(inode.file, file);
  }
  return files;
}

}  // namespace

void SyncBarrier::record_missing_sync_device(std::string_view cause) {
  covers_sync_ = false;
  log_failure("sync", cause);
}

void SyncBarrier::record_unmount() { tasks_.spawn(end_waits_after_unmount(/*monitor=*/nullptr)); }

void SyncBarrier::log_failure(std::string_view call, std::string_view cause) const {
  if (options_.buffers_without_sync)
    return spdlog::warn("{} does not wait for buffered writes: {}", call, cause);
  spdlog::warn(
      "each write is stored before it returns, because {} cannot wait for buffered writes: {}. The "
      "mount option buffer_without_sync buffers them nevertheless",
      call, cause);
}

// The arming continues if the upcall is cancelled.
Task<SyncBarrier::Reference> SyncBarrier::arm() {
  ++arm_count_;
  is_unmounted_ = false;  // After a lazy unmount, it still has users.
  Reference reference = reference_;
  if (state_ != State::kArmed && loop_.get_monotonic_time() >= retry_time_) {
    tasks_.spawn(arm_in_background());
    co_await mutex_.lock();
  }
  co_return state_ == State::kArmed ? std::move(reference) : nullptr;
}

Task<bool> SyncBarrier::may_buffer_write() {
  if (state_ != State::kArmed) co_await arm();
  co_return ((state_ == State::kArmed && covers_sync_) || options_.buffers_without_sync);
}

Task<bool> SyncBarrier::wait_for_writes() {
  bool is_stored = false;
  runtime::TaskScope store;
  store.spawn(store_writes(is_stored));
  while (!is_stored && !is_unmounted_) co_await changed_.wait();
  co_return is_stored;
}

Task<void> SyncBarrier::store_writes(bool& is_stored) {
  std::vector<Task<void>> write_backs;
  for (const auto& [id, file] : list_modified_files(descriptors_))
    write_backs.push_back(file->write_back_pages());
  co_await runtime::when_all(loop_, std::move(write_backs));
  co_await client_.drain_buffers();
  is_stored = true;
  changed_.notify_all();
}

void SyncBarrier::serve_upcall(const fuse_in_header& upcall, bool is_from_predecessor) {
  if (MarkerInodes::is_write_back(upcall) && state_ != State::kClosing &&
      state_ != State::kStopped) {
    write_backs_.spawn(serve_write_back(upcall, is_from_predecessor));
  } else {
    markers_.serve_upcall(upcall);
  }
}

Task<void> SyncBarrier::stop(bool is_drained) {
  co_await report_lost_writes(/*has_unstored_writes=*/!is_drained);
  const Guard guard = co_await mutex_.lock();
  state_ = State::kStopped;
  retry_time_ = runtime::kNoDeadline;
  write_backs_.cancel_all();
  tasks_.cancel_all();
  thread_ = nullptr;
}

bool SyncBarrier::has_writers() const {
  return reference_.use_count() > 1 || !descriptors_.get_writable_files().empty();
}

Task<int> SyncBarrier::open_markers() {
  if (options_.fuse_minor_version < kNoFlushMinorVersion) co_return ENOSYS;
  SyscallThreadPool::Handle thread = co_await threads_.acquire();
  if (!thread) co_return ENOTCONN;
  const auto open_on_mount = [this] {
    const runtime::FileDescriptor mount(open_marker_mount(threads_, is_marker_on_clone_));
    return mount.is_open() ? markers_.open_markers(mount.get()) : -mount.get();
  };
  const int error = co_await thread->run(open_on_mount);
  if (error != 0) co_return error;
  thread_ = std::move(thread);
  tasks_.spawn(close_when_unused());
  co_return 0;
}

Task<int> SyncBarrier::mark_dirty() {
  int error = 0;
  if (!thread_) error = co_await open_markers();
  const auto mark_inode = [this] { return markers_.mark_dirty(); };
  if (error == 0) error = co_await thread_->run(mark_inode);
  if (error == 0) state_ = State::kArmed;
  co_return error;
}

Task<void> SyncBarrier::arm_in_background() {
  const Guard guard = co_await mutex_.lock();
  if (state_ != State::kDisarmed || loop_.get_monotonic_time() < retry_time_) co_return;
  const int error = co_await mark_dirty();
  if (error == 0) co_return;
  retry_time_ = loop_.get_monotonic_time() + kRetryInterval;
  if (error != EPERM && error != ENOSYS) tasks_.spawn(retry_arming());
  if (!std::exchange(has_logged_failure_, true))
    log_failure("syncfs", fmt::format("cannot open a marker inode: {}", std::strerror(error)));
}

// A store to a mapping would cause no further attempt.
Task<void> SyncBarrier::retry_arming() {
  co_await runtime::sleep_for(loop_, kRetryInterval);
  if (has_writers()) tasks_.spawn(arm_in_background());
}

// The marker is dirty again before the stores begin, so a later call waits for later writes. The
// kernel ignores an error in the reply.
Task<void> SyncBarrier::serve_write_back(fuse_in_header upcall, bool is_from_predecessor) {
  const absl::Cleanup send_reply = [&] { markers_.serve_upcall(upcall); };
  runtime::TaskScope flusher;
  flusher.spawn(write_back_periodically());
  while (true) {
    Guard guard = co_await mutex_.lock();
    if (co_await mark_dirty() == 0) break;
    // A write in progress may already rely on the barrier.
    if (state_ != State::kArmed || !has_writers()) {
      state_ = State::kDisarmed;
      break;
    }
    guard.reset();
    co_await runtime::sleep_for(loop_, kRetryInterval);
  }
  // That process is exiting. The kernel repeats the write-back for a call that waits for this one.
  if (is_from_predecessor && state_ == State::kArmed) co_return;
  const bool is_stored = co_await wait_for_writes();
  co_await report_lost_writes(/*has_unstored_writes=*/!is_stored);
}

Task<void> SyncBarrier::write_back_file(ObjectId file, Task<void> write_back) {
  const absl::Cleanup finish_write_back = [&] { written_back_files_.erase(file); };
  co_await write_back;
}

// The marker's write-back blocks the mount's only flusher thread, which also runs without a call.
// During an outage, the mappings of available files would stall at the limit of dirty pages.
Task<void> SyncBarrier::write_back_periodically() {
  runtime::TaskScope write_backs;
  while (true) {
    co_await runtime::sleep_for(loop_, kWriteBackInterval);
    for (const auto& [id, file] : list_modified_files(descriptors_)) {
      if (written_back_files_.insert(id).second)
        write_backs.spawn(write_back_file(id, file->write_back_pages()));
    }
  }
}

Task<void> SyncBarrier::report_lost_writes(bool has_unstored_writes) {
  const Guard guard = co_await mutex_.lock();
  const std::uint64_t lost_write_count = client_.get_lost_write_count();
  if (!thread_ || (lost_write_count == reported_lost_write_count_ && !has_unstored_writes))
    co_return;
  const SyscallThreadPool::Handle thread = co_await threads_.acquire();
  if (!thread) co_return;
  const auto record_error = [this] { return markers_.record_error(); };
  if (const int error = co_await thread->run(record_error); error != 0)
    co_return spdlog::error("syncfs cannot report lost writes: {}", std::strerror(error));
  reported_lost_write_count_ = lost_write_count;
  client_.get_recovery().record_sync_report(lost_write_count);
}

// The markers keep an unmounted file system alive, so only a mounted one waits for kIdleTimeout.
Task<void> SyncBarrier::wait_until_idle(MountMonitor& monitor) {
  for (runtime::Duration idle_duration{};;) {
    const std::uint64_t arm_count = arm_count_;
    co_await sleep_until_poll_time(loop_, kClosePollInterval);
    idle_duration += kClosePollInterval;
    if (has_writers() || arm_count_ != arm_count) {
      idle_duration = {};
    } else if (idle_duration >= kIdleTimeout || !is_marker_on_clone_) {
      co_return;
    } else {
      const bool is_mounted = co_await monitor.is_in_own_namespace();
      if (!is_mounted) co_return;
    }
  }
}

// Without `monitor`, the unmount is certain.
Task<void> SyncBarrier::end_waits_after_unmount(MountMonitor* monitor) {
  while (true) {
    co_await runtime::sleep_for(loop_, kUnmountedSyncTimeout);
    if (monitor == nullptr) break;
    const bool is_mounted = co_await monitor->is_in_any_namespace();
    if (!is_mounted && !has_writers()) break;
  }
  is_unmounted_ = true;
  changed_.notify_all();
}

// The buffered writes of a killed process outlive its descriptor.
Task<void> SyncBarrier::close_when_unused() {
  MountMonitor monitor(threads_);
  for (bool is_unused = false; !is_unused;) {
    co_await wait_until_idle(monitor);
    const std::uint64_t arm_count = arm_count_;
    runtime::TaskScope timeout;
    timeout.spawn(end_waits_after_unmount(&monitor));
    const bool is_stored = co_await wait_for_writes();
    co_await report_lost_writes(/*has_unstored_writes=*/!is_stored);
    is_unused = arm_count_ == arm_count && !has_writers() && write_backs_.get_task_count() == 0 &&
                !mutex_.is_locked();
  }
  const Guard guard = co_await mutex_.lock();
  state_ = State::kClosing;
  co_await thread_->close_descriptors();
  thread_ = nullptr;
  state_ = State::kDisarmed;
}

}  // namespace tetherfs::mount
