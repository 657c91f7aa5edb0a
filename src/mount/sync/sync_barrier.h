#pragma once

#include <linux/fuse.h>

#include <cstdint>
#include <memory>
#include <string_view>

#include <absl/container/flat_hash_set.h>

#include "client/extended_client.h"
#include "mount/data/descriptor_table.h"
#include "mount/sync/marker_inodes.h"
#include "runtime/fifo_mutex.h"
#include "runtime/task_scope.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::mount {

class MountMonitor;

// Makes syncfs(2) wait for the buffered writes and the modified pages of the mount, and so sync(2)
// before Linux 6.18. Those calls send no upcall, but wait for the write-back of dirty inodes. While
// a file is open for writing, and for a minute longer, the barrier is armed: the dirty marker of
// MarkerInodes is dirty, or its write-back is unanswered. See journal/sync.md. Use it on the event
// loop.
class SyncBarrier {
 public:
  // The barrier stays armed while a copy exists. Null if it could not be armed.
  using Reference = std::shared_ptr<void>;

  // The references must outlive it.
  SyncBarrier(runtime::EventLoop& loop, client::ExtendedClient& client,
              const DescriptorTable& descriptors, SyscallThreadPool& threads, fuse_session& session,
              UpcallLog& upcalls)
      : loop_(loop),
        client_(client),
        descriptors_(descriptors),
        threads_(threads),
        markers_(session, upcalls) {}

  struct Options {
    std::uint32_t fuse_minor_version = 0;  // Of the kernel.
    bool buffers_without_sync = false;     // As in MountOptions.
  };
  void set_options(Options options) { options_ = options; }
  // Call if sync(2) waits neither for this barrier nor for a SyncDevice.
  void record_missing_sync_device(std::string_view cause);
  // Call when the FUSE connection has ended.
  void record_unmount();
  // Returns whether the barrier must be armed.
  [[nodiscard]] bool has_writers() const;
  // Await this before a writable descriptor is created, and keep the result until then.
  Task<Reference> arm();
  // Await this before each write. If it returns false, the write must be stored before its reply.
  Task<bool> may_buffer_write();
  // Returns once all earlier writes and stores to mappings are stored or lost. Shortly after an
  // unmount it returns false instead, so that an outage does not block every sync(2) of the host.
  Task<bool> wait_for_writes();
  // For an upcall whose node is a marker. `is_from_predecessor` is as in Predecessors::must_refuse.
  void serve_upcall(const fuse_in_header& upcall, bool is_from_predecessor);
  // Await this after the last write, and before SyscallThreadPool::stop.
  Task<void> stop(bool is_drained);

 private:
  enum class State : std::uint8_t { kDisarmed, kArmed, kClosing, kStopped };

  // These two return 0 or an errno value. The caller holds `mutex_`.
  Task<int> open_markers();
  Task<int> mark_dirty();
  void log_failure(std::string_view call, std::string_view cause) const;
  Task<void> store_writes(bool& is_stored);
  Task<void> arm_in_background();
  Task<void> retry_arming();
  Task<void> serve_write_back(fuse_in_header upcall, bool is_from_predecessor);
  Task<void> write_back_file(ObjectId file, Task<void> write_back);
  Task<void> write_back_periodically();
  Task<void> report_lost_writes(bool has_unstored_writes);
  Task<void> wait_until_idle(MountMonitor& monitor);
  Task<void> end_waits_after_unmount(MountMonitor* monitor);
  Task<void> close_when_unused();

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  const DescriptorTable& descriptors_;
  SyscallThreadPool& threads_;
  MarkerInodes markers_;
  State state_ = State::kDisarmed;
  Options options_;
  bool covers_sync_ = true;
  bool is_marker_on_clone_ = false;  // Otherwise it makes umount(2) fail.
  bool is_unmounted_ = false;
  bool has_logged_failure_ = false;
  runtime::MonotonicTime retry_time_{};  // Of the next attempt to arm.
  std::uint64_t arm_count_ = 0;
  std::uint64_t reported_lost_write_count_ = 0;
  const Reference reference_ = std::make_shared<bool>();
  runtime::Notifier changed_{loop_};                  // For wait_for_writes.
  runtime::FifoMutex mutex_{loop_};                   // For the calls on the markers.
  SyscallThreadPool::Handle thread_;                  // Has the markers open, or is null.
  absl::flat_hash_set<ObjectId> written_back_files_;  // Those of running write_back_file calls.
  runtime::TaskScope tasks_;
  runtime::TaskScope write_backs_;
};

}  // namespace tetherfs::mount
