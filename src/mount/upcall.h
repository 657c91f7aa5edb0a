#pragma once

#include <fcntl.h>

#include <cstddef>
#include <optional>
#include <string>
#include <utility>

#include "client/extended_client.h"
#include "mount/bind_sources.h"
#include "mount/cache/directory_attributes.h"
#include "mount/cache/kernel_acls.h"
#include "mount/cache/sealed_inodes.h"
#include "mount/data/descriptor_table.h"
#include "mount/data/fuse_kernel.h"
#include "mount/device/busy_poller.h"
#include "mount/device/reply_writer.h"
#include "mount/device/signal_watcher.h"
#include "mount/fuse.h"
#include "mount/io_error_log.h"
#include "mount/link_count_guard.h"
#include "mount/locks/kernel_locks.h"
#include "mount/locks/wal_index_guard.h"
#include "mount/metrics/upcall_recorder.h"
#include "mount/node_table.h"
#include "mount/permission_refresher.h"
#include "mount/prefetch/operand_prefetcher.h"
#include "mount/sync/sync_barrier.h"
#include "mount/takeover/saved_mount.h"
#include "mount/threads/killed_callers.h"
#include "mount/threads/operand_tracker.h"
#include "mount/threads/orphan_open_filter.h"
#include "mount/threads/syscall_thread.h"
#include "mount/threads/thread_map.h"
#include "mount/threads/thread_tracker.h"
#include "mount/tree/call_state.h"
#include "mount/tree/directory_users.h"
#include "mount/tree/reconnector.h"
#include "runtime/event_loop.h"
#include "runtime/task_scope.h"
#include "vfs/file_system.h"
#include "vfs/open_retries.h"

namespace tetherfs::mount {

class DirectoryCache;

// The fields of a request that libfuse does not keep.
struct UpcallHeader {
  std::uint32_t opcode = 0;
  fuse_ino_t node = 0;
  std::uint64_t id = 0;                   // As in UpcallLog.
  runtime::MonotonicTime arrival_time{};  // At this daemon or a predecessor.
};

// What all upcalls of one mount share.
struct MountState {
  runtime::EventLoop& loop;
  client::ExtendedClient& client;
  fuse_session& session;
  std::filesystem::path mountpoint{};
  SavedMount saved{*this};
  SyscallThreadPool syscall_threads{loop, mountpoint};
  NodeTable nodes{loop.generate_random()};
  DirectoryAttributes directory_attributes{loop, client, nodes, syscall_threads, mountpoint};
  Reconnector reconnector{loop, client, nodes, syscall_threads};
  ThreadMap<CallState> calls{};
  WorkerPool workers{loop};
  DirectoryUsers directory_users{workers, syscall_threads};
  PermissionRefresher permissions{loop, client, nodes, syscall_threads};
  ReplyWriter replies{};
  KernelAcls acls{};
  SealedInodes sealed_inodes{loop, client, nodes};
  DescriptorTable descriptors{client};
  BackgroundBarrier background_barrier{loop, descriptors, syscall_threads};
  FuseKernel kernel{loop,        session, workers,           syscall_threads,
                    permissions, replies, background_barrier};
  vfs::FileSystem files{loop, client, kernel};
  SyncBarrier sync_barrier{
      loop, client, descriptors, syscall_threads, session, saved.get_upcalls()};
  // The kernel sends no OPEN for a FIFO, so each is retained until its FORGET.
  absl::flat_hash_map<fuse_ino_t, ObjectId> retained_fifos{};
  KernelLocks locks{loop, client, background_barrier};
  WalIndexGuard wal_indexes{loop, client, files, nodes};
  KilledCallers killed_callers{loop, client};
  ThreadTracker threads{};
  vfs::OpenRetries open_retries{};
  OperandTracker operands{};
  OrphanOpenFilter orphan_opens{loop};
  BindSources bind_sources{loop, client, syscall_threads};
  OperandPrefetcher prefetcher{client};
  LinkCountGuard link_counts{loop, client, nodes, syscall_threads, permissions};
  BusyPoller poller{loop};
  std::string preload_key{};                  // As in MountDescription.
  DirectoryCache* directory_cache = nullptr;  // Null unless it is in use.
  UpcallRecorder* upcall_recorder = nullptr;  // Null unless metrics are served.
  UpcallHeader current_header{};              // Of the upcall that libfuse is dispatching.
  std::string_view current_upcall{};          // Its bytes. Empty between dispatches.
  std::uint64_t synced_lost_write_count = 0;  // That of the client at the last SYNCFS.
  std::uint64_t recent_io_error_count = 0;    // See io_error_log.h.
  // READ then fails with ENOTCONN, so that no page is mapped again after its last write-back.
  bool is_draining = false;
  bool is_stopping = false;  // Every upcall then fails with ENOTCONN.
  runtime::TaskScope upcalls{};
  runtime::TaskScope polls{};  // See inode_polling.h.
};

// Removes `count` of the references that replies have added to `node`, and with the last its state.
void forget_node(MountState& state, fuse_ino_t node, std::uint64_t count);

// One request from the kernel. Valid until it is answered.
class Upcall {
 public:
  // Call while libfuse dispatches `request`.
  explicit Upcall(fuse_req_t request)
      : request_(request),
        state_(*static_cast<MountState**>(fuse_req_userdata(request))),
        header_(state_->current_header) {}

