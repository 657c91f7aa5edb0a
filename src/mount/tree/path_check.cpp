#include "mount/tree/path_check.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "client/cache/cache_view.h"
#include "mount/cache/system_call.h"
#include "runtime/when_all.h"

namespace tetherfs::mount {
namespace {

using Phase = CallState::Phase;

constexpr std::size_t kMaxCheckedDepth = 64;
// Not unlimited, because the kernel does not repeat every call.
constexpr std::chrono::seconds kRepeatedWalkLockTimeout{60};
constexpr std::chrono::milliseconds kUnknownPhaseLockTimeout{500};
// Two nodes of one directory that are both in use take its entry from each other.
constexpr std::chrono::milliseconds kTakeoverInterval{100};

// Returns Error::kNotFound if the directory of `node` no longer has the entry of its dentry.
Task<Result<void>> check_entry(MountState& state, fuse_ino_t node) {
  const Dentry* dentry = state.nodes.get_directories().find(node);
  if (dentry == nullptr) co_return Result<void>();
  const ObjectId object = dentry->object;
  const ObjectId directory = state.nodes.get_object(dentry->entry.parent);
  const Context context{.timeout = std::nullopt};
  const auto entry = co_await state.client.lookup_entry(context, directory, dentry->entry.name);
  bool is_current = entry && entry->id == object;
  if (entry.has_error(Error::kAccessDenied)) {
    const auto parent = co_await state.client.get_parent(context, object);
    is_current = parent && *parent == directory;
  }
  co_return is_current ? Result<void>() : Error::kNotFound;
}

// Returns the first error of check_entry for `nodes`.
Task<Result<void>> check_entries(MountState& state, std::vector<fuse_ino_t> nodes) {
  std::vector<Task<Result<void>>> checks;
  checks.reserve(nodes.size());
  for (const fuse_ino_t node : nodes) checks.push_back(check_entry(state, node));
  const auto results = co_await runtime::when_all(state.loop, std::move(checks));
  for (const Result<void>& status : results) {
    if (!status) co_return status;
  }
  co_return Result<void>();
}

// Returns whether getcwd(2) in `node`, whose parent is current, would fail or give an old path.
Task<bool> is_path_outdated(MountState& state, fuse_ino_t node) {
  DentryTable& dentries = state.nodes.get_directories();
  Dentry& dentry = *dentries.find(node);
  const runtime::MonotonicTime now = state.loop.get_monotonic_time();
  if (!dentry.is_hashed) {
    const auto owner = dentries.find_hashed_node(dentry.entry);
    if (!owner || state.nodes.get_object(*owner) != dentry.object) co_return true;
    if (now < dentry.next_takeover_time) co_return false;
    dentry.next_takeover_time = now + kTakeoverInterval;
    co_return true;
  }
  std::vector<fuse_ino_t> path = dentries.list_path(node);
  path.resize(std::min(path.size(), kMaxCheckedDepth));
  co_return !co_await check_entries(state, std::move(path));
}

// Returns how long the caller may wait for a kernel lock: the less, the likelier it holds one.
runtime::Duration get_lock_timeout(const Upcall& upcall, bool is_phase_known, Phase phase) {
  const bool is_visible = upcall.get_thread() != kUnknownThread && has_own_proc_file_system();
  const SystemCall call = is_visible ? read_system_call(upcall.get_thread()) : SystemCall{};
  if (call.is_lock_free) return runtime::Duration::max();
  if (!is_phase_known) return kUnknownPhaseLockTimeout;
  const CallState& progress = upcall.get_call();
  if (call.is_rename && progress.is_after_final_lookup() && !progress.is_repeating_walk()) {
    return Reconnector::kShortLockTimeout;
  }
  if (phase == Phase::kRepeated) {
    return call.is_creating_open ? Reconnector::kShortLockTimeout : Reconnector::kLongLockTimeout;
  }
  if (progress.is_repeating_walk()) return kRepeatedWalkLockTimeout;
  const bool may_hold_lock =
      phase == Phase::kUnderDirectoryLock || phase == Phase::kUnderRenameLock;
  return may_hold_lock ? Reconnector::kShortLockTimeout : Reconnector::kLongLockTimeout;
}

}  // namespace

bool is_path_cached(MountState& state, fuse_ino_t node) {
  DentryTable& dentries = state.nodes.get_directories();
  const Credentials root;
  client::CacheView view(state.client.get_cache(), root);
  for (std::size_t depth = 0; depth < kMaxCheckedDepth && node != FUSE_ROOT_ID; ++depth) {
    const Dentry* dentry = dentries.find(node);
    if (dentry == nullptr || !dentry->is_hashed || dentry->mover != nullptr) return false;
    const auto link = view.find_permissions(dentry->object);
    node = dentry->entry.parent;
    if (!link || link->value->parent != state.nodes.get_object(node) ||
        link->value->name != dentry->entry.name) {
      return false;
    }
  }
  return true;
}

Task<Result<void>> check_path(Upcall upcall, fuse_ino_t node) {
  MountState& state = upcall.get_state();
  DentryTable& dentries = state.nodes.get_directories();
  if (state.syscall_threads.contains(upcall.get_thread())) co_return Result<void>();
  // CallState needs all GETATTRs of one thread.
  const bool is_phase_known =
      upcall.get_thread() != kUnknownThread && !state.attribute_timeouts.is_enabled();
  Phase phase = upcall.get_call().record_get_attributes(node);
  if (!is_phase_known) phase = Phase::kUnlocked;
  if (phase == Phase::kRestart) co_return Error::kStale;
  Dentry* dentry = dentries.find(node);
  if (dentry == nullptr || dentry->is_private) co_return Result<void>();

  const ObservationId observation = dentries.start_observation();
  if (is_path_cached(state, node)) {
    dentry->confirmed_by = observation;
    co_return Result<void>();
  }
  const auto parent =
      co_await state.client.get_parent(upcall.get_context_without_groups(), dentry->object);
  dentry = dentries.find(node);
  if (!parent) co_return Result<void>();  // The directory was removed.
  if (dentry->mover == nullptr && state.nodes.get_object(dentry->entry.parent) == *parent) {
    dentry->confirmed_by = std::max(dentry->confirmed_by, observation);
    if (phase == Phase::kAfterLookup || phase == Phase::kUnderRenameLock) co_return Result<void>();
    const bool is_outdated = co_await is_path_outdated(state, node);
    if (is_outdated) {
      co_await state.reconnector.reconnect_node(node,
                                                get_lock_timeout(upcall, is_phase_known, phase));
    }
    co_return Result<void>();
  }
  co_await state.reconnector.reconnect_node(node, get_lock_timeout(upcall, is_phase_known, phase));
  dentry = dentries.find(node);
  if (dentry->confirmed_by >= observation) co_return Result<void>();
  // The caller may hold the lock that the move needs. Its next upcall shows whether it follows
  // "..".
  if (!is_phase_known) co_return Error::kStale;
  upcall.get_call().record_outdated_parent(dentry->entry.parent);
  co_return Result<void>();
}

Task<bool> is_outdated_ancestor(MountState& state, fuse_ino_t ancestor, fuse_ino_t node) {
  std::vector<fuse_ino_t> path = state.nodes.get_directories().list_path(node);
  const auto end = std::ranges::find(path, ancestor);
  if (end == path.end()) co_return false;
  path.erase(end, path.end());
  co_return !co_await check_entries(state, std::move(path));
}

}  // namespace tetherfs::mount
