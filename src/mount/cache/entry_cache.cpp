#include "mount/cache/entry_cache.h"

#include <algorithm>
#include <ctime>
#include <fstream>
#include <iterator>
#include <memory>

#include <absl/algorithm/container.h>

#include "base/ids.h"
#include "base/planted_bug.h"
#include "mount/threads/thread_progress.h"
#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kEntryTimeout{400};
constexpr milliseconds kRoundingMargin{30};  // Three ticks at the lowest CONFIG_HZ.
// rm -r traverses a directory less often, and would only pay for the cancellation.
constexpr std::uint32_t kMinTraversalCount = 4;
constexpr std::chrono::seconds kMaxTraversalInterval{5};
// A name gets no timeout for this long if it has moved, or has lost two timeouts within this time.
// One loss is common: tar and cp -a set the mode of each directory that they have filled.
constexpr std::chrono::seconds kBackoffDuration{1};
constexpr std::size_t kMaxEntryCount = 2048;
// Each GETATTR checks the cached entries of its directory.
constexpr std::ptrdiff_t kMaxEntriesPerDirectory = 64;
constexpr std::size_t kMaxWatchedThreadCount = 16;
constexpr milliseconds kFirstWatchDelay{1};
constexpr milliseconds kExpiryPollInterval{10};
constexpr int kMaxBlockedPollCount = 100;

// Like jiffies, this clock stops during a suspension.
runtime::Duration read_coarse_clock() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

// Without kernel stacks, check_path infers a caller's locks from its lookups.
EntryCache::EntryCache(runtime::EventLoop& loop, fuse_session& session,
                       client::ExtendedClient& client, NodeTable& nodes, SyscallThreadPool& threads,
                       const PermissionRefresher& permissions, const Reconnector& reconnector,
                       SavedMount& saved)
    : loop_(loop),
      client_(client),
      nodes_(nodes),
      dentries_(nodes.get_directories()),
      threads_(threads),
      permissions_(permissions),
      reconnector_(reconnector),
      saved_(saved),
      is_enabled_(has_own_proc_file_system() && std::ifstream("/proc/self/stack").get() != EOF),
      refresher_(session, client, nodes, threads, permissions) {}

void EntryCache::record_upcall(pid_t thread) {
  // The daemon could not tell which names the mutations of such callers have looked up.
  if (thread == kUnknownThread) is_enabled_ = false;
  if (!pending_replies_.empty()) record_installation(thread);
}

void EntryCache::record_traversal(fuse_ino_t directory) {
  const Dentry* dentry = dentries_.find(directory);
  if (!is_enabled_ || dentry == nullptr) return;
  const runtime::Duration now = read_coarse_clock();
  Usage& usage = usages_.try_emplace(directory, Usage{dentry->version}).first->second;
  const bool has_moved = std::exchange(usage.dentry_version, dentry->version) != dentry->version;
  if (has_moved) usage.min_caching_time = now + kBackoffDuration;
  if (has_moved || now > usage.traversal_time + kMaxTraversalInterval) usage.traversal_count = 0;
  usage.traversal_count = std::min(usage.traversal_count + 1, kMinTraversalCount);
  usage.traversal_time = now;
}

void EntryCache::add_timeout(pid_t thread, std::uint64_t upcall, const NodeEntry& entry,
                             fuse_entry_param& reply) {
  const fuse_ino_t node = reply.ino;
  if (!is_cacheable(node, entry)) return;
  client::CacheView view(client_.get_cache(), root_credentials_);
  const auto grant = find_grant(view, node, entry);
  if (!grant) return;
  if (const auto timeout = timeouts_.find({entry.parent, node}); timeout != timeouts_.end()) {
    if (timeout->second.is_expiring || timeout->second.grant_version != grant->version) return;
  }
  runtime::Duration timeout = kEntryTimeout;
  // Paths through the parent do not renew the lease of another partition.
  if (get_partition(nodes_.get_object(node)) != get_partition(nodes_.get_object(entry.parent))) {
    const runtime::Duration lease_duration = grant->expiry - loop_.get_monotonic_time();
    timeout = std::min(timeout, lease_duration - client::kRenewalMargin - kRoundingMargin);
  }
  if (timeout <= runtime::Duration()) return;
  record_timeout(node, entry, grant->version);
  record_reply(thread, {{entry.parent, node}, timeout, upcall});
  reply.entry_timeout = std::chrono::duration<double>(timeout).count();
}

