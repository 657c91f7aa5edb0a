#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>

#include "mount/data/connection_pin.h"
#include "mount/data/inode_calls.h"
#include "mount/locks/background_barrier.h"
#include "mount/locks/write_back_batcher.h"
#include "mount/threads/caller_inspector.h"
#include "vfs/kernel.h"

namespace tetherfs::mount {

// See vfs::KernelFeatures.
[[nodiscard]] bool has_asynchronous_write_back();

// vfs::Kernel for a real FUSE connection. It sends the notifications itself, and passes the rest to
// InodeCalls and CallerInspector.
//
// The upcalls of a SyscallThread must be answered like this:
//
//   GETATTR   Call get_calls().record_own_get_attributes, and reply with the recorded size.
//   SETATTR   Await get_calls().hold_own_set_attributes, and reply with an error.
//   GETXATTR  Reply at once. The thread holds the inode's lock.
//   OPEN      Reply with FOPEN_KEEP_CACHE and FOPEN_NOFLUSH, and without FOPEN_DIRECT_IO.
class FuseKernel final : public vfs::Kernel {
 public:
  // The references must outlive it.
  FuseKernel(runtime::EventLoop& loop, fuse_session& session, WorkerPool& workers,
             SyscallThreadPool& threads, PermissionRefresher& refresher, const ReplyWriter& replies,
             BackgroundBarrier& background_barrier);

  // Call before the first upcall, if the connection has FUSE_DIRECT_IO_ALLOW_MMAP.
  void set_direct_mmap() { features_.has_direct_mmap = true; }
  [[nodiscard]] InodeCalls& get_calls() { return calls_; }
  // Call from fuse_lowlevel_ops::retrieve_reply. Ends `request`.
  void record_retrieved_data(fuse_req_t request, const void* cookie, const fuse_bufvec& data);

  [[nodiscard]] vfs::KernelFeatures get_features() const override { return features_; }

  void discard_replies(vfs::NodeId node) override;
  bool has_inode(vfs::NodeId node) override;
  Task<void> evict_pages(vfs::NodeId node, std::uint64_t offset, std::uint64_t length) override;
  Task<void> raise_size(vfs::NodeId node, std::uint64_t size) override;

  Task<vfs::PagePresence> try_evict_page(vfs::NodeId node, std::uint64_t offset) override;
  Task<bool> is_page_up_to_date(vfs::NodeId node, std::uint64_t offset) override;
  Task<Result<void>> lower_size(vfs::NodeId node, std::uint64_t size, vfs::ThreadId caller,
                                runtime::Callback on_finished) override {
    return calls_.lower_size(node, size, caller, std::move(on_finished));
  }
  Task<std::unique_ptr<vfs::InodeLock>> lock_inode(vfs::NodeId node,
                                                   vfs::ThreadId caller) override {
    return calls_.lock_inode(node, caller);
  }
  Task<bool> send_pages(vfs::NodeId node) override;
  Task<void> wait_for_write_backs(vfs::NodeId node) override;
  Task<bool> try_write_back(vfs::NodeId node) override { return write_backs_.try_write_back(node); }
  Task<bool> is_locked_page_modified(vfs::NodeId node, std::uint64_t offset) override;
  void set_connection_pinned(bool is_pinned) override { pin_.set_required(is_pinned); }

  [[nodiscard]] bool can_observe(vfs::ThreadId thread) const override {
    return callers_.can_observe(thread);
  }
  Task<void> wait_for_threads(std::vector<vfs::ThreadId> threads) override {
    co_await callers_.wait_for_threads(std::move(threads));
  }
  Task<bool> wait_for_return(vfs::ThreadId thread) override {
    return callers_.wait_for_return(thread);
  }
  Task<vfs::CallType> identify_call(vfs::ThreadId thread) override {
    return callers_.identify_call(thread);
  }
  Task<std::optional<int>> read_write_flags(vfs::ThreadId thread, ObjectId file,
                                            int descriptor_flags) override {
    return callers_.read_write_flags(thread, file, descriptor_flags);
  }
  Task<Result<void>> copy_to_mapped_buffer(vfs::ThreadId thread, ObjectId file,
                                           std::uint64_t offset, std::string_view data,
                                           bool has_modifiable_pages) override {
    return callers_.copy_to_mapped_buffer(
        thread, file, offset, data,
        has_modifiable_pages ? threads_.get_mount_device() : std::nullopt);
  }

 private:
  runtime::EventLoop& loop_;
  fuse_session& session_;
  WorkerPool& workers_;
  SyscallThreadPool& threads_;
  BackgroundBarrier& background_barrier_;
  vfs::KernelFeatures features_;
  bool has_cachestat_ = false;  // By its last call.
  InodeCalls calls_;
  WriteBackBatcher write_backs_;
  CallerInspector callers_;
  ConnectionPin pin_;
  std::uintptr_t retrieval_count_ = 0;
  absl::flat_hash_map<std::uintptr_t, runtime::Promise<bool>> retrievals_;  // By cookie.
  runtime::TaskScope probes_;
};

}  // namespace tetherfs::mount
