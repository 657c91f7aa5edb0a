#include "mount/tree/rename.h"

#include <chrono>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "mount/implied_groups.h"
#include "mount/threads/current_call.h"

namespace tetherfs::mount {
namespace {

// For writers that answer, a barrier takes a few round trips.
constexpr std::chrono::milliseconds kMaxBarrierWaitUnderLock{100};

// The kernel moves the dentry that it looked up, whatever other threads have found since. Returns 0
// unless that is a directory.
fuse_ino_t find_operand_node(const Upcall& upcall, const RenameOperand& operand) {
  if (operand.cached_node != 0) return operand.cached_node;
  const NodeEntry& entry = operand.entry;
  const DentryTable& dentries = upcall.get_state().nodes.get_directories();
  // An identified caller without that lookup is in overlayfs, which renames only hashed dentries.
  const auto last_node = upcall.get_thread() == kUnknownThread ? dentries.find_node(entry)
                                                               : dentries.find_hashed_node(entry);
  return upcall.get_call().find_result(entry).value_or(last_node.value_or(0));
}

void move_dentry(MountState& state, fuse_ino_t node, const NodeEntry& entry,
                 ObservationId observation) {
  DentryTable& dentries = state.nodes.get_directories();
  const Dentry* dentry = dentries.find(node);
  if (dentry == nullptr) return;
  dentries.attach(node, dentry->object, entry).confirm_entry(observation);
}

// Only rename(2) itself is known to repeat a call after ESTALE, and only once.
Task<Result<void>> send_rename(const Upcall& upcall, const Context& context,
                               const RenameOperand& source, const RenameOperand& target,
                               RenameMode mode) {
  client::ExtendedClient& client = upcall.get_client();
  if (upcall.get_thread() != kUnknownThread) {
    client::EntryOperand limited_source = source.operand;
    limited_source.max_barrier_wait = kMaxBarrierWaitUnderLock;
    const auto status =
        co_await client.rename_entry(context, std::move(limited_source), target.operand, mode);
    if (!status.has_error(Error::kWouldBlock)) co_return status;
    const SystemCall call = co_await wait_for_system_call(upcall);
    if (call.is_rename && !is_repeated_call(upcall, call)) {
      std::vector entries(1, source.entry);
      if (mode == RenameMode::kExchange) entries.push_back(target.entry);
      upcall.get_call().record_blocked_rename(std::move(entries));
      co_return status;
    }
  }
  co_return co_await client.rename_entry(context, source.operand, target.operand, mode);
}

}  // namespace

// The rename itself reports each error.
Task<void> wait_for_blocked_rename(Upcall upcall) {
  const Context context = upcall.get_context();
  const std::vector entries = upcall.get_call().take_blocked_entries();
  for (const NodeEntry& entry : entries) {
    const auto object = co_await upcall.get_client().lookup_entry(
        context, get_directory(upcall, entry), entry.name);
    if (object) std::ignore = co_await upcall.get_client().wait_for_writers(context, object->id);
  }
}

Task<Result<void>> rename_and_move_dentries(Upcall upcall, RenameOperand source,
                                            RenameOperand target, RenameMode mode) {
  MountState& state = upcall.get_state();
  const fuse_ino_t source_node = find_operand_node(upcall, source);
  const fuse_ino_t target_node = find_operand_node(upcall, target);
  upcall.get_call().finish_call();
  DentryTable& dentries = state.nodes.get_directories();
  // After EINTR or ENOENT the kernel invalidates both entries.
  absl::Cleanup unhash_entries = [&] {
    dentries.unhash_entry(source.entry);
    dentries.unhash_entry(target.entry);
  };
  Context context = upcall.get_context();
  if (source.entry.parent != target.entry.parent) {
    add_implied_group(upcall, target.entry.parent, kAccessWrite | kAccessExecute, context);
    add_implied_group(upcall, source_node, kAccessWrite, context);
    if (mode == RenameMode::kExchange)
      add_implied_group(upcall, target_node, kAccessWrite, context);
  }
  const auto status = co_await send_rename(upcall, context, source, target, mode);
  if (!status && to_entry_error(status.error()) != Error::kNotFound) {
    std::move(unhash_entries).Cancel();
    co_return status;
  }
  std::move(unhash_entries).Invoke();
  // An observation that started during the rename may have seen the old entries.
  const ObservationId observation = dentries.start_observation();
  if (status) move_dentry(state, source_node, target.entry, observation);
  if (status && mode == RenameMode::kExchange)
    move_dentry(state, target_node, source.entry, observation);
  // The caller's locks may have forced an alias on its lookup. If that stayed in use, its handle
  // would give the directory a second inode on other mounts too.
  for (const fuse_ino_t node : {source_node, target_node}) {
    Dentry* dentry = dentries.find(node);
    if (dentry != nullptr && upcall.get_thread() != kUnknownThread && NodeTable::is_alias(node) &&
        state.nodes.has_single_reference(node)) {
      dentry->is_obsolete = true;
    }
  }
  co_return status;
}

}  // namespace tetherfs::mount
