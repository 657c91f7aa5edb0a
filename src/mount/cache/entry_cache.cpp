#include "mount/cache/entry_cache.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>

#include <absl/algorithm/container.h>

#include "base/planted_bug.h"
#include "mount/threads/thread_progress.h"
#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kEntryTimeout{400};
constexpr milliseconds kRefreshPeriod{300};
constexpr milliseconds kRoundingMargin{30};  // Three ticks at the lowest CONFIG_HZ.
// Per period. A refresh costs three upcalls and three thread switches.
constexpr std::uint32_t kMinUseCount = 8;
// Each GETATTR checks the cached entries of its directory.
constexpr std::size_t kMaxEntryCount = 128;
constexpr milliseconds kMaxPause{2};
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
                       const PermissionRefresher& permissions, const Reconnector& reconnector)
    : loop_(loop),
      client_(client),
      nodes_(nodes),
      dentries_(nodes.get_directories()),
      permissions_(permissions),
      reconnector_(reconnector),
      is_enabled_(has_own_proc_file_system() && std::ifstream("/proc/self/stack").get() != EOF),
      refresher_(session, client, nodes, threads, permissions) {}

void EntryCache::record_use(fuse_ino_t directory, pid_t thread) {
  // The daemon could not tell which names the mutations of such callers have looked up.
  if (thread == kUnknownThread) is_enabled_ = false;
  if (!is_enabled_ || directory == FUSE_ROOT_ID) return;
  ++use_counts_[directory];
  if (!std::exchange(is_refreshing_, true)) tasks_.spawn(refresh_while_used());
}

void EntryCache::record_lookup(const NodeEntry& entry) {
  if (timeouts_.empty()) return;
  const auto timeout = timeouts_.find({entry.parent, dentries_.find_node(entry).value_or(0)});
  if (timeout != timeouts_.end()) timeout->second.is_overwritten = true;
}

bool EntryCache::are_entries_confirmed(fuse_ino_t directory) {
  return directory != paused_directory_ && list_unconfirmed_nodes(directory).empty();
}

Task<Result<void>> EntryCache::confirm_entries(fuse_ino_t directory) {
  if (directory == paused_directory_)
    co_await refresher_returned_.wait(loop_.get_monotonic_time() + kMaxPause);
  co_return co_await expire_subtrees(list_unconfirmed_nodes(directory));
}

