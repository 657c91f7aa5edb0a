#include "mount/tree/rename.h"

#include <absl/cleanup/cleanup.h>

#include "mount/implied_groups.h"

namespace tetherfs::mount {
namespace {

// The kernel moves the dentry that it looked up, whatever other threads have found since. Returns 0
// unless that is a directory.
fuse_ino_t find_operand_node(const Upcall& upcall, const NodeEntry& entry) {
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

}  // namespace

Task<Result<void>> rename_and_move_dentries(Upcall upcall, RenameOperand source,
                                            RenameOperand target, RenameMode mode) {
  MountState& state = upcall.get_state();
  const fuse_ino_t source_node = find_operand_node(upcall, source.entry);
  const fuse_ino_t target_node = find_operand_node(upcall, target.entry);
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
  const auto status = co_await state.client.rename_entry(context, std::move(source.operand),
                                                         std::move(target.operand), mode);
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
