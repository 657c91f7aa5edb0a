#include "mount/tree/submount_guard.h"

#include "mount/threads/current_call.h"
#include "mount/threads/mount_table.h"

namespace tetherfs::mount {
namespace {

// The mounts are then given up, so that a caller that repeats after EINTR makes progress.
constexpr int kMaxFailedMoveCount = 16;
constexpr std::chrono::seconds kRevalidationTimeout{1};

// Returns nothing unless the LOOKUP of `call` is known to revalidate a dentry.
std::optional<KernelStack> read_revalidation_stack(const Upcall& upcall, const SystemCall& call) {
  const auto stack = call.number ? read_kernel_stack(upcall.get_thread()) : std::nullopt;
  return stack && stack->is_revalidation && !stack->is_32_bit_call ? stack : std::nullopt;
}

// Sets Dentry::submounts. Returns false if `node` has none.
Task<bool> update_submounts(MountState& state, fuse_ino_t node) {
  DentryTable& dentries = state.nodes.get_directories();
  const SyscallThreadPool::Handle thread = state.syscall_threads.try_acquire();
  if (!thread || dentries.find(node) == nullptr) co_return false;
  const ObservationId observation = dentries.start_observation();
  const auto read_tables = [device = state.syscall_threads.get_mount_device().value_or(0),
                            path = dentries.get_path(node)] {
    return static_cast<int>(find_submounts(device, path));
  };
  const auto submounts = static_cast<Submounts>(co_await thread->run(read_tables));
  // The tables may have shown another path during a move.
  const bool is_exact = dentries.is_path_verified(node, observation);
  Dentry* dentry = dentries.find(node);
  if (dentry == nullptr) co_return false;
  dentry->submounts = is_exact ? submounts : std::max(submounts, dentry->submounts);
  co_return dentry->submounts != Submounts::kNone;
}

}  // namespace

Task<bool> move_dentry_with_submounts(Upcall upcall, NodeEntry entry, fuse_ino_t node) {
  MountState& state = upcall.get_state();
  if (state.syscall_threads.contains(upcall.get_thread())) co_return false;
  if (!co_await update_submounts(state, node)) co_return false;
  const auto parent = co_await state.client.get_parent(upcall.get_context_without_groups(),
                                                       state.nodes.get_object(node));
  if (!parent) co_return false;  // The directory was removed.
  const SystemCall call = co_await wait_for_system_call(upcall);
  const auto stack = read_revalidation_stack(upcall, call);
  const bool is_lock_free = call.is_lock_free || (stack && stack->is_path_walk);
  Dentry* dentry = state.nodes.get_directories().find(node);
  if (dentry == nullptr || dentry->entry != entry) co_return dentry != nullptr;
  dentry->revalidation_deadline = state.loop.get_monotonic_time() + kRevalidationTimeout;
  const bool is_moved = co_await state.reconnector.reconnect_node(
      node, is_lock_free ? Reconnector::kLongLockTimeout : Reconnector::kShortLockTimeout,
      Reconnector::Takeover::kAllowed, upcall.get_thread());
  dentry = state.nodes.get_directories().find(node);
  if (dentry == nullptr) co_return false;
  dentry->revalidation_deadline = state.loop.get_monotonic_time() + kRevalidationTimeout;
  dentry->failed_move_count = is_moved ? 0 : dentry->failed_move_count + 1;
  co_return dentry->failed_move_count <= kMaxFailedMoveCount;
}

Task<Reply> restart_lookup(Upcall upcall, NodeEntry entry, fuse_ino_t node) {
  MountState& state = upcall.get_state();
  const auto attributes = co_await state.client.get_attributes(
      upcall.get_context_without_groups(), state.nodes.get_object(node), Via::kDescriptor);
  const SystemCall call = co_await wait_for_system_call(upcall);
  const auto stack = read_revalidation_stack(upcall, call);
  const Dentry* dentry = state.nodes.get_directories().find(node);
  upcall.get_call().finish_call();
  // From a mountpoint, the walk enters the other file system without an upcall.
  if (!attributes || dentry == nullptr || dentry->entry == entry ||
      dentry->submounts != Submounts::kBelow || !stack ||
      (!stack->is_path_walk && !call.checks_resolved_directory())) {
    co_return InterruptedReply{};
  }
  upcall.get_call().record_outdated_result();
  bind_saved_state(upcall, call);
  co_return upcall.make_entry(*attributes, node);
}

Task<std::optional<fuse_ino_t>> find_moved_dentry_with_submounts(Upcall upcall, NodeEntry entry) {
  DentryTable& dentries = upcall.get_state().nodes.get_directories();
  const DentryTable::NodeList nodes = dentries.list_past_nodes(entry);
  const Dentry* dentry = nodes.empty() ? nullptr : dentries.find(nodes.front());
  if (dentry == nullptr || !dentry->is_hashed ||
      dentry->revalidation_deadline <= upcall.get_state().loop.get_monotonic_time()) {
    co_return std::nullopt;
  }
  const SystemCall call = co_await wait_for_system_call(upcall);
  co_return read_revalidation_stack(upcall, call) ? std::optional(nodes.front()) : std::nullopt;
}

}  // namespace tetherfs::mount