  // Runs `handler(upcall, arguments...)`, which returns a Task<Reply>, and sends that reply.
  // Returns at the Task's first suspension. If the calling process is killed, the Task is
  // cancelled as KilledCallers describes.
  template <typename Handler, typename... Arguments>
  static void serve(fuse_req_t request, Handler handler, Arguments... arguments) {
    const Upcall upcall(request);
    upcall.spawn(handler(upcall, std::move(arguments)...), CancelOn::kFatalSignal);
  }

  // Answers without a handler. `reply` must have neither an entry nor the attributes of a file.
  void send_reply(Reply reply) const;
  // Runs `handler` and sends its reply, or EINTR if a signal cancels it.
  void spawn(Task<Reply> handler, CancelOn cancel_on) const;

  [[nodiscard]] fuse_req_t get_request() const { return request_; }
  [[nodiscard]] mode_t get_umask() const { return fuse_req_ctx(request_)->umask; }
  [[nodiscard]] MountState& get_state() const { return *state_; }
  [[nodiscard]] const UpcallHeader& get_header() const { return header_; }
  [[nodiscard]] client::ExtendedClient& get_client() const { return get_state().client; }
  [[nodiscard]] pid_t get_thread() const { return fuse_req_ctx(request_)->pid; }
  [[nodiscard]] vfs::Caller get_caller() const {
    return {.thread = get_thread(), .is_daemon = state_->syscall_threads.contains(get_thread())};
  }
  // The reference is valid until the handler suspends.
  [[nodiscard]] CallState& get_call() const { return get_state().calls[get_thread()]; }
  // Returns null unless the daemon made this call itself, to change the kernel's dentries.
  [[nodiscard]] DentryWalker* find_walker() const {
    return get_state().reconnector.find_walker(get_thread());
  }

  // Returns the caller's credentials, and no timeout: an upcall waits while its partition is
  // unavailable. For kUnknownThread, the only supplementary group is the one that the kernel's
  // permission check of the upcall's node implies. See implied_groups.h.
  [[nodiscard]] Context get_context() const;
  // Omits the caller's user namespace. For an access that the kernel has not checked, because only
  // the kernel knows the caller's capabilities.
  [[nodiscard]] Context get_unprivileged_context() const;
  // For operations that check no permission. It saves reading the caller's groups from /proc.
  [[nodiscard]] Context get_context_without_groups() const;

  // For an access that the kernel has just permitted. That implies the membership of the object's
  // group if the access needs it, so /proc is read only if the permissions are not cached.
  [[nodiscard]] Context get_permitted_context(ObjectId object, std::uint32_t access_mask) const;

  // Without `node`, the entry has the primary node id.
  [[nodiscard]] fuse_entry_param make_entry(const Attributes& attributes,
                                            std::optional<fuse_ino_t> node = std::nullopt) const;
  // Returns the reply to a mutation that has created an entry.
  [[nodiscard]] Reply make_mutation_reply(const Result<Attributes>& attributes,
                                          std::optional<fuse_ino_t> node = std::nullopt) const;

 private:
  fuse_req_t request_;
  MountState* state_;
  UpcallHeader header_;
};

[[nodiscard]] inline ObjectId get_object(fuse_req_t request, fuse_ino_t node) {
  return Upcall(request).get_state().nodes.get_object(node);
}

[[nodiscard]] inline ObjectId get_directory(const Upcall& upcall, const NodeEntry& entry) {
  return upcall.get_state().nodes.get_object(entry.parent);
}

// Returns the error for an operation on an entry. In a removed directory, the library reports
// Error::kStale and a local file system reports ENOENT.
[[nodiscard]] constexpr Error to_entry_error(Error error) {
  return error == Error::kStale ? Error::kNotFound : error;
}

}  // namespace tetherfs::mount
