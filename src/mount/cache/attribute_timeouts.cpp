#include "mount/cache/attribute_timeouts.h"

#include <csignal>
#include <system_error>

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;

// How long before the end of its lease a timeout ends, the daemon cancels it, and the guard does.
constexpr auto kTimeoutMargin = 80ms;
constexpr auto kCancellationMargin = 60ms;
constexpr auto kGuardMargin = 30ms;
// A directory that changed more recently would soon lose its timeout.
constexpr auto kMinQuietTime = 10ms;

}  // namespace

AttributeTimeouts::AttributeTimeouts(runtime::EventLoop& loop, client::MetadataCache& cache,
                                     fuse_session& session, NodeTable& nodes,
                                     SyscallThreadPool& threads, InvalidationList* invalidations,
                                     bool is_enabled)
    : loop_(loop), cache_(cache), session_(session), nodes_(nodes), invalidations_(invalidations) {
  if (!is_enabled || !cache.is_enabled()) return;
  try {
    installer_ = std::make_unique<TimeoutInstaller>(loop, threads, nodes.get_directories());
    guard_ = std::make_unique<ExpiryGuard>(fuse_session_fd(&session), *invalidations);
  } catch (const std::system_error& error) {
    spdlog::info("the kernel caches names but no attributes: {}", error.what());
    return;
  }
  slots_.resize(InvalidationList::kSlotCount);
  cache_.set_observer(this);
  nodes_.get_directories().set_change_handler([this](fuse_ino_t node) { cancel_subtree(node); });
}

AttributeTimeouts::~AttributeTimeouts() {
  if (!is_enabled()) return;
  cache_.set_observer(nullptr);
  nodes_.get_directories().set_change_handler(nullptr);
}

runtime::Duration AttributeTimeouts::start_timeout(pid_t thread, fuse_ino_t node,
                                                   runtime::MonotonicTime lease_expiry) {
  const runtime::Duration timeout = lease_expiry - kTimeoutMargin - loop_.get_monotonic_time();
  if (timeout <= 0ms || is_suspended()) return 0ms;
  if (!is_installer(thread)) {
    const Change& change = recent_changes_.at(node % recent_changes_.size());
    if (change.node != node || loop_.get_monotonic_time() - change.time > kMinQuietTime) {
      installer_->request_timeout(node);
    }
    return 0ms;
  }
  if (!slots_by_node_.contains(node)) {
    next_slot_ = (next_slot_ + 1) % slots_.size();
    cancel_timeout(slots_[next_slot_].node);
    slots_by_node_[node] = next_slot_;
    invalidations_->set_node(next_slot_, node);
  }
  slots_[slots_by_node_.at(node)] = {node, lease_expiry};
  if (lease_expiry < earliest_expiry_) set_earliest_expiry(lease_expiry);
  nodes_.get_directories().record_attribute_timeout(node);
  return guard_->is_armed() ? timeout : 0ms;
}

// Takes no lock, because a negative offset leaves the page cache alone.
void AttributeTimeouts::cancel_timeout(fuse_ino_t node) {
  const auto record = slots_by_node_.extract(node);
  if (!record) return;
  fuse_lowlevel_notify_inval_inode(&session_, node, /*off=*/-1, /*len=*/0);
  slots_[record.mapped()] = {};
  invalidations_->set_node(record.mapped(), 0);
}

bool AttributeTimeouts::is_suspended() {
  std::erase_if(suspensions_, [](const Suspension& suspension) {
    return kill(suspension.thread, /*sig=*/0) != 0 && errno == ESRCH;
  });
  return !suspensions_.empty();
}

void AttributeTimeouts::suspend_timeouts(pid_t thread) {
  if (!is_enabled()) return;
  suspensions_.push_back({thread});
  cancel_timeouts([](const Slot& /*slot*/) { return true; });
}

void AttributeTimeouts::record_reply(pid_t thread) {
  std::erase_if(suspensions_, [thread](const Suspension& suspension) {
    return suspension.thread == thread && suspension.has_reply;
  });
  for (Suspension& suspension : suspensions_) suspension.has_reply |= suspension.thread == thread;
}

// The names in a directory change only together with its attributes.
void AttributeTimeouts::on_item_dropped(protocol::LeaseItem item) {
  const fuse_ino_t primary = to_underlying(item.object);
  cancel_timeout(primary);
  if (nodes_.is_connected_directory(primary)) {
    recent_changes_.at(primary % recent_changes_.size()) = {primary, loop_.get_monotonic_time()};
  }
  if (item.part != protocol::LeaseItem::kPermissions) return;
  for (const fuse_ino_t node : nodes_.get_directories().list_nodes(item.object)) {
    cancel_subtree(node);
  }
}

// It may have held an ancestor of any directory.
void AttributeTimeouts::on_partition_dropped(GroupId /*partition*/) {
  cancel_timeouts([](const Slot& /*slot*/) { return true; });
}

void AttributeTimeouts::cancel_subtree(fuse_ino_t directory) {
  cancel_timeout(directory);
  DentryTable& dentries = nodes_.get_directories();
  if (!std::exchange(dentries.find(directory)->is_above_attribute_timeout, false)) return;
  cancel_timeouts([&](const Slot& slot) {
    return absl::c_linear_search(dentries.list_path(slot.node), directory);
  });
}

void AttributeTimeouts::cancel_timeouts(absl::FunctionRef<bool(const Slot&)> predicate) {
  for (const Slot& slot : slots_) {
    if (slot.node != 0 && predicate(slot)) cancel_timeout(slot.node);
  }
}

void AttributeTimeouts::set_earliest_expiry(runtime::MonotonicTime lease_expiry) {
  earliest_expiry_ = lease_expiry;
  if (lease_expiry == runtime::kNoDeadline) return guard_->set_deadline(runtime::kNoDeadline);
  guard_->set_deadline(lease_expiry - kGuardMargin);
  timer_.start_after(lease_expiry - kCancellationMargin - loop_.get_monotonic_time(),
                     [this] { cancel_expiring_timeouts(); });
}

void AttributeTimeouts::cancel_expiring_timeouts() {
  const runtime::MonotonicTime limit = loop_.get_monotonic_time() + kTimeoutMargin;
  runtime::MonotonicTime earliest_expiry = runtime::kNoDeadline;
  cancel_timeouts([&](const Slot& slot) {
    if (slot.lease_expiry <= limit) return true;
    earliest_expiry = std::min(earliest_expiry, slot.lease_expiry);
    return false;
  });
  set_earliest_expiry(earliest_expiry);
}

}  // namespace tetherfs::mount