Task<Result<void>> EntryCache::expire_entry(const NodeEntry& entry) {
  std::vector<fuse_ino_t> nodes;
  for (auto timeout = timeouts_.lower_bound({entry.parent, 0});
       timeout != timeouts_.end() && timeout->first.first == entry.parent; ++timeout) {
    if (timeout->second.entry == entry) nodes.push_back(timeout->first.second);
  }
  return expire_subtrees(std::move(nodes));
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

void EntryCache::remove_node(fuse_ino_t node) {
  const auto past = past_timeouts_.extract(node);
  if (!past) return;
  const NodeEntry& entry = past.mapped().entry;
  timeouts_.erase({entry.parent, node});
  const auto last_node = last_nodes_.find(std::pair(entry.parent, entry.name));
  if (last_node != last_nodes_.end() && last_node->second == node) last_nodes_.erase(last_node);
}

pid_t EntryCache::get_refresher_thread(fuse_ino_t node) const {
  const auto past = past_timeouts_.find(node);
  if (past == past_timeouts_.end() || past->second.end) return 0;
  return timeouts_.at({past->second.entry.parent, node}).refresher_thread;
}

void EntryCache::restore_timeout(fuse_ino_t node, pid_t refresher_thread) {
  const Dentry* dentry = dentries_.find(node);
  if (dentry == nullptr) return;
  add_timeout(node, {dentry->entry, refresher_thread});
  tasks_.spawn(wait_for_predecessor({dentry->entry.parent, node}, refresher_thread));
  if (!std::exchange(is_refreshing_, true)) tasks_.spawn(refresh_while_used());
}

Task<void> EntryCache::wait_for_predecessor(Key key, pid_t refresher_thread) {
  for (ThreadProgress progress(refresher_thread); !progress.has_progressed();)
    co_await runtime::sleep_for(loop_, kMaxPause);
  bound_timeout(key);
}

void EntryCache::add_timeout(fuse_ino_t node, const Timeout& timeout) {
  const NodeEntry& entry = timeout.entry;
  remove_node(node);
  timeouts_[{entry.parent, node}] = timeout;
  past_timeouts_[node] = {entry, dentries_.start_observation()};
  last_nodes_[std::pair(entry.parent, entry.name)] = node;
}

void EntryCache::bound_timeout(Key key) {
  if (const auto timeout = timeouts_.find(key);
      timeout != timeouts_.end() && !timeout->second.end_time) {
    timeout->second.end_time = read_coarse_clock() + kEntryTimeout + kRoundingMargin;
  }
  refresher_returned_.notify_all();
}

// chmod(2) of a cached name checks the inode's owner without any upcall.
std::optional<std::uint64_t> EntryCache::find_grant(client::CacheView& view, fuse_ino_t node,
                                                    const NodeEntry& entry) const {
  const auto grant = view.find_permissions(nodes_.get_object(node));
  if (!grant || !is_enabled_) return std::nullopt;
  const client::DirectoryPermissions& current = *grant->value;
  const PermissionRefresher::Permissions permissions{S_IFDIR | current.mode, current.uid,
                                                     current.gid};
  const bool is_current = current.parent == nodes_.get_object(entry.parent) &&
                          current.name == entry.name &&
                          permissions_.find_permissions(node) == permissions;
  return is_current ? std::optional(grant->version) : std::nullopt;
}

std::vector<fuse_ino_t> EntryCache::list_unconfirmed_nodes(fuse_ino_t directory) {
  std::vector<fuse_ino_t> nodes;
  std::optional<client::CacheView> view;
  for (auto timeout = timeouts_.lower_bound({directory, 0});
       timeout != timeouts_.end() && timeout->first.first == directory; ++timeout) {
    if (!view) view.emplace(client_.get_cache(), root_credentials_);
    const fuse_ino_t node = timeout->first.second;
    if (find_grant(*view, node, timeout->second.entry) != timeout->second.grant_version &&
        !is_planted(PlantedBug::kOutdatedEntryIsKept)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

Task<Result<void>> EntryCache::expire_subtrees(std::vector<fuse_ino_t> nodes) {
  if (nodes.empty()) co_return {};
  std::vector<Key> keys;
  for (auto& [key, timeout] : timeouts_) {
    std::vector<fuse_ino_t> path = dentries_.list_path(key.first);
    path.insert(path.end(), {key.second, FUSE_ROOT_ID});
    if (std::ranges::find_first_of(path, nodes) == path.end()) continue;
    keys.push_back(key);
    busy_dentry_versions_.erase(key.second);
    if (!std::exchange(timeout.is_expiring, true)) cancellations_.push_back(key);
  }
  std::ranges::sort(cancellations_, {},
                    [this](Key key) { return dentries_.list_path(key.first).size(); });
  cancellation_added_.notify_all();
  const auto is_expiring = [this](Key key) {
    return timeouts_.contains(key) && timeouts_.at(key).is_expiring;
  };
  for (int blocked_count = 0; blocked_count < kMaxBlockedPollCount;) {
    erase_ended_timeouts();
    if (absl::c_none_of(keys, is_expiring)) co_return {};
    const bool has_returned =
        co_await refresher_returned_.wait(loop_.get_monotonic_time() + kExpiryPollInterval);
    blocked_count = !has_returned && refresher_.is_waiting_for_lock() ? blocked_count + 1 : 0;
  }
  co_return Error::kStale;
}

void EntryCache::erase_timeout(Key key) {
  if (timeouts_.erase(key) == 0) return;
  last_expiry_ = dentries_.start_observation();
  past_timeouts_.at(key.second).end = last_expiry_;
  nodes_.get_saved_nodes().mark_changed(key.second);
}

void EntryCache::erase_ended_timeouts() {
  const runtime::Duration now = read_coarse_clock();
  std::vector<Key> keys;
  for (const auto& [key, timeout] : timeouts_) {
    if (timeout.end_time && timeout.end_time < now) keys.push_back(key);
  }
  for (const Key& key : keys) erase_timeout(key);
}

Task<void> EntryCache::refresh_while_used() {
  do {
    const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kRefreshPeriod;
    while (loop_.get_monotonic_time() < deadline) {
      if (cancellations_.empty()) co_await cancellation_added_.wait(deadline);
      co_await cancel_timeouts();
      co_await refresher_.close_directories();
    }
    erase_ended_timeouts();
    for (const fuse_ino_t node : take_busy_nodes()) {
      co_await refresh_entry(node);
      co_await cancel_timeouts();
    }
    co_await refresher_.close_directories();
    if (timeouts_.empty()) refresher_.release_thread();
  } while (!timeouts_.empty() || !use_counts_.empty());
  is_refreshing_ = false;
}

// Returns those that were also busy and had the same dentry a period ago, parents first.
std::vector<fuse_ino_t> EntryCache::take_busy_nodes() {
  const auto previous_versions = std::exchange(busy_dentry_versions_, {});
  const auto use_counts = std::exchange(use_counts_, {});
  std::vector<fuse_ino_t> nodes;
  for (const auto& [node, use_count] : use_counts) {
    const Dentry* dentry = dentries_.find(node);
    if (dentry == nullptr || use_count < kMinUseCount) continue;
    busy_dentry_versions_[node] = dentry->version;
    const auto previous = previous_versions.find(node);
    if (previous != previous_versions.end() && previous->second == dentry->version)
      nodes.push_back(node);
  }
  std::ranges::sort(nodes, std::greater(), [&](fuse_ino_t node) { return use_counts.at(node); });
  nodes.resize(std::min(nodes.size(), kMaxEntryCount));
  std::ranges::sort(nodes, {},
                    [this](fuse_ino_t node) { return dentries_.list_path(node).size(); });
  return nodes;
}

std::optional<std::uint64_t> EntryCache::find_cacheable_grant(fuse_ino_t node) {
  const Dentry* dentry = dentries_.find(node);
  const auto version = busy_dentry_versions_.find(node);
  if (dentry == nullptr || version == busy_dentry_versions_.end() ||
      version->second != dentry->version || !dentry->is_verified() || dentry->is_private ||
      dentry->is_obsolete || dentries_.has_duplicate_on_path(node) || reconnector_.has_walkers() ||
      absl::c_linear_search(excluded_entries_, dentry->entry)) {
    return std::nullopt;
  }
  // A node has one Timeout.
  const auto past = past_timeouts_.find(node);
  if (past != past_timeouts_.end() && !past->second.end && past->second.entry != dentry->entry)
    return std::nullopt;
  client::CacheView view(client_.get_cache(), root_credentials_);
  const auto parent = view.find_attributes(nodes_.get_object(dentry->entry.parent));
  if (parent && parent->value.is_sealed) return std::nullopt;  // Its names have longer timeouts.
  return find_grant(view, node, dentry->entry);
}

Task<void> EntryCache::refresh_entry(fuse_ino_t node) {
  if (!find_cacheable_grant(node)) co_return;
  const NodeEntry entry = dentries_.find(node)->entry;
  const Key key{entry.parent, node};
  // Callers that look the name up meanwhile would overwrite the timeout again.
  if (!timeouts_.contains(key) || timeouts_.at(key).is_overwritten)
    paused_directory_ = entry.parent;
  const EntryRefresher::TimeoutChooser choose_timeout = [this, key, entry] {
    const auto grant_version = find_cacheable_grant(key.second);
    if (!grant_version) return milliseconds::zero();
    add_timeout(key.second, {entry, refresher_.get_thread(), *grant_version});
    return kEntryTimeout;
  };
  co_await refresher_.set_timeout(node, entry, choose_timeout);
  paused_directory_ = 0;
  bound_timeout(key);
}

// A timeout that cannot be cancelled ends by itself.
Task<void> EntryCache::cancel_timeouts() {
  while (!cancellations_.empty()) {
    const Key key = cancellations_.back();
    cancellations_.pop_back();
    while (timeouts_.contains(key) && !timeouts_.at(key).end_time)
      co_await refresher_returned_.wait(loop_.get_monotonic_time() + kExpiryPollInterval);
    if (!timeouts_.contains(key)) continue;
    const EntryRefresher::TimeoutChooser choose_timeout = [] { return milliseconds::zero(); };
    if (co_await refresher_.set_timeout(key.second, timeouts_.at(key).entry, choose_timeout))
      erase_timeout(key);
    refresher_returned_.notify_all();
  }
}

}  // namespace tetherfs::mount