bool EntryCache::are_entries_confirmed(fuse_ino_t directory) {
  return list_unconfirmed_nodes(directory).empty();
}

Task<Result<void>> EntryCache::confirm_entries(fuse_ino_t directory) {
  return expire_subtrees(list_unconfirmed_nodes(directory));
}

Task<Result<void>> EntryCache::expire_entry(const NodeEntry& entry) {
  std::vector<Key> keys;
  for (const fuse_ino_t node : list_cached_nodes(entry)) keys.emplace_back(entry.parent, node);
  return expire_timeouts(std::move(keys));
}

Task<Result<void>> EntryCache::expire_entries(const DentryWalker::Changes& changes) {
  std::vector<fuse_ino_t> nodes;
  for (const NodeEntry& entry : changes.entries)
    absl::c_copy(list_cached_nodes(entry), std::back_inserter(nodes));
  std::erase(nodes, changes.stationary_node);
  if (changes.moved_node != 0) nodes.push_back(changes.moved_node);
  return expire_subtrees(nodes);
}

std::optional<fuse_ino_t> EntryCache::find_operand(const NodeEntry& entry,
                                                   ObservationId lookup) const {
  const auto node = last_nodes_.find(std::pair(entry.parent, entry.name));
  if (node == last_nodes_.end() || past_timeouts_.at(node->second).start < lookup)
    return std::nullopt;
  return node->second;
}

bool EntryCache::was_cached_elsewhere(ObjectId directory, const NodeEntry& entry,
                                      ObservationId start) const {
  return absl::c_any_of(dentries_.list_nodes(directory), [&](fuse_ino_t node) {
    const auto past = past_timeouts_.find(node);
    return past != past_timeouts_.end() && past->second.entry != entry &&
           (!past->second.end || past->second.end > start);
  });
}

bool EntryCache::has_lost_entry_since(fuse_ino_t directory, ObservationId start) {
  const auto is_lost = [this](ObjectId object, std::uint64_t grant_version) {
    const auto grant =
        client::CacheView(client_.get_cache(), root_credentials_).find_permissions(object);
    return !grant || grant->version != grant_version;
  };
  for (const Expiry& expiry : expiries_) {
    if (expiry.time < start) return false;
    if (expiry.parent == directory && is_lost(expiry.object, expiry.grant_version)) return true;
  }
  return expiries_.size() == kMaxEntryCount;
}

void EntryCache::remove_node(fuse_ino_t node) {
  usages_.erase(node);
  const auto past = past_timeouts_.extract(node);
  if (!past) return;
  const NodeEntry& entry = past.mapped().entry;
  if (const auto timeout = timeouts_.extract({entry.parent, node})) {
    for (const pid_t thread : timeout.mapped().installing_threads) pending_replies_.erase(thread);
  }
  erase_last_node(entry, node);
}

const EntryCache::ThreadList* EntryCache::find_installing_threads(fuse_ino_t node) const {
  const auto past = past_timeouts_.find(node);
  if (past == past_timeouts_.end() || past->second.end) return nullptr;
  return &timeouts_.at({past->second.entry.parent, node}).installing_threads;
}

