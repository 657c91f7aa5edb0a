#include "simulation/mounts/model_kernel.h"

#include <fcntl.h>

#include <spdlog/spdlog.h>

#include "runtime/timer.h"
#include "simulation/kernel/attributes.h"
#include "simulation/kernel/eviction.h"
#include "simulation/kernel/write_back.h"

// The free coroutines are the system calls of the daemon's threads.
namespace tetherfs::simulation::mounts {

namespace {

using namespace std::chrono_literals;
using InodePointer = kernel::Directory::InodePointer;
using kernel::PreemptionPoint;
using kernel::Thread;

constexpr Duration kPollInterval = 100us;
constexpr Duration kRefreshTimeout = 100ms;

class HeldInodeLock final : public vfs::InodeLock {
 public:
  explicit HeldInodeLock(runtime::Promise<bool> released) : released_(std::move(released)) {}
  HeldInodeLock(const HeldInodeLock&) = delete;
  HeldInodeLock& operator=(const HeldInodeLock&) = delete;
  ~HeldInodeLock() override { released_.set_value(true); }

 private:
  runtime::Promise<bool> released_;
};

// open(2) of the inode for reading. Its permission check sends a GETATTR.
Task<InodePointer> open_for_reading(Thread& thread, kernel::Directory& directory,
                                    vfs::NodeId node) {
  InodePointer inode = co_await directory.open_handle(thread, node);
  if (inode) std::ignore = co_await kernel::get_attributes(thread, *inode, nullptr);
  co_return inode;
}

Task<void> notify_invalidation(Thread& thread, kernel::Directory& directory, vfs::NodeId node,
                               std::uint64_t offset, std::uint64_t length) {
  const InodePointer inode = directory.find_inode(node);
  if (inode) co_await kernel::notify_invalidation(thread, *inode, offset, length);
}

// fuse_notify_store, whose copy of the byte fails.
Task<void> store_unreadable_byte(Thread& thread, kernel::Directory& directory, vfs::NodeId node,
                                 std::uint64_t size, runtime::Promise<bool> raised) {
  const InodePointer inode = directory.find_inode(node);
  if (inode && size > inode->size) kernel::record_write(*inode, size);
  co_await thread.allow_preemption(PreemptionPoint::kSizeChanged);
  raised.set_value(true);
  if (!inode) co_return;
  const kernel::PagePointer page =
      co_await kernel::lock_or_create_page(thread, *inode, (size - 1) / inode->get_page_size());
  kernel::unlock_page(*page);
}

// fuse_retrieve.
bool can_retrieve_byte(const kernel::Inode& inode, std::uint64_t offset) {
  const kernel::PagePointer page = inode.find_page(offset / inode.get_page_size());
  return offset < inode.size && page && page->is_uptodate;
}

Task<void> advise_and_inspect_page(Thread& thread, kernel::Directory& directory, vfs::NodeId node,
                                   std::uint64_t offset,
                                   std::shared_ptr<vfs::PagePresence> presence) {
  const InodePointer inode = co_await open_for_reading(thread, directory, node);
  if (!inode) co_return;
  const std::uint64_t page_size = inode->get_page_size();
  const bool was_present = can_retrieve_byte(*inode, offset);
  co_await kernel::advise_dont_need(thread, *inode, offset - offset % page_size, page_size);
  co_await thread.allow_preemption(PreemptionPoint::kEvictionStep);
  if (inode->get_options().has_cachestat) {
    *presence = inode->find_page(offset / page_size) ? vfs::PagePresence::kPresent
                                                     : vfs::PagePresence::kAbsent;
  } else if (can_retrieve_byte(*inode, offset)) {
    *presence = vfs::PagePresence::kPresent;
  } else if (was_present) {
    *presence = vfs::PagePresence::kAbsent;
  }
}

struct SizeRefresh {
  InodePointer inode;
  bool is_finished = false;
  runtime::Callback on_finished;
};

Task<void> refresh_size(Thread& thread, kernel::Directory& directory, vfs::NodeId node,
                        runtime::EventLoop& daemon_loop, std::shared_ptr<SizeRefresh> refresh) {
  refresh->inode = co_await directory.open_handle(thread, node);
  if (refresh->inode)
    std::ignore = co_await kernel::get_attributes(thread, *refresh->inode, nullptr);
  daemon_loop.post([refresh] {
    refresh->is_finished = true;
    refresh->on_finished();
  });
}

// The SETATTR is refused, so only the lock has an effect.
Task<void> hold_inode_lock(Thread& thread, kernel::Directory& directory, vfs::NodeId node,
                           runtime::Promise<bool> locked, runtime::Promise<bool> released) {
  const InodePointer inode = co_await directory.open_handle(thread, node);
  if (!inode) co_return locked.set_value(false);
  co_await inode->lock.lock(thread);
  co_await thread.allow_preemption(PreemptionPoint::kRequest);
  locked.set_value(true);
  co_await released.get_future();
  co_await thread.allow_preemption(PreemptionPoint::kReply);
  inode->lock.unlock();
}

Task<void> sync_range(Thread& thread, kernel::Directory& directory, vfs::NodeId node,
                      std::shared_ptr<bool> is_reachable) {
  const InodePointer inode = co_await open_for_reading(thread, directory, node);
  *is_reachable = inode != nullptr;
  if (inode) co_await kernel::write_and_wait(thread, *inode);
}

// generic_file_read_iter and fuse_direct_io, which then fails to pin the buffer.
Task<void> read_into_invalid_buffer(Thread& thread, kernel::Directory& directory,
                                    vfs::NodeId node) {
  const InodePointer inode = co_await open_for_reading(thread, directory, node);
  if (!inode) co_return;
  co_await kernel::write_and_wait(thread, *inode);
  if (inode->write_back_indexes.empty()) co_return;
  co_await inode->lock.lock(thread);
  co_await kernel::wait_for_sent_writes(thread, *inode);
  inode->lock.unlock();
}

Task<void> write_back_or_reclaim(Thread& thread, InodePointer inode, bool is_reclaim) {
  co_await (is_reclaim ? kernel::evict_unused_pages(thread, *inode)
                       : kernel::start_write_back(thread, *inode));
}

}  // namespace

Thread& ModelKernel::create_thread(Thread::Owner owner) {
  return threads_.emplace_back(kernel_loop_, random_, connection_.get_options(),
                               static_cast<vfs::ThreadId>(threads_.size() + 1), owner);
}

void ModelKernel::start_background_activity() {
  if (random_.generate_bool(0.3)) return directory_.evict_unused_inodes();
  const bool is_reclaim = random_.generate_bool(0.5);
  for (const InodePointer& inode : directory_.list_inodes()) {
    if (inode->pages.empty()) continue;
    std::ignore = start_daemon_thread(
        [=](Thread& thread) { return write_back_or_reclaim(thread, inode, is_reclaim); },
        Pool::kWorkers);
  }
}

vfs::KernelFeatures ModelKernel::get_features() const {
  const kernel::KernelOptions& options = connection_.get_options();
  return {.page_bytes = options.page_size,
          .has_direct_mmap = options.has_direct_mmap,
          .has_asynchronous_write_back = options.copies_pages_for_write_back,
          // The hosts with the shortest read-ahead also stand for those with little memory.
          .max_baseline_bytes = options.readahead_page_count == 1 ? options.page_size : SIZE_MAX};
}

void ModelKernel::discard_replies(vfs::NodeId node) {
  if (const InodePointer inode = directory_.find_inode(node))
    inode->attribute_version = connection_.advance_attribute_version();
}

bool ModelKernel::has_inode(vfs::NodeId node) {
  discard_replies(node);
  return directory_.find_inode(node) != nullptr;
}

Task<void> ModelKernel::evict_pages(vfs::NodeId node, std::uint64_t offset, std::uint64_t length) {
  spdlog::debug("{} evicts {}+{} of node {:x}", connection_.get_host_name(), offset, length, node);
  co_await start_daemon_thread(
      [=, this](Thread& thread) {
        return notify_invalidation(thread, directory_, node, offset, length);
      },
      Pool::kWorkers);
  spdlog::debug("{} has evicted {}+{}", connection_.get_host_name(), offset, length);
}

Task<void> ModelKernel::raise_size(vfs::NodeId node, std::uint64_t size) {
  spdlog::debug("{} raises the size of node {:x} to {}", connection_.get_host_name(), node, size);
  const runtime::Promise<bool> raised(daemon_loop_);
  std::ignore = start_daemon_thread(
      [=, this](Thread& thread) {
        return store_unreadable_byte(thread, directory_, node, size, raised);
      },
      Pool::kWorkers);
  co_await raised.get_future();
}

Task<vfs::PagePresence> ModelKernel::try_evict_page(vfs::NodeId node, std::uint64_t offset) {
  const auto presence = std::make_shared<vfs::PagePresence>(vfs::PagePresence::kUnknown);
  co_await start_daemon_thread([=, this](Thread& thread) {
    return advise_and_inspect_page(thread, directory_, node, offset, presence);
  });
  spdlog::debug("{} tried to evict the page at {} of node {:x}: presence {}",
                connection_.get_host_name(), offset, node, static_cast<int>(*presence));
  co_return *presence;
}

Task<bool> ModelKernel::is_page_up_to_date(vfs::NodeId node, std::uint64_t offset) {
  const InodePointer inode = directory_.find_inode(node);
  const bool is_up_to_date = inode && can_retrieve_byte(*inode, offset);
  co_await runtime::sleep_for(daemon_loop_, random_.generate_duration({1us, kPollInterval}));
  co_return is_up_to_date;
}

Task<Result<void>> ModelKernel::lower_size(vfs::NodeId node, std::uint64_t size,
                                           vfs::ThreadId /*caller*/,
                                           runtime::Callback on_finished) {
  spdlog::debug("{} lowers the size of node {:x} to {}", connection_.get_host_name(), node, size);
  const auto refresh = std::make_shared<SizeRefresh>();
  refresh->on_finished = std::move(on_finished);
  std::ignore = start_daemon_thread([=, this](Thread& thread) {
    return refresh_size(thread, directory_, node, daemon_loop_, refresh);
  });
  const runtime::MonotonicTime deadline = daemon_loop_.get_monotonic_time() + kRefreshTimeout;
  while (true) {
    co_await runtime::sleep_for(daemon_loop_, kPollInterval);
    if (refresh->inode && refresh->inode->size <= size) co_return {};
    if (refresh->is_finished) co_return refresh->inode ? Error::kWouldBlock : Error::kStale;
    if (daemon_loop_.get_monotonic_time() > deadline) co_return Error::kWouldBlock;
  }
}

Task<std::unique_ptr<vfs::InodeLock>> ModelKernel::lock_inode(vfs::NodeId node,
                                                              vfs::ThreadId /*caller*/) {
  spdlog::debug("{} waits for the lock of node {:x}", connection_.get_host_name(), node);
  const runtime::Promise<bool> locked(daemon_loop_);
  const runtime::Promise<bool> released(kernel_loop_);
  auto lock = std::make_unique<HeldInodeLock>(released);
  std::ignore = start_daemon_thread([=, this](Thread& thread) {
    return hold_inode_lock(thread, directory_, node, locked, released);
  });
  if (!co_await locked.get_future()) co_return nullptr;
  spdlog::debug("{} has the lock of node {:x}", connection_.get_host_name(), node);
  co_return lock;
}

// The daemon's loop receives the requests in order.
Task<bool> ModelKernel::send_pages(vfs::NodeId node) {
  const auto is_reachable = std::make_shared<bool>(false);
  co_await start_daemon_thread(
      [=, this](Thread& thread) { return sync_range(thread, directory_, node, is_reachable); });
  const runtime::Promise<bool> arrived(daemon_loop_);
  daemon_loop_.post([=] { arrived.set_value(*is_reachable); });
  co_return co_await arrived.get_future();
}

Task<void> ModelKernel::wait_for_write_backs(vfs::NodeId node) {
  co_await start_daemon_thread(
      [=, this](Thread& thread) { return read_into_invalid_buffer(thread, directory_, node); });
}

Task<bool> ModelKernel::is_locked_page_modified(vfs::NodeId node, std::uint64_t offset) {
  co_await runtime::sleep_for(daemon_loop_, random_.generate_duration({1us, kPollInterval}));
  const InodePointer inode = directory_.find_inode(node);
  const kernel::PagePointer page =
      inode ? inode->find_page(offset / inode->get_page_size()) : nullptr;
  co_return page && page->is_dirty;
}

// The end of a call stands for the CPU time that proves it.
Task<void> ModelKernel::wait_for_threads(std::vector<vfs::ThreadId> threads) {
  co_await runtime::sleep_for(daemon_loop_, random_.generate_duration({1us, kPollInterval}));
  for (const vfs::ThreadId id : threads) {
    if (!can_observe(id)) continue;
    const Thread& thread = get_thread(id);
    const std::uint64_t call_count = thread.get_finished_call_count();
    while (thread.is_running_in_kernel() && thread.get_finished_call_count() == call_count) {
      co_await runtime::sleep_for(daemon_loop_, kPollInterval);
    }
  }
  spdlog::debug("{} has waited for {} threads", connection_.get_host_name(), threads.size());
}

Task<bool> ModelKernel::wait_for_return(vfs::ThreadId thread) {
  if (!can_observe(thread)) co_return true;
  co_await wait_for_threads(std::vector<vfs::ThreadId>(1, thread));
  co_return !get_thread(thread).is_waiting_for_page() ||
      get_thread(thread).get_call().kind == kernel::SystemCall::Kind::kPageFault;
}

Task<vfs::CallType> ModelKernel::identify_call(vfs::ThreadId thread) {
  if (!can_observe(thread)) co_return vfs::CallType::kUnknown;
  switch (get_thread(thread).get_call().kind) {
    case kernel::SystemCall::Kind::kAsyncWrite:
      co_return vfs::CallType::kAsyncIo;
    case kernel::SystemCall::Kind::kTruncate:
      co_return vfs::CallType::kTruncation;
    case kernel::SystemCall::Kind::kWrite:
    case kernel::SystemCall::Kind::kPageFault:
      co_return vfs::CallType::kPageFault;
    default:
      co_return vfs::CallType::kOther;
  }
}

// An asynchronous write stands for one of io_uring, whose flags the daemon cannot read.
Task<std::optional<int>> ModelKernel::read_write_flags(vfs::ThreadId thread, ObjectId /*file*/,
                                                       int descriptor_flags) {
  if (!can_observe(thread)) co_return std::nullopt;
  const kernel::SystemCall call = get_thread(thread).get_call();
  if (call.kind == kernel::SystemCall::Kind::kAsyncWrite) co_return std::nullopt;
  co_return descriptor_flags | (call.has_append_flag ? O_APPEND : 0);
}

runtime::Future<bool> ModelKernel::start_daemon_thread(ThreadBody body, Pool pool) {
  const runtime::Promise<bool> finished(daemon_loop_);
  scope_.spawn(run_daemon_thread(std::move(body), pool, finished));
  return finished.get_future();
}

Task<void> ModelKernel::run_daemon_thread(ThreadBody body, Pool pool,
                                          runtime::Promise<bool> finished) {
  std::vector<Thread*>& idle_threads = idle_daemon_threads_[pool];
  if (idle_threads.empty()) idle_threads.push_back(&create_thread(Thread::Owner::kDaemon));
  Thread& thread = *idle_threads.back();
  idle_threads.pop_back();
  co_await runtime::sleep_for(kernel_loop_, random_.generate_duration({1us, 50us}));
  thread.enter_call({kernel::SystemCall::Kind::kOther});
  co_await thread.allow_preemption(PreemptionPoint::kWakeup);
  co_await body(thread);
  co_await thread.allow_preemption(PreemptionPoint::kWakeup);
  thread.leave_call();
  idle_threads.push_back(&thread);
  finished.set_value(true);
}

const Thread& ModelKernel::get_thread(vfs::ThreadId id) const { return threads_.at(id - 1); }

}  // namespace tetherfs::simulation::mounts
