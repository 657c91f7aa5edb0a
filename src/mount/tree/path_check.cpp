#include "mount/tree/path_check.h"

#include <algorithm>
#include <chrono>
#include <string>
#include <utility>
#include <vector>

#include "client/cache/cache_view.h"
#include "mount/threads/current_call.h"
#include "mount/threads/thread_progress.h"
#include "runtime/when_all.h"

namespace tetherfs::mount {
namespace {

using Phase = CallState::Phase;

constexpr std::size_t kMaxCheckedDepth = 64;
// Not unlimited, because the kernel does not repeat every call.
constexpr std::chrono::seconds kRepeatedWalkLockTimeout{60};
constexpr std::chrono::milliseconds kUnknownPhaseLockTimeout{500};

// Unlike a lookup, this needs no permission, so it works with a key that squashes root.
Task<bool> has_parent_link(client::ExtendedClient& client, ObjectId object, ObjectId directory,
                           std::string name) {
  const Context context{.timeout = std::nullopt};
  const auto parent = co_await client.get_parent(context, object);
  if (!parent || *parent != directory) co_return false;
  if (const auto link =
          client::CacheView(client.get_cache(), context.credentials).find_permissions(object)) {
    co_return link->value->name == name;
  }
  const std::vector handles{client.get_handle(object)};
  const auto paths = co_await client.resolve_paths(context, handles);
  co_return paths.front() && paths.front()->ends_with('/' + name);
}

// Returns Error::kNotFound if the directory of `node` no longer has the entry of its dentry.
Task<Result<void>> check_entry(MountState& state, fuse_ino_t node) {
  DentryTable& dentries = state.nodes.get_directories();
  Dentry* dentry = dentries.find(node);
  if (dentry == nullptr) co_return Result<void>();
  const ObservationId observation = dentries.start_observation();
  const ObjectId object = dentry->object;
  const ObjectId directory = state.nodes.get_object(dentry->entry.parent);
  const Context context{.timeout = std::nullopt};
  const std::string name = dentry->entry.name;
  const auto entry = co_await state.client.lookup_entry(context, directory, name);
  bool is_current = entry && entry->id == object;
  if (entry.has_error(Error::kAccessDenied)) {
    is_current = co_await has_parent_link(state.client, object, directory, name);
  }
  if (!is_current) co_return Error::kNotFound;
  dentry = dentries.find(node);
  if (dentry != nullptr && ObservationId{dentry->version} < observation) {
    dentry->confirm_entry(observation);
  }
  co_return Result<void>();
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

// Returns whether getcwd(2) in `node`, whose parent is current, may fail or give an old path.
Task<bool> is_path_outdated(MountState& state, fuse_ino_t node) {
  DentryTable& dentries = state.nodes.get_directories();
  const ObservationId observation = dentries.start_observation();
  if (!dentries.is_path_verified(node, observation)) co_return true;
  // The query for the parent has renewed all sealed grants. A lookup in the top would need a
  // leader.
  if (state.sealed_inodes.is_caching_enabled() && is_path_confirmed_by_cache(state, node))
    co_return false;
  std::vector<fuse_ino_t> path = dentries.list_path(node);
  path.resize(std::min(path.size(), kMaxCheckedDepth));
  const Result<void> status = co_await check_entries(state, std::move(path));
  co_return !status || !dentries.is_path_verified(node, observation);
}

struct Caller {
  SystemCall call;
  std::optional<KernelStack> stack;
  std::optional<Phase> phase;  // Only a guess, for which `stack` substitutes if it is known.

  [[nodiscard]] bool is_path_walk() const { return stack && stack->is_path_walk; }
};

Task<Caller> inspect_caller(const Upcall& upcall, std::optional<Phase> phase) {
  Caller caller{.call = co_await wait_for_system_call(upcall), .phase = phase};
  if (phase && has_own_proc_file_system()) caller.stack = read_kernel_stack(upcall.get_thread());
  if (caller.stack && caller.stack->is_32_bit_call)
    caller.call = {.signature = caller.call.signature};
  co_return caller;
}

// Such a caller follows no further "..", and its locks would block any move of a dentry.
Task<bool> has_finished_rename_walks(const Upcall& upcall) {
  const Caller caller = co_await inspect_caller(upcall, Phase::kUnderRenameLock);
  co_return caller.stack && !caller.is_path_walk() && caller.call.is_rename;
}

// Returns how long the caller may wait for a kernel lock: the less, the likelier it holds one.
runtime::Duration get_lock_timeout(const Upcall& upcall, const Caller& caller) {
  const auto& [call, stack, phase] = caller;
  if (stack) {
    return stack->is_path_walk || call.is_lock_free ? runtime::Duration::max()
                                                    : Reconnector::kShortLockTimeout;
  }
  // Not unlimited, because it may be a 32-bit call with that number.
  if (call.is_lock_free) return kRepeatedWalkLockTimeout;
  if (!phase) return kUnknownPhaseLockTimeout;
  const CallState& progress = upcall.get_call();
  if (phase == Phase::kRepeated) {
    return call.is_creating_open ? Reconnector::kShortLockTimeout : Reconnector::kLongLockTimeout;
  }
  if (progress.is_repeating_walk()) return kRepeatedWalkLockTimeout;
  const bool may_hold_lock =
      phase == Phase::kUnderDirectoryLock || phase == Phase::kUnderRenameLock;
  return may_hold_lock ? Reconnector::kShortLockTimeout : Reconnector::kLongLockTimeout;
}

// Returns once the path is current or the caller can wait no longer.
Task<void> reconnect_path(const Upcall& upcall, fuse_ino_t node, const Caller& caller) {
  co_await upcall.get_state().reconnector.reconnect_node(
      node, get_lock_timeout(upcall, caller), Reconnector::Takeover::kAllowed, upcall.get_thread());
}

// The kernel stops ".." at one node of the caller's root directory. Moves `node` back if it is
// below another. Returns Error::kStale if a later move has let the caller reach another one itself.
Task<Result<void>> confine_to_root(const Upcall& upcall, fuse_ino_t node,
                                   std::optional<Phase> phase) {
  MountState& state = upcall.get_state();
  const fuse_ino_t root = state.reconnector.read_caller_root(upcall.get_thread());
  const bool is_other_root =
      root != node && state.nodes.get_object(root) == state.nodes.get_object(node);
  if (!is_other_root && !state.nodes.get_directories().is_displaced(node, root))
    co_return Result<void>();
  const Caller caller = co_await inspect_caller(upcall, phase);
  if (!is_other_root) {
    co_await reconnect_path(upcall, node, caller);
  } else if (!caller.stack || caller.is_path_walk() || !caller.call.is_stat) {
    co_return Error::kStale;
  }
  co_return Result<void>();
}

}  // namespace

bool is_path_confirmed_by_cache(MountState& state, fuse_ino_t node) {
  DentryTable& dentries = state.nodes.get_directories();
  const ObservationId observation = dentries.start_observation();
  const Credentials root;
  client::CacheView view(state.client.get_cache(), root);
  for (std::size_t depth = 0; depth < kMaxCheckedDepth && node != FUSE_ROOT_ID; ++depth) {
    Dentry* dentry = dentries.find(node);
    if (dentry == nullptr || !dentry->is_verified()) return false;
    const auto link = view.find_permissions(dentry->object);
    node = dentry->entry.parent;
    if (!link || link->value->parent != state.nodes.get_object(node) ||
        link->value->name != dentry->entry.name) {
      return false;
    }
    dentry->confirm_entry(observation);
  }
  return true;
}

Task<Result<void>> check_path(Upcall upcall, fuse_ino_t node) {
  MountState& state = upcall.get_state();
  DentryTable& dentries = state.nodes.get_directories();
  if (state.syscall_threads.contains(upcall.get_thread())) co_return Result<void>();
  if (const auto check = upcall.get_call().exchange_outdated_check(std::nullopt);
      check && dentries.has_had_outdated_parent(check->node, node, check->start)) {
    upcall.get_call().record_outdated_parent(node);
  }
  std::optional<Phase> phase = upcall.get_call().record_get_attributes(node);
  if (upcall.get_thread() == kUnknownThread) phase.reset();
  if (phase == Phase::kRestart) co_return Error::kStale;
  if (phase != Phase::kAfterLookup && dentries.has_duplicate_on_path(node)) {
    const Result<void> status = co_await confine_to_root(upcall, node, phase);
    if (!status) co_return status;
  }
  Dentry* dentry = dentries.find(node);
  if (dentry == nullptr || dentry->is_private) co_return Result<void>();

  const ObservationId observation = dentries.start_observation();
  if (is_path_confirmed_by_cache(state, node)) co_return Result<void>();
  if (phase == Phase::kUnderRenameLock) {
    if (co_await has_finished_rename_walks(upcall)) {
      upcall.get_call().record_locked_rename_check();
      co_return Result<void>();
    }
    dentry = dentries.find(node);
    if (dentry == nullptr) co_return Result<void>();
  }
  const Context context = upcall.get_context_without_groups();
  const ObjectId directory = dentry->object;
  auto parent = co_await state.client.get_parent(context, directory);
  const bool is_removed = parent.has_error(Error::kStale);
  if (is_removed) parent = co_await state.client.get_last_parent(context, directory);
  dentry = dentries.find(node);
  if (dentry == nullptr || parent.has_error(Error::kStale) || parent.has_error(Error::kNotFound)) {
    co_return Result<void>();  // The directory was removed, and its last parent is not stored.
  }
  if (!parent) co_return parent.error();
  const bool has_parent = state.nodes.get_object(dentry->entry.parent) == *parent;
  if (is_removed && has_parent) co_return Result<void>();
  dentry->needs_last_parent |= is_removed;
  if (dentry->mover == nullptr && has_parent) {
    dentry->confirmed_by = std::max(dentry->confirmed_by, observation);
    // A walk that only passes through the node must not take the entry from another one.
    const bool is_passing =
        phase == Phase::kAfterLookup && (dentry->is_verified() || !dentry->is_hashed);
    if (is_passing) co_return Result<void>();
    const bool is_outdated = co_await is_path_outdated(state, node);
    if (!is_outdated) co_return Result<void>();
    const Caller caller = co_await inspect_caller(upcall, phase);
    if (caller.is_path_walk() || phase != Phase::kUnderRenameLock || !caller.call.may_be_rename()) {
      co_await reconnect_path(upcall, node, caller);
    }
    co_return Result<void>();
  }
  const Caller caller = co_await inspect_caller(upcall, phase);
  co_await reconnect_path(upcall, node, caller);
  dentry = dentries.find(node);
  if (dentry == nullptr || dentry->confirmed_by >= observation) co_return Result<void>();
  if (caller.stack && !caller.is_path_walk()) co_return Result<void>();
  bind_saved_state(upcall, caller.call);
  // The caller may hold the lock that the move needs. Its next upcall shows whether it follows
  // "..". A call that may end there without an upcall is repeated, and then waits before it locks.
  if (!phase || !caller.call.checks_last_directory) {
    upcall.get_call().record_restart();
    co_return Error::kStale;
  }
  upcall.get_call().exchange_outdated_check({{node, observation}});
  upcall.get_call().record_outdated_parent(dentry->entry.parent);
  co_return Result<void>();
}

Task<bool> is_path_current(MountState& state, fuse_ino_t node) {
  const Result<void> status =
      co_await check_entries(state, state.nodes.get_directories().list_path(node));
  co_return status.has_value();
}

Task<bool> is_outdated_ancestor(MountState& state, fuse_ino_t ancestor, fuse_ino_t node) {
  std::vector<fuse_ino_t> path = state.nodes.get_directories().list_path(node);
  const auto end = std::ranges::find(path, ancestor);
  if (end == path.end()) co_return false;
  path.erase(end, path.end());
  co_return !co_await check_entries(state, std::move(path));
}

}  // namespace tetherfs::mount