void EntryCache::restore_timeout(fuse_ino_t node, const NodeEntry& entry,
                                 const ThreadList& installing_threads) {
  record_timeout(node, entry, /*grant_version=*/0).end_time =
      read_coarse_clock() + kEntryTimeout + kRoundingMargin;
  for (const pid_t thread : installing_threads)
    record_reply(thread, {{entry.parent, node}, kEntryTimeout});
}

// chmod(2) of a cached name checks the inode's owner without any upcall.
std::optional<client::Hit<const client::DirectoryPermissions*>> EntryCache::find_grant(
    client::CacheView& view, fuse_ino_t node, const NodeEntry& entry) const {
  const auto grant = view.find_permissions(nodes_.get_object(node));
  if (!grant || !is_enabled_) return std::nullopt;
  // Unless the kernel checks ACLs, only a LOOKUP applies that of the parent.
  if (!has_acls_) {
    const auto parent = view.find_permissions(nodes_.get_object(entry.parent));
    if (!parent || !parent->value->access_acl.empty()) return std::nullopt;
  }
  const client::DirectoryPermissions& current = *grant->value;
  const PermissionRefresher::Permissions permissions{S_IFDIR | current.mode, current.uid,
                                                     current.gid};
  const bool is_current = current.parent == nodes_.get_object(entry.parent) &&
                          current.name == entry.name &&
                          permissions_.find_permissions(node) == permissions;
  return is_current ? grant : std::nullopt;
}

// The traversals also show that the kernel has attached the node. Until then, a mutation may hold
// another one at the entry, and find_operand must not replace that.
bool EntryCache::is_cacheable(fuse_ino_t node, const NodeEntry& entry) {
  const Dentry* dentry = dentries_.find(node);
  const auto usage = usages_.find(node);
  if (dentry == nullptr || usage == usages_.end() ||
      usage->second.traversal_count < kMinTraversalCount ||
      usage->second.dentry_version != dentry->version ||
      read_coarse_clock() < usage->second.min_caching_time) {
    return false;
  }
  if (dentry->entry != entry || !dentry->is_verified() || dentry->is_private ||
      dentry->is_obsolete || dentries_.has_duplicate_on_path(node) || reconnector_.has_walkers() ||
      absl::c_linear_search(excluded_entries_, entry) ||
      watched_thread_count_ >= kMaxWatchedThreadCount) {
    return false;
  }
  // A node has one Timeout.
  const auto past = past_timeouts_.find(node);
  if (past != past_timeouts_.end() && !past->second.end) return past->second.entry == entry;
  return timeouts_.size() < kMaxEntryCount &&
         std::distance(timeouts_.lower_bound({entry.parent, 0}),
                       timeouts_.lower_bound({entry.parent + 1, 0})) < kMaxEntriesPerDirectory;
}

EntryCache::Timeout& EntryCache::record_timeout(fuse_ino_t node, const NodeEntry& entry,
                                                std::uint64_t grant_version) {
  if (!std::exchange(is_maintaining_, true)) tasks_.spawn(maintain_timeouts());
  PastTimeout& past = past_timeouts_[node];
  if (past.entry != entry) erase_last_node(past.entry, node);
  past = {entry, dentries_.start_observation()};
  last_nodes_[std::pair(entry.parent, entry.name)] = node;
  return timeouts_.try_emplace({entry.parent, node}, Timeout{entry, grant_version}).first->second;
}

void EntryCache::erase_last_node(const NodeEntry& entry, fuse_ino_t node) {
  const auto last_node = last_nodes_.find(std::pair(entry.parent, entry.name));
  if (last_node != last_nodes_.end() && last_node->second == node) last_nodes_.erase(last_node);
}

void EntryCache::record_reply(pid_t thread, PendingReply reply) {
  reply.time = dentries_.start_observation();
  timeouts_.at(reply.key).installing_threads.push_back(thread);
  pending_replies_[thread] = reply;
  nodes_.get_saved_nodes().mark_changed(reply.key.second);
}

