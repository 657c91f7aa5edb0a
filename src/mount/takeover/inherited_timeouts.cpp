#include "mount/takeover/inherited_timeouts.h"

#include <sys/utsname.h>

#include <chrono>
#include <cstring>
#include <tuple>
#include <utility>

#include "mount/threads/thread_progress.h"
#include "mount/upcall.h"
#include "protocol/saved_state.pb.h"
#include "runtime/timer.h"

namespace tetherfs::mount {
namespace {

// The timeout of a busy directory's name, and three ticks at the lowest CONFIG_HZ.
constexpr std::chrono::milliseconds kMaxEntryLifetime{430};

}  // namespace

void InheritedTimeouts::encode(fuse_ino_t node, proto::SavedNode& saved) const {
  const auto record = nodes_.find(node);
  if (record == nodes_.end()) return;
  const Timeouts& timeouts = record->second;
  saved.set_may_have_entry_timeout(true);
  saved.set_is_sealed(timeouts.is_sealed);
  saved.mutable_installing_threads()->Add(timeouts.installing_threads.begin(),
                                          timeouts.installing_threads.end());
}

void InheritedTimeouts::restore(fuse_ino_t node, const proto::SavedNode& saved) {
  if (invalidates_acls_) acl_nodes_.push_back(node);
  if (!saved.may_have_entry_timeout() && !saved.is_sealed()) return;
  nodes_[node] = {saved.is_sealed(),
                  {saved.installing_threads().begin(), saved.installing_threads().end()}};
}

void InheritedTimeouts::start_expiry() {
  if (has_timeouts()) tasks_.spawn(expire_timeouts());
  if (invalidates_acls_) tasks_.spawn(invalidate_acls());
}

Task<void> InheritedTimeouts::wait_for_expiry() {
  while (has_timeouts()) co_await expired_.wait();
}

// A timeout starts when the caller that has its reply next runs.
Task<void> InheritedTimeouts::expire_timeouts() {
  expire_sealed_attributes();
  std::vector<pid_t> threads;
  for (const auto& [node, timeouts] : nodes_) {
    threads.insert(threads.end(), timeouts.installing_threads.begin(),
                   timeouts.installing_threads.end());
  }
  for (const pid_t thread : threads) co_await wait_for_progress(state_.syscall_threads, thread);
  co_await runtime::sleep_for(state_.loop, kMaxEntryLifetime);
  expire_sealed_attributes();
  expire_sealed_entries();
  for (const auto& [node, timeouts] : std::exchange(nodes_, {}))
    state_.nodes.get_saved_nodes().mark_changed(node);
  expired_.notify_all();
}

// The kernel may have millions of inodes, so upcalls are served between batches.
Task<void> InheritedTimeouts::invalidate_acls() {
  constexpr std::size_t kBatchSize = 1024;
  const std::vector<fuse_ino_t> nodes = std::exchange(acl_nodes_, {});
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    state_.kernel.discard_replies(state_.nodes.get_kernel_node(nodes[index]));
    if ((index + 1) % kBatchSize == 0)
      co_await runtime::sleep_for(state_.loop, std::chrono::milliseconds(1));
  }
}

void InheritedTimeouts::expire_sealed_attributes() const {
  for (const auto& [node, timeouts] : nodes_) {
    if (timeouts.is_sealed) state_.kernel.discard_replies(state_.nodes.get_kernel_node(node));
  }
}

// Those names are true, but keep a DentryWalker from giving one to another node of its directory.
// Before Linux 6.2, the notification would unhash the dentry and detach the mounts below it.
void InheritedTimeouts::expire_sealed_entries() const {
  if (utsname system{}; uname(&system) != 0 || strverscmp(system.release, "6.2") < 0) return;
  std::vector<NodeEntry> entries;
  for (const auto& [node, timeouts] : nodes_) {
    const Dentry* dentry = state_.nodes.get_directories().find(node);
    if (timeouts.is_sealed && dentry != nullptr)
      entries.push_back({state_.nodes.get_kernel_node(dentry->entry.parent), dentry->entry.name});
  }
  // Each waits for the lock of its parent, which the caller of an upcall may hold.
  std::ignore = state_.workers.start([&session = state_.session, entries = std::move(entries)] {
    for (const NodeEntry& entry : entries) {
      fuse_lowlevel_notify_expire_entry(&session, entry.parent, entry.name.c_str(),
                                        entry.name.size(), FUSE_LL_EXPIRE_ONLY);
    }
    return 0;
  });
}

}  // namespace tetherfs::mount
