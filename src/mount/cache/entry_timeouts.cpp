#include "mount/cache/entry_timeouts.h"

#include <algorithm>
#include <ctime>

#include "client/cache/cache_view.h"
#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;

// Bounds the work of validating one directory.
constexpr std::size_t kMaxChildCount = 128;
// A name that is used more rarely would only delay the calls that follow its change.
constexpr auto kMaxLookupInterval = 1s;
// The kernel rounds a timeout up, and keeps an entry valid during the tick of its expiry.
constexpr int kRoundingTickCount = 2;
// Far more than a caller needs from waking up to applying its reply.
constexpr auto kMinProgressCpuTime = 1ms;
constexpr auto kPollInterval = 500us;
constexpr auto kCleanupInterval = 50ms;

std::chrono::nanoseconds call_tick_clock(int (*function)(clockid_t, timespec*)) {
  timespec time{};
  function(CLOCK_MONOTONIC_COARSE, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool has_entry(client::CacheView& view, ObjectId directory, std::string_view name,
               ObjectId object) {
  const auto entry = view.find_entry(directory, name);
  return entry && entry->value.id == object;
}

}  // namespace

EntryTimeouts::EntryTimeouts(runtime::EventLoop& loop, client::ExtendedClient& client,
                             NodeTable& nodes, bool is_enabled)
    : loop_(loop),
      client_(client),
      nodes_(nodes),
      is_enabled_(is_enabled && has_own_proc_file_system()),
      rounding_(kRoundingTickCount * call_tick_clock(clock_getres)) {}

runtime::Duration EntryTimeouts::start_timeout(pid_t thread, fuse_ino_t node) {
  if (!is_enabled_ || thread == kUnknownThread || suspension_counts_.contains(node)) return {};
  if (std::ranges::count(nodes_.get_directories().list_outdated_ancestors(), node) > 0) return {};
  Dentry& dentry = *nodes_.get_directories().find(node);
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  if (now - std::exchange(dentry.last_lookup_time, now) > kMaxLookupInterval) {
    dentry.last_timeout = {};
    return {};
  }
  const auto directory = directories_.find(dentry.entry.parent);
  if (directory != directories_.end() && directory->second.children.size() >= kMaxChildCount &&
      !timeouts_.contains(node)) {
    return {};
  }
  // The name must be current now, for the callers whose GETATTR has already been answered.
  const ObjectId parent = nodes_.get_object(dentry.entry.parent);
  const auto permissions = client::CacheView(client_.get_cache(), {}).find_permissions(parent);
  if (!permissions) return {};
  const Credentials owner{.uid = permissions->value->uid, .gid = permissions->value->gid};
  client::CacheView view(client_.get_cache(), owner);
  if (!has_entry(view, parent, dentry.entry.name, dentry.object)) return {};

  add_child(node).owner = owner;
  ++timeouts_[node].pending_count;
  const runtime::Duration timeout =
      std::clamp<runtime::Duration>(2 * dentry.last_timeout, kMinEntryTimeout, kMaxEntryTimeout);
  dentry.last_timeout = timeout;
  Caller& caller = callers_[thread];
  caller.started_node = node;
  caller.timeout = timeout;
  if (!cleanup_timer_.is_pending()) {
    cleanup_timer_.start_after(kCleanupInterval, [this] { remove_expired_records(); });
  }
  return timeout;
}

bool EntryTimeouts::record_reply(pid_t thread) {
  const auto caller = callers_.find(thread);
  if (caller != callers_.end()) caller->second.has_reply = true;
  return caller != callers_.end();
}

void EntryTimeouts::record_progress(pid_t thread) {
  const auto record = callers_.extract(thread);
  if (!record) return;
  const Caller& caller = record.mapped();
  if (caller.started_node != 0) {
    Timeout& timeout = timeouts_.at(caller.started_node);
    timeout.expiry = std::max(timeout.expiry, get_tick_time() + caller.timeout + rounding_);
    --timeout.pending_count;
  }
  for (const fuse_ino_t parent : caller.removal_parents) {
    const auto directory = directories_.find(parent);
    if (directory == directories_.end()) continue;
    std::erase_if(directory->second.children,
                  [thread](const Child& child) { return child.remover == thread; });
    changed_.notify_all();
  }
}

bool EntryTimeouts::try_validate_children(fuse_ino_t parent) {
  const auto record = directories_.find(parent);
  if (record == directories_.end()) return true;
  Directory& directory = record->second;
  const ObjectId object = nodes_.get_object(parent);
  client::CacheView view(client_.get_cache(), directory.owner);
  const auto attributes = view.find_attributes(object);
  if (attributes && attributes->version == directory.validated_version) return true;
  std::erase_if(directory.children, [&](const Child& child) { return !has_timeout(child.node); });
  const bool is_current = std::ranges::all_of(directory.children, [&](const Child& child) {
    return has_entry(view, object, child.name, child.object);
  });
  if (is_current && attributes) directory.validated_version = attributes->version;
  return is_current;
}

Task<void> EntryTimeouts::validate_children(fuse_ino_t parent) {
  // A child that is added meanwhile is current at that time.
  const Directory directory = directories_.at(parent);
  const Context context{.credentials = directory.owner, .timeout = kMinEntryTimeout};
  for (const Child& child : directory.children) {
    const auto is_usable = [&] { return has_timeout(child.node) && has_child(parent, child.id); };
    if (child.remover != 0) poll_callers();
    if (!is_usable()) continue;
    const auto entry =
        co_await client_.lookup_entry(context, nodes_.get_object(parent), child.name);
    if (entry && entry->id == child.object) continue;
    co_await wait_while(child.node, is_usable);
  }
}

bool EntryTimeouts::has_timeout(fuse_ino_t node) const {
  const auto timeout = timeouts_.find(node);
  return timeout != timeouts_.end() &&
         (timeout->second.pending_count > 0 || get_tick_time() < timeout->second.expiry);
}

Task<void> EntryTimeouts::wait_for_expiry(fuse_ino_t node) {
  const auto is_running = [&] { return has_timeout(node); };
  co_await wait_while(node, is_running);
}

void EntryTimeouts::record_expiry(fuse_ino_t node) {
  const auto timeout = timeouts_.find(node);
  if (timeout == timeouts_.end()) return;
  timeout->second.expiry = {};
  changed_.notify_all();
}

void EntryTimeouts::record_removal(pid_t thread, const NodeEntry& entry) {
  const auto directory = directories_.find(entry.parent);
  if (directory == directories_.end() || thread == kUnknownThread) return;
  for (Child& child : directory->second.children) {
    if (child.name != entry.name || child.remover != 0) continue;
    child.remover = thread;
    callers_[thread].removal_parents.push_back(entry.parent);
  }
}

void EntryTimeouts::record_move(fuse_ino_t node) { add_child(node).validated_version.reset(); }

EntryTimeouts::TickTime EntryTimeouts::get_tick_time() { return call_tick_clock(clock_gettime); }

EntryTimeouts::Directory& EntryTimeouts::add_child(fuse_ino_t node) {
  Dentry& dentry = *nodes_.get_directories().find(node);
  dentry.is_pinned = true;  // A rename(2) can now take it as its source without a LOOKUP.
  Directory& directory = directories_[dentry.entry.parent];
  if (std::ranges::none_of(directory.children, [&](const Child& child) {
        return child.node == node && child.remover == 0 && child.name == dentry.entry.name;
      })) {
    directory.children.push_back({++last_child_id_, dentry.entry.name, dentry.object, node});
  }
  return directory;
}

bool EntryTimeouts::has_child(fuse_ino_t parent, std::uint64_t id) const {
  const auto directory = directories_.find(parent);
  return directory != directories_.end() &&
         std::ranges::count(directory->second.children, id, &Child::id) > 0;
}

Task<void> EntryTimeouts::wait_while(fuse_ino_t node, absl::FunctionRef<bool()> condition) {
  const auto suspension = suspend_timeouts(node);
  while (condition()) {
    Timeout& timeout = timeouts_.at(node);
    if (expiry_handler_ && timeout.pending_count == 0 &&
        get_tick_time() >= timeout.next_handler_time) {
      timeout.next_handler_time = get_tick_time() + kMinEntryTimeout;
      tasks_.spawn(run_expiry_handler(node));
    }
    if (!poll_timer_.is_pending()) {
      poll_timer_.start_after(kPollInterval, [this] {
        poll_callers();
        changed_.notify_all();
      });
    }
    co_await changed_.wait();
  }
}

Task<void> EntryTimeouts::run_expiry_handler(fuse_ino_t node) {
  const auto suspension = suspend_timeouts(node);
  const bool has_expired = co_await expiry_handler_(node);
  if (has_expired) record_expiry(node);
}

// Between a revalidation's reply and the start of its timeout, a caller never sleeps.
void EntryTimeouts::poll_callers() {
  std::vector<pid_t> threads;
  for (auto& [thread, caller] : callers_) {
    if (!caller.has_reply) continue;
    if (!caller.progress) caller.progress.emplace(thread, kMinProgressCpuTime);
    if (caller.progress->has_progressed()) threads.push_back(thread);
  }
  for (const pid_t thread : threads) record_progress(thread);
}

void EntryTimeouts::remove_expired_records() {
  poll_callers();
  absl::erase_if(timeouts_, [&](const auto& timeout) { return !has_timeout(timeout.first); });
  for (auto& [parent, directory] : directories_) {
    std::erase_if(directory.children, [&](const Child& child) { return !has_timeout(child.node); });
  }
  absl::erase_if(directories_, [](const auto& record) { return record.second.children.empty(); });
  if (!timeouts_.empty() || !callers_.empty()) {
    cleanup_timer_.start_after(kCleanupInterval, [this] { remove_expired_records(); });
  }
}

}  // namespace tetherfs::mount
