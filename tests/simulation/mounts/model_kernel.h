#pragma once

#include <deque>
#include <functional>
#include <map>

#include "runtime/task_scope.h"
#include "simulation/kernel/directory.h"
#include "vfs/kernel.h"

namespace tetherfs::simulation::mounts {

// One host's model kernel with its threads, and the daemon's interface to it. Each method of
// vfs::Kernel runs on a thread of its own, on the kernel's loop, so it continues while the daemon
// is paused.
class ModelKernel final : public vfs::Kernel {
 public:
  // The references must outlive the kernel.
  ModelKernel(runtime::EventLoop& kernel_loop, runtime::EventLoop& daemon_loop, Random& random,
              kernel::Connection& connection)
      : kernel_loop_(kernel_loop),
        daemon_loop_(daemon_loop),
        random_(random),
        connection_(connection) {}

  [[nodiscard]] kernel::Directory& get_directory() { return directory_; }
  // The thread lives as long as the kernel.
  [[nodiscard]] kernel::Thread& create_thread(kernel::Thread::Owner owner);
  // Starts one of the kernel's own activities: write-back, or the reclaim of pages or inodes.
  void start_background_activity();
  // Runs `body` on a worker thread of the daemon, which continues if the result is destroyed.
  runtime::Future<bool> start_worker(std::function<Task<void>(kernel::Thread&)> body) {
    return start_daemon_thread(std::move(body), Pool::kWorkers);
  }

  [[nodiscard]] vfs::KernelFeatures get_features() const override;
  void discard_replies(vfs::NodeId node) override;
  bool has_inode(vfs::NodeId node) override;
  Task<void> evict_pages(vfs::NodeId node, std::uint64_t offset, std::uint64_t length) override;
  Task<void> raise_size(vfs::NodeId node, std::uint64_t size) override;
  Task<vfs::PagePresence> try_evict_page(vfs::NodeId node, std::uint64_t offset) override;
  Task<bool> is_page_up_to_date(vfs::NodeId node, std::uint64_t offset) override;
  Task<Result<void>> lower_size(vfs::NodeId node, std::uint64_t size, vfs::ThreadId caller,
                                runtime::Callback on_finished) override;
  Task<std::unique_ptr<vfs::InodeLock>> lock_inode(vfs::NodeId node, vfs::ThreadId caller) override;
  Task<bool> send_pages(vfs::NodeId node) override;
  Task<void> wait_for_write_backs(vfs::NodeId node) override;
  Task<bool> is_locked_page_modified(vfs::NodeId node, std::uint64_t offset) override;
  [[nodiscard]] bool can_observe(vfs::ThreadId thread) const override { return thread != 0; }
  Task<void> wait_for_threads(std::vector<vfs::ThreadId> threads) override;
  Task<bool> wait_for_return(vfs::ThreadId thread) override;
  Task<vfs::CallType> identify_call(vfs::ThreadId thread) override;
  Task<std::optional<int>> read_write_flags(vfs::ThreadId thread, ObjectId file,
                                            int descriptor_flags) override;
  // No buffer of the workload lies in a mapping.
  Task<Result<void>> copy_to_mapped_buffer(vfs::ThreadId, ObjectId, std::uint64_t, std::string_view,
                                           bool) override {
    co_return {};
  }

 private:
  using ThreadBody = std::function<Task<void>(kernel::Thread&)>;

  // As in the mount, a thread that sends notifications never sends an upcall that names it.
  enum class Pool : std::uint8_t { kSystemCalls, kWorkers };

  // The thread continues if the result is destroyed.
  runtime::Future<bool> start_daemon_thread(ThreadBody body, Pool pool = Pool::kSystemCalls);
  Task<void> run_daemon_thread(ThreadBody body, Pool pool, runtime::Promise<bool> finished);
  [[nodiscard]] const kernel::Thread& get_thread(vfs::ThreadId id) const;

  runtime::EventLoop& kernel_loop_;
  runtime::EventLoop& daemon_loop_;
  Random& random_;
  kernel::Connection& connection_;
  kernel::Directory directory_{connection_};
  std::deque<kernel::Thread> threads_;  // A thread's id is its index plus one.
  std::map<Pool, std::vector<kernel::Thread*>> idle_daemon_threads_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::simulation::mounts