void EntryCache::record_installation(pid_t thread) {
  const auto reply = pending_replies_.extract(thread);
  if (!reply) return;
  Timeout& timeout = timeouts_.at(reply.mapped().key);
  timeout.installing_threads.erase(absl::c_find(timeout.installing_threads, thread));
  timeout.end_time =
      std::max(timeout.end_time, read_coarse_clock() + reply.mapped().timeout + kRoundingMargin);
  nodes_.get_saved_nodes().mark_changed(reply.mapped().key.second);
  if (timeout.is_expiring) timeouts_changed_.notify_all();
}

void EntryCache::watch_thread(pid_t thread) {
  PendingReply& reply = pending_replies_.at(thread);
  if (!std::exchange(reply.is_watched, true))
    tasks_.spawn(wait_for_installation(thread, reply.time));
}

Task<void> EntryCache::wait_for_installation(pid_t thread, ObservationId reply_time) {
  const auto is_pending = [&] {
    const auto reply = pending_replies_.find(thread);
    return reply != pending_replies_.end() && reply->second.time == reply_time;
  };
  ++watched_thread_count_;
  // Only its stack shows that a thread sleeps for memory before the installation.
  const auto has_returned = [thread, progress = std::make_shared<ThreadProgress>(thread)] {
    const bool is_outside = !is_in_lookup(thread) && progress->has_progressed();
    return is_outside && !is_in_lookup(thread) ? 1 : 0;
  };
  for (runtime::Duration delay = kFirstWatchDelay; is_pending(); delay = kExpiryPollInterval) {
    co_await runtime::sleep_for(loop_, delay);
    saved_.remove_answered_upcalls();
    if (!is_pending() || saved_.get_upcalls().contains(pending_replies_.at(thread).upcall))
      continue;
    const SyscallThreadPool::Handle reader = threads_.try_acquire();
    if (reader && co_await reader->run(has_returned) == 1 && is_pending())
      record_installation(thread);
  }
  --watched_thread_count_;
}

std::vector<fuse_ino_t> EntryCache::list_cached_nodes(const NodeEntry& entry) const {
  std::vector<fuse_ino_t> nodes;
  for (auto timeout = timeouts_.lower_bound({entry.parent, 0});
       timeout != timeouts_.end() && timeout->first.first == entry.parent; ++timeout) {
    if (timeout->second.entry == entry) nodes.push_back(timeout->first.second);
  }
  return nodes;
}

std::vector<fuse_ino_t> EntryCache::list_unconfirmed_nodes(fuse_ino_t directory) {
  std::vector<fuse_ino_t> nodes;
  std::vector<Key> ended_keys;
  std::optional<client::CacheView> view;
  const runtime::Duration now = read_coarse_clock();
  for (auto timeout = timeouts_.lower_bound({directory, 0});
       timeout != timeouts_.end() && timeout->first.first == directory; ++timeout) {
    if (timeout->second.has_ended(now)) {
      ended_keys.push_back(timeout->first);
      continue;
    }
    if (!view) view.emplace(client_.get_cache(), root_credentials_);
    const fuse_ino_t node = timeout->first.second;
    const auto grant = find_grant(*view, node, timeout->second.entry);
    if ((!grant || grant->version != timeout->second.grant_version) &&
        !is_planted(PlantedBug::kOutdatedEntryIsKept)) {
      nodes.push_back(node);
    }
  }
  for (const Key& key : ended_keys) erase_timeout(key);
  return nodes;
}

Task<Result<void>> EntryCache::expire_subtrees(const std::vector<fuse_ino_t>& nodes) {
  std::vector<Key> keys;
  if (nodes.empty()) return expire_timeouts(keys);
  for (const auto& [key, timeout] : timeouts_) {
    std::vector<fuse_ino_t> path = dentries_.list_path(key.first);
    path.push_back(key.second);
    if (std::ranges::find_first_of(path, nodes) != path.end()) keys.push_back(key);
  }
  return expire_timeouts(std::move(keys));
}

