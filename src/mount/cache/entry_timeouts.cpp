#include "mount/cache/entry_timeouts.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <ctime>
#include <memory>
#include <string>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <linux/openat2.h>

#include "base/planted_bug.h"
#include "client/cache/cache_view.h"
#include "mount/threads/inode_opener.h"
#include "mount/threads/thread_progress.h"
#include "mount/tree/path_check.h"
#include "mount/upcall.h"
#include "runtime/when_all.h"

namespace tetherfs::mount {
namespace {

// Bounds the wait after a failed cancellation, and how long an unused entry keeps a lease alive.
constexpr std::chrono::seconds kEntryTimeout{30};
// Three ticks at the lowest CONFIG_HZ.
constexpr std::chrono::milliseconds kTickMargin{30};
constexpr std::chrono::seconds kLookupWindow{4};
// The installer clones the mount, which takes a lock of the whole host. The clone delays the end of
// the daemon after an unmount.
constexpr std::chrono::milliseconds kInstallerIdleTimeout{200};
constexpr std::chrono::milliseconds kCancellationPollInterval{5};
// Bounds the delay of a path by the partition of a directory that is not on it.
constexpr std::chrono::milliseconds kRenewalTimeout{25};
constexpr std::size_t kMaxTimeoutCount = 1024;
// A GETATTR of their parent checks them all, once per kConfirmationLifetime.
constexpr std::size_t kMaxTimeoutsPerDirectory = 512;
// Far below the margins of a lease, so that its renewal still starts in time, and a step of the
// wall clock still ends it.
constexpr std::chrono::milliseconds kConfirmationLifetime{10};

// The clock of the kernel's timeouts. It excludes a suspension.
std::chrono::nanoseconds read_tick_clock() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::chrono::nanoseconds compute_deadline() {
  return read_tick_clock() + kEntryTimeout + kTickMargin;
}

int open_below(int directory, const std::string& path) {
  open_how options{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC,
                   .resolve = RESOLVE_NO_XDEV | RESOLVE_NO_SYMLINKS};
  return static_cast<int>(syscall(SYS_openat2, directory, path.c_str(), &options, sizeof options));
}

}  // namespace

EntryTimeouts::EntryTimeouts(MountState& state, CachedEntries& entries,
                             AttributeTimeouts& attributes, int min_lookup_count)
    : state_(state),
      entries_(entries),
      attributes_(attributes),
      min_lookup_count_(min_lookup_count),
      node_queued_(state.loop),
      timeout_changed_(state.loop) {}

std::vector<fuse_ino_t> EntryTimeouts::attach_store(runtime::StateStore& store) {
  return entries_.attach_store(store, compute_deadline());
}

void EntryTimeouts::remove_node(fuse_ino_t node) {
  lookup_counts_.erase(node);
  confirmations_.erase(node);
}

void EntryTimeouts::count_lookup(fuse_ino_t node) {
  const runtime::MonotonicTime now = state_.loop.get_monotonic_time();
  LookupCount& lookups = lookup_counts_[node];
  if (lookups.count == 0 || now > lookups.start_time + kLookupWindow) lookups = {now};
  if (++lookups.count != min_lookup_count_ || queued_nodes_.size() >= kMaxTimeoutCount) return;
  queued_nodes_.push_back(node);
  node_queued_.notify_all();
  if (installer_.get_task_count() == 0) installer_.spawn(run_installer());
}

std::vector<fuse_ino_t> EntryTimeouts::take_installable_nodes() {
  if (entries_.get_timeout_count() + queued_nodes_.size() > kMaxTimeoutCount)
    end_expired_timeouts();
  std::vector nodes = std::exchange(queued_nodes_, {});
  std::erase_if(nodes, [this](fuse_ino_t node) {
    if (!is_path_confirmed_by_cache(state_, node)) {
      lookup_counts_.erase(node);
      return true;
    }
    const fuse_ino_t parent = state_.nodes.get_directories().find(node)->entry.parent;
    return entries_.get_children(parent).size() >= kMaxTimeoutsPerDirectory ||
           entries_.get_timeout_count() >= kMaxTimeoutCount;
  });
  return nodes;
}

void EntryTimeouts::end_expired_timeouts() {
  const runtime::MonotonicTime now = state_.loop.get_monotonic_time();
  if (now < next_expiry_check_time_) return;
  next_expiry_check_time_ = now + kInstallerIdleTimeout;
  for (const fuse_ino_t node : entries_.list_expired_nodes(read_tick_clock())) end_timeout(node);
}

// A descriptor on the mount itself would make umount(2) fail.
Task<void> EntryTimeouts::run_installer() {
  // The reply to the LOOKUP that has queued the first node is not sent yet.
  co_await runtime::sleep_for(state_.loop, {});
  std::vector nodes = take_installable_nodes();
  if (nodes.empty()) co_return;
  const SyscallThreadPool::Handle thread = state_.syscall_threads.try_acquire();
  if (!thread) co_return;
  SyscallThread::Function clone_mount = [&threads = state_.syscall_threads] {
    return threads.clone_mount();
  };
  const int root = co_await thread->run(std::move(clone_mount));
  if (root < 0) co_return;
  while (true) {
    for (const fuse_ino_t node : nodes) co_await install_node(*thread, root, node);
    if (queued_nodes_.empty())
      co_await node_queued_.wait(state_.loop.get_monotonic_time() + kInstallerIdleTimeout);
    if (queued_nodes_.empty()) co_return;
    nodes = take_installable_nodes();
  }
}

Task<void> EntryTimeouts::install_node(SyscallThread& thread, int root, fuse_ino_t node) {
  DentryTable& dentries = state_.nodes.get_directories();
  const Dentry* dentry = dentries.find(node);
  if (dentry == nullptr || !dentry->is_verified() ||
      entries_.get_children(dentry->entry.parent).size() >= kMaxTimeoutsPerDirectory) {
    co_return;
  }
  SyscallThread::Function open_node = [root, path = "." + dentries.get_path(node)] {
    const runtime::FileDescriptor directory(open_below(root, path));
    return 0;
  };
  installation_ = {&thread, node};
  const absl::Cleanup finish = [this] {
    installation_.reset();
    timeout_changed_.notify_all();
  };
  co_await thread.run(std::move(open_node));
  if (!installation_->granted_entry || !state_.nodes.contains(node)) co_return;
  // A cancellation has not waited for this thread, because it was waiting for a lock.
  if (!entries_.has_timeout(node)) add_timeout(node, {.entry = *installation_->granted_entry});
  entries_.finish_installation(node, compute_deadline());
}

double EntryTimeouts::grant_timeout(const NodeEntry& entry) {
  const fuse_ino_t node = installation_->node;
  const Dentry* dentry = state_.nodes.get_directories().find(node);
  const Credentials root;
  const auto link =
      client::CacheView(state_.client.get_cache(), root).find_permissions(ObjectId{node});
  if (dentry == nullptr || !dentry->is_verified() || dentry->entry != entry || !link ||
      link->value->parent != state_.nodes.get_object(entry.parent) ||
      link->value->name != entry.name || running_cancellation_count_ > 0 ||
      entries_.get_timeout_count() >= kMaxTimeoutCount) {
    return 0;
  }
  // A call may have used the earlier record, which must stay until it has ended.
  if (entries_.has_timeout(node) && entries_.find(node)->permissions_version != link->version)
    return 0;
  add_timeout(node, {.entry = entry,
                     .permissions_version = link->version,
                     .deadline = compute_deadline(),
                     .installing_thread = installation_->thread->get_id()});
  installation_->granted_entry = entry;
  lookup_counts_.erase(node);
  ++installation_count_;
  return std::chrono::duration<double>(kEntryTimeout).count();
}

void EntryTimeouts::add_timeout(fuse_ino_t node, CachedEntries::Record record) {
  // The parent's attribute timeout must also end before the lease of this entry.
  attributes_.invalidate_node(record.entry.parent);
  confirmations_.erase(record.entry.parent);
  entries_.add_record(node, std::move(record));
}

void EntryTimeouts::end_timeout(fuse_ino_t node) {
  if (!entries_.has_timeout(node)) return;
  attributes_.invalidate_node(node);
  entries_.end_timeout(node);
  lookup_counts_.erase(node);
  timeout_changed_.notify_all();
}

std::vector<fuse_ino_t> EntryTimeouts::list_unconfirmed_nodes(fuse_ino_t parent,
                                                              runtime::MonotonicTime* lease_end) {
  if (entries_.get_children(parent).empty() || is_planted(PlantedBug::kCachedEntryIsNotChecked))
    return {};
  const runtime::LeaseTime check_time = runtime::LeaseTime::read_clocks(state_.loop);
  if (const auto last = confirmations_.find(parent);
      last != confirmations_.end() && check_time.is_before(last->second.expiry)) {
    if (lease_end != nullptr) *lease_end = std::min(*lease_end, last->second.lease_end);
    return {};
  }
  Confirmation confirmation{check_time + kConfirmationLifetime, runtime::kNoDeadline};
  const Credentials root;
  client::CacheView view(state_.client.get_cache(), root);
  const std::chrono::nanoseconds now = read_tick_clock();
  std::vector<fuse_ino_t> expired_nodes;
  std::vector<fuse_ino_t> nodes;
  for (const fuse_ino_t node : entries_.get_children(parent)) {
    const CachedEntries::Record& record = *entries_.find(node);
    if (now > record.deadline && record.installing_thread == 0) {
      expired_nodes.push_back(node);
    } else if (const auto link = view.find_permissions(ObjectId{node});
               !link || link->version != record.permissions_version) {
      nodes.push_back(node);
    } else {
      confirmation.lease_end = std::min(confirmation.lease_end, link->expiry);
    }
  }
  for (const fuse_ino_t node : expired_nodes) end_timeout(node);
  if (lease_end != nullptr) *lease_end = std::min(*lease_end, confirmation.lease_end);
  if (nodes.empty() && confirmation.expiry.monotonic < confirmation.lease_end)
    confirmations_[parent] = confirmation;
  return nodes;
}

void EntryTimeouts::discard_confirmation(fuse_ino_t node) {
  if (entries_.has_timeout(node)) confirmations_.erase(entries_.find(node)->entry.parent);
}

Task<void> EntryTimeouts::renew_leases(std::vector<fuse_ino_t> nodes) {
  const Context context{.timeout = kRenewalTimeout};
  absl::flat_hash_set<GroupId> partitions;
  std::vector<Task<Result<ObjectId>>> queries;
  for (const fuse_ino_t node : nodes) {
    if (partitions.insert(get_partition(ObjectId{node})).second)
      queries.push_back(state_.client.get_parent(context, ObjectId{node}));
  }
  co_await runtime::when_all(state_.loop, std::move(queries));
}

// A thread that waits for a lock has applied each reply that it has received.
Task<void> EntryTimeouts::wait_for_installation(fuse_ino_t node) {
  const auto is_own_installation = [&] {
    return installation_ && installation_->node == node && installation_->granted_entry;
  };
  while (is_own_installation() && !installation_->thread->is_waiting_for_lock())
    co_await timeout_changed_.wait(state_.loop.get_monotonic_time() + kCancellationPollInterval);
  if (is_own_installation() || !entries_.has_timeout(node)) co_return;
  if (const pid_t predecessor_thread = entries_.find(node)->installing_thread) {
    co_await wait_for_progress(state_.syscall_threads, predecessor_thread);
    entries_.finish_installation(node, compute_deadline());
  }
}

Task<void> EntryTimeouts::cancel_timeouts(std::vector<fuse_ino_t> nodes, pid_t caller) {
  ++running_cancellation_count_;
  const absl::Cleanup finish = [this] { --running_cancellation_count_; };
  for (const fuse_ino_t node : nodes) co_await wait_for_installation(node);
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    std::erase_if(nodes, [&, now = read_tick_clock()](fuse_ino_t node) {
      if (entries_.has_timeout(node) && now > entries_.find(node)->deadline) end_timeout(node);
      return !entries_.has_timeout(node);
    });
    if (nodes.empty()) co_return;
    if (!is_first_attempt)
      co_await timeout_changed_.wait(state_.loop.get_monotonic_time() + kCancellationPollInterval);
    co_await open_handles(nodes, caller);
  }
}

Task<void> EntryTimeouts::open_handles(std::vector<fuse_ino_t> nodes, pid_t caller) {
  std::vector<InodeIdentity> inodes;
  for (const fuse_ino_t node : nodes) {
    if (entries_.has_timeout(node)) inodes.push_back(state_.permissions.get_identity(node));
  }
  if (inodes.empty()) co_return;
  const SyscallThreadPool::Handle thread = state_.syscall_threads.try_acquire();
  if (!thread) co_return;
  const auto opened_nodes = std::make_shared<std::vector<fuse_ino_t>>();
  SyscallThread::Function open_inodes = [=, &threads = state_.syscall_threads,
                                         root_inode =
                                             state_.permissions.get_identity(FUSE_ROOT_ID)] {
    runtime::FileDescriptor root(threads.open_root());
    if (!root.is_open()) root = runtime::FileDescriptor(open_through_thread(caller, root_inode));
    const runtime::FileDescriptor directory(openat(root.get(), ".", O_RDONLY | O_CLOEXEC));
    for (const InodeIdentity& inode : inodes) {
      const int result = open_by_node_id(directory.get(), inode, O_PATH);
      const runtime::FileDescriptor file(result);
      // After ESTALE the kernel has no connected dentry. A successor may never get its last FORGET.
      if (result >= 0 || result == -ESTALE) opened_nodes->push_back(inode.node);
    }
    return 0;
  };
  co_await thread->run(std::move(open_inodes));
  for (const fuse_ino_t node : *opened_nodes) {
    cancellation_count_ += entries_.has_timeout(node) ? 1 : 0;
    end_timeout(node);
  }
}

}  // namespace tetherfs::mount