Task<Result<void>> EntryCache::expire_timeouts(std::vector<Key> keys) {
  if (keys.empty()) co_return {};
  const runtime::Duration now = read_coarse_clock();
  for (const Key& key : keys) {
    Timeout& timeout = timeouts_.at(key);
    if (!std::exchange(timeout.is_expiring, true)) {
      Usage& usage = usages_[key.second];
      usage.traversal_count = 0;
      if (now < std::exchange(usage.cancellation_time, now) + kBackoffDuration)
        usage.min_caching_time = now + kBackoffDuration;
      cancellations_.emplace(dentries_.list_path(key.first).size(), key);
    }
    for (const pid_t thread : timeout.installing_threads) watch_thread(thread);
  }
  cancellation_added_.notify_all();
  const auto is_expiring = [this](Key key) {
    const auto timeout = timeouts_.find(key);
    return timeout != timeouts_.end() && timeout->second.is_expiring;
  };
  for (int blocked_count = 0; blocked_count < kMaxBlockedPollCount;) {
    erase_ended_timeouts();
    if (absl::c_none_of(keys, is_expiring)) co_return {};
    const bool has_changed =
        co_await timeouts_changed_.wait(loop_.get_monotonic_time() + kExpiryPollInterval);
    blocked_count = !has_changed && refresher_.is_waiting_for_lock() ? blocked_count + 1 : 0;
  }
  co_return Error::kStale;
}

void EntryCache::erase_timeout(Key key) {
  const auto timeout = timeouts_.extract(key);
  if (!timeout) return;
  const ObservationId time = dentries_.start_observation();
  if (expiries_.size() == kMaxEntryCount) expiries_.pop_back();
  expiries_.push_front(
      {key.first, nodes_.get_object(key.second), timeout.mapped().grant_version, time});
  past_timeouts_.at(key.second).end = time;
  nodes_.get_saved_nodes().mark_changed(key.second);
}

void EntryCache::erase_ended_timeouts() {
  const runtime::Duration now = read_coarse_clock();
  std::vector<Key> keys;
  for (const auto& [key, timeout] : timeouts_) {
    if (timeout.has_ended(now)) keys.push_back(key);
  }
  for (const Key& key : keys) erase_timeout(key);
}

Task<void> EntryCache::maintain_timeouts() {
  do {
    const ObservationId start = dentries_.start_observation();
    const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kEntryTimeout;
    while (loop_.get_monotonic_time() < deadline) {
      if (cancellations_.empty()) co_await cancellation_added_.wait(deadline);
      co_await cancel_timeouts();
      co_await refresher_.close_directories();
    }
    refresher_.release_thread();
    erase_ended_timeouts();
    for (const auto& [thread, reply] : pending_replies_) {
      if (reply.time < start) watch_thread(thread);
    }
  } while (!timeouts_.empty());
  is_maintaining_ = false;
}

// A timeout that cannot be cancelled ends by itself.
Task<void> EntryCache::cancel_timeouts() {
  while (!cancellations_.empty()) {
    const Key key = cancellations_.top().second;
    cancellations_.pop();
    const auto is_expiring = [&] {
      return timeouts_.contains(key) && timeouts_.at(key).is_expiring;
    };
    while (is_expiring() && !timeouts_.at(key).installing_threads.empty())
      co_await timeouts_changed_.wait(loop_.get_monotonic_time() + kExpiryPollInterval);
    if (!is_expiring()) continue;
    const NodeEntry entry = timeouts_.at(key).entry;
    const Exclusion exclusion(*this, entry);
    if (timeouts_.at(key).has_ended(read_coarse_clock()) ||
        (co_await refresher_.cancel_timeout(key.second, entry) && is_expiring())) {
      erase_timeout(key);
    }
    timeouts_changed_.notify_all();
  }
}

}  // namespace tetherfs::mount
